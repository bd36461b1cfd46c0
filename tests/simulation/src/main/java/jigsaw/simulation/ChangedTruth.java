package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.simulation.ChangedMissionCheck.Cell;

/**
 * What the logs say of a mission that changed. Each window is held against an unchanging mission
 * that had always been as it was stated for that window, so the oracle needs to know nothing of
 * changes.
 */
final class ChangedTruth {
  /** {@code delivered} lacks what only a wiped spool held, which {@code oracle} knows. */
  record Reference(Mission mission, Oracle oracle, Oracle delivered) {}

  private final Stage stage;
  private final Mission mission;
  private final Set<Integer> wiped;
  private final IntToLongFunction departureHeardMs;
  private final Map<Integer, Long> keptUntilMs = new HashMap<>();
  private final Map<Long, Reference> references = new HashMap<>();

  ChangedTruth(
      Stage stage, Mission mission, Set<Integer> wiped, IntToLongFunction departureHeardMs) {
    this.stage = stage;
    this.mission = mission;
    this.wiped = wiped;
    this.departureHeardMs = departureHeardMs;
  }

  long departureHeardMs(int agent) {
    return departureHeardMs.applyAsLong(agent);
  }

  /** Whether it is one of the pieces that only together could break the rule. */
  boolean isWeighed(Missing gap, int rule) {
    boolean lacksOnlyAPlace =
        gap.cause() == Missing.Cause.NO_FIX
            || (gap.cause() == Missing.Cause.BLIND && isOfPresence(rule));
    return gap.cause() == Missing.Cause.TOO_CLOSE
        || (lacksOnlyAPlace && !mission.tolerance().isNone());
  }

  boolean isOfPresence(int index) {
    RuleSpec rule = mission.rules().get(index);
    return rule.type().matches("occupancy.*|separation")
        || new SettingValue.Word("seconds").equals(rule.settings().values().get("sum"));
  }

  boolean isCloseBy(Verdict verdict, IntPredicate agents) {
    return verdict.missing().stream()
        .anyMatch(gap -> isWeighed(gap, verdict.rule()) && agents.test(gap.agent()));
  }

  boolean wasProvable(Cell cell) {
    return isBroken(cell, Reference::oracle, Held.EVERYTHING);
  }

  /**
   * These events, with the markers that prove a parked agent's stay only if they were stored. The
   * order that ends its service proves none.
   */
  Held withStoredMarkers(Held events) {
    Arrivals durable = stage.copies().arrivals(0, 0);
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return events.event(agent, seq)
            && (seq <= stage.logs().get(agent).events().size() || !endsParked(agent));
      }

      @Override
      public boolean marker(int agent, long window) {
        return !endsParked(agent)
            || durable.markerMs(agent, mission.endOf(window)) != Arrivals.NEVER;
      }
    };
  }

  private boolean endsParked(int agent) {
    Map.Entry<Long, Event> last = stage.logs().get(agent).events().lastEntry();
    return last != null && last.getValue().type() == EventType.OFF;
  }

  Stream<Event> eventsOf(EventRange range) {
    return stage.logs().get(range.agent()).events().values().stream()
        .filter(event -> range.first() <= event.seq() && event.seq() <= range.last());
  }

  /** Up to then the agent's log is known to keep its limits and its service. */
  long keptLimitsUntilMs(int agent) {
    return keptUntilMs.computeIfAbsent(
        agent, _ -> Math.min(keptFirstLimitsUntilMs(agent), keptServiceUntilMs(agent)));
  }

  /** A clock that has run ahead stamps events after the agent has left, which breaks its limits. */
  long keptServiceUntilMs(int agent) {
    long leavesMs = mission.service(agent).leavesMs();
    return stage.logs().get(agent).events().values().stream()
        .mapToLong(Event::timeMs)
        .filter(timeMs -> timeMs >= leavesMs)
        .min()
        .orElse(Mission.NO_END);
  }

  boolean isBroken(Cell cell, Function<Reference, Oracle> by, Held held) {
    Reference reference = referenceAt(cell.window());
    Cell there = within(reference.mission(), cell);
    return by.apply(reference)
        .pieces(there.rule())
        .broken(there.place(), cell.window(), cell.window(), held)
        .get(0);
  }

  /** The oracle knows an agent's first limits, which say nothing once it or a change cuts them. */
  private long keptFirstLimitsUntilMs(int agent) {
    RosterHistory rosterHistory = mission.rosterHistory(agent);
    AgentSpec first = rosterHistory.at(mission.countsFromMs(agent));
    Oracle oracle = referenceAt(mission.lastWindow()).oracle();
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

  Cell within(Mission stated, Cell cell) {
    int rule =
        stated.rules().stream()
            .map(RuleSpec::name)
            .toList()
            .indexOf(mission.rules().get(cell.rule()).name());
    int place =
        stated.rules().get(rule).places().stream()
            .map(PlaceSpec::name)
            .toList()
            .indexOf(placeOf(cell).name());
    return new Cell(rule, place, cell.window());
  }

  Reference referenceAt(long window) {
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
    Mission unchanging =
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
    Mission stated =
        StandDownSchedule.withStandDowns(unchanging, agent -> mission.service(agent).standDowns());
    return new Reference(stated, new Oracle(truth(stated, false)), new Oracle(truth(stated, true)));
  }

  /** Events count after their agent has left, too, but nothing else proves its presence then. */
  private Trace truth(Mission stated, boolean onlyDelivered) {
    Trace truth = new Trace(stated).withRowsOf(mission);
    for (int agent = 0; agent < stated.agents().size(); agent++) {
      ServicePeriod service = mission.service(agent);
      SentLog log = stage.logs().get(agent);
      boolean cutShort = onlyDelivered && wiped.contains(agent);
      long goneMs = cutShort ? service.joinsMs() : service.leavesMs();
      for (Event event :
          fromJoining(
              log.events().headMap(cutShort ? firstUnstored(agent) : Long.MAX_VALUE).values(),
              service.joinsMs())) {
        goneMs = Math.max(goneMs, event.timeMs());
        truth.add(
            agent,
            event.type() == EventType.OFF
                ? Event.off(
                        event.timeMs(),
                        event.latE7(),
                        event.lonE7(),
                        Math.min(event.value(), goneMs))
                    .at(event.height())
                : event);
      }
      if (service.leaves()) {
        long sealedMs = cutShort ? Math.min(storedSealMs(agent), service.leavesMs()) : 0;
        long blindMs = Math.max(goneMs, sealedMs);
        truth.add(agent, Event.blind(blindMs, 0, 0, Event.MAX_TIME_MS, Concerns.POSITION));
      }
    }
    return truth;
  }

  /**
   * When a wiped agent's stored log ends with an off, or never. The blind that closes its delivered
   * trace then says too much, since a monitor rightly takes the agent to stay put as it promised.
   */
  long wipedWhileParkedMs(int agent) {
    Map.Entry<Long, Event> last =
        wiped.contains(agent)
            ? stage.logs().get(agent).events().lowerEntry(firstUnstored(agent))
            : null;
    return last != null && last.getValue().type() == EventType.OFF
        ? last.getValue().timeMs()
        : Mission.NO_END;
  }

  /** Until when stored markers say that the stored events are all there were, or 0. */
  private long storedSealMs(int agent) {
    long unstored = firstUnstored(agent);
    return stage.logs().get(agent).markers().values().stream()
        .takeWhile(
            marker ->
                marker.lastSeq() < unstored
                    && stage.copies().durableMicros(Copies.Item.marker(agent, marker.window()))
                        != Arrivals.NEVER)
        .mapToLong(marker -> mission.endOf(marker.window()))
        .max()
        .orElse(0);
  }

  /** An event counts once it is durable, though a deaf robot never hears that. */
  private long firstUnstored(int agent) {
    long seq = stage.logs().get(agent).acknowledged().nextAbsent(1);
    while (stage.copies().durableMicros(Copies.Item.event(agent, seq)) != Arrivals.NEVER) {
      seq++;
    }
    return seq;
  }

  /**
   * Events from before an agent joins count as those before the mission's start do: only for where
   * the last leaves it. Each keeps its number.
   */
  private static List<Event> fromJoining(Collection<Event> log, long joinsMs) {
    List<Event> events = new ArrayList<>(log);
    int early = (int) events.stream().takeWhile(event -> event.timeMs() < joinsMs).count();
    if (early > 0) {
      Event last = events.get(early - 1);
      Collections.fill(
          events.subList(0, early),
          Event.position(joinsMs, last.latE7(), last.lonE7()).at(last.height()));
      if (last.type() == EventType.OFF
          || (last.type() == EventType.BLIND && last.value() > joinsMs)) {
        events.set(early - 1, last.stamped(last.seq(), joinsMs));
      }
    }
    return events;
  }

  PlaceSpec placeOf(Cell cell) {
    return mission.rules().get(cell.rule()).places().get(cell.place());
  }

  Stream<Cell> cellsOf(Verdict.Subject subject) {
    return byCell(List.of(Verdict.clear(subject, true))).keySet().stream();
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
