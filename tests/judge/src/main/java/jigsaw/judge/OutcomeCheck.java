package jigsaw.judge;

import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Delegates;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Loss;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleBlockers;
import jigsaw.judge.oracle.Seals;
import org.jspecify.annotations.Nullable;

/** Whether the final verdicts of one rule and place say all that the delivered evidence allows. */
final class OutcomeCheck {
  private final Case subject;
  private final OracleBlockers blockers;
  private final int place;
  private final boolean allSealed;

  OutcomeCheck(Case subject) {
    this.subject = subject;
    blockers = subject.oracle().blockers(subject.rule());
    place = subject.place();
    long lastWindow = subject.oracle().markers().lastWindow();
    allSealed = subject.latest().allSealed(lastWindow, Arrivals.IN_THE_END);
  }

  /**
   * @param explained the windows that a limits Violation names as contradicted
   */
  void check(@Nullable Verdict[] finals, BitSet broken, BitSet explained) {
    long first = subject.firstWindow();
    BitSet owed =
        broken.isEmpty()
            ? broken
            : subject
                .oracle()
                .pieces(subject.rule())
                .broken(
                    place,
                    first,
                    first + finals.length - 1,
                    subject.latest().heldAt(Arrivals.IN_THE_END));
    check(finals, broken, owed, explained);
  }

  /** {@code owed} has the windows that any monitor must have proved. */
  void check(@Nullable Verdict[] finals, BitSet broken, BitSet owed, BitSet explained) {
    long first = subject.firstWindow();
    boolean isShortfall = subject.oracle().rule(subject.rule()).spec().isShortfall();
    for (int i = 0; i < finals.length; i++) {
      Verdict verdict = finals[i];
      long window = first + i;
      boolean contradicted =
          verdict != null
              && verdict.contradicted()
              && !(isShortfall && verdict.answer() == Answer.VIOLATION);
      if (contradicted != explained.get(i) || (contradicted && !broken.get(i))) {
        subject.report(
            Fault.WRONG_CONTRADICTION,
            window,
            "named by limits: " + explained.get(i) + "; " + verdict);
      }
      if (Case.answerOf(verdict) == Answer.CLEAR) {
        if (broken.get(i)
            && ((owed.get(i) && !contradicted)
                || RecordCheck.brokenByHonestAgents(subject, window))) {
          subject.report(Fault.FALSE_CLEAR, window, String.valueOf(verdict));
        } else if (verdict != null && verdict.isAllClear()) {
          checkUnmarked(verdict, window);
        }
      } else if (Case.answerOf(verdict) == Answer.UNKNOWN && owed.get(i)) {
        subject.report(Fault.MISSED_VIOLATION, window, String.valueOf(verdict));
      } else if (verdict == null) {
        subject.report(Fault.STUCK, window, "there is no final record");
      } else {
        checkEvidence(verdict, window);
      }
    }
  }

  /** Once all has come, what came late must have marked the Clears that it affects. */
  private void checkUnmarked(Verdict clear, long window) {
    Oracle oracle = subject.oracle();
    if (allSealed
        && (blockers.mustMark(place, window).anyMatch(this::hasCome)
            || (oracle.hasLateRecords()
                && oracle.closenessInTheEnd(subject.rule()).surely(place, window)))) {
      subject.report(Fault.DOUBTFUL_CLEAR, window, "what came late has not marked " + clear);
    }
  }

  /** An off seals its agent, even if a blind within it never comes. */
  private boolean hasCome(Loss loss) {
    return subject.latest().heldAt(Arrivals.IN_THE_END).event(loss.agent(), (int) loss.seq());
  }

  private void checkEvidence(Verdict verdict, long window) {
    Set<Integer> mustAwait =
        setOf(blockers.mustAwait(place, window, subject.earliest(), Arrivals.IN_THE_END));
    Set<Integer> mayAwait =
        setOf(blockers.mayAwait(place, window, subject.earliest(), subject.latest()));
    Set<Integer> mustDoubt = setOf(blockers.mustDoubt(place, window).mapToInt(Loss::agent));
    Held heeded = allSealed ? subject.latest().heldAt(Arrivals.IN_THE_END) : Held.NOTHING;
    Set<Integer> mayDoubt = setOf(blockers.mayDoubt(place, window, heeded).mapToInt(Loss::agent));
    Closeness closeness =
        allSealed
            ? subject.oracle().closenessInTheEnd(subject.rule())
            : subject.oracle().closeness(subject.rule());
    mayDoubt.addAll(setOf(closeness.suspects(place, window)));
    // Until a cluster is finalized, it calls such a window too close.
    Set<Integer> mayBeParked = parked(window, subject.earliest(), subject.latest());
    mayBeParked.addAll(parked(window, subject.latest(), subject.latest()));
    mayAwait.addAll(mayBeParked);
    mayDoubt.addAll(mayBeParked);
    Evidence evidence = verdict.shownEvidence();
    if (evidence == Evidence.INCOMPLETE
        ? mayAwait.isEmpty()
        : evidence == Evidence.LOST && mayDoubt.isEmpty()) {
      subject.report(Fault.STUCK, window, "nobody blocks " + verdict);
      return;
    }
    Set<Integer> must = new TreeSet<>(mustAwait);
    if (evidence != Evidence.INCOMPLETE) {
      must.addAll(mustDoubt);
    }
    boolean right =
        (evidence == Evidence.INCOMPLETE || mustAwait.isEmpty())
            && (evidence != Evidence.COMPLETE || must.isEmpty());
    if (verdict.toMs() == subject.oracle().mission().endOf(window)) {
      Set<Integer> named =
          Delegates.resolved(
              subject.oracle().mission(),
              setOf(verdict.missing().stream().mapToInt(Missing::agent)),
              setOf(
                  Stream.of(must, mayAwait, mayDoubt)
                      .flatMap(Set::stream)
                      .mapToInt(agent -> agent)));
      right &= named.containsAll(must) && named.isEmpty() == (evidence == Evidence.COMPLETE);
      right &=
          named.stream().allMatch(agent -> mayAwait.contains(agent) || mayDoubt.contains(agent));
      right &=
          verdict.missing().stream()
              .filter(gap -> gap.cause() == Missing.Cause.PARKED)
              .allMatch(gap -> mayBeParked.contains(gap.agent()));
    }
    if (!right) {
      subject.report(
          Fault.WRONG_BLOCKERS,
          window,
          "agents %s must be awaited and %s may; %s must be lost and %s may: %s"
              .formatted(mustAwait, mayAwait, mustDoubt, mayDoubt, verdict));
    }
  }

  /** The agents by whose promise the window is broken, given when evidence and returns came. */
  private Set<Integer> parked(long window, Seals evidence, Seals returns) {
    return setOf(
        subject
            .oracle()
            .pieces(subject.rule())
            .parked(
                place,
                window,
                evidence.heldAt(Arrivals.IN_THE_END),
                returns.heldAt(Arrivals.IN_THE_END)));
  }

  private static Set<Integer> setOf(IntStream agents) {
    return agents.boxed().collect(Collectors.toCollection(TreeSet::new));
  }
}
