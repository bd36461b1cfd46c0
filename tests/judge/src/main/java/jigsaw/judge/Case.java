package jigsaw.judge;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Hearing;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Seals;
import org.jspecify.annotations.Nullable;

/**
 * One rule and place under judgement, with all that its checks share.
 *
 * @param received as {@code latest}, but allowing for the run's lapses
 * @param replayed as {@code received}, but what a jam held back only once it was acknowledged
 */
record Case(
    Oracle oracle,
    Run run,
    Seals earliest,
    Seals latest,
    Seals received,
    Seals replayed,
    Hearing hearing,
    Findings findings,
    int rule,
    int place) {

  long firstWindow() {
    return oracle.markers().firstWindow();
  }

  /** The record's windows that the trace covers, as offsets from the mission's first. */
  int[] offsets(Verdict verdict) {
    long from = oracle.mission().windowOf(verdict.fromMs()) - firstWindow();
    long to = oracle.mission().windowOf(verdict.toMs()) - firstWindow();
    int count = oracle.windowCount();
    return IntStream.range((int) Math.min(from, count), (int) Math.min(to, count)).toArray();
  }

  /** The last record for each window, or null where there is none. */
  @Nullable Verdict[] byWindow(List<Verdict> verdicts) {
    @Nullable Verdict[] latestRecords = new Verdict[oracle.windowCount()];
    for (Verdict verdict : verdicts) {
      for (int offset : offsets(verdict)) {
        latestRecords[offset] = verdict;
      }
    }
    return latestRecords;
  }

  String agentName(int agent) {
    return oracle.mission().agents().get(agent).name();
  }

  void report(Fault fault, long window, String what) {
    String where =
        rule == Verdict.LIMITS
            ? "limits " + agentName(place)
            : oracle.mission().rules().get(rule).name()
                + " "
                + oracle.mission().rules().get(rule).places().get(place).name();
    findings.add(
        fault,
        where + " at " + Instant.ofEpochMilli(oracle.mission().startOf(window)) + ": " + what);
  }

  static Answer answerOf(@Nullable Verdict verdict) {
    return verdict == null ? Answer.UNKNOWN : verdict.answer();
  }
}
