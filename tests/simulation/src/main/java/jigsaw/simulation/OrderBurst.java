package jigsaw.simulation;

import java.util.List;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.spec.Mission;

/**
 * Operators who all give orders in the same moment, at any nodes. Every other order needs a fence:
 * it plans one agent's end for long after the mission's, each a window earlier than the last.
 */
record OrderBurst(Stage stage, SimNodes cluster, OrderSender orders) {
  private static final int ORDERS = 16;
  private static final long DAY_MS = 86_400_000;

  void give(String agent) {
    Mission mission = stage.mission();
    for (int order = 0; order < ORDERS; order++) {
      String id = "burst " + order;
      long endMs = mission.endsMs() + 7 * DAY_MS - order * mission.windowMs();
      orders.give(
          id,
          order % 2 == 0
              ? MissionChanges.end(agent, endMs, false)
              : (current, _) -> new Outcome(current, List.of()),
          _ -> requireCountedOnce(id));
    }
  }

  private void requireCountedOnce(String id) {
    long entries =
        cluster.configuration().audit().stream()
            .filter(entry -> entry.order().id().equals(id))
            .count();
    if (entries > 1) {
      stage.invariantChecker().broken(Invariant.ORDER_COUNTS_ONCE, "%s: %d times", id, entries);
    }
    stage.invariantChecker().note("concurrent order", id);
  }
}
