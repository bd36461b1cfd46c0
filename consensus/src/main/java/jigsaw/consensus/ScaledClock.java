package jigsaw.consensus;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import jigsaw.host.Loop;

/** MicroRaft counts in whole seconds, so this monotonic clock makes one of them a heartbeat. */
final class ScaledClock extends Clock {
  /** MicroRaft takes time 0 for "never heard", which must lie long ago. */
  private static final long ORIGIN_MS = 1_000_000;

  private final Loop loop;
  private final long startNanos;
  private final long nanosPerScaledMs;
  private long skippedMs;

  ScaledClock(Loop loop, int heartbeatMs) {
    this.loop = loop;
    startNanos = loop.monotonicNanos();
    nanosPerScaledMs = heartbeatMs * 1000L;
  }

  void skipBeats(long beats) {
    skippedMs += 1000 * beats;
  }

  @Override
  public long millis() {
    return ORIGIN_MS + skippedMs + (loop.monotonicNanos() - startNanos) / nanosPerScaledMs;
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
