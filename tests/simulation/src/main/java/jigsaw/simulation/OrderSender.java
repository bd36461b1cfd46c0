package jigsaw.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.node.roles.Node;

/** An operator who puts each order to one node after another, until it is committed or refused. */
final class OrderSender {
  private static final long RETRY_MS = 300;

  private final Stage stage;
  private final SimNodes cluster;
  private final Runnable onAnswer;

  private int open;

  OrderSender(Stage stage, SimNodes cluster, Runnable onAnswer) {
    this.stage = stage;
    this.cluster = cluster;
    this.onAnswer = onAnswer;
  }

  /** {@code then} hears whether it was committed. */
  void give(String id, Administration.Change change, Consumer<Boolean> then) {
    open++;
    put(new Order(id, "the simulation", "change", "a test"), change, new ArrayList<>(), then);
  }

  /** Runs the task later, and counts as an open order until then. */
  void after(long delayMs, Runnable task) {
    open++;
    stage
        .world()
        .after(
            Math.max(0, delayMs),
            () -> {
              task.run();
              open--;
            });
  }

  String awaited() {
    return open > 0 ? "an order is open" : "";
  }

  private void put(
      Order order,
      Administration.Change change,
      List<CompletableFuture<AuditEntry>> tries,
      Consumer<Boolean> then) {
    if (tries.stream().anyMatch(OrderSender::isAnswered)) {
      onAnswer.run();
      boolean committed =
          cluster.configuration().audit().stream()
              .anyMatch(entry -> entry.order().id().equals(order.id()));
      stage.invariantChecker().note(committed ? "change" : "change refused", order.id());
      then.accept(committed);
      open--;
      return;
    }
    Node node = cluster.anyNode();
    if (node != null) {
      tries.add(node.administration().commit(order, change));
    }
    stage.world().after(RETRY_MS, () -> put(order, change, tries, then));
  }

  private static boolean isAnswered(CompletableFuture<AuditEntry> attempt) {
    return attempt.isDone()
        && (!attempt.isCompletedExceptionally()
            || attempt.exceptionNow() instanceof RefusedChangeException);
  }
}
