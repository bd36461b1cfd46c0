package jigsaw.swarm.proxy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** One way of a link, which all its connections share. Times are {@link System#nanoTime}'s. */
final class Direction {
  /** Linux's least retransmission timeout. */
  private static final long MIN_RESEND_MS = 200;

  private static final int MAX_RESEND_DOUBLINGS = 4;

  final AtomicLong carriedBytes = new AtomicLong();
  final AtomicLong heldBytes = new AtomicLong();

  private final RandomGenerator random;
  private Conditions conditions = Conditions.UP;
  private boolean open = true;
  private long freeAtNanos = System.nanoTime();

  Direction(RandomGenerator random) {
    this.random = random;
  }

  void set(Conditions newConditions, boolean newOpen) {
    conditions = newConditions;
    open = newOpen;
    freeAtNanos = System.nanoTime();
  }

  boolean isOpen() {
    return open;
  }

  boolean shapes() {
    return conditions.shapes();
  }

  /** Takes the link for a packet, after those that took it before, and returns when it has left. */
  long transmit(int bytes, long readyNanos) {
    freeAtNanos = Math.max(freeAtNanos, readyNanos);
    if (conditions.kbitS() > 0) {
      freeAtNanos += bytes * 8_000_000L / conditions.kbitS();
    }
    return freeAtNanos;
  }

  long drawDelayNanos() {
    long jitterNanos = random.nextLong(TimeUnit.MILLISECONDS.toNanos(conditions.jitterMs()) + 1);
    return TimeUnit.MILLISECONDS.toNanos(conditions.delayMs()) + jitterNanos;
  }

  boolean drawLoss() {
    return conditions.loss() > 0 && random.nextDouble() < conditions.loss();
  }

  /** How much later a packet arrives for being lost once more. */
  long resendNanos(int earlierLosses) {
    long timeoutMs = MIN_RESEND_MS + 2L * conditions.delayMs();
    return TimeUnit.MILLISECONDS.toNanos(
        timeoutMs << Math.min(earlierLosses, MAX_RESEND_DOUBLINGS));
  }
}
