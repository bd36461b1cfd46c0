package jigsaw.judge;

import java.util.BitSet;
import java.util.Map;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.OracleBlockers;
import jigsaw.judge.oracle.OracleShortfall;
import org.jspecify.annotations.Nullable;

/**
 * What only a rule with a least number must keep to. A log that falls short is no proof by itself,
 * since missing and uncertain pieces count towards the number.
 */
final class ShortfallCheck {
  private final Case subject;
  private final OracleShortfall oracle;
  private final OracleBlockers blockers;

  ShortfallCheck(Case subject) {
    this.subject = subject;
    oracle = new OracleShortfall(subject.oracle(), subject.rule(), subject.place());
    blockers = subject.oracle().blockers(subject.rule());
  }

  /** Those of the windows that the logs break which any monitor must prove in the end. */
  BitSet owed(BitSet broken) {
    BitSet owed = new BitSet();
    Held held = subject.latest().heldAt(Arrivals.IN_THE_END);
    broken.stream()
        .filter(
            i -> {
              long window = subject.firstWindow() + i;
              return oracle.mustBeProved(
                  window,
                  blockers.mayAwait(subject.place(), window, subject.earliest(), subject.latest()),
                  held);
            })
        .forEach(owed::set);
    return owed;
  }

  void checkRecords(Map<Verdict, Double> firstSeenMs) {
    firstSeenMs.forEach(
        (verdict, seenMs) -> {
          long atMs = Math.min(seenMs.longValue(), Arrivals.IN_THE_END);
          for (int i : subject.offsets(verdict)) {
            check(verdict, subject.firstWindow() + i, atMs);
          }
        });
  }

  private void check(Verdict verdict, long window, long atMs) {
    if (verdict.answer() == Answer.CLEAR && oracle.surelyFails(window)) {
      subject.report(Fault.DOUBTFUL_CLEAR, window, "a history within the tolerance falls short");
    }
    if (verdict.answer() != Answer.VIOLATION) {
      return;
    }
    if (!oracle.mayBeProved(window, subject.earliest(), atMs, subject.hearing())) {
      subject.report(
          Fault.FALSE_VIOLATION,
          window,
          "what was missing at " + atMs + " could make up " + verdict);
    }
    if (verdict.contradicted() && !oracle.mayBeMadeUp(window, subject.earliest().heldAt(atMs))) {
      subject.report(Fault.WRONG_CONTRADICTION, window, "nothing makes up " + verdict);
    }
  }

  /** Once all has come, a mark must stand wherever the log disagrees with the answer. */
  void checkFinals(@Nullable Verdict[] finals, BitSet broken) {
    long lastWindow = subject.oracle().markers().lastWindow();
    if (!subject.latest().allSealed(lastWindow, Arrivals.IN_THE_END)) {
      return;
    }
    Held held = subject.latest().heldAt(Arrivals.IN_THE_END);
    BitSet shown =
        subject
            .oracle()
            .pieces(subject.rule())
            .broken(subject.place(), subject.firstWindow(), lastWindow, held);
    for (int i = 0; i < finals.length; i++) {
      Verdict verdict = finals[i];
      long window = subject.firstWindow() + i;
      if (verdict == null || shown.get(i) != broken.get(i)) {
        continue;
      }
      if (verdict.answer() == Answer.VIOLATION && !broken.get(i) && !verdict.contradicted()) {
        subject.report(Fault.FALSE_VIOLATION, window, "the log makes up " + verdict);
      } else if (verdict.isAllClear() && broken.get(i)) {
        subject.report(Fault.FALSE_CLEAR, window, "the log falls short in " + verdict);
      } else if (verdict.answer() == Answer.UNKNOWN
          && blockers
              .mayAwait(subject.place(), window, subject.earliest(), subject.latest())
              .findAny()
              .isEmpty()
          && blockers.mayDoubt(subject.place(), window).findAny().isEmpty()
          && oracle.surelyHolds(window)) {
        subject.report(Fault.STUCK, window, "what is certain keeps the rule in " + verdict);
      }
    }
  }
}
