package jigsaw.judge;

import java.util.Arrays;
import java.util.BitSet;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleBlockers;

/** Whether each record about one rule and place was true when it was first seen. */
final class RecordCheck {
  private final Case subject;
  private final Oracle oracle;
  private final BitSet broken;

  RecordCheck(Case subject, BitSet broken) {
    this.subject = subject;
    this.broken = broken;
    oracle = subject.oracle();
  }

  void check(Verdict verdict, double seenMs) {
    long atMs = Math.min((long) seenMs, Arrivals.IN_THE_END);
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
        new Held() {
          @Override
          public boolean event(int agent, int seq) {
            return subject.oracle().breaches(agent).stream().allMatch(breach -> breach.seq() > seq);
          }

          @Override
          public boolean lateRecords() {
            return false;
          }

          @Override
          public boolean endsOff(int agent, int seq) {
            return true;
          }
        };
    return subject
        .oracle()
        .pieces(subject.rule())
        .broken(subject.place(), window, window, honest)
        .get(0);
  }

  private void checkViolation(Verdict verdict, long from, int[] offsets, long atMs) {
    long through = from + offsets.length - 1;
    BitSet proved = proves(from, through, Held.named(verdict.events()).beforeAnyReturn());
    BitSet provable = proves(from, through, subject.earliest().heldAt(atMs).beforeAnyReturn());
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
        .mustAwait(subject.place(), window, subject.earliest(), atMs)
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
        .mustDoubt(subject.place(), window)
        .findFirst()
        .ifPresent(loss -> subject.report(Fault.EARLY_CLEAR, window, "in spite of " + loss));
  }
}
