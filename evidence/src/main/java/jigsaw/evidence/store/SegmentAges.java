package jigsaw.evidence.store;

import java.util.HashMap;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;

/** Says how long ago segments arrived, on the background worker. */
final class SegmentAges {
  /** The stamp of a segment that was written while one wrong clock could be setting the time. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Disk disk;
  private final Loop worker;

  /** By generation, when its header was first found to give no time. */
  private final Map<Long, Long> noticedNanos = new HashMap<>();

  SegmentAges(Disk disk, Loop worker) {
    this.disk = disk;
    this.worker = worker;
  }

  /** What a segment that ends now says of when its evidence arrived. */
  static long stamp(WallClock clock) {
    return clock.isAgreed() ? clock.nowMs() : UNKNOWN;
  }

  /** The last of the present generations all of which arrived before the time, or 0. */
  long lastBefore(long timeMs, RangeSet present) {
    noticedNanos.keySet().removeIf(generation -> !present.contains(generation));
    SegmentReader segments = new SegmentReader(disk);
    long before = 0;
    for (long after = present.max() + 1; after - before > 1; ) {
      long middle = (before + after) >>> 1;
      long generation = present.nextPresent(middle);
      if (generation < after && arrivedByMs(generation, present, segments) < timeMs) {
        before = generation;
      } else {
        after = middle;
      }
    }
    segments.close();
    return before;
  }

  /** One that gives no time arrived before the next, and before that was noticed. */
  private long arrivedByMs(long generation, RangeSet present, SegmentReader segments) {
    long byMs = Long.MAX_VALUE;
    for (long next = generation; next != Long.MAX_VALUE; next = present.nextPresent(next + 1)) {
      long statedMs = segments.arrivedThroughMs(next);
      if (statedMs != UNKNOWN) {
        return Math.min(byMs, statedMs);
      }
      long nowNanos = worker.monotonicNanos();
      long sinceNanos = nowNanos - noticedNanos.computeIfAbsent(next, _ -> nowNanos);
      byMs = Math.min(byMs, worker.wallMs() - sinceNanos / 1_000_000);
    }
    return byMs;
  }
}
