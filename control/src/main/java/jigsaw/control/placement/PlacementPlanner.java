package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.wire.Placement;

/** Decides where squads, shards and the control group run. The same input gives the same plan. */
public final class PlacementPlanner {
  /** Each moved replica costs its agents a new link and its newcomer a whole copy. */
  public static final int SQUADS_FOR_EACH_MOVE = 8;

  public static final int MIN_NODES = 3;

  public static final int COPIES = 3;

  private PlacementPlanner() {}

  /**
   * The first placement: one shard for each three nodes, and the agents spread evenly. Where the
   * shards take in every node, a squad lives on the three of the shard around it. A node then has
   * two partners, whatever the size of the cluster, so blocks share packets as well as they do
   * among three nodes, and one slow node unsteadies only its own trio.
   */
  public static Placement plan(Mission mission, List<Placement.Node> nodes, int stripes) {
    if (nodes.size() < COPIES || stripes < 1) {
      throw new IllegalArgumentException(
          "a cluster needs at least 3 nodes and 1 stripe, not %d and %d"
              .formatted(nodes.size(), stripes));
    }
    Roster roster = new Roster(mission);
    NodeLoads groupLoads = new NodeLoads(nodes);
    int shardCount = nodes.size() / COPIES;
    List<List<Integer>> shards =
        IntStream.range(0, shardCount).mapToObj(shard -> groupLoads.place(1, 0)).toList();
    PlaceSharding.Parts parts = PlaceSharding.cut(mission, roster, shardCount);
    boolean inTrios = shards.stream().flatMap(List::stream).distinct().count() == nodes.size();
    NodeLoads agentLoads = new NodeLoads(nodes);
    List<List<Integer>> squads =
        new ArrayList<>(Collections.nCopies(roster.squadCount(), List.of()));
    for (int squad : largestFirst(mission, roster)) {
      List<Integer> trio = shards.get(parts.shardOfSquad().get(squad));
      squads.set(
          squad,
          agentLoads.place(
              roster.members(squad).size(), squad, node -> !inTrios || trio.contains(node)));
    }
    return new Placement(
        1,
        List.copyOf(nodes),
        stripes,
        List.copyOf(squads),
        shards,
        groupLoads.place(1, 0),
        parts.shardOfPlace());
  }

  /** Leaves out guests' squads, whose replicas are in their own regions. */
  private static List<Integer> largestFirst(Mission mission, Roster roster) {
    return IntStream.range(0, roster.squadCount())
        .filter(squad -> !mission.homes().isGuestSquad(roster.squadName(squad)))
        .boxed()
        .sorted(Comparator.comparingInt(squad -> -roster.members(squad).size()))
        .toList();
  }

  /** The next placement, with the squads and places that a change has added. Nothing else moves. */
  public static Placement extend(Mission mission, Placement placement) {
    Roster roster = new Roster(mission);
    NodeLoads loads = new NodeLoads(placement.nodes());
    List<List<Integer>> squads = new ArrayList<>(placement.squadReplicas());
    // A node that holds no squad may be one that was replaced.
    Set<Integer> holders = squads.stream().flatMap(List::stream).collect(Collectors.toSet());
    for (int squad = 0; squad < roster.squadCount(); squad++) {
      int weight = roster.members(squad).size();
      if (squad < squads.size()) {
        loads.count(squads.get(squad), weight);
      } else if (mission.homes().isGuestSquad(roster.squadName(squad))) {
        squads.add(List.of());
      } else {
        squads.add(loads.place(weight, squad, node -> holders.isEmpty() || holders.contains(node)));
      }
    }
    return new Placement(
        placement.version() + 1,
        placement.nodes(),
        placement.stripes(),
        List.copyOf(squads),
        placement.shardMembers(),
        placement.controlMembers(),
        PlaceSharding.extend(mission, placement.shardOfPlace()),
        placement.memberships(),
        placement.addedShards());
  }

  /**
   * A goal for {@link Placement#movingTo}, in which up to that many squads, and as many Raft
   * groups, have one member on another live node. Empty if no move would spread a set or even the
   * load.
   */
  public static Optional<Placement> rebalance(
      Configuration current, Set<Integer> live, Set<Integer> full, int moves) {
    Placement placement = current.placement();
    Roster roster = new Roster(current.mission());
    Set<Integer> takers = takers(current, live, full);
    return goal(
        placement,
        new NodeLoads(placement.nodes())
            .even(placement.squadReplicas(), squad -> roster.members(squad).size(), takers, moves),
        new NodeLoads(placement.nodes()).even(groupsOf(placement), _ -> 1, takers, moves));
  }

  private static Set<Integer> takers(Configuration current, Set<Integer> live, Set<Integer> full) {
    Set<Integer> takers = new TreeSet<>(live);
    NodeChanges.drained(current).forEach(takers::remove);
    takers.removeAll(full);
    Growth.newNodes(current).forEach(takers::remove);
    return takers;
  }

  /**
   * A goal for {@link Placement#movingTo}, in which live nodes take over all that a dead one held.
   * Every other replica keeps its position. A squad that is moving already waits, and so do most
   * squads of a node that is only drained. Empty if nothing can move.
   */
  public static Optional<Placement> replace(
      Configuration current,
      int dead,
      Set<Integer> live,
      Set<Integer> full,
      IntPredicate shardWaits) {
    Placement placement = current.placement();
    Roster roster = new Roster(current.mission());
    Set<Integer> spares = takers(current, live, full);
    List<Placement.Node> nodes = NodeChanges.atTheirLastHosts(current);
    boolean ordered = NodeChanges.drained(current).contains(dead);
    List<List<Integer>> squads =
        new NodeLoads(nodes)
            .replace(
                placement.squadReplicas(),
                squad -> roster.members(squad).size(),
                squad -> !placement.membership(squad).isMoving(),
                dead,
                live,
                spares,
                ordered);
    return goal(
        placement,
        live.contains(dead) ? someAtATime(placement, squads, dead) : squads,
        new NodeLoads(nodes)
            .replace(
                groupsOf(placement),
                _ -> 1,
                group -> group == placement.shardCount() || !shardWaits.test(group),
                dead,
                live,
                spares,
                ordered));
  }

  /** How many squads may move at once where no copy is missing, and so there is no hurry. */
  public static int unhurriedMoves(Placement placement) {
    return Math.max(SQUADS_FOR_EACH_MOVE, placement.squadReplicas().size() / SQUADS_FOR_EACH_MOVE);
  }

  /** Of a living leaver's squads, only those of the first unfinished group move. */
  private static List<List<Integer>> someAtATime(
      Placement placement, List<List<Integer>> goal, int leaver) {
    int groupSize = unhurriedMoves(placement);
    List<List<Integer>> next = new ArrayList<>(placement.squadReplicas());
    boolean busy = false;
    for (int squad = 0; squad < next.size() && !(busy && squad % groupSize == 0); squad++) {
      busy |=
          placement.membership(squad).leaver() == leaver
              || !next.get(squad).equals(goal.get(squad));
      next.set(squad, goal.get(squad));
    }
    return next;
  }

  /** The members of each shard, and last those of the control group. */
  private static List<List<Integer>> groupsOf(Placement placement) {
    List<List<Integer>> groups = new ArrayList<>(placement.shardMembers());
    groups.add(placement.controlMembers());
    return groups;
  }

  private static Optional<Placement> goal(
      Placement placement, List<List<Integer>> squads, List<List<Integer>> groups) {
    if (squads.equals(placement.squadReplicas()) && groups.equals(groupsOf(placement))) {
      return Optional.empty();
    }
    return Optional.of(
        new Placement(
            placement.version() + 1,
            placement.nodes(),
            placement.stripes(),
            squads,
            List.copyOf(groups.subList(0, placement.shardCount())),
            groups.getLast(),
            placement.shardOfPlace()));
  }
}
