package jigsaw.shard.commit;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What a member's disk has taken beyond a sound one, and when that should cost it the lead. */
public final class DiskDelay {
  /** A sound disk reads or writes a page within this time, even one that spins. */
  private static final long USUAL_NANOS = 20_000_000;

  private static final long MOST_DELAY_NANOS = 400_000_000;
  private static final long FIRST_PAUSE_NANOS = 1_000_000_000;
  private static final long NOT_READING = Long.MIN_VALUE;

  private final LongSupplier nanos;
  private final AtomicLong delayNanos = new AtomicLong();
  private volatile long readingSinceNanos = NOT_READING;
  private long offeredNanos;
  private volatile long pauseNanos;

  public DiskDelay(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Does one read, on a worker. Reads add up until {@link #forget}. */
  <T> T read(Supplier<T> read) {
    long startNanos = nanos.getAsLong();
    readingSinceNanos = startNanos;
    try {
      return read.get();
    } finally {
      readingSinceNanos = NOT_READING;
      delayNanos.addAndGet(excessSince(startNanos));
    }
  }

  /**
   * Does one write, on the ledger's loop. Only slow ones in a row add up, and one alone is a
   * hiccup.
   */
  public void write(Runnable write) {
    long startNanos = nanos.getAsLong();
    write.run();
    long excessNanos = excessSince(startNanos);
    if (excessNanos == 0) {
      forget();
    } else {
      delayNanos.addAndGet(Math.min(excessNanos, MOST_DELAY_NANOS / 2));
    }
  }

  /**
   * Whether the member should offer its lead to another now. The others' disks may be as slow, and
   * a new leader reads afresh, so the pause between offers doubles until {@link #forget}.
   */
  public boolean shouldHandOver(long nowNanos) {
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

  /** Whether the latest write was slow. */
  public boolean isSlow() {
    return delayNanos.get() > 0 || pauseNanos > 0;
  }

  /** Nothing waits for the disk. */
  void forget() {
    delayNanos.set(0);
    pauseNanos = 0;
  }

  private long excessSince(long startNanos) {
    return excess(nanos.getAsLong() - startNanos);
  }

  private static long excess(long takenNanos) {
    return Math.max(0, takenNanos - USUAL_NANOS);
  }
}
