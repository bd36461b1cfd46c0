package jigsaw.core.rule;

import java.util.List;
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

  /** Takes the windows {@code [from, to)}, and events that are too close to breaking them. */
  interface CloseWindows {
    void accept(long from, long to, Missing events);
  }
}
