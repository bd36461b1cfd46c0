package jigsaw.core.decide;

import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * How much routine work one log entry may do. It is counted, not timed, as all members must stop at
 * the same place. One unit is about 5 us.
 */
final class Effort {
  private static final int FOR_A_DOCKET = 4;
  private static final int FOR_AN_OPEN_RECORD = 20;
  private static final int BLOCKERS_PER_UNIT = 4;
  private static final int LEAST = 150;
  private static final int EARNED_PER_MS = 45;

  /** Without a bound, a slow slice would earn a slower one, until the leader is given up. */
  private static final long MOST_EARNING_MS = 150;

  /** The start of a window is left to the Violations that carry on into it. */
  private static final long QUIET_MS = 100;

  private Effort() {}

  /** What is allowed now, if work has been waiting since that time. */
  static long allowed(Mission mission, long waitingSinceMs, long nowMs) {
    long resumesMs = resumesMs(mission, nowMs);
    long waitedMs = Math.clamp(nowMs - Math.max(waitingSinceMs, resumesMs), 0, MOST_EARNING_MS);
    return nowMs < resumesMs ? 0 : LEAST + EARNED_PER_MS * waitedMs;
  }

  /** When routine work may begin in the window of that time. */
  static long resumesMs(Mission mission, long nowMs) {
    return mission.startOf(mission.windowOf(nowMs)) + QUIET_MS;
  }

  /** What it took to attend to one docket that gave these records. */
  static int spentOn(List<Verdict> records) {
    int effort = FOR_A_DOCKET;
    for (Verdict record : records) {
      effort +=
          record.settled() ? 1 : FOR_AN_OPEN_RECORD + record.missing().size() / BLOCKERS_PER_UNIT;
    }
    return effort;
  }
}
