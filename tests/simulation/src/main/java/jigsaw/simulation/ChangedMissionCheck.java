package jigsaw.simulation;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Trace;
import jigsaw.simulation.ChangedTruth.Reference;
import org.jspecify.annotations.Nullable;

/** Judges the verdicts of a mission that changed against its {@link ChangedTruth}. */
final class ChangedMissionCheck {
  record Cell(int rule, int place, long window) {}

  private final Stage stage;
  private final Mission mission;
  private final Set<Integer> wiped;
  private final IntFunction<RangeSet> expired;
  private final ChangedTruth truth;
  private final MarkReasons marks;
  private final DoubtReasons doubts;

  ChangedMissionCheck(
      Stage stage,
      Mission mission,
      Set<Integer> wiped,
      IntFunction<RangeSet> expired,
      IntToLongFunction departureHeardMs) {
    this.stage = stage;
    this.mission = mission;
    this.wiped = wiped;
    this.expired = expired;
    truth = new ChangedTruth(stage, mission, wiped, departureHeardMs);
    marks = new MarkReasons(stage, mission, truth);
    doubts = new DoubtReasons(mission, truth);
  }

  /** See {@link DoubtReasons#agrees}. */
  boolean agrees(Cell cell, Verdict one, Verdict other) {
    return doubts.agrees(cell, one, other);
  }

  Map<Cell, Verdict> byCell(List<Verdict> verdicts) {
    return truth.byCell(verdicts);
  }

  /** Every Violation is true, and every Clear is true or has since been rightly marked. */
  void judgeShown(List<Verdict> shown, List<Verdict> finals) {
    Map<Cell, Verdict> last = truth.byCell(finals);
    for (Verdict verdict : shown) {
      if (verdict.rule() == Verdict.LIMITS
          && truth.keptLimitsUntilMs(verdict.place()) == Mission.NO_END) {
        stage
            .invariantChecker()
            .broken(Invariant.VIOLATION_IS_PROVED, "it kept its limits: %s", verdict);
      }
      for (Verdict.Subject clear : verdict.contradicts()) {
        if (truth
            .cellsOf(clear)
            .noneMatch(cell -> marks.isToBlame(verdict.place(), cell, verdict.events()))) {
          stage
              .invariantChecker()
              .broken(Invariant.VIOLATION_IS_PROVED, "no breach led to a piece of %s", verdict);
        }
      }
      truth.byCell(List.of(verdict)).keySet().forEach(cell -> judge(cell, verdict, last.get(cell)));
    }
  }

  /** Each place has a verdict in exactly its own windows, and it is the best there can be. */
  void judgeFinal(List<Verdict> finals) {
    judgeShown(finals, finals);
    Map<Cell, Verdict> last = truth.byCell(finals);
    Set<Cell> explained =
        truth
            .byCell(
                finals.stream()
                    .flatMap(verdict -> verdict.contradicts().stream())
                    .map(subject -> Verdict.clear(subject, true))
                    .toList())
            .keySet();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
        for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
          Cell cell = new Cell(rule, place, window);
          if (truth.placeOf(cell).span().holds(mission.startOf(window))) {
            judgeFinal(cell, last.get(cell), explained.contains(cell));
          }
        }
      }
    }
  }

  private void judgeFinal(Cell cell, @Nullable Verdict verdict, boolean explained) {
    if (verdict == null) {
      stage
          .invariantChecker()
          .broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "%s has no verdict", cell);
      return;
    }
    if (verdict.contradicted() != explained
        && !isMadeUp(cell, verdict)
        && !(verdict.contradicted() && marks.needsNoOffender(verdict))) {
      stage
          .invariantChecker()
          .broken(
              Invariant.CLEAR_IS_COMPLETE,
              "named by limits: %s; %s in %s",
              explained,
              cell,
              verdict);
    }
    if (verdict.answer() == Answer.CLEAR && doubts.isLost(cell, verdict.isAllClear())) {
      stage
          .invariantChecker()
          .broken(Invariant.CLEAR_IS_COMPLETE, "in doubt: %s in %s", cell, verdict);
    }
    if (verdict.toMs() == mission.endOf(cell.window())
        && verdict.missing().stream().anyMatch(gap -> doubts.isSpent(gap, cell))) {
      stage
          .invariantChecker()
          .broken(
              Invariant.UNKNOWN_NAMES_BLOCKERS,
              "doubt outlasts a service: %s in %s",
              cell,
              verdict);
    }
    // Whatever an Unknown shortfall names counts towards the number.
    if (verdict.answer() == Answer.UNKNOWN
        && (!isShortfall(cell) || verdict.missing().isEmpty())
        && isBrokenByWhatIsStored(cell, verdict)) {
      stage
          .invariantChecker()
          .broken(Invariant.VIOLATION_IS_PROMPT, "missed: %s in %s", cell, verdict);
    }
    if (truth.placeOf(cell).span().changeNumber() > 0) {
      stage
          .invariantChecker()
          .note("added place ends " + verdict.answer().name().toLowerCase(Locale.ROOT), cell);
    }
  }

  private boolean isShortfall(Cell cell) {
    return mission.rules().get(cell.rule()).isShortfall();
  }

  /** Whether it is a shortfall with a mark, and the logs have something that it did not await. */
  private boolean isMadeUp(Cell cell, Verdict verdict) {
    return isShortfall(cell)
        && verdict.answer() == Answer.VIOLATION
        && verdict.contradicted()
        && (truth.referenceAt(cell.window()).oracle().hasLateRecords()
            || IntStream.range(0, mission.agents().size())
                .anyMatch(
                    agent ->
                        truth.keptLimitsUntilMs(agent) != Mission.NO_END
                            || mission.service(agent).isEverExcused()));
  }

  /** A reader who keeps each window's latest record ends with the final verdicts. */
  void judgeFeed(List<Verdict> fed, List<Verdict> finals) {
    Map<Cell, Verdict> latest = truth.byCell(fed);
    truth
        .byCell(finals)
        .forEach(
            (cell, verdict) -> {
              Verdict read = latest.get(cell);
              if (read == null
                  || read.answer() != verdict.answer()
                  || read.isAllClear() != verdict.isAllClear()) {
                stage
                    .invariantChecker()
                    .broken(
                        Invariant.FEED_IS_WRITTEN_ONCE,
                        "%s is %s, and in the feed %s",
                        cell,
                        verdict,
                        read);
              }
            });
  }

  /** Where the verdict says that events have expired, those that did prove nothing. */
  private boolean isBrokenByWhatIsStored(Cell cell, Verdict verdict) {
    return truth.isBroken(
        cell,
        Reference::delivered,
        truth.withStoredMarkers(
            (agent, seq) -> !lacksExpired(verdict) || !expired.apply(agent).contains(seq)));
  }

  private static boolean lacksExpired(Verdict verdict) {
    return verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED);
  }

  private void judge(Cell cell, Verdict verdict, @Nullable Verdict last) {
    if (verdict.answer() == Answer.UNKNOWN) {
      return;
    }
    if (last == null || !truth.placeOf(cell).span().holds(mission.startOf(cell.window()))) {
      stage
          .invariantChecker()
          .broken(Invariant.VERDICT_IS_FINAL, "%s was not in force: %s", cell, verdict);
    } else if (verdict.answer() == Answer.VIOLATION
        && !truth.wasProvable(cell)
        && !isMadeUp(cell, last)) {
      stage.invariantChecker().broken(Invariant.VIOLATION_IS_PROVED, "%s in %s", cell, verdict);
    } else if (verdict.answer() == Answer.CLEAR && isFalse(cell, last)) {
      stage.invariantChecker().broken(Invariant.CLEAR_IS_COMPLETE, "%s in %s", cell, verdict);
    } else if (verdict.answer() == Answer.CLEAR
        && !verdict.isAllClear()
        && !marks.isRightlyMarked(cell, verdict)) {
      stage
          .invariantChecker()
          .broken(Invariant.CLEAR_IS_COMPLETE, "nothing marks %s in %s", cell, verdict);
    }
  }

  /** No mark excuses a Clear that timely events break, of agents that had kept their limits. */
  private boolean isFalse(Cell cell, Verdict last) {
    Held honest = Held.timely(withinLimits(truth.referenceAt(cell.window()).oracle().trace()));
    return truth.isBroken(cell, Reference::oracle, Held.EVERYTHING)
        && (truth.isBroken(cell, Reference::oracle, honest)
            || !(last.contradicted()
                || (isShortfall(cell) && !last.isAllClear())
                || (lacksExpired(last) && !isBrokenByWhatIsStored(cell, last))
                || isBrokenOnlyInAWipedSpoolBeyondLimits(cell)));
  }

  private Held withinLimits(Trace trace) {
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return trace.log(agent).timeMs(seq) < truth.keptLimitsUntilMs(agent);
      }

      @Override
      public boolean marker(int agent, long window) {
        return mission.endOf(window)
            <= Math.min(truth.keptLimitsUntilMs(agent), mission.service(agent).leavesMs());
      }

      @Override
      public boolean sealed(int agent, long window) {
        return truth.keptLimitsUntilMs(agent) == Mission.NO_END;
      }
    };
  }

  /**
   * A Clear may rest on limits, and an event that breaks them contradicts it only if it arrives.
   */
  private boolean isBrokenOnlyInAWipedSpoolBeyondLimits(Cell cell) {
    return !wiped.isEmpty()
        && wiped.stream()
            .allMatch(agent -> truth.keptLimitsUntilMs(agent) < mission.endOf(cell.window()))
        && !truth.isBroken(cell, Reference::delivered, Held.EVERYTHING);
  }
}
