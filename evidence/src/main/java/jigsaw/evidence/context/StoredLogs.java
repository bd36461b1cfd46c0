package jigsaw.evidence.context;

import java.util.List;
import java.util.Objects;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.store.EvidenceStore;
import jigsaw.evidence.store.format.EncodedBatch;
import org.jspecify.annotations.Nullable;

/** The evidence store, seen as two logs of batches for each agent. */
public final class StoredLogs {

  private static final RangeSet NO_DIFFERENCE = new RangeSet();

  private final EvidenceStore store;

  public final OldReads old;
  public final PromisedExpiry promised;

  public StoredLogs(StripeContext stripe, EvidenceStore store) {
    this.old = new OldReads(stripe, store);
    this.promised = new PromisedExpiry(stripe, store);
    this.store = store;
  }

  public EvidenceStore store() {
    return store;
  }

  /** Starts a commit. A loop that is folding a backlog has no time to wait for it. */
  public void sync(Priority priority, Runnable synced) {
    if (priority == Priority.LIVE) {
      store.sync(synced);
    } else {
      store.syncOnWorker(synced);
    }
  }

  /** How long the oldest wait for a sync has lasted, or a read has hung. */
  public long syncWaitMs() {
    return Math.max(store.syncWaitMicros() / 1000, old.hungMs());
  }

  public boolean isFull() {
    return roomBytes() < 0;
  }

  /** How much more the disk takes before it counts as full. */
  public long roomBytes() {
    return store.freeBytes() - TierStatus.RESERVE_BYTES;
  }

  /** Whether the disk may count as a copy: it is known to hold what it lists, and has room. */
  public boolean isFit() {
    return store.isVerified() && !isFull();
  }

  /** Live sets: do not change them. */
  public EntryRanges held(int agent) {
    return new EntryRanges(store.heldEvents(agent), store.heldWindows(agent));
  }

  public RangeSet held(int agent, LogKind log) {
    return log == LogKind.EVENTS ? store.heldEvents(agent) : store.heldWindows(agent);
  }

  /** What counts as held and cannot be read. Do not change the set. */
  public RangeSet expired(int agent, LogKind log) {
    return log == LogKind.EVENTS ? store.expiry().events(agent) : store.expiry().windows(agent);
  }

  public boolean hasExpired(EncodedBatch batch) {
    return expired(batch.agent(), batch.log()).intersects(batch.first(), batch.last());
  }

  /** Some entries from {@code from} on, or null if that one cannot be read. */
  public @Nullable EncodedBatch read(int agent, LogKind log, long from, long through) {
    if (log == LogKind.MARKERS) {
      Marker marker = store.marker(agent, from);
      return marker == null ? null : EncodedBatch.of(marker);
    }
    EventBatch batch = store.read(agent, from, Math.min(through, from + Scheduler.READ_EVENTS - 1));
    return batch == null ? null : EncodedBatch.of(batch);
  }

  /** Whether what is stored under these numbers, if anything, is {@link OldReads at hand}. */
  public boolean isReadyToCompare(int agent, LogKind log, long first, long last) {
    long next = held(agent, log).nextPresent(first);
    return next > last || old.isAtHand(agent, log, next, Long.MAX_VALUE);
  }

  /**
   * The numbers under which other content is stored. Do not change the set.
   *
   * @return null if what is stored cannot be read now
   */
  public @Nullable RangeSet differing(EncodedBatch batch) {
    RangeSet held = held(batch.agent(), batch.log());
    long next = held.nextPresent(batch.first());
    if (next > batch.last()) {
      return NO_DIFFERENCE;
    }
    RangeSet differing = new RangeSet();
    RangeSet expired = expired(batch.agent(), batch.log());
    while (next <= batch.last()) {
      if (expired.contains(next)) {
        long through = Math.min(batch.last(), expired.nextAbsent(next) - 1);
        compareWithBase(batch.slice(next, through), differing);
        next = held.nextPresent(through + 1);
        continue;
      }
      EncodedBatch stored = read(batch.agent(), batch.log(), next, batch.last());
      if (stored == null) {
        return null;
      }
      compare(stored, batch.slice(stored.first(), stored.last()), differing);
      next = held.nextPresent(stored.last() + 1);
    }
    return differing;
  }

  /**
   * Only what cannot have come before the base can be told from a repeat, as with a wiped spool.
   */
  private void compareWithBase(EncodedBatch expired, RangeSet differing) {
    LogBase base = Objects.requireNonNull(store.base(expired.agent()));
    if (!expired.isMarker()) {
      expired.events().events().stream()
          .filter(event -> event.timeMs() > base.throughMs())
          .forEach(event -> differing.add(event.seq(), event.seq()));
    } else if (expired.marker().lastSeq() > base.lastSeq()) {
      differing.addAll(expired.numbers());
    }
  }

  private static void compare(EncodedBatch stored, EncodedBatch other, RangeSet differing) {
    if (stored.isMarker()) {
      if (!stored.marker().sameAccount(other.marker())) {
        differing.addAll(stored.numbers());
      }
      return;
    }
    // An honest agent repeats the same bytes, so only another account is ever decoded.
    if (stored.hasSameBytesAs(other)) {
      return;
    }
    List<Event> own = stored.events().events();
    List<Event> others = other.events().events();
    for (int i = 0; i < own.size(); i++) {
      if (!own.get(i).equals(others.get(i))) {
        differing.add(stored.first() + i, stored.first() + i);
      }
    }
  }

  public void supersede(EncodedBatch durable) {
    if (durable.isMarker()) {
      store.supersede(durable.marker());
    } else {
      store.supersede(durable.events());
    }
  }

  public void keepAsProof(EncodedBatch other) {
    if (other.isMarker()) {
      store.keepConflict(other.marker());
    } else {
      store.keepConflict(other.events());
    }
  }

  /** For a base from outside the squad: what has expired there can never arrive. */
  public void adoptIfLacked(LogBase base, Runnable done) {
    if (base.expiredEvents().minus(store.heldEvents(base.agent())).isEmpty()) {
      done.run();
    } else {
      store.expiry().adopt(List.of(base), done);
    }
  }
}
