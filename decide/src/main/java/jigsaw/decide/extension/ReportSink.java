package jigsaw.decide.extension;

import java.util.function.Predicate;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Report;

/** How a source of reports other than the shard's own squads gives them to a decider. */
public interface ReportSink {
  /**
   * Merges a report that has no coverage.
   *
   * @param takenBySource is offered each doubt first, and says whether it has dealt with that
   */
  void merge(Report report, Predicate<Doubt> takenBySource);

  /** Takes an agent's entry. The source must have given all facts that it covers. */
  void cover(long stream, Coverage entry);

  /** The place decider of that number may no longer be blocked. */
  void settleAgain(int number);

  void settleAllAgain();
}
