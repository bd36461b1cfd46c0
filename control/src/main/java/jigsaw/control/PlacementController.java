package jigsaw.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/** The steps that the control leader takes by itself, one revision at a time. */
final class PlacementController {
  /** A revision, without its audit entry, and the order that explains it. */
  record Step(Order order, Outcome outcome) {}

  private PlacementController() {}

  static Optional<Step> next(Configuration current, Liveness liveness) {
    return growth(current, liveness)
        .or(() -> cancellation(current, liveness))
        .or(() -> replacement(current, liveness))
        .or(() -> shrinking(current, liveness))
        .or(
            () ->
                Growth.in(current).isPresent()
                    ? parting(current, liveness)
                    : rebalancing(current, liveness));
  }

  /** Moves the squads of a region that is being added. It waits until all its nodes are up. */
  private static Optional<Step> parting(Configuration current, Liveness liveness) {
    Placement placement = current.placement();
    int moves = PlacementPlanner.unhurriedMoves(placement);
    return Growth.in(current)
        .filter(
            adding ->
                !adding.split()
                    && !placement.hasMoves()
                    && liveness.live().containsAll(adding.nodes()))
        .flatMap(adding -> adding.moving(current, liveness.live(), liveness.full(), moves))
        .flatMap(
            next ->
                step(
                    current.withPlacement(next),
                    "squads-move",
                    "their region is getting nodes of its own",
                    List.of()));
  }

  /** It comes first, since a pair stops if either fails. */
  private static Optional<Step> growth(Configuration current, Liveness liveness) {
    Placement placement = current.placement();
    return liveness.live().stream()
        .filter(placement::isAbsent)
        .filter(liveness::hasAnsweredLately)
        .findFirst()
        .flatMap(
            node ->
                step(
                    changing(current, squad -> squad.absence().node() == node, Membership::grow),
                    "node-back",
                    placement.nodes().get(node).name() + " is heard again, and votes in its squads",
                    List.of()));
  }

  /** Takes a silent node's vote in each squad whose other two members are alive. */
  private static Optional<Step> shrinking(Configuration current, Liveness liveness) {
    Placement placement = current.placement();
    Set<Integer> live = liveness.live();
    for (int node : liveness.absent(placement.nodes().size())) {
      Predicate<Membership> due =
          squad ->
              squad.mayDoWithout(node)
                  && squad.members().stream().allMatch(one -> one == node || live.contains(one));
      if (squadsOf(placement).mapToObj(placement::membership).anyMatch(due)) {
        return step(
            changing(current, due, squad -> squad.shrink(node)),
            "node-absent",
            placement.nodes().get(node).name() + " is silent, so its squads go on as pairs",
            List.of());
      }
    }
    return Optional.empty();
  }

  private static Configuration changing(
      Configuration current, Predicate<Membership> due, UnaryOperator<Membership> change) {
    Placement placement = current.placement();
    Map<Integer, Membership> changed = new TreeMap<>();
    squadsOf(placement)
        .filter(squad -> due.test(placement.membership(squad)))
        .forEach(squad -> changed.put(squad, change.apply(placement.membership(squad))));
    return current.withPlacement(placement.withMemberships(changed));
  }

  private static IntStream squadsOf(Placement placement) {
    return IntStream.range(0, placement.squadReplicas().size());
  }

  /** Ends the moves that cannot finish, so that another may begin. */
  private static Optional<Step> cancellation(Configuration current, Liveness liveness) {
    Placement placement = current.placement();
    Set<Integer> live = liveness.live();
    List<Integer> drained = NodeChanges.drained(current);
    Set<Integer> gone = new TreeSet<>(liveness.dead(placement.nodes().size()));
    drained.stream().filter(node -> placement.nodes().get(node).isRevoked()).forEach(gone::add);
    Map<Integer, Membership> cancelled = new TreeMap<>();
    placement
        .memberships()
        .forEach(
            (squad, move) -> {
              boolean lostLearner =
                  gone.contains(move.learner())
                      || drained.contains(move.learner())
                      || liveness.full().contains(move.learner());
              boolean lostSurvivor =
                  live.contains(move.leaver()) && !Collections.disjoint(gone, move.survivors());
              if (lostLearner || lostSurvivor) {
                cancelled.put(squad, move.cancel());
              }
            });
    return cancelled.isEmpty()
        ? Optional.empty()
        : step(
            current.withPlacement(placement.withMemberships(cancelled)),
            "move-cancel",
            "a node that the move needs is gone, or has no room",
            List.of());
  }

  private static Optional<Step> replacement(Configuration current, Liveness liveness) {
    List<Placement.Node> nodes = current.placement().nodes();
    List<Integer> drained = NodeChanges.drained(current);
    List<Integer> leaving = new ArrayList<>(liveness.dead(nodes.size()));
    leaving.addAll(drained);
    // Its Raft members came with squads that did not fit, and would use up what room is left.
    liveness.full().stream()
        .filter(node -> liveness.live().contains(node) && !hasSquads(current.placement(), node))
        .forEach(leaving::add);
    for (int dead : leaving) {
      Optional<Placement> next =
          PlacementPlanner.replace(
              current,
              dead,
              liveness.live(),
              liveness.full(),
              shard -> isStillNeeded(dead, shard, current.placement(), liveness));
      if (next.isPresent()) {
        String state = liveness.live().contains(dead) ? " has no room" : " stays silent";
        String why = nodes.get(dead).name() + (drained.contains(dead) ? " is drained" : state);
        return step(movingTo(next.get(), current), "node-replace", why, List.of());
      }
    }
    return Optional.empty();
  }

  /**
   * Reports and queries go to a shard's placed members. If the placement ran ahead of the group, it
   * could name only newcomers that are still fetching the ledger.
   */
  private static boolean isStillNeeded(
      int leaver, int shard, Placement placement, Liveness liveness) {
    return liveness.live().contains(leaver)
        && !liveness.isYetToServe(leaver, shard)
        && awaitsAMember(shard, placement, liveness);
  }

  private static boolean awaitsAMember(int shard, Placement placement, Liveness liveness) {
    return placement.shardMembers().get(shard).stream()
        .anyMatch(node -> liveness.isYetToServe(node, shard));
  }

  private static boolean hasSquads(Placement placement, int node) {
    return placement.isLearner(node)
        || placement.squadReplicas().stream().anyMatch(members -> members.contains(node));
  }

  /** It waits while any squad moves, or any set is short of a live member. */
  private static Optional<Step> rebalancing(Configuration current, Liveness liveness) {
    Set<Integer> live = liveness.live();
    Placement placement = current.placement();
    if (!NodeChanges.isRebalancing(current)
        || placement.hasMoves()
        || !placement.sets().allMatch(live::containsAll)
        || IntStream.range(0, placement.shardCount())
            .anyMatch(shard -> awaitsAMember(shard, placement, liveness))) {
      return Optional.empty();
    }
    int moves =
        Math.ceilDiv(placement.squadReplicas().size(), PlacementPlanner.SQUADS_FOR_EACH_MOVE);
    Optional<Placement> next = PlacementPlanner.rebalance(current, live, liveness.full(), moves);
    return next.isPresent()
        ? step(
            movingTo(next.get(), current),
            "squads-move",
            "to spread the copies and even the load",
            List.of())
        : step(
            NodeChanges.withRebalancing(current, false),
            NodeChanges.REBALANCED,
            "no further move would spread the copies or even the load",
            NodeChanges.shares(current));
  }

  private static Configuration movingTo(Placement goal, Configuration current) {
    return current.withPlacement(current.placement().movingTo(goal));
  }

  private static Optional<Step> step(
      Configuration next, String action, String why, List<String> changes) {
    Order order = new Order("step " + next.revision(), "the cluster", action, why);
    return Optional.of(new Step(order, new Outcome(next, changes)));
  }
}
