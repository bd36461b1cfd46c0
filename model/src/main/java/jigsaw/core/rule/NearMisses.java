package jigsaw.core.rule;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;

/** What could have broken the rule at one place, had clocks and fixes been off. */
public interface NearMisses {
  /** For a place that is judged exactly as the log records it. */
  NearMisses NONE =
      new NearMisses() {
        @Override
        public void tooClose(long fromWindow, long toWindow, CloseWindows found) {}

        @Override
        public boolean mayComeClose(long fromMs, long toMs, List<PlaceState.Suspect> suspects) {
          return false;
        }
      };

  /**
   * Gives the windows in {@code [fromWindow, toWindow)} that some history within the mission's
   * tolerance could break, once for each agent that would take part.
   */
  void tooClose(long fromWindow, long toWindow, CloseWindows found);

  /** The same if these count too. By default nothing is weighed, so every window is given. */
  default void tooClose(
      long fromWindow, long toWindow, List<UnplacedPiece> unplaced, CloseWindows found) {
    for (UnplacedPiece one : unplaced) {
      found.accept(
          fromWindow,
          toWindow,
          new Missing(one.agent(), one.seq(), one.seq(), one.fromMs(), Missing.Cause.TOO_CLOSE));
    }
  }

  /**
   * False only if the suspects, within their limits, cannot make {@code [fromMs, toMs)} too close
   * to call.
   */
  boolean mayComeClose(long fromMs, long toMs, List<PlaceState.Suspect> suspects);

  /** The same if these count too. */
  default boolean mayComeClose(
      long fromMs, long toMs, List<PlaceState.Suspect> suspects, List<UnplacedPiece> unplaced) {
    return !unplaced.isEmpty() || mayComeClose(fromMs, toMs, suspects);
  }

  /**
   * The windows in {@code [fromWindow, toWindow)} on which a stay bears that an off has only
   * promised. Their near misses may yet go away, if that agent turns out to have left.
   */
  default RangeSet promisedWindows(long fromWindow, long toWindow) {
    return new RangeSet();
  }

  /**
   * Gives those of these unbroken windows that the log breaks if every parked agent keeps its
   * promise, once for each such agent that takes part.
   */
  default void brokenIfParked(long fromWindow, long toWindow, CloseWindows found) {}

  /** Takes the windows {@code [from, to)}, and events that are too close to breaking them. */
  interface CloseWindows {
    void accept(long from, long to, Missing events);
  }
}
