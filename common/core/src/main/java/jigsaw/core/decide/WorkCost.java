package jigsaw.core.decide;

import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * The unit of routine work. It is counted, not timed, as all members must stop at the same place,
 * so it is part of the log's format. How much an entry does is not: the entry says that.
 */
final class WorkCost {
  static final int FOR_A_PLACE = 4;
  private static final int FOR_AN_OPEN_RECORD = 20;
  private static final int BLOCKERS_PER_UNIT = 4;

  private WorkCost() {}

  /** What an entry of release 0.2.0 or earlier does, if work has been waiting since that time. */
  static long allowedFormerly(Mission mission, long waitingSinceMs, long nowMs) {
    long resumesMs = mission.startOf(mission.windowOf(nowMs)) + 100;
    long waitedMs = Math.clamp(nowMs - Math.max(waitingSinceMs, resumesMs), 0, 150);
    return nowMs < resumesMs ? 0 : 150 + 45 * waitedMs;
  }

  /** What it took to attend to one place that gave these records. */
  static int spentOn(List<Verdict> records) {
    int workUnits = FOR_A_PLACE;
    for (Verdict record : records) {
      workUnits +=
          record.settled() ? 1 : FOR_AN_OPEN_RECORD + record.missing().size() / BLOCKERS_PER_UNIT;
    }
    return workUnits;
  }
}
