package jigsaw.core.filter;

import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.FarSiteList;
import jigsaw.core.spec.Mission;

/** Looks names up among those of other regions' sites. Thread-safe. */
public final class FarSiteNames {
  private final FarSiteList sites;

  public FarSiteNames(Mission mission) {
    sites = FarSiteList.of(mission.homes().farSites());
  }

  public boolean isEmpty() {
    return sites.isEmpty();
  }

  /** Whether, as far as this region knew, another had a site of that name at that time. */
  public boolean has(String rule, String name, long timeMs) {
    return !sites.isEmpty() && !name.isEmpty() && sites.has(FarSite.hashOf(rule, name), timeMs);
  }

  /** When another region has had a place of that name. */
  public RangeSet timesOf(String rule, String name) {
    return sites.isEmpty() ? new RangeSet() : timesOf(FarSite.hashOf(rule, name));
  }

  private RangeSet timesOf(long hash) {
    RangeSet times = new RangeSet();
    sites.entriesOf(hash).forEach(site -> times.add(site.fromMs(), site.toMs() - 1));
    return times;
  }

  boolean turns(FarSite.Turn turn, String rule, String name, long timeMs) {
    return !sites.isEmpty() && sites.has(turn.hashOf(FarSite.hashOf(rule, name)), timeMs);
  }

  /** Whether an order whose outcome is unheard may have changed that site by that time. */
  public boolean isAwaited(String rule, String name, long timeMs) {
    return !sites.isEmpty()
        && !name.isEmpty()
        && sites
            .entriesOf(FarSite.hashOfAwaited(FarSite.hashOf(rule, name)))
            .anyMatch(site -> site.fromMs() <= timeMs);
  }

  /** When another region began a rule of that name between regions, or {@link Mission#NO_END}. */
  public long ruleFromMs(long borderName) {
    RangeSet times = timesOf(FarSite.Turn.BEGINS.hashOf(borderName));
    return times.isEmpty() ? Mission.NO_END : times.first(0);
  }
}
