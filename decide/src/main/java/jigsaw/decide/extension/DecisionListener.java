package jigsaw.decide.extension;

import java.util.function.Predicate;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Report;
import jigsaw.core.verdict.Verdict;

/**
 * Follows a decider's steps, on its thread. Every member of a shard makes the same calls, so a
 * listener's state may be saved with the decider's.
 */
public interface DecisionListener {
  /**
   * A squad's report is about to be merged. {@code exempt} tells the breaches that do not count.
   */
  void beforeMerge(Report report, Predicate<Breach> exempt);

  void afterMerge(Report report);

  /** Some of the place's state has come back from the archive. */
  void onReadBack(int rule, int place);

  /** The decider's time has moved, and has yet to send any state to the archive. */
  void onTime(long nowMs);

  /** A record has settled, shown or not, at a place where the decider may not say Clear. */
  void onSettledInPart(Verdict record, long nowMs);

  /** A Violation has been shown at such a place. */
  void onProvedInPart(Verdict record);

  /**
   * The last call for each input.
   *
   * @param archives false where another decider's records have been adopted
   */
  void onInputDecided(long nowMs, boolean archives);

  /**
   * The last instant of which it has passed something on for good, so that no order may change it.
   */
  long bindsThroughMs();
}
