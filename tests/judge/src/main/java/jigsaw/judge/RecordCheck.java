package jigsaw.judge;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Delegates;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleBlockers;

/** Whether each record about one rule and place was true when it was first seen. */
final class RecordCheck {
  private final Case subject;
  private final Oracle oracle;
  private final BitSet broken;
  private final boolean mayLoseHistory;

  RecordCheck(Case subject, BitSet broken, boolean mayLoseHistory) {
    this.mayLoseHistory = mayLoseHistory;
    this.subject = subject;
    this.broken = broken;
    oracle = subject.oracle();
  }

  void check(Map<Verdict, Double> firstSeenMs) {
    firstSeenMs.forEach((verdict, seenMs) -> check(verdict, timeOf(seenMs)));
  }

  private static long timeOf(double seenMs) {
    return Math.min((long) seenMs, Arrivals.IN_THE_END);
  }

  private void check(Verdict verdict, long atMs) {
    int[] offsets = subject.offsets(verdict);
    if (offsets.length == 0) {
      return;
    }
    long from = subject.firstWindow() + offsets[0];
    switch (verdict.answer()) {
      case VIOLATION -> checkViolation(verdict, from, offsets, atMs);
      case CLEAR -> {
        Arrays.stream(offsets).forEach(i -> checkClear(subject.firstWindow() + i, atMs));
        if (!verdict.events().isEmpty()) {
          checkViolation(verdict, from, offsets, atMs);
        }
        if (!verdict.isAllClear()) {
          Arrays.stream(offsets).forEach(i -> checkMark(verdict, subject.firstWindow() + i, atMs));
        }
      }
      case UNKNOWN -> {
        for (int i : offsets) {
          long window = subject.firstWindow() + i;
          if (!verdict.atRisk() && broken.get(i) && brokenByHonestAgents(subject, window)) {
            subject.report(Fault.WRONG_AT_RISK, window, verdict.toString());
          }
        }
      }
    }
  }

  /**
   * Whether the window is broken by what agents recorded in time, before they first broke their
   * limits.
   */
  static boolean brokenByHonestAgents(Case subject, long window) {
    Held honest =
        Held.timely(
            (agent, seq) ->
                subject.oracle().breaches(agent).stream().allMatch(breach -> breach.seq() > seq));
    return subject
        .oracle()
        .pieces(subject.rule())
        .broken(subject.place(), window, window, honest)
        .get(0);
  }

  private void checkViolation(Verdict verdict, long from, int[] offsets, long atMs) {
    long through = from + offsets.length - 1;
    BitSet proved = proves(from, through, Delegates.named(oracle.trace(), verdict.events()));
    if (oracle.rule(subject.rule()).spec().isShortfall()) {
      checkTriggers(verdict, from, proved, offsets.length, atMs);
      return;
    }
    BitSet provable = proves(from, through, subject.earliest().heldAt(atMs));
    for (int i = 0; i < offsets.length; i++) {
      if (!broken.get(offsets[i]) && !provable.get(i)) {
        subject.report(Fault.FALSE_VIOLATION, from + i, verdict.toString());
      } else if (!proved.get(i)) {
        subject.report(Fault.UNPROVED_VIOLATION, from + i, verdict.toString());
      } else if (!provable.get(i) || atMs < oracle.mission().startOf(from + i)) {
        subject.report(Fault.EARLY_VIOLATION, from + i, "seen at " + atMs + ": " + verdict);
      }
    }
  }

  /** More evidence can undo a shortfall, so {@link ShortfallCheck} asks whether it was one. */
  private void checkTriggers(Verdict verdict, long from, BitSet proved, int windows, long atMs) {
    boolean madeUp = verdict.answer() == Answer.VIOLATION && verdict.contradicted();
    if (!madeUp && proved.nextClearBit(0) < windows) {
      subject.report(Fault.UNPROVED_VIOLATION, from + proved.nextClearBit(0), verdict.toString());
    } else if (atMs < oracle.mission().startOf(from + windows - 1)) {
      subject.report(Fault.EARLY_VIOLATION, from, "seen at " + atMs + ": " + verdict);
    }
  }

  /** Only what has come by then marks a Clear. */
  private void checkMark(Verdict clear, long window, long atMs) {
    Held held = subject.earliest().heldAt(atMs);
    if (clear.contradicted()) {
      if (!proves(window, window, held).get(0)) {
        subject.report(Fault.WRONG_CONTRADICTION, window, "seen at " + atMs + ": " + clear);
      }
      return;
    }
    Set<Integer> may = new TreeSet<>();
    oracle
        .blockers(subject.rule())
        .mayDoubt(subject.place(), window)
        .filter(loss -> loss.late() && held.event(loss.agent(), (int) loss.seq()))
        .forEach(loss -> may.add(loss.agent()));
    Closeness closeness = oracle.closeness(subject.rule());
    List<Integer> close = closeness.suspects(subject.place(), window).boxed().toList();
    // The Clear did not wait for a late record, nor for what an offender had ruled out.
    if (closeness.hasLatePiece(subject.place(), window, held)
        || close.stream().anyMatch(agent -> isKnownOffender(agent, held))) {
      may.addAll(close);
    }
    clear.missing().stream()
        .filter(gap -> mayLoseHistory && gap.cause() == Missing.Cause.HISTORY_LOST)
        .map(Missing::agent)
        .filter(agent -> oracle.wasExcusedBy(agent, oracle.mission().endOf(window)))
        .forEach(may::add);
    boolean last = clear.toMs() == oracle.mission().endOf(window);
    if (may.isEmpty()
        || (last
            && !may.containsAll(
                Delegates.resolved(
                    oracle.mission(),
                    clear.missing().stream().map(Missing::agent).collect(Collectors.toSet()),
                    may)))) {
      subject.report(Fault.WRONG_BLOCKERS, window, "only " + may + " may mark " + clear);
    }
  }

  private boolean isKnownOffender(int agent, Held held) {
    return oracle.breaches(agent).stream()
        .anyMatch(breach -> held.event(agent, (int) breach.seq()));
  }

  private BitSet proves(long fromWindow, long throughWindow, Held held) {
    return oracle.pieces(subject.rule()).broken(subject.place(), fromWindow, throughWindow, held);
  }

  private void checkClear(long window, long atMs) {
    if (atMs < oracle.mission().endOf(window)) {
      subject.report(Fault.EARLY_CLEAR, window, "seen at " + atMs + ", before the window's end");
      return;
    }
    if (oracle.closeness(subject.rule()).surely(subject.place(), window)) {
      subject.report(Fault.DOUBTFUL_CLEAR, window, "a history within the tolerance breaks it");
    }
    OracleBlockers blockers = oracle.blockers(subject.rule());
    blockers
        .mustAwait(subject.place(), window, subject.earliest(), atMs, subject.hearing())
        .findFirst()
        .ifPresent(
            agent ->
                subject.report(
                    Fault.EARLY_CLEAR,
                    window,
                    "seen at "
                        + atMs
                        + ", while "
                        + subject.agentName(agent)
                        + " was unsealed and in reach"));
    blockers
        .mustDoubt(subject.place(), window, subject.hearing(), subject.earliest().heldAt(atMs))
        .findFirst()
        .ifPresent(loss -> subject.report(Fault.EARLY_CLEAR, window, "in spite of " + loss));
  }
}
