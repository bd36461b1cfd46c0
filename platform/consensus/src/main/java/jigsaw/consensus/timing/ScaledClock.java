package jigsaw.consensus.timing;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import jigsaw.host.Loop;

/**
 * MicroRaft counts in whole seconds, so this monotonic clock makes one of them a heartbeat. It
 * leaves out the time for which the loop was held: the others' messages are then unread, and not
 * missing.
 */
public final class ScaledClock extends Clock {
  /** MicroRaft takes time 0 for "never heard", which must lie long ago. */
  private static final long ORIGIN_MS = 1_000_000;

  private static final long LONGEST_STEP_MS = 1500;

  private final Loop loop;
  private final long nanosPerScaledMs;
  private long skippedMs;
  private long readNanos;
  private long countedNanos;

  public ScaledClock(Loop loop, int heartbeatMs) {
    this.loop = loop;
    readNanos = loop.monotonicNanos();
    nanosPerScaledMs = heartbeatMs * 1000L;
  }

  public void skipBeats(long beats) {
    skippedMs += 1000 * beats;
  }

  /** Call it at each heartbeat. */
  public void advance() {
    long nowNanos = loop.monotonicNanos();
    countedNanos += Math.min(nowNanos - readNanos, LONGEST_STEP_MS * nanosPerScaledMs);
    readNanos = nowNanos;
  }

  @Override
  public long millis() {
    advance();
    return ORIGIN_MS + skippedMs + countedNanos / nanosPerScaledMs;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
