package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import jigsaw.wire.Placement;

/** The steps that the control leader takes by itself, one revision at a time. */
final class Steward {
  /** Each moved replica costs its agents a new link and its newcomer a whole copy. */
  private static final int SQUADS_FOR_EACH_MOVE_IN_A_STEP = 8;

  /** A revision, without its audit entry, and the order that explains it. */
  record Step(Order order, Outcome outcome) {}

  private Steward() {}

  static Optional<Step> next(Configuration current, Liveness liveness) {
    return replacement(current, liveness).or(() -> rebalancing(current, liveness.sound()));
  }

  private static Optional<Step> replacement(Configuration current, Liveness liveness) {
    List<Placement.Node> nodes = current.placement().nodes();
    List<Integer> drained = NodeChanges.drained(current);
    List<Integer> leaving = new ArrayList<>(liveness.dead(nodes.size()));
    leaving.addAll(drained);
    for (int dead : leaving) {
      // A living node may hold the only copy of what a peer has lost, and there is no hurry.
      Set<Integer> relied = liveness.live().contains(dead) ? liveness.sound() : liveness.live();
      Optional<Placement> next = PlacementPlanner.replace(current, dead, relied);
      if (next.isPresent()) {
        String why =
            nodes.get(dead).name() + (drained.contains(dead) ? " is drained" : " stays silent");
        return step(current.withPlacement(next.get()), "node-replace", why, List.of());
      }
    }
    return Optional.empty();
  }

  /** It waits while any squad is short of a filled, live copy. */
  private static Optional<Step> rebalancing(Configuration current, Set<Integer> live) {
    Placement placement = current.placement();
    if (!NodeChanges.isRebalancing(current)
        || !current.unfilled().isEmpty()
        || !placement.squadReplicas().stream().allMatch(live::containsAll)) {
      return Optional.empty();
    }
    int moves = Math.ceilDiv(placement.squadReplicas().size(), SQUADS_FOR_EACH_MOVE_IN_A_STEP);
    Optional<Placement> next = PlacementPlanner.rebalance(current, live, moves);
    return next.isPresent()
        ? step(current.withPlacement(next.get()), "squads-move", "to even the load", List.of())
        : step(
            NodeChanges.withRebalancing(current, false),
            NodeChanges.REBALANCED,
            "no further move would even the load",
            NodeChanges.shares(current));
  }

  private static Optional<Step> step(
      Configuration next, String action, String why, List<String> changes) {
    Order order = new Order("step " + next.revision(), "the cluster", action, why);
    return Optional.of(new Step(order, new Outcome(next, changes)));
  }
}
