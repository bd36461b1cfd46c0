package jigsaw.squad;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.Outbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores one snapshot of each shipment on a worker, and throws the result away. Otherwise that
 * code would first be loaded, and run in the interpreter, while Violations wait for a takeover.
 */
final class SnapshotCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCheck.class);

  private static final EventSource NO_EVENTS =
      new EventSource() {
        @Override
        public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
          return null;
        }

        @Override
        public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {}
      };

  private final StripeContext stripe;
  private final Loop worker;
  private boolean underWay;

  SnapshotCheck(StripeContext stripe, Loop worker) {
    this.stripe = stripe;
    this.worker = worker;
  }

  void sample(List<Snapshot> shipment) {
    if (underWay || shipment.isEmpty()) {
      return;
    }
    underWay = true;
    Snapshot snapshot = shipment.get(stripe.random().nextInt(shipment.size()));
    Rulebook rulebook = stripe.rulebook();
    worker.execute(
        () -> {
          restore(snapshot, rulebook);
          stripe.loop().execute(() -> underWay = false);
        });
  }

  private static void restore(Snapshot snapshot, Rulebook rulebook) {
    try {
      Outbox discarded = new Outbox();
      new SquadFold(rulebook, snapshot.squad(), NO_EVENTS, discarded)
          .restore(new ByteReader(snapshot.fold()));
      snapshot.open().byShard(rulebook).forEach(o -> o.uncommitted().forEach(discarded::addAll));
    } catch (MalformedException e) {
      LOG.warn("a snapshot of squad {} is unusable: {}", snapshot.squad(), e.getMessage());
    }
  }
}
