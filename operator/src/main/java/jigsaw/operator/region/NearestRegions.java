package jigsaw.operator.region;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/** Finds the regions whose roster positions are about as near to a place as any. Thread-safe. */
final class NearestRegions {
  /**
   * A region is about as near if it is at most twice as far as the nearest, or this much further.
   */
  private static final double SLACK_M = 250;

  /** A position that the roster gave one of a region's agents for those times. */
  private record Position(Envelope at, long sinceMs, long untilMs) {
    boolean present() {
      return untilMs == Mission.NO_END;
    }
  }

  private final Map<RosterRegion, STRtree> byRegion = new HashMap<>();
  private final Map<RosterRegion, Long> firstPositionMs = new HashMap<>();
  private final double slackE7;
  private final double eastScale;

  NearestRegions(Mission mission) {
    double latE7 =
        mission.agents().stream()
            .map(AgentSpec::start)
            .filter(Objects::nonNull)
            .mapToInt(Fix::latE7)
            .average()
            .orElse(0);
    eastScale = Geo.eastM(latE7) / Geo.northM(latE7);
    slackE7 = SLACK_M / Geo.northM(latE7);
    IntStream.range(0, mission.agents().size())
        // A confined admin may enrol an agent again anywhere, which must win her no place.
        .filter(agent -> mission.service(agent).earlierLog() == ServicePeriod.FIRST_LOG)
        .forEach(agent -> add(mission.agents().get(agent), mission.service(agent)));
    byRegion.values().forEach(STRtree::build);
  }

  /** By the present roster. */
  Set<RosterRegion> nearest(PlaceSpec place) {
    Envelope middle = middleOf(place);
    Map<RosterRegion, Double> distances = new HashMap<>();
    byRegion.forEach(
        (region, tree) -> distances.put(region, distance(tree, middle, Position::present)));
    double least = distances.values().stream().min(Double::compare).orElse(0.0);
    distances.values().removeIf(distance -> !isAboutAsNear(distance, least));
    return Set.copyOf(distances.keySet());
  }

  /** When the region first got a position about as near as any then, or {@link Mission#NO_END}. */
  long nearSinceMs(RosterRegion region, PlaceSpec place) {
    return nearSinceMs(region, place, (other, thenMs) -> thenMs < other.untilMs);
  }

  /**
   * The same is also true if the nearer positions have gone since. No later order can make it false
   * again, since those that came later do not count.
   */
  boolean hasBeenNear(RosterRegion region, PlaceSpec place) {
    return nearSinceMs(region, place, (other, _) -> other.present()) != Mission.NO_END;
  }

  /** Each position is compared with those that came no later, if they pass the test at its time. */
  private long nearSinceMs(
      RosterRegion region, PlaceSpec place, BiPredicate<Position, Long> counts) {
    STRtree own = byRegion.get(region);
    Envelope middle = middleOf(place);
    long sinceMs = Mission.NO_END;
    // Each round takes the nearest of the positions that are older than the last round's.
    for (long beforeMs = Mission.NO_END;
        own != null && beforeMs > firstPositionMs.getOrDefault(region, 0L); ) {
      long limitMs = beforeMs;
      Position one = Objects.requireNonNull(nearest(own, middle, any -> any.sinceMs < limitMs));
      long thenMs = Math.max(one.sinceMs, place.span().fromMs());
      double least =
          byRegion.values().stream()
              .mapToDouble(
                  tree ->
                      distance(
                          tree, middle, any -> any.sinceMs <= thenMs && counts.test(any, thenMs)))
              .min()
              .orElseThrow();
      if (isAboutAsNear(middle.distance(one.at), least)) {
        sinceMs = one.sinceMs;
      }
      beforeMs = one.sinceMs;
    }
    return sinceMs;
  }

  private void add(AgentSpec latest, ServicePeriod service) {
    List<ServicePeriod.Row> earlier = service.earlierRows();
    long sinceMs = service.joinsMs();
    for (int i = 0; i < earlier.size(); i++) {
      AgentSpec row = earlier.get(i).spec();
      AgentSpec next = i + 1 < earlier.size() ? earlier.get(i + 1).spec() : latest;
      if (!row.region().equals(next.region()) || !Objects.equals(row.start(), next.start())) {
        add(row, sinceMs, earlier.get(i).untilMs());
        sinceMs = earlier.get(i).untilMs();
      }
    }
    add(latest, sinceMs, Mission.NO_END);
  }

  private void add(AgentSpec row, long sinceMs, long untilMs) {
    if (row.start() != null) {
      RosterRegion region = new RosterRegion(row.region());
      Envelope at = flat(row.start().latE7(), row.start().lonE7());
      byRegion
          .computeIfAbsent(region, _ -> new STRtree())
          .insert(at, new Position(at, sinceMs, untilMs));
      firstPositionMs.merge(region, sinceMs, Math::min);
    }
  }

  private boolean isAboutAsNear(double distance, double least) {
    return Double.isFinite(distance) && distance <= least + Math.max(least, slackE7);
  }

  /** It is infinite if no position is chosen. */
  private static double distance(STRtree tree, Envelope middle, Predicate<Position> chosen) {
    Position nearest = nearest(tree, middle, chosen);
    return nearest == null ? Double.POSITIVE_INFINITY : middle.distance(nearest.at);
  }

  private static @Nullable Position nearest(
      STRtree tree, Envelope middle, Predicate<Position> chosen) {
    Position found =
        (Position)
            tree.nearestNeighbour(
                middle,
                middle,
                (inTree, _) ->
                    chosen.test((Position) inTree.getItem())
                        ? middle.distance((Envelope) inTree.getBounds())
                        : Double.MAX_VALUE);
    return chosen.test(found) ? found : null;
  }

  private Envelope middleOf(PlaceSpec place) {
    Coordinate centre = place.shape().getGeometryN(0).getEnvelopeInternal().centre();
    return flat(centre.y, centre.x);
  }

  /** Degrees of longitude shrink as they do at the fleet's mean latitude. */
  private Envelope flat(double latE7, double lonE7) {
    return new Envelope(new Coordinate(lonE7 * eastScale, latE7));
  }
}
