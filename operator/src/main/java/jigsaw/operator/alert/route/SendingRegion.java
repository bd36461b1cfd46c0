package jigsaw.operator.alert.route;

import java.util.List;
import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.RegionSplit;
import jigsaw.operator.incident.NewsId;

/**
 * The region whose nodes send an alert. Several may tell one receiver of the same matter, each by
 * its own evidence, so each has its own ids and ends no other's.
 *
 * @param name empty on a cluster without regions
 * @param signsIds whether the ids of new alerts end with that name
 * @param foundedMs when its nodes left those of another region, or 0
 * @param homes by region of the roster
 */
public record SendingRegion(
    String name, boolean signsIds, long foundedMs, Map<String, String> homes) {
  public static final SendingRegion NONE = new SendingRegion("", false, 0, Map.of());

  public static SendingRegion of(Configuration now) {
    // A slice may never hear of a region that has joined the roster at another home.
    Map<String, String> homes = LentRoutes.homesOfRegions(now);
    homes.putAll(now.mission().homes().ofRegion());
    return new SendingRegion(
        now.region(), !now.region().isEmpty(), RegionSplit.foundedMs(now), homes);
  }

  public String signed(String id) {
    return signsIds ? NewsId.sentBy(id, name) : id;
  }

  /** The regions of the roster that are at home here. */
  public List<String> rosterRegions() {
    return homes.keySet().stream().filter(region -> name.equals(homes.get(region))).toList();
  }

  /**
   * Whether the route depends on that home's nodes, and so hears of their health. Heartbeats from
   * anywhere else would hide their death.
   */
  public boolean reliesOn(AlertRoute route, String home) {
    return route.regions().isEmpty()
        || route.regions().stream().anyMatch(one -> homes.getOrDefault(one, name).equals(home));
  }

  public boolean isHomeOf(AlertRoute route) {
    return reliesOn(route, name);
  }
}
