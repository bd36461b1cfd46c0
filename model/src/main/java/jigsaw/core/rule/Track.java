package jigsaw.core.rule;

import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/**
 * One agent's way into a {@link Reducer}. It remembers where the agent is, so that most runs need
 * nothing of the squad's state. It sees each event once, in any order, and no checkpoint holds it.
 */
public interface Track {
  /** Folds new events; their neighbours in the log are given if they were folded earlier. */
  void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after);

  /**
   * Folds the stay from an earlier fix to the next event. The run holds only a copy of that fix,
   * which is no new event, and may be dated at the moment when the agent began to count.
   */
  default void foldStay(DecodedRun copy, EventView next) {
    fold(copy, null, next);
  }

  /**
   * Reads a little of all that the next run will need, and returns any number that depends on it.
   * The processor then waits for that memory all at once, and not piece by piece.
   */
  default long prefetch() {
    return 0;
  }

  /**
   * Folds the one event that a late record holds. It has no neighbours, and counts for its instant.
   */
  default void foldLate(DecodedRun run) {
    fold(run, null, null);
  }

  /**
   * For a rule that reads positions, takes the place of {@link #fold} and {@link #moved} for the
   * time in which the agent is stood down.
   *
   * @param run null if {@code after} follows {@code before} at once
   */
  default void carried(
      @Nullable EventView before, @Nullable DecodedRun run, @Nullable EventView after) {}

  /** Without a tolerance: a late fix holds until the agent's next event, at that time or before. */
  default void mayHaveStayed(Event late, long untilMs) {}

  /** A marker proves that the agent had no event after this one for so long. */
  default void stayed(Event last, Promise promise) {}

  /**
   * Under a tolerance, takes consecutive events as a path that the agent may have strayed from.
   *
   * @param run null if the path goes straight from {@code before} to {@code after}
   * @param opens whether {@code before} only says where the agent was when it began to count
   */
  default void moved(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      boolean opens) {}

  /** The same for the end of a path: the agent has no further event before that time. */
  default void movedOn(Event last, long untilMs, boolean opens) {}

  /** Gives the sink the facts that could wait for the agent's coverage, or for a checkpoint. */
  default void flush() {}

  /**
   * Adds the seconds of those events whose facts depend on earlier events that have been forgotten.
   * A new reducer gives them, from all the squad's events of those seconds.
   */
  default void addUncounted(DecodedRun run, RangeSet seconds) {}
}
