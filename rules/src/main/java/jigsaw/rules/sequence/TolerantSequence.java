package jigsaw.rules.sequence;

import java.util.List;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.Missing;

/** A place is too close when its pieces may have come in the steps' order, or in one second. */
final class TolerantSequence extends TolerantState<SequenceState> {
  TolerantSequence(StepSummary summary) {
    super(summary.rule(), new SequenceState(summary, null), new SequenceState(summary, null));
  }

  @Override
  public void tooClose(long fromWindow, long toWindow, CloseWindows found) {
    tooClose(fromWindow, toWindow, List.of(), found);
  }

  @Override
  public void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    StepSummary summary = (StepSummary) rule.summary();
    for (long window = fromWindow; window < toWindow; window++) {
      window = Math.max(window, firstWithALastStep(window, unplaced, summary.steps().count() - 1));
      if (window < toWindow) {
        List<Missing> pieces =
            new PossibleOrder(summary, List.of(logged, near), unplaced, window).find();
        name(pieces, mission.startOf(window), mission.startOf(window), fromWindow, toWindow, found);
      }
    }
  }

  /** No earlier window, from that one on, has a last step near enough to be too close. */
  private long firstWithALastStep(long window, List<UnplacedPiece> unplaced, int last) {
    long sinceMs = mission.startOf(window) - (rule.lookbackMs() - rule.withinMs());
    long firstMs = Math.min(logged.nextLastStepMs(sinceMs), near.nextLastStepMs(sinceMs));
    for (UnplacedPiece one : unplaced) {
      if (PossibleOrder.mayTake(one, last) && one.throughMs() >= sinceMs) {
        firstMs = Math.min(firstMs, one.fromMs());
      }
    }
    return mission.windowOf(firstMs);
  }

  @Override
  public boolean mayComeClose(long fromMs, long toMs, List<Suspect> suspects) {
    return logged.areAll(
        logged.takenAround(fromMs, toMs)
            | near.takenAround(fromMs, toMs)
            | logged.openTo(suspects));
  }
}
