package jigsaw.rules.budget;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.NearMisses;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;

/**
 * Without a tolerance, only one thing can be too close to a budget: a late emission that could not
 * be added to its total, since the other events of that second had expired.
 */
record UncountedEmissions(ZoneState zone, Mission mission, long budget, long lookbackSeconds)
    implements NearMisses {
  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {}

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    RangeSet left = RangeSet.of(fromWindow, toWindow - 1);
    for (UnplacedPiece one : unplaced) {
      long end = mission.windowOf(one.throughMs() + 1000 * lookbackSeconds) + 1;
      for (long window = left.nextPresent(mission.windowOf(one.fromMs()));
          window < end;
          window = left.nextPresent(window)) {
        left.remove(window, window);
        if (couldReach(mission.startOf(window), mission.endOf(window), unplaced)) {
          found.accept(
              window,
              window + 1,
              new Missing(
                  one.agent(), one.seq(), one.seq(), one.fromMs(), Missing.Cause.TOO_CLOSE));
        }
      }
    }
  }

  private boolean couldReach(long fromMs, long toMs, List<UnplacedPiece> unplaced) {
    long more =
        unplaced.stream()
            .filter(one -> one.overlaps(fromMs - 1000 * lookbackSeconds, toMs))
            .mapToLong(one -> one.weight().amount())
            .reduce(0, Amounts::plus);
    return more >= budget
        || zone.firstSecondReaching(budget - more, fromMs, toMs) != ZoneState.NO_SECOND;
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<PlaceState.Suspect> suspects) {
    return false;
  }
}
