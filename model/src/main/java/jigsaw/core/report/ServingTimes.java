package jigsaw.core.report;

import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.StandDowns;

/** Takes an agent's stand-downs out of a set of milliseconds. */
public final class ServingTimes {
  private ServingTimes() {}

  /** It may give the same set back. */
  public static RangeSet among(RangeSet times, StandDowns standDowns) {
    if (standDowns.isEmpty() || times.isEmpty()) {
      return times;
    }
    RangeSet left = times.copy();
    standDowns.all().reversed().stream()
        .takeWhile(one -> one.untilMs() > times.first(0))
        .forEach(one -> left.remove(one.fromMs(), one.untilMs() - 1));
    return left;
  }
}
