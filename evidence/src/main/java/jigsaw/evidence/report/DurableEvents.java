package jigsaw.evidence.report;

import java.util.function.Consumer;
import java.util.function.IntFunction;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.OldReads;
import jigsaw.evidence.context.PromisedExpiry;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.evidence.store.Wanted;
import org.jspecify.annotations.Nullable;

/**
 * The stored events that are known here to be durable. A snapshot from another replica may have
 * folded numbers under which this store still has another account, and no fold may read that. Nor
 * may it count what is about to expire, so a base counts while it is still being synced, and what
 * is promised to a peer is not at hand.
 */
record DurableEvents(
    EvidenceStore store, OldReads old, PromisedExpiry promised, IntFunction<RangeSet> durable)
    implements EventSource {
  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    long through = Math.min(throughSeq, durable.apply(agent).nextAbsent(fromSeq) - 1);
    return through < fromSeq ? null : store.read(agent, fromSeq, through);
  }

  @Override
  public @Nullable EventBatch readAtHand(int agent, long fromSeq, long throughSeq) {
    return promised.withholdsAny(agent, fromSeq, throughSeq)
        ? null
        : EventSource.super.readAtHand(agent, fromSeq, throughSeq);
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    store.scan(
        agent,
        fromMs,
        toMs,
        stored -> {
          RangeSet known = durable.apply(agent).within(stored.firstSeq(), stored.lastSeq());
          for (int i = 0; i < known.rangeCount(); i++) {
            batches.accept(stored.slice(known.first(i), known.last(i)));
          }
        });
  }

  @Override
  public boolean isAtHand(int agent, long fromSeq, long throughSeq) {
    return old.isAtHand(agent, LogKind.EVENTS, fromSeq, throughSeq);
  }

  @Override
  public boolean isAtHandDuring(int agent, long fromMs, long toMs) {
    return old.isAtHand(new Wanted.During(agent, fromMs, toMs));
  }

  @Override
  public boolean holds(int agent, RangeSet numbers) {
    return numbers.minus(durable.apply(agent)).isEmpty() && store.holds(agent, numbers);
  }

  @Override
  public @Nullable LogBase base(int agent) {
    return store.expiry().latestBase(agent);
  }
}
