package jigsaw.core.filter;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/** What each name has meant to a rule, in its other versions too. */
final class SiteNames {
  /** Oldest first, which in a slice need not be the order of the versions. */
  private final Map<String, List<PlaceSpec>> byName;

  private final String ruleName;
  private final FarSiteNames far;

  SiteNames(Mission mission, int rule) {
    RuleSpec spec = mission.rules().get(rule);
    ruleName = spec.name();
    far = new FarSiteNames(mission);
    byName =
        mission.rules().stream()
            .filter(
                version -> version.name().equals(spec.name()) && version.type().equals(spec.type()))
            .flatMap(version -> version.places().stream())
            .sorted(Comparator.comparingLong(site -> site.span().fromMs()))
            .collect(Collectors.groupingBy(site -> Unicode.composed(site.name())));
  }

  /** Whether a site bore the name at that time. */
  boolean isKnown(String name, long timeMs) {
    return isHeld(name, timeMs) || far.has(ruleName, name, timeMs);
  }

  /** Whether only another region knows yet what the name meant at that time. */
  boolean isAwaited(String name, long timeMs) {
    return far.isAwaited(ruleName, name, timeMs) && !isHeld(name, timeMs);
  }

  /** Whether it was then the name of a site that this region had no need to copy. */
  boolean isFar(String name, long timeMs) {
    return far.has(ruleName, name, timeMs)
        && !far.isAwaited(ruleName, name, timeMs)
        && !isHeld(name, timeMs);
  }

  private boolean isHeld(String name, long timeMs) {
    return namesakes(name).stream().anyMatch(site -> site.span().holds(timeMs));
  }

  /**
   * The same for the window at which a site was added, by all that the order which added it did.
   */
  boolean isKnownAfterOrder(String name, long edgeMs) {
    return far.turns(FarSite.Turn.BEGINS, ruleName, name, edgeMs)
        || (isKnown(name, edgeMs) && !far.turns(FarSite.Turn.ENDS, ruleName, name, edgeMs));
  }

  /** Since when there has been a site of this name, without a break. A copy may begin later. */
  long namedFromMs(PlaceSpec site) {
    long fromMs = site.span().fromMs();
    if (fromMs == 0) {
      return 0;
    }
    RangeSet unnamed = RangeSet.of(0, fromMs - 1).minus(far.timesOf(ruleName, site.name()));
    namesakes(site.name())
        .forEach(one -> unnamed.remove(one.span().fromMs(), one.span().toMs() - 1));
    return unnamed.isEmpty() ? 0 : unnamed.max() + 1;
  }

  /** Since when its name has meant this very shape. */
  long shapedFromMs(PlaceSpec site) {

    long fromMs = site.span().fromMs();
    for (PlaceSpec before : namesakes(site.name()).reversed()) {
      if (before.span().toMs() == fromMs && before.shape().equalsExact(site.shape())) {
        fromMs = before.span().fromMs();
      }
    }
    return fromMs;
  }

  private List<PlaceSpec> namesakes(String name) {
    return byName.getOrDefault(Unicode.composed(name), List.of());
  }
}
