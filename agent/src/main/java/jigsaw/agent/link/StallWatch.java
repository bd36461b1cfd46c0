package jigsaw.agent.link;

import jigsaw.core.log.RangeSet;

/** Notices a replica that answers pings but leaves the oldest unanswered item as it is. */
final class StallWatch {
  private static final long STALL_MS = 5000;

  private long oldest = Long.MAX_VALUE;
  private long sinceMs;

  void restart(long nowMs) {
    sinceMs = nowMs;
  }

  /** True once for each stretch of five seconds in which the set's lowest member has stayed. */
  boolean stalled(RangeSet unanswered, long nowMs) {
    long lowest = unanswered.nextPresent(0);
    boolean stalled = lowest == oldest && !unanswered.isEmpty() && nowMs - sinceMs >= STALL_MS;
    if (lowest != oldest || stalled) {
      oldest = lowest;
      sinceMs = nowMs;
    }
    return stalled;
  }
}
