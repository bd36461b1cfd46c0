package jigsaw.agent.link;

import jigsaw.core.log.RangeSet;

/** Notices a replica that answers pings but leaves the oldest unanswered item as it is. */
final class StallWatch {
  static final long STALL_MS = 5000;

  /**
   * Replicas that are only behind get further behind with each resend, so patience doubles until
   * all is answered.
   */
  private static final int MAX_DOUBLINGS = 3;

  private int doublings;
  private long oldest = Long.MAX_VALUE;
  private long sinceMs;

  void restart(long nowMs) {
    sinceMs = nowMs;
  }

  /**
   * True once for each stretch, of five seconds at first, in which the lowest member has stayed.
   */
  boolean stalled(RangeSet unanswered, long nowMs) {
    long lowest = unanswered.nextPresent(0);
    boolean stalled =
        lowest == oldest && !unanswered.isEmpty() && nowMs - sinceMs >= STALL_MS << doublings;
    if (lowest != oldest || stalled) {
      oldest = lowest;
      sinceMs = nowMs;
    }
    if (stalled) {
      doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
    } else if (unanswered.isEmpty()) {
      doublings = 0;
    }
    return stalled;
  }
}
