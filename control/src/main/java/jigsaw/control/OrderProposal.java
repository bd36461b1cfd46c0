package jigsaw.control;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.consensus.Group;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.host.Loop;

/**
 * One order on its way into the control group. It proposes the revision after the one that this
 * node knows. Of two such proposals the first counts, and the loser is worked out again.
 */
final class OrderProposal {
  private static final long RETRY_MICROS = 500_000;
  private static final int TRIES = 30;

  private final Order order;
  private final Administration.Change change;
  private final Loop loop;
  private final Supplier<Configuration> current;
  private final Consumer<byte[]> propose;
  private final CompletableFuture<AuditEntry> result = new CompletableFuture<>();

  OrderProposal(
      Order order,
      Administration.Change change,
      Loop loop,
      Supplier<Configuration> current,
      Consumer<byte[]> propose) {
    this.order = order;
    this.change = change;
    this.loop = loop;
    this.current = current;
    this.propose = propose;
  }

  CompletableFuture<AuditEntry> result() {
    return result;
  }

  void start() {
    retry(TRIES);
  }

  /** Looks at the current configuration, and proposes unless it holds the order. */
  void advance() {
    Configuration known = current.get();
    try {
      known.entryOf(order).ifPresent(result::complete);
      if (result.isDone()) {
        return;
      }
      long nowMs = loop.wallMs();
      Outcome outcome = change.applyTo(known, nowMs);
      byte[] entry =
          ConfigurationDelta.between(
              known, outcome.next().audited(nowMs, order, outcome.changes()));
      if (entry.length > Group.MAX_ENTRY_BYTES) {
        throw new RefusedChangeException(
            "what it changes takes %,d bytes, and the most is %,d; give it as several orders"
                .formatted(entry.length, Group.MAX_ENTRY_BYTES));
      }
      propose.accept(entry);
    } catch (RuntimeException e) {
      // The change has touched no state, so not even a bug in it need stop the node.
      result.completeExceptionally(e);
    }
  }

  private void retry(int triesLeft) {
    if (triesLeft == 0) {
      result.completeExceptionally(
          new TimeoutException("the control group has no leader; the change may still commit"));
    } else if (!result.isDone()) {
      advance();
      loop.schedule(RETRY_MICROS, () -> retry(triesLeft - 1));
    }
  }
}
