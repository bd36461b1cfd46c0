package jigsaw.shard.state;

import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;

/**
 * Takes the commit out of the wait for a Violation that carries on into a new window. The leader
 * decides the window's start a moment early, and each member applies that entry only when its own
 * clock gets there. So neither the feed nor a query shows a window that has not begun.
 */
public final class WindowStarts {
  /**
   * About twice what deciding and committing that entry take. A breach that is found in this last
   * moment of a window waits behind the entry.
   */
  public static final long LEAD_MS = 10;

  /** The clock gives whole milliseconds, so it is polled during the last one. */
  private static final long POLL_MICROS = 100;

  private final Loop loop;
  private final ShardHead head;

  // The start that is awaited, and when the leader's clock has surely reached it.
  private long awaitedMs;
  private long reachedNanos;

  public WindowStarts(Loop loop, ShardHead head) {
    this.loop = loop;
    this.head = head;
  }

  /** How long a timer should wait to catch the first instant of that time. */
  public static long microsUntil(long timeMs, long nowMs) {
    return Math.max((timeMs - nowMs - 1) * 1000, POLL_MICROS);
  }

  /** When to ask again about the next committed entry, which has that time, or 0 to apply it. */
  long holdMicros(long timeMs) {
    Mission mission = head.config().rules().mission();
    long nowMs = loop.wallMs();
    if (timeMs <= nowMs
        || timeMs <= head.timeMs()
        || timeMs != mission.startOf(mission.windowOf(timeMs))) {
      return 0;
    }
    if (awaitedMs != timeMs) {
      awaitedMs = timeMs;
      reachedNanos = loop.monotonicNanos() + LEAD_MS * 1_000_000;
    }
    // A member whose clock is behind must not hold its readers up for longer than the lead.
    long leftMicros = Math.ceilDiv(reachedNanos - loop.monotonicNanos(), 1000);
    return Math.clamp(leftMicros, 0, microsUntil(timeMs, nowMs));
  }
}
