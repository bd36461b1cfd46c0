package jigsaw.control.orders;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.NodeLoads;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.region.Holders;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.Placement;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * The two orders by which a cluster gains shards. The first adds empty ones. The second ends places
 * at a fenced window and begins them again there, so no shard's state is ever copied.
 *
 * @param longLookbacks whether places may move whose Violations wait while much evidence is reread
 */
public record ShardGrowth(boolean longLookbacks) {
  /** So much is reread in the seconds before the window of a change begins. */
  private static final long SHORT_LOOKBACK_MS = 120_000;

  /** Evidence must outlast a moved place's lookback by this, in case a replica hears of it late. */
  private static final long SPARE_RETENTION_MS = 600_000;

  /**
   * Followed by a history's number. It holds the number of the first shard that was added in it.
   */
  private static final String FIRST_ADDED_IN = "first-shard-added-in/";

  /** The facts that a place has in a second. */
  public interface Loads {
    double of(int rule, int place);
  }

  private record Spot(int rule, int place, int shard, Coordinate centre, double weight) {}

  /**
   * Puts further shards on some of these nodes, which must be running.
   *
   * @param wanted gives the number of shards in all, from that of the nodes that can take one
   */
  public Administration.Change addShards(List<String> running, IntUnaryOperator wanted) {
    return (current, nowMs) -> {
      if (Growth.in(current).isPresent()) {
        throw new RefusedChangeException("a region is being added; wait for that");
      }
      Placement placement = current.placement();
      Set<Integer> takers =
          running.stream().map(placement::indexOf).collect(Collectors.toCollection(TreeSet::new));
      if (takers.contains(-1)) {
        throw new RefusedChangeException("not all of " + running + " are nodes here");
      }
      NodeChanges.drained(current).forEach(takers::remove);
      List<Spot> all = spots(current, (_, _) -> 0);
      int toFill =
          (int) all.stream().filter(mayMove(current, nowMs)).count()
              - emptyShards(placement, all).size();
      int count =
          Math.min(
              wanted.applyAsInt(takers.size()) - placement.shardCount(),
              Math.min(toFill, all.size() - placement.shardCount()));
      if (count <= 0 || takers.size() < PlacementPlanner.COPIES) {
        return new Outcome(current, List.of());
      }
      NodeLoads loads = new NodeLoads(placement.nodes());
      placement.shardMembers().forEach(members -> loads.count(members, 1));
      List<List<Integer>> added = new ArrayList<>();
      List<String> changes = new ArrayList<>();
      while (added.size() < count) {
        List<Integer> members = loads.place(1, 0, takers::contains);
        changes.add(
            members.stream()
                .map(node -> placement.nodes().get(node).name())
                .collect(
                    Collectors.joining(
                        ", ", "+ shard " + (placement.shardCount() + added.size()) + " on ", "")));
        added.add(members);
      }
      Configuration next = current.withPlacement(placement.withShards(added));
      String key = FIRST_ADDED_IN + Restores.history(current);
      String first = current.settings().getOrDefault(key, Integer.toString(placement.shardCount()));
      return new Outcome(next.withSetting(key, first), changes);
    };
  }

  /**
   * How many of the shards are those of that {@linkplain Restores#history history}. It may have had
   * others, since lost, under the numbers of those that were added later.
   */
  public static int shardsKeptSince(Configuration configuration, long history) {
    return Restores.lineage(configuration).stream()
        .filter(later -> later > history)
        .flatMap(later -> Stream.ofNullable(configuration.settings().get(FIRST_ADDED_IN + later)))
        .mapToInt(Integer::parseInt)
        .reduce(configuration.placement().shardCount(), Math::min);
  }

  /** Gives each shard that has no place a strip of the map from one of the busiest. */
  public Administration.Change movePlaces(Loads loads) {
    return (current, nowMs) -> {
      // Plans that are due go first, and may end or add places.
      long edgeMs =
          current
              .mission()
              .edgeFrom(MissionChanges.at(MissionChanges.SOON, current.mission(), nowMs));
      Configuration then = Plans.takeInThrough(current, edgeMs).next();
      List<Spot> moved = moves(then, loads, nowMs);
      if (moved.isEmpty()) {
        return new Outcome(current, List.of());
      }
      List<BitSet> byRule = then.mission().rules().stream().map(_ -> new BitSet()).toList();
      moved.forEach(spot -> byRule.get(spot.rule).set(spot.place));
      Outcome renewed =
          MissionChanges.dated(
                  edgeMs, (mission, fromMs) -> Amendment.renew(mission, byRule, fromMs))
              .applyTo(current, nowMs);
      List<List<Integer>> shards =
          then.placement().shardOfPlace().stream().<List<Integer>>map(ArrayList::new).toList();
      moved.stream()
          .sorted(Comparator.comparingInt(Spot::place))
          .forEach(spot -> shards.get(spot.rule).add(spot.shard));
      List<String> changes = new ArrayList<>(renewed.changes());
      moved.stream()
          .collect(Collectors.groupingBy(Spot::shard, TreeMap::new, Collectors.counting()))
          .forEach(
              (shard, count) -> changes.add("shard %d takes %d places".formatted(shard, count)));
      Configuration next = renewed.next();
      return new Outcome(
          next.withPlacement(
              next.placement().withPlaces(shards.stream().map(List::copyOf).toList())),
          changes);
    };
  }

  private List<Spot> moves(Configuration current, Loads loads, long nowMs) {
    List<Spot> all = spots(current, loads);
    Map<Integer, List<Spot>> movable =
        all.stream()
            .filter(mayMove(current, nowMs))
            .collect(Collectors.groupingBy(Spot::shard, TreeMap::new, Collectors.toList()));
    double[] weights = new double[current.placement().shardCount()];
    all.forEach(spot -> weights[spot.shard] += spot.weight);
    Map<Integer, List<Integer>> heirs = new TreeMap<>();
    for (int empty : emptyShards(current.placement(), all)) {
      movable.keySet().stream()
          .filter(
              shard ->
                  heirs.getOrDefault(shard, List.of()).size()
                      < movable.getOrDefault(shard, List.of()).size())
          .max(
              Comparator.comparingDouble(
                  shard -> weights[shard] / (1 + heirs.getOrDefault(shard, List.of()).size())))
          .ifPresent(busiest -> heirs.computeIfAbsent(busiest, _ -> new ArrayList<>()).add(empty));
    }
    List<Spot> moved = new ArrayList<>();
    heirs.forEach(
        (shard, own) ->
            moved.addAll(strips(movable.getOrDefault(shard, List.of()), weights[shard], own)));
    return moved;
  }

  /** The places that the heirs take, from the west or the south. Each gets at least one. */
  private static List<Spot> strips(List<Spot> movable, double wholeWeight, List<Integer> heirs) {
    Envelope box = new Envelope();
    movable.forEach(spot -> box.expandToInclude(spot.centre));
    Deque<Spot> left =
        movable.stream()
            .sorted(
                Comparator.comparingDouble(
                    spot -> box.getWidth() >= box.getHeight() ? spot.centre.x : spot.centre.y))
            .collect(Collectors.toCollection(ArrayDeque::new));
    double share =
        Math.min(
            wholeWeight / (heirs.size() + 1),
            movable.stream().mapToDouble(Spot::weight).sum() / heirs.size());
    List<Spot> moved = new ArrayList<>();
    double given = 0;
    for (int turn = 1; turn <= heirs.size(); turn++) {
      do {
        Spot spot = left.removeFirst();
        given += spot.weight;
        moved.add(new Spot(spot.rule, spot.place, heirs.get(turn - 1), spot.centre, spot.weight));
      } while (left.size() > heirs.size() - turn
          && given + left.getFirst().weight / 2 <= share * turn);
    }
    return moved;
  }

  /** The open places. Settling a window weighs as much as one fact. */
  private static List<Spot> spots(Configuration current, Loads loads) {
    Mission mission = current.mission();
    List<Spot> spots = new ArrayList<>();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      List<PlaceSpec> places = mission.rules().get(rule).places();
      for (int place = 0; place < places.size(); place++) {
        if (places.get(place).span().open()) {
          spots.add(
              new Spot(
                  rule,
                  place,
                  current.placement().shardOf(rule, place),
                  places.get(place).shape().getEnvelopeInternal().centre(),
                  1 + loads.of(rule, place) * (double) mission.windowMs() / 1000));
        }
      }
    }
    return spots;
  }

  private static List<Integer> emptyShards(Placement placement, List<Spot> all) {
    Set<Integer> used = all.stream().map(Spot::shard).collect(Collectors.toSet());
    return IntStream.range(placement.firstShardCount(), placement.shardCount())
        .filter(shard -> !used.contains(shard))
        .boxed()
        .toList();
  }

  /** A place that regions share stays, since a new shard must first take in their whole exports. */
  private Predicate<Spot> mayMove(Configuration current, long nowMs) {
    Mission mission = current.mission();
    Set<MissionItem> shared = new HashSet<>();
    if (mission.homes().isSlice()) {
      Holders.of(current.region(), mission, List.of(), current.regionMap().territory())
          .values()
          .forEach(shared::addAll);
    }
    Rulebook rules = new Rulebook(mission);
    long keptMs = keptMs(current, nowMs);
    boolean goesOn = mission.edgeFrom(MissionChanges.soonMs(mission, nowMs)) < mission.endsMs();
    return spot -> {
      RuleSpec rule = mission.rules().get(spot.rule);
      long lookbackMs = rules.rules().get(spot.rule).lookbackMs();
      return goesOn
          && lookbackMs + SPARE_RETENTION_MS <= keptMs
          && (longLookbacks
              || Math.min(lookbackMs, nowMs - mission.startsMs()) <= SHORT_LOOKBACK_MS)
          && !mission.isForeign(spot.rule, spot.place)
          && !shared.contains(
              MissionItem.ofPlace(rule.name(), rule.places().get(spot.place).name()));
    };
  }

  /** How far back no evidence has expired. An earlier retention may have been of any length. */
  private static long keptMs(Configuration current, long nowMs) {
    List<AuditEntry> orders =
        current.audit().stream()
            .filter(entry -> entry.order().action().equals("retention-set"))
            .toList();
    return Math.min(
        RetentionSetting.keepMs(current).orElse(Long.MAX_VALUE),
        orders.size() < 2 ? Long.MAX_VALUE : nowMs - orders.getLast().atMs());
  }
}
