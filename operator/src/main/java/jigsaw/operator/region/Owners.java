package jigsaw.operator.region;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.scope.PlacesInBounds;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Verdict;

/**
 * Says whose each agent and place of one mission is. An agent is its row's region's. A place is its
 * own region's, or else that of each with a roster position about as near to its middle as any, so
 * regions that launch from one depot share the places there. Thread-safe.
 */
public final class Owners {
  private final Mission mission;
  private final List<RosterRegion> ofAgents;
  private final Set<RosterRegion> ofRoster;
  private final NearestRegions positions;
  private final Map<Long, Set<RosterRegion>> byPlace = new ConcurrentHashMap<>();
  private final Map<RosterRegion, List<BitSet>> shared = new ConcurrentHashMap<>();
  private final Heirs heirs;

  /** By region, when the roster first named it. */
  private final Map<RosterRegion, Long> namedSinceMs = new HashMap<>();

  public Owners(Mission mission) {
    this.mission = mission;
    ofAgents = mission.agents().stream().map(row -> new RosterRegion(row.region())).toList();
    ofRoster = Set.copyOf(ofAgents);
    heirs = new Heirs(mission);
    positions = new NearestRegions(mission);
    for (int agent = 0; agent < ofAgents.size(); agent++) {
      long sinceMs = mission.service(agent).joinsMs();
      for (ServicePeriod.Row row : mission.rosterHistory(agent).rows()) {
        namedSinceMs.merge(new RosterRegion(row.spec().region()), sinceMs, Math::min);
        sinceMs = row.untilMs();
      }
    }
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
    return ofRoster.size() == 1 ? ofRoster : positions.nearest(place);
  }

  /** Whether the place is the region's, or has been before a change of the roster. */
  public boolean hasOwned(RosterRegion region, int rule, int place) {
    PlaceSpec spec = mission.rules().get(rule).places().get(place);
    return of(rule, place).contains(region)
        || (spec.region().isEmpty()
            && (wasAloneAt(region, spec.span().fromMs()) || positions.hasBeenNear(region, spec)));
  }

  /**
   * When the region got a place that it {@link #hasOwned has owned}, or else {@link
   * Mission#NO_END}.
   */
  public long ownedSinceMs(RosterRegion region, PlaceSpec place) {
    return !place.region().isEmpty() || wasAloneAt(region, place.span().fromMs())
        ? place.span().fromMs()
        : Math.max(place.span().fromMs(), positions.nearSinceMs(region, place));
  }

  private boolean wasAloneAt(RosterRegion region, long timeMs) {
    return namedSinceMs.entrySet().stream()
            .allMatch(one -> one.getKey().equals(region) == (one.getValue() <= timeMs))
        && namedSinceMs.containsKey(region);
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
}
