package jigsaw.simulation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Closeness;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Loss;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleBlockers;
import jigsaw.judge.oracle.OracleLog;
import jigsaw.judge.oracle.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Judges a mission that changed. Each window is held against an unchanging mission that had always
 * been as it was stated for that window, so the oracle needs to know nothing of changes.
 */
final class ChangedMissionCheck {
  record Cell(int rule, int place, long window) {}

  /**
   * {@code delivered} lacks what only a wiped spool held, which {@code oracle} knows. In {@code
   * promised} an off lasts until the shards heard that its agent had left.
   */
  private record Reference(Mission mission, Oracle oracle, Oracle delivered, Oracle promised) {}

  private final Stage stage;
  private final Mission mission;
  private final Set<Integer> wiped;
  private final IntFunction<RangeSet> expired;
  private final IntToLongFunction departureHeardMs;

  private final Map<Integer, Long> keptUntilMs = new HashMap<>();
  private final Map<Long, Reference> references = new HashMap<>();

  ChangedMissionCheck(
      Stage stage,
      Mission mission,
      Set<Integer> wiped,
      IntFunction<RangeSet> expired,
      IntToLongFunction departureHeardMs) {
    this.departureHeardMs = departureHeardMs;
    this.expired = expired;
    this.wiped = wiped;
    this.stage = stage;
    this.mission = mission;
  }

  /** Every Violation is true, and every Clear is true or has since been rightly marked. */
  void judgeShown(List<Verdict> shown, List<Verdict> finals) {
    Map<Cell, Verdict> last = byCell(finals);
    for (Verdict verdict : shown) {
      if (verdict.rule() == Verdict.LIMITS
          && keptLimitsUntilMs(verdict.place()) == Mission.NO_END) {
        stage
            .invariantChecker()
            .broken(Invariant.VIOLATION_IS_PROVED, "it kept its limits: %s", verdict);
      }
      for (Verdict.Subject clear : verdict.contradicts()) {
        if (cellsOf(clear).noneMatch(cell -> isToBlame(verdict.place(), cell, verdict.events()))) {
          stage
              .invariantChecker()
              .broken(Invariant.VIOLATION_IS_PROVED, "no breach led to a piece of %s", verdict);
        }
      }
      byCell(List.of(verdict)).keySet().forEach(cell -> judge(cell, verdict, last.get(cell)));
    }
  }

  /** Each place has a verdict in exactly its own windows, and it is the best there can be. */
  void judgeFinal(List<Verdict> finals) {
    judgeShown(finals, finals);
    Map<Cell, Verdict> last = byCell(finals);
    Set<Cell> explained =
        byCell(
                finals.stream()
                    .flatMap(verdict -> verdict.contradicts().stream())
                    .map(subject -> Verdict.clear(subject, true))
                    .toList())
            .keySet();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
        for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
          Cell cell = new Cell(rule, place, window);
          if (placeOf(cell).span().holds(mission.startOf(window))) {
            judgeFinal(cell, last.get(cell), explained.contains(cell));
          }
        }
      }
    }
  }

  /** A reader who keeps each window's latest record ends with the final verdicts. */
  void judgeFeed(List<Verdict> fed, List<Verdict> finals) {
    Map<Cell, Verdict> latest = byCell(fed);
    byCell(finals)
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

  /**
   * Whether another order of arrival may end with {@code one} and this one with {@code other}. A
   * Violation may come before what undoes its proof, and a Clear before doubt beyond the limits.
   */
  boolean agrees(Cell cell, Verdict one, Verdict other) {
    if (!one.isAllClear() || other.isAllClear()) {
      return true;
    }
    if (other.answer() == Answer.VIOLATION || other.contradicted()) {
      return !isBroken(cell, Reference::oracle, Held.EVERYTHING);
    }
    IntPredicate offends = agent -> keptLimitsUntilMs(agent) < other.toMs();
    boolean mayDiffer = isCloseBy(other, offends.or(agent -> isNearAfterService(agent, cell)));
    return other.missing().stream()
        .allMatch(
            gap ->
                (isWeighed(gap) && mayDiffer)
                    || (gap.cause() != Missing.Cause.TOO_CLOSE
                        && (offends.test(gap.agent()) || outlivesService(gap, cell))));
  }

  /** Whether it is one of the pieces that only together could break the rule. */
  private boolean isWeighed(Missing gap) {
    return gap.cause() == Missing.Cause.TOO_CLOSE
        || (gap.cause() == Missing.Cause.NO_FIX && !mission.tolerance().isNone());
  }

  private boolean isCloseBy(Verdict verdict, IntPredicate agents) {
    return verdict.missing().stream().anyMatch(gap -> isWeighed(gap) && agents.test(gap.agent()));
  }

  /**
   * An agent that has left is in no cell. If its fixes come before that window settles, the way to
   * and from them may still be rounded into it.
   */
  private boolean isNearAfterService(int agent, Cell cell) {
    ServicePeriod service = mission.service(agent);
    long startMs = mission.startOf(cell.window);
    return mission.rules().get(cell.rule).type().equals("occupancy")
        && service.isOverBy(startMs)
        && (keptServiceUntilMs(agent) != Mission.NO_END
            || startMs <= service.leavesMs() + mission.tolerance().clockMs());
  }

  /** Doubt that a shard held before it heard of the order is cut by time alone, not by reach. */
  private boolean outlivesService(Missing gap, Cell cell) {
    return mission.service(gap.agent()).isOverBy(mission.startOf(cell.window))
        && !isSpent(gap, cell);
  }

  /**
   * Whether all that the gap can hide ended with its agent's service, and has left the lookback. A
   * window that settled before the order stays as it is.
   */
  private boolean isSpent(Missing gap, Cell cell) {
    ServicePeriod service = mission.service(gap.agent());
    long lookbackMs = mission.rules().get(cell.rule).withinMs() + mission.tolerance().clockMs();
    return (gap.cause() == Missing.Cause.BLIND || gap.cause() == Missing.Cause.NO_FIX)
        && gap.sinceMs() < service.leavesMs()
        && departureHeardMs.applyAsLong(gap.agent()) < mission.endOf(cell.window)
        && service.isOverBy(mission.startOf(cell.window) - lookbackMs - 1)
        && eventsOf(new EventRange(gap.agent(), gap.first(), gap.last()))
            .allMatch(event -> event.timeMs() < service.leavesMs());
  }

  private void judgeFinal(Cell cell, @Nullable Verdict verdict, boolean explained) {
    if (verdict == null) {
      stage
          .invariantChecker()
          .broken(Invariant.UNAVAILABLE_IS_NOT_ABSENT, "%s has no verdict", cell);
      return;
    }
    if (verdict.contradicted() != explained
        && !(verdict.contradicted() && needsNoOffender(verdict))) {
      stage
          .invariantChecker()
          .broken(
              Invariant.CLEAR_IS_COMPLETE,
              "named by limits: %s; %s in %s",
              explained,
              cell,
              verdict);
    }
    if (verdict.answer() == Answer.CLEAR && isLost(cell, verdict.isAllClear())) {
      stage
          .invariantChecker()
          .broken(Invariant.CLEAR_IS_COMPLETE, "in doubt: %s in %s", cell, verdict);
    }
    if (verdict.toMs() == mission.endOf(cell.window)
        && verdict.missing().stream().anyMatch(gap -> isSpent(gap, cell))) {
      stage
          .invariantChecker()
          .broken(
              Invariant.UNKNOWN_NAMES_BLOCKERS,
              "doubt outlasts a service: %s in %s",
              cell,
              verdict);
    }
    if (verdict.answer() == Answer.UNKNOWN && isBrokenByWhatIsStored(cell, verdict)) {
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

  /** Where the verdict says that events have expired, those that did prove nothing. */
  private boolean isBrokenByWhatIsStored(Cell cell, Verdict verdict) {
    return isBroken(
        cell,
        Reference::delivered,
        (agent, seq) ->
            !lacksExpired(verdict) || !expired.apply(agent).contains(seq + earlyEvents(agent)));
  }

  /** An off proves a stay unless the early return was durable 5 s before the window began. */
  private boolean wasProvable(Cell cell) {
    long heardMs = mission.startOf(cell.window) - Run.PROMISED_WAIT_MS;
    Arrivals durable = stage.copies().arrivals(0, 0);
    Held returns =
        (agent, seq) ->
            durable.eventMs(agent, (int) (seq + earlyEvents(agent)), 0) < heardMs
                || seq + earlyEvents(agent) > stage.logs().get(agent).events().size();
    return isBroken(cell, Reference::promised, Held.EVERYTHING.withReturns(returns));
  }

  private static boolean lacksExpired(Verdict verdict) {
    return verdict.missing().stream().anyMatch(gap -> gap.cause() == Missing.Cause.EXPIRED);
  }

  /** Only a breach, a late record, doubt within an off, or a theft before its end marks a Clear. */
  private boolean isRightlyMarked(Cell cell, Verdict clear) {
    if (clear.contradicted()) {
      return wasProvable(cell);
    }
    long endMs = clear.toMs();
    return clear.missing().stream()
        .allMatch(
            gap ->
                switch (gap.cause()) {
                  case REVOKED_KEY ->
                      mission.trustedUntilMs(gap.agent()) < mission.endOf(cell.window);
                  case TOO_CLOSE -> mayBeClose(cell, clear);
                  default ->
                      (isWeighed(gap) && mayBeClose(cell, clear))
                          || mayComeLate(
                              new EventRange(gap.agent(), gap.first(), gap.last()), endMs);
                });
  }

  private boolean mayBeClose(Cell cell, Verdict clear) {
    return hasLatePiece(cell) || isCloseBy(clear, agent -> keptLimitsUntilMs(agent) < clear.toMs());
  }

  private boolean hasLatePiece(Cell cell) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    return reference
        .oracle
        .closeness(there.rule)
        .hasLatePiece(there.place, cell.window, Held.EVERYTHING);
  }

  /** Whether it had broken its limits by one of its pieces in the proof. */
  private boolean isToBlame(int agent, Cell cell, List<EventRange> proof) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    OracleLog log = reference.promised.trace().log(agent);
    int seq =
        reference
            .promised
            .pieces(there.rule)
            .lastPiece(agent, there.place, cell.window, cell.window, named(proof));
    return (seq > 0 && keptLimitsUntilMs(agent) <= log.timeMs(Math.min(seq, log.size())))
        || proof.stream()
            .filter(range -> range.agent() == agent)
            .flatMap(this::eventsOf)
            .flatMap(event -> Stream.ofNullable(LateRecord.heldBy(event)))
            .anyMatch(
                held -> held.showsService() && mission.service(agent).isOverBy(held.timeMs()));
  }

  /** A record's events, by the oracle's numbers. */
  private Held named(List<EventRange> events) {
    Held named = Held.named(events);
    return (agent, seq) -> named.event(agent, (int) (seq + earlyEvents(agent)));
  }

  /** Whether a Clear that ends then need not have awaited one of these events. */
  private boolean mayComeLate(EventRange range, long endMs) {
    NavigableMap<Long, Event> log = stage.logs().get(range.agent()).events();
    return keptLimitsUntilMs(range.agent()) < endMs
        || holdsLateRecord(range)
        || eventsOf(range)
            .anyMatch(
                event ->
                    event.timeMs() < endMs
                        && log.headMap(event.seq()).values().stream()
                            .anyMatch(
                                e -> e.type() == EventType.OFF && e.value() > event.timeMs()));
  }

  /**
   * Whether the proof needs a late record, or what an agent wrote by itself after it had left.
   * Neither breaks a limit.
   */
  private boolean needsNoOffender(Verdict clear) {
    Held named = named(clear.events());
    return clear.events().stream()
            .anyMatch(
                range ->
                    eventsOf(range)
                        .anyMatch(
                            event ->
                                LateRecord.heldBy(event) != null
                                    || isLeaversOwn(range.agent(), event)))
        && cellsOf(clear.subject())
            .anyMatch(
                cell ->
                    !isBroken(
                        cell, Reference::oracle, Held.timely(withoutLeaversOwn(named, cell))));
  }

  private Held withoutLeaversOwn(Held events, Cell cell) {
    Trace truth = referenceAt(cell.window).oracle.trace();
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return events.event(agent, seq) && !isLeaversOwn(agent, truth.log(agent).event(seq));
      }

      @Override
      public boolean marker(int agent, long window) {
        return mission.endOf(window) <= mission.service(agent).leavesMs();
      }
    };
  }

  private boolean isLeaversOwn(int agent, Event event) {
    return event.timeMs() >= mission.service(agent).leavesMs()
        && !LateRecord.unwrapped(event).showsService();
  }

  private Stream<Cell> cellsOf(Verdict.Subject subject) {
    return byCell(List.of(Verdict.clear(subject, true))).keySet().stream();
  }

  private boolean holdsLateRecord(EventRange range) {
    return eventsOf(range).anyMatch(event -> LateRecord.heldBy(event) != null);
  }

  private Stream<Event> eventsOf(EventRange range) {
    return stage.logs().get(range.agent()).events().values().stream()
        .filter(event -> range.first() <= event.seq() && event.seq() <= range.last());
  }

  /** The events from before the agent joined, which the oracle's numbers leave out. */
  private long earlyEvents(int agent) {
    return stage.logs().get(agent).events().values().stream()
        .takeWhile(event -> event.timeMs() < mission.service(agent).joinsMs())
        .count();
  }

  private void judge(Cell cell, Verdict verdict, @Nullable Verdict last) {
    if (verdict.answer() == Answer.UNKNOWN) {
      return;
    }
    if (last == null || !placeOf(cell).span().holds(mission.startOf(cell.window))) {
      stage
          .invariantChecker()
          .broken(Invariant.VERDICT_IS_FINAL, "%s was not in force: %s", cell, verdict);
    } else if (verdict.answer() == Answer.VIOLATION && !wasProvable(cell)) {
      stage.invariantChecker().broken(Invariant.VIOLATION_IS_PROVED, "%s in %s", cell, verdict);
    } else if (verdict.answer() == Answer.CLEAR && isFalse(cell, last)) {
      stage.invariantChecker().broken(Invariant.CLEAR_IS_COMPLETE, "%s in %s", cell, verdict);
    } else if (verdict.answer() == Answer.CLEAR
        && !verdict.isAllClear()
        && !isRightlyMarked(cell, verdict)) {
      stage
          .invariantChecker()
          .broken(Invariant.CLEAR_IS_COMPLETE, "nothing marks %s in %s", cell, verdict);
    }
  }

  /** No mark excuses a Clear that timely events break, of agents that had kept their limits. */
  private boolean isFalse(Cell cell, Verdict last) {
    Held honest = Held.timely(withinLimits(referenceAt(cell.window).oracle.trace()));
    return isBroken(cell, Reference::oracle, Held.EVERYTHING)
        && (isBroken(cell, Reference::oracle, honest)
            || !(last.contradicted()
                || (lacksExpired(last) && !isBrokenByWhatIsStored(cell, last))
                || isBrokenOnlyInAWipedSpoolBeyondLimits(cell)));
  }

  private Held withinLimits(Trace truth) {
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return truth.log(agent).timeMs(seq) < keptLimitsUntilMs(agent);
      }

      @Override
      public boolean marker(int agent, long window) {
        return mission.endOf(window)
            <= Math.min(keptLimitsUntilMs(agent), mission.service(agent).leavesMs());
      }

      @Override
      public boolean sealed(int agent, long window) {
        return keptLimitsUntilMs(agent) == Mission.NO_END;
      }
    };
  }

  /**
   * A Clear may rest on limits, and an event that breaks them contradicts it only if it arrives.
   */
  private boolean isBrokenOnlyInAWipedSpoolBeyondLimits(Cell cell) {
    return !wiped.isEmpty()
        && wiped.stream().allMatch(agent -> keptLimitsUntilMs(agent) < mission.endOf(cell.window))
        && !isBroken(cell, Reference::delivered, Held.EVERYTHING);
  }

  /** Up to then the agent's log is known to keep its limits and its service. */
  private long keptLimitsUntilMs(int agent) {
    return keptUntilMs.computeIfAbsent(
        agent, _ -> Math.min(keptFirstLimitsUntilMs(agent), keptServiceUntilMs(agent)));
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

  private boolean isBroken(Cell cell, Function<Reference, Oracle> by, Held held) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    return by.apply(reference)
        .pieces(there.rule)
        .broken(there.place, cell.window, cell.window, held)
        .get(0);
  }

  /** Whether a blind spell or a lost fix could hide a piece, or the log is too close to call. */
  private boolean isLost(Cell cell, boolean evenLate) {
    Reference reference = referenceAt(cell.window);
    Cell there = within(reference.mission, cell);
    long startMs = mission.startOf(cell.window);

    Closeness closeness =
        evenLate
            ? reference.delivered.closenessInTheEnd(there.rule)
            : reference.delivered.closeness(there.rule);
    Stream<Loss> late =
        evenLate
            ? reference.delivered.blockers(there.rule).mustMark(there.place, cell.window)
            : Stream.empty();
    // An order's time is the cluster's, so no clock error keeps an agent present after it. Its
    // actions still count for their lookback.
    boolean presence = mission.rules().get(cell.rule).type().equals("occupancy");
    return closeness.surely(
            there.place,
            cell.window,
            agent ->
                keptLimitsUntilMs(agent) > mission.endOf(cell.window)
                    && (!presence || servesAt(agent, startMs)))
        || Stream.concat(
                late, reference.oracle.blockers(there.rule).mustDoubt(there.place, cell.window))
            // The oracle takes an agent that joins late as silent until its first fix.
            .filter(
                loss -> loss.seq() > 0 || mission.countsFromMs(loss.agent()) == mission.startsMs())
            .filter(loss -> loss.fromMs() < keptLimitsUntilMs(loss.agent()))
            .anyMatch(
                loss ->
                    outlastsService(
                        loss, cell, reference.delivered.blockers(there.rule), there.place));
  }

  /** The oracle takes an agent that joins late, with no position, as silent until its first fix. */
  private boolean servesAt(int agent, long startMs) {
    long joinsMs = mission.service(agent).joinsMs();
    return !mission.service(agent).isOverBy(startMs)
        && (joinsMs < startMs || mission.agents().get(agent).start() != null);
  }

  /**
   * Doubt ends with its agent's service, and what it hides from before then counts for a lookback.
   */
  private boolean outlastsService(Loss loss, Cell cell, OracleBlockers blockers, int place) {
    ServicePeriod service = mission.service(loss.agent());
    return !service.isOverBy(mission.startOf(cell.window))
        || blockers.surelyBlocks(loss.endingBy(service.leavesMs()), place, cell.window);
  }

  /** The oracle knows an agent's first limits, which say nothing once it or a change cuts them. */
  private long keptFirstLimitsUntilMs(int agent) {
    RosterHistory rosterHistory = mission.rosterHistory(agent);
    AgentSpec first = rosterHistory.at(mission.countsFromMs(agent));
    Oracle oracle = referenceAt(mission.lastWindow()).oracle;
    long untilMs =
        oracle.breaches(agent).stream()
            .mapToLong(breach -> oracle.trace().log(agent).timeMs((int) breach.seq()))
            .min()
            .orElse(Mission.NO_END);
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
    Trace truth = new Trace(stated).withRowsOf(mission);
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
                      .at(event.height())
                  : event);
        }
      }
      if (service.leaves()) {
        truth.add(
            agent,
            Event.blind(
                Math.max(goneMs, parkedUntilMs), 0, 0, Event.MAX_TIME_MS, Concerns.POSITION));
      }
    }
    return truth;
  }

  private PlaceSpec placeOf(Cell cell) {
    return mission.rules().get(cell.rule).places().get(cell.place);
  }

  Map<Cell, Verdict> byCell(List<Verdict> verdicts) {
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
