package jigsaw.decide;

import java.util.List;
import jigsaw.core.verdict.Verdict;

/**
 * The unit of routine work. It is counted, not timed, so that members which decide alike stop at
 * the same place. An entry says how much it does.
 */
final class WorkCost {
  static final int FOR_A_LOOK = 1;
  static final int FOR_A_PLACE = 4;
  private static final int FOR_AN_OPEN_RECORD = 20;
  private static final int BLOCKERS_PER_UNIT = 4;

  private WorkCost() {}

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
