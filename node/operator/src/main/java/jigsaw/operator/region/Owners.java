package jigsaw.operator.region;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.PlacesInBounds;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Verdict;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * Says whose each agent and place of one mission is. An agent is its row's region's. A place is its
 * own region's, or else that of each with a roster position about as near to its middle as any, so
 * regions that launch from one depot share the places there. Thread-safe.
 */
public final class Owners {
  /**
   * A region is about as near if it is at most twice as far as the nearest, or this much further.
   */
  private static final double SLACK_M = 250;

  private final Mission mission;
  private final List<RosterRegion> ofAgents;
  private final Set<RosterRegion> ofRoster;
  private final Map<RosterRegion, STRtree> starts = new HashMap<>();
  private final Map<Long, Set<RosterRegion>> byPlace = new ConcurrentHashMap<>();
  private final Map<RosterRegion, List<BitSet>> shared = new ConcurrentHashMap<>();
  private final Heirs heirs;
  private final double slackE7;
  private final double eastScale;

  public Owners(Mission mission) {
    this.mission = mission;
    ofAgents = mission.agents().stream().map(row -> new RosterRegion(row.region())).toList();
    ofRoster = Set.copyOf(ofAgents);
    heirs = new Heirs(mission);
    double latE7 =
        mission.agents().stream()
            .map(AgentSpec::start)
            .filter(Objects::nonNull)
            .mapToInt(Fix::latE7)
            .average()
            .orElse(0);
    eastScale = Geo.eastM(latE7) / Geo.northM(latE7);
    slackE7 = SLACK_M / Geo.northM(latE7);
    for (int agent = 0; agent < ofAgents.size(); agent++) {
      Fix start = mission.agents().get(agent).start();
      // A confined admin may enrol an agent again anywhere, which must win her no place.
      if (start != null && mission.service(agent).earlierLog() == ServicePeriod.FIRST_LOG) {
        Envelope at = flat(start.latE7(), start.lonE7());
        starts.computeIfAbsent(ofAgent(agent), _ -> new STRtree()).insert(at, at);
      }
    }
    starts.values().forEach(STRtree::build);
  }

  public RosterRegion ofAgent(int agent) {
    return ofAgents.get(agent);
  }

  /**
   * For limits, the place is an agent. A region that has ended keeps its places beside its heirs.
   */
  public Set<RosterRegion> of(int rule, int place) {
    return rule == Verdict.LIMITS
        ? Set.of(ofAgent(place))
        : byPlace.computeIfAbsent(
            HotPlaces.key(rule, place),
            _ -> withStated(mission.rules().get(rule).places().get(place)));
  }

  private Set<RosterRegion> withStated(PlaceSpec place) {
    Set<RosterRegion> all = new HashSet<>(of(place));
    if (!place.region().isEmpty()) {
      all.add(new RosterRegion(place.region()));
    }
    return Set.copyOf(all);
  }

  /** It is nobody's if it names no region, and the roster has several and no position. */
  public Set<RosterRegion> of(PlaceSpec place) {
    if (!place.region().isEmpty()) {
      return heirs.of(new RosterRegion(place.region()));
    }
    return ofRoster.size() == 1 ? ofRoster : nearest(place.shape());
  }

  /**
   * Whether those who are confined to the region may read it: it is their own, or a place that
   * their agents' areas or ranges touch, by the first roster and still. So no order widens that.
   */
  public boolean isOpenTo(RosterRegion region, int rule, int place) {
    return of(rule, place).contains(region)
        || (rule != Verdict.LIMITS
            && shared.computeIfAbsent(region, this::sharedWith).get(rule).get(place));
  }

  private List<BitSet> sharedWith(RosterRegion region) {
    Predicate<AgentSpec> isIts = row -> new RosterRegion(row.region()).equals(region);
    List<BitSet> first =
        PlacesInBounds.byFirstRoster(
            mission, row -> heirs.of(new RosterRegion(row.region())).contains(region));
    List<BitSet> still = PlacesInBounds.of(mission, isIts);
    IntStream.range(0, still.size()).forEach(rule -> still.get(rule).and(first.get(rule)));
    return still;
  }

  private Set<RosterRegion> nearest(Geometry shape) {
    Coordinate centre = shape.getGeometryN(0).getEnvelopeInternal().centre();
    Envelope middle = flat(centre.y, centre.x);
    Map<RosterRegion, Double> distances = new HashMap<>();
    starts.forEach(
        (region, tree) -> {
          Object start =
              tree.nearestNeighbour(
                  middle,
                  middle,
                  (one, other) ->
                      ((Envelope) one.getBounds()).distance((Envelope) other.getBounds()));
          distances.put(region, middle.distance((Envelope) start));
        });
    double least = distances.values().stream().min(Double::compare).orElse(0.0);
    distances.values().removeIf(distance -> distance > least + Math.max(least, slackE7));
    return Set.copyOf(distances.keySet());
  }

  /** Degrees of longitude shrink as they do at the fleet's mean latitude. */
  private Envelope flat(double latE7, double lonE7) {
    return new Envelope(new Coordinate(lonE7 * eastScale, latE7));
  }
}
