package jigsaw.simulation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Judges a mission that changed. Each window is held against an unchanging mission that had always
 * been as it was stated for that window, so the oracle needs to know nothing of changes.
 */
final class ChangedMissionCheck {
  private record Cell(int rule, int place, long window) {}

  /**
   * {@code delivered} lacks what only a wiped spool held, which {@code oracle} knows. In {@code
   * promised} an off lasts until the shards heard that its agent had left.
   */
  private record Reference(Mission mission, Oracle oracle, Oracle delivered, Oracle promised) {}

  private final Stage stage;
  private final Mission mission;
  private final Set<Integer> wiped;
  private final boolean expiring;
  private final IntToLongFunction departureHeardMs;

  /** By agent, the start of the first window in which it broke its limits. */
  private final Map<Integer, Long> firstBreachMs = new HashMap<>();

  private final Map<Long, Reference> references = new HashMap<>();

  ChangedMissionCheck(
      Stage stage,
      Mission mission,
      Set<Integer> wiped,
      boolean expiring,
      IntToLongFunction departureHeardMs) {
    this.departureHeardMs = departureHeardMs;
    this.expiring = expiring;
    this.wiped = wiped;
    this.stage = stage;
    this.mission = mission;
  }

  /** Every Violation is true, and every Clear is true or has since been contradicted. */
  void judgeShown(List<Verdict> shown, List<Verdict> finals) {
    Map<Cell, Verdict> last = byCell(finals);
    for (Verdict verdict : shown) {
      byCell(List.of(verdict)).keySet().forEach(cell -> judge(cell, verdict, last.get(cell)));
    }
  }

  /** Each place has a verdict in exactly its own windows, and it is the best there can be. */
  void judgeFinal(List<Verdict> finals) {
    judgeShown(finals, finals);
    Map<Cell, Verdict> last = byCell(finals);
    finals.stream()
        .filter(verdict -> verdict.rule() == Verdict.LIMITS)
        .forEach(breach -> firstBreachMs.merge(breach.place(), breach.fromMs(), Math::min));
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
        for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
          Cell cell = new Cell(rule, place, window);
          if (placeOf(cell).span().holds(mission.startOf(window))) {
            judgeFinal(cell, last.get(cell));
          }
        }
      }
    }
  }

  private void judgeFinal(Cell cell, @Nullable Verdict verdict) {
    if (verdict == null) {
      stage
          .invariantChecker()
          .broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "%s has no verdict", cell);
      return;
    }
    if (verdict.answer() == Answer.CLEAR
        && ((firstBreachMs.isEmpty() && !verdict.isAllClear() && !isRightlyMarked(cell, verdict))
            || isLost(cell))) {
      stage
          .invariantChecker()
          .broken(Invariant.CLEAR_IS_COMPLETE, "in doubt: %s in %s", cell, verdict);
    }
    // A later version of a collection rule cannot place a collect that had no fix.
    boolean excused =
        placeOf(cell).span().changeNumber() > 0
            && mission.rules().get(cell.rule).type().equals("collection")
            && verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.NO_FIX);
    // ExpiryWatch checks where this cause may appear.
    excused |=
        expiring
            && verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED);
    if (verdict.answer() == Answer.UNKNOWN && isBroken(cell, Reference::delivered) && !excused) {
      stage
          .invariantChecker()
          .broken(Invariant.VIOLATION_IS_PROMPT, "missed: %s in %s", cell, verdict);
    }
    if (placeOf(cell).span().changeNumber() > 0) {
      stage
          .invariantChecker()
          .note("added place ends " + verdict.answer().name().toLowerCase(Locale.ROOT), cell);
    }
  }

  /** With no limit broken, only a late record or a theft before the window's end marks a Clear. */
  private boolean isRightlyMarked(Cell cell, Verdict clear) {
    if (clear.contradicted()) {
      return clear.events().stream().anyMatch(range -> hasLateRecord(range.agent()));
    }
    return clear.missing().stream()
        .allMatch(
            gap ->
                gap.cause() == Missing.Cause.REVOKED_KEY
                    ? mission.trustedUntilMs(gap.agent()) < mission.endOf(cell.window)
                    : gap.cause() == Missing.Cause.TOO_CLOSE
                        ? IntStream.range(0, stage.logs().size()).anyMatch(this::hasLateRecord)
                        : hasLateRecord(gap.agent()));
  }

  private boolean hasLateRecord(int agent) {
    return stage.logs().get(agent).events().values().stream()
        .anyMatch(event -> LateRecord.heldBy(event) != null);
  }

  private void judge(Cell cell, Verdict verdict, @Nullable Verdict last) {
    if (verdict.answer() == Answer.UNKNOWN) {
      return;
    }
    if (last == null || !placeOf(cell).span().holds(mission.startOf(cell.window))) {
      stage
          .invariantChecker()
          .broken(Invariant.VERDICT_IS_FINAL, "%s was not in force: %s", cell, verdict);
    } else if (verdict.answer() == Answer.VIOLATION && !isBroken(cell, Reference::promised)) {
      stage.invariantChecker().broken(Invariant.VIOLATION_IS_PROVED, "%s in %s", cell, verdict);
    } else if (verdict.answer() == Answer.CLEAR
        && isBroken(cell, Reference::oracle)
        && !last.contradicted()
        && !isBrokenOnlyInAWipedSpoolBeyondLimits(cell)
        && !(expiring && !last.isAllClear())) {
      stage.invariantChecker().broken(Invariant.CLEAR_IS_COMPLETE, "%s in %s", cell, verdict);
    }
  }

  /**
   * A Clear may rest on limits, and an event that breaks them contradicts it only if it arrives.
   */
  private boolean isBrokenOnlyInAWipedSpoolBeyondLimits(Cell cell) {
    return !wiped.isEmpty()
        && wiped.stream()
            .allMatch(
                a ->
                    Math.min(keptFirstLimitsUntilMs(a), keptServiceUntilMs(a))
                        < mission.endOf(cell.window))
        && !isBroken(cell, Reference::delivered);
  }

  /** A clock that has run ahead stamps events after the agent has left, which breaks its limits. */
  private long keptServiceUntilMs(int agent) {
    long leavesMs = mission.service(agent).leavesMs();
    return stage.logs().get(agent).events().values().stream()
        .mapToLong(Event::timeMs)
        .filter(timeMs -> timeMs >= leavesMs)
        .min()
        .orElse(Mission.NO_END);
  }

  private boolean isBroken(Cell cell, Function<Reference, Oracle> by) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    return by.apply(reference)
        .broken(there.rule, there.place)
        .get((int) (cell.window - mission.firstWindow()));
  }

  /** Whether a blind spell or a lost fix could hide a piece, or the log is too close to call. */
  private boolean isLost(Cell cell) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    long startMs = mission.startOf(cell.window);

    Closeness closeness = reference.delivered.closeness(there.rule);
    // An order's time is the cluster's, so no clock error keeps an agent present after it. Its
    // actions still count for their lookback.
    boolean presence = mission.rules().get(cell.rule).type().equals("occupancy");
    return closeness.surely(
            there.place,
            cell.window,
            agent ->
                keptFirstLimitsUntilMs(agent) > mission.endOf(cell.window)
                    && (!presence || !mission.service(agent).isOverBy(startMs)))
        || reference
            .oracle
            .blockers(there.rule)
            .mustDoubt(there.place, cell.window)
            // The oracle takes an agent that joins late as silent until its first fix.
            .filter(
                loss -> loss.seq() > 0 || mission.countsFromMs(loss.agent()) == mission.startsMs())
            .filter(loss -> loss.fromMs() < keptFirstLimitsUntilMs(loss.agent()))
            .anyMatch(loss -> !mission.service(loss.agent()).isOverBy(startMs));
  }

  /** The oracle knows an agent's first limits, which say nothing once it or a change cuts them. */
  private long keptFirstLimitsUntilMs(int agent) {
    RosterHistory rosterHistory = mission.rosterHistory(agent);
    AgentSpec first = rosterHistory.at(mission.countsFromMs(agent));
    long untilMs = firstBreachMs.getOrDefault(agent, Mission.NO_END);
    for (ServicePeriod.Row row : rosterHistory.service().earlierRows()) {
      AgentSpec next = rosterHistory.at(row.untilMs());
      if (next.maxSpeedMps() < first.maxSpeedMps()
          || next.maxEmit() < first.maxEmit()
          || !next.kinds().containsAll(first.kinds())) {
        return Math.min(untilMs, row.untilMs());
      }
    }
    return untilMs;
  }

  private Cell within(Mission stated, Cell cell) {
    int rule =
        stated.rules().stream()
            .map(RuleSpec::name)
            .toList()
            .indexOf(mission.rules().get(cell.rule).name());
    int place =
        stated.rules().get(rule).places().stream()
            .map(PlaceSpec::name)
            .toList()
            .indexOf(placeOf(cell).name());
    return new Cell(rule, place, cell.window);
  }

  private Reference referenceAt(long window) {
    long sinceMs =
        mission.history().changesFromMs().stream()
            .filter(ms -> ms <= mission.startOf(window))
            .reduce(0L, Math::max);
    return references.computeIfAbsent(sinceMs, this::reference);
  }

  private Reference reference(long sinceMs) {
    List<AgentSpec> firstRows =
        IntStream.range(0, mission.agents().size())
            .mapToObj(agent -> mission.rosterHistory(agent).at(mission.countsFromMs(agent)))
            .toList();
    Mission stated =
        new Mission(
                mission.name(),
                1,
                mission.startsMs(),
                mission.endsMs(),
                mission.windowMs(),
                mission.positionErrorM(),
                firstRows,
                mission.areas(),
                StatedMission.rulesAt(mission, sinceMs))
            .withTolerance(mission.tolerance());
    return new Reference(
        stated,
        new Oracle(truth(stated, false, _ -> 0)),
        new Oracle(truth(stated, true, _ -> 0)),
        new Oracle(truth(stated, false, departureHeardMs)));
  }

  /** Events count after their agent has left, too, but nothing else proves its presence then. */
  private Trace truth(Mission stated, boolean onlyDelivered, IntToLongFunction offCountsUntilMs) {
    Trace truth = new Trace(stated);
    for (int agent = 0; agent < stated.agents().size(); agent++) {
      ServicePeriod service = mission.service(agent);
      SentLog log = stage.logs().get(agent);
      boolean cutShort = onlyDelivered && wiped.contains(agent);
      long goneMs = cutShort ? service.joinsMs() : service.leavesMs();
      long parkedUntilMs = 0;
      for (Event event :
          log.events()
              .headMap(cutShort ? log.acknowledged().nextAbsent(1) : Long.MAX_VALUE)
              .values()) {
        if (event.timeMs() >= service.joinsMs()) {
          goneMs = Math.max(goneMs, event.timeMs());
          parkedUntilMs =
              event.type() == EventType.OFF
                  ? Math.min(event.value(), Math.max(goneMs, offCountsUntilMs.applyAsLong(agent)))
                  : 0;
          truth.add(
              agent,
              event.type() == EventType.OFF
                  ? Event.off(event.timeMs(), event.latE7(), event.lonE7(), parkedUntilMs)
                  : event);
        }
      }
      if (service.leaves()) {
        truth.add(agent, Event.position(Math.max(goneMs, parkedUntilMs), 0, 0));
      }
    }
    return truth;
  }

  private PlaceSpec placeOf(Cell cell) {
    return mission.rules().get(cell.rule).places().get(cell.place);
  }

  private Map<Cell, Verdict> byCell(List<Verdict> verdicts) {
    Map<Cell, Verdict> cells = new LinkedHashMap<>();
    for (Verdict verdict : verdicts) {
      for (long ms = verdict.fromMs();
          verdict.rule() != Verdict.LIMITS && ms < verdict.toMs();
          ms += mission.windowMs()) {
        cells.put(new Cell(verdict.rule(), verdict.place(), mission.windowOf(ms)), verdict);
      }
    }
    return cells;
  }
}
