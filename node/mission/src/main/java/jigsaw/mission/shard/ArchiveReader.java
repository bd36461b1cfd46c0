package jigsaw.mission.shard;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import jigsaw.host.Loop;
import jigsaw.mission.ledger.Ledger;
import jigsaw.mission.ledger.LedgerRepair;

/**
 * A member's archive, the thread that may wait for its disk, and how long that has kept recalls
 * waiting. It outlasts a term, as a read that hangs does.
 */
final class ArchiveReader {
  /** A sound disk reads a page within this time, even one that spins. */
  private static final long USUAL_READ_NANOS = 20_000_000;

  private static final long MOST_DELAY_NANOS = 400_000_000;
  private static final long FIRST_PAUSE_NANOS = 1_000_000_000;
  private static final long NOT_READING = Long.MIN_VALUE;

  private final Ledger ledger;
  private final LedgerRepair repair;
  private final Loop worker;

  /** What reads have taken beyond the usual, since no recall last waited. */
  private final AtomicLong delayNanos = new AtomicLong();

  private volatile long readingSinceNanos = NOT_READING;
  private long offeredNanos;
  private long pauseNanos;

  ArchiveReader(Ledger ledger, LedgerRepair repair, Loop worker) {
    this.ledger = ledger;
    this.repair = repair;
    this.worker = worker;
  }

  Ledger ledger() {
    return ledger;
  }

  LedgerRepair repair() {
    return repair;
  }

  Loop worker() {
    return worker;
  }

  /** Does one read, on the worker. */
  <T> T timed(Supplier<T> read) {
    long startNanos = worker.monotonicNanos();
    readingSinceNanos = startNanos;
    try {
      return read.get();
    } finally {
      readingSinceNanos = NOT_READING;
      delayNanos.addAndGet(excess(worker.monotonicNanos() - startNanos));
    }
  }

  /**
   * Whether the member should offer its lead to another now. The others' disks may be as slow, and
   * a new leader reads afresh, so the pause between offers doubles until the recalls are done.
   */
  boolean shouldHandOver(long nowNanos) {
    long sinceNanos = readingSinceNanos;
    long delayedNanos =
        delayNanos.get() + (sinceNanos == NOT_READING ? 0 : excess(nowNanos - sinceNanos));
    if (delayedNanos < MOST_DELAY_NANOS
        || (pauseNanos > 0 && nowNanos - offeredNanos < pauseNanos)) {
      return false;
    }
    offeredNanos = nowNanos;
    pauseNanos = Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos);
    delayNanos.set(0);
    return true;
  }

  /** No recall waits. */
  void onIdle() {
    delayNanos.set(0);
    pauseNanos = 0;
  }

  private static long excess(long readNanos) {
    return Math.max(0, readNanos - USUAL_READ_NANOS);
  }
}
