package jigsaw.core.filter;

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
}
