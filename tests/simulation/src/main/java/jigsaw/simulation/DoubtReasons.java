package jigsaw.simulation;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Loss;
import jigsaw.judge.oracle.OracleBlockers;
import jigsaw.judge.oracle.OracleRule;
import jigsaw.simulation.ChangedMissionCheck.Cell;
import jigsaw.simulation.ChangedTruth.Reference;

/**
 * Where a mission that changed must be in doubt, must not be, or may be by the order of arrival.
 */
final class DoubtReasons {
  private final Mission mission;
  private final ChangedTruth truth;

  DoubtReasons(Mission mission, ChangedTruth truth) {
    this.mission = mission;
    this.truth = truth;
  }

  /** Whether a blind spell or a lost fix could hide a piece, or the log is too close to call. */
  boolean isLost(Cell cell, boolean evenLate) {
    Reference reference = truth.referenceAt(cell.window());
    Cell there = truth.within(reference.mission(), cell);
    long startMs = mission.startOf(cell.window());

    Closeness closeness =
        evenLate
            ? reference.delivered().closenessInTheEnd(there.rule())
            : reference.delivered().closeness(there.rule());
    Stream<Loss> late =
        evenLate
            ? reference.delivered().blockers(there.rule()).mustMark(there.place(), cell.window())
            : Stream.empty();
    // An order's time is the cluster's, so no clock error keeps an agent present after it. Its
    // actions and earlier stays still count for their lookback.
    boolean presence = truth.isOfPresence(cell.rule());
    return closeness.surely(
            there.place(),
            cell.window(),
            agent -> truth.keptLimitsUntilMs(agent) > mission.endOf(cell.window()),
            agent -> presence ? presentUntilMs(agent, startMs) : Mission.NO_END)
        || Stream.concat(
                late,
                reference.oracle().blockers(there.rule()).mustDoubt(there.place(), cell.window()))
            .filter(loss -> loss.fromMs() < truth.keptLimitsUntilMs(loss.agent()))
            .anyMatch(
                loss ->
                    outlastsService(
                        loss, cell, reference.delivered().blockers(there.rule()), there.place()));
  }

  private long presentUntilMs(int agent, long startMs) {
    ServicePeriod service = mission.service(agent);
    return Math.min(
        truth.wipedWhileParkedMs(agent),
        service.isOverBy(startMs) ? service.leavesMs() : Mission.NO_END);
  }

  /**
   * Doubt ends with its agent's service, and what it hides from before then counts for a lookback.
   */
  private boolean outlastsService(Loss loss, Cell cell, OracleBlockers blockers, int place) {
    ServicePeriod service = mission.service(loss.agent());
    return !service.isOverBy(mission.startOf(cell.window()))
        || blockers.surelyBlocks(loss.endingBy(service.leavesMs()), place, cell.window());
  }

  /**
   * Whether all that the gap can hide ended with its agent's service, and has left the lookback. A
   * window that settled before the order stays as it is. So does the doubt of a serving period that
   * a later order has dated after the end of service.
   */
  boolean isSpent(Missing gap, Cell cell) {
    ServicePeriod service = mission.service(gap.agent());
    RuleSpec rule = mission.rules().get(cell.rule());
    // An action with no fix is weighed against others, whose stamps may be off the other way.
    long slackMs =
        truth.isWeighed(gap, cell.rule()) && !truth.isOfPresence(cell.rule())
            ? 2000 * mission.tolerance().clockSeconds()
            : mission.tolerance().clockMs();
    long lookbackMs = OracleRule.withinMs(rule) + slackMs;
    return (gap.cause() == Missing.Cause.BLIND || gap.cause() == Missing.Cause.NO_FIX)
        && gap.sinceMs() < service.leavesMs()
        && service.standDowns().all().stream()
            .noneMatch(one -> one.isResumed() && service.isOverBy(one.untilMs()))
        && truth.departureHeardMs(gap.agent()) < mission.endOf(cell.window())
        && service.isOverBy(mission.startOf(cell.window()) - lookbackMs - 1)
        && truth
            .eventsOf(new EventRange(gap.agent(), gap.first(), gap.last()))
            .allMatch(event -> event.timeMs() < service.leavesMs());
  }

  /**
   * Whether another order of arrival may end with {@code one} and this one with {@code other}. A
   * Clear may come before doubt beyond the limits.
   */
  boolean agrees(Cell cell, Verdict one, Verdict other) {
    if (!one.isAllClear() || other.isAllClear()) {
      return true;
    }
    if (other.answer() == Answer.VIOLATION || other.contradicted()) {
      return false;
    }
    IntPredicate offends = agent -> truth.keptLimitsUntilMs(agent) < other.toMs();
    boolean mayDiffer = truth.isCloseBy(other, offends);
    return other.missing().stream()
        .allMatch(
            gap ->
                (truth.isWeighed(gap, cell.rule()) && mayDiffer)
                    || (other.answer() == Answer.CLEAR && isLateAndRecovered(gap))
                    || (gap.cause() != Missing.Cause.TOO_CLOSE
                        && (offends.test(gap.agent()) || outlivesService(gap, cell))));
  }

  /**
   * A late blind marks a Clear that came before it, for good. If it comes first, it leaves an
   * Unknown that the hand-in makes Clear.
   */
  private boolean isLateAndRecovered(Missing gap) {
    List<Event> blinds =
        truth
            .eventsOf(new EventRange(gap.agent(), gap.first(), gap.last()))
            .flatMap(event -> Stream.ofNullable(LateRecord.heldBy(event)))
            .filter(held -> held.type() == EventType.BLIND)
            .toList();
    return gap.cause() == Missing.Cause.BLIND
        && !blinds.isEmpty()
        && blinds.stream().allMatch(blind -> isHandedIn(gap.agent(), blind));
  }

  /** Whether the hand-in is enough for an unmarked Clear is for {@link #isLost} to say. */
  private boolean isHandedIn(int agent, Event blind) {
    return truth
        .eventsOf(new EventRange(agent, blind.seq() + 1, Long.MAX_VALUE))
        .flatMap(event -> Stream.ofNullable(RecoveredSpan.of(event)))
        .anyMatch(span -> span.fromMs() <= blind.value() && span.untilMs() >= blind.timeMs());
  }

  /** Doubt that a shard held before it heard of the order is cut by time alone, not by reach. */
  private boolean outlivesService(Missing gap, Cell cell) {
    return mission.service(gap.agent()).isOverBy(mission.startOf(cell.window()))
        && !isSpent(gap, cell);
  }
}
