package jigsaw.simulation;

import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.OracleLog;
import jigsaw.judge.oracle.Trace;
import jigsaw.simulation.ChangedMissionCheck.Cell;
import jigsaw.simulation.ChangedTruth.Reference;

/** What may mark a Clear of a mission that changed, and who may be blamed for it. */
final class MarkReasons {
  private final Stage stage;
  private final Mission mission;
  private final ChangedTruth truth;

  MarkReasons(Stage stage, Mission mission, ChangedTruth truth) {
    this.stage = stage;
    this.mission = mission;
    this.truth = truth;
  }

  /** Only a breach, a late record, doubt within an off, or a theft marks a Clear. */
  boolean isRightlyMarked(Cell cell, Verdict clear) {
    if (clear.contradicted()) {
      return truth.wasProvable(cell);
    }
    long endMs = clear.toMs();
    return clear.missing().stream()
        .allMatch(
            gap ->
                switch (gap.cause()) {
                  case REVOKED_KEY ->
                      restsOnTheftFromMs(gap.agent()) < mission.endOf(cell.window());
                  case HISTORY_LOST ->
                      truth.referenceAt(cell.window()).oracle().wasExcusedBy(gap.agent(), endMs);
                  case TOO_CLOSE -> mayBeClose(cell, clear);
                  default ->
                      (truth.isWeighed(gap, cell.rule()) && mayBeClose(cell, clear))
                          || mayComeLate(
                              new EventRange(gap.agent(), gap.first(), gap.last()), endMs);
                });
  }

  /**
   * The theft of the agent's key, or the beginning of the doubts that still awaited an event then.
   */
  private long restsOnTheftFromMs(int agent) {
    long fromMs = mission.trustedUntilMs(agent);
    if (fromMs == Mission.NO_END) {
      return fromMs;
    }
    fromMs = mission.startOf(mission.windowOf(fromMs));
    RangeSet awaiting = RangeSet.of(fromMs, fromMs);
    List<Event> log = List.copyOf(stage.logs().get(agent).events().values());
    long fixMs = mission.countsFromMs(agent);
    for (int i = 0; i < log.size(); i++) {
      Event event = log.get(i);
      RecoveredSpan recovered = RecoveredSpan.of(event);
      if (recovered != null && event.timeMs() >= fromMs) {
        awaiting.add(recovered.fromMs(), event.timeMs());
      }
      if (!mission.tolerance().isNone()
          && (i == 0 || event.timeMs() - fixMs > mission.tolerance().silenceMs())) {
        awaiting.add(fixMs, event.timeMs());
      }
      if (!event.hasFix() || event.type() == EventType.BLIND) {
        long endMs = event.type() == EventType.BLIND ? event.value() - 1 : 0;
        log.stream()
            .skip(i + 1L)
            .filter(later -> later.hasFix() && later.timeMs() >= endMs)
            .findFirst()
            .ifPresent(fix -> awaiting.add(event.timeMs(), fix.timeMs()));
      }
      fixMs = event.hasFix() ? event.timeMs() : fixMs;
    }
    RangeSet before = awaiting.within(0, fromMs);
    return before.first(before.rangeCount() - 1);
  }

  private boolean mayBeClose(Cell cell, Verdict clear) {
    return hasLatePiece(cell)
        || truth.isCloseBy(clear, agent -> truth.keptLimitsUntilMs(agent) < clear.toMs());
  }

  private boolean hasLatePiece(Cell cell) {
    Reference reference = truth.referenceAt(cell.window());
    Cell there = truth.within(reference.mission(), cell);
    return reference
        .oracle()
        .closeness(there.rule())
        .hasLatePiece(there.place(), cell.window(), Held.EVERYTHING);
  }

  /** Whether it had broken its limits by one of its pieces in the proof. */
  boolean isToBlame(int agent, Cell cell, List<EventRange> proof) {
    Reference reference = truth.referenceAt(cell.window());
    Cell there = truth.within(reference.mission(), cell);
    OracleLog log = reference.oracle().trace().log(agent);
    int seq =
        reference
            .oracle()
            .pieces(there.rule())
            .lastPiece(agent, there.place(), cell.window(), cell.window(), Held.named(proof));
    return (seq > 0 && truth.keptLimitsUntilMs(agent) <= log.timeMs(Math.min(seq, log.size())))
        || proof.stream()
            .filter(range -> range.agent() == agent)
            .flatMap(truth::eventsOf)
            .flatMap(event -> Stream.ofNullable(LateRecord.heldBy(event)))
            .anyMatch(
                held -> held.showsService() && mission.service(agent).isOverBy(held.timeMs()));
  }

  /** Whether a Clear that ends then need not have awaited one of these events. */
  private boolean mayComeLate(EventRange range, long endMs) {
    NavigableMap<Long, Event> log = stage.logs().get(range.agent()).events();
    return truth.keptLimitsUntilMs(range.agent()) < endMs
        || holdsLateRecord(range)
        || truth
            .eventsOf(range)
            .anyMatch(
                event ->
                    event.timeMs() < endMs
                        && log.headMap(event.seq()).values().stream()
                            .anyMatch(
                                e -> e.type() == EventType.OFF && e.value() > event.timeMs()));
  }

  /**
   * Whether the proof needs a late record, a stood-down agent's fix, or what an agent wrote by
   * itself after it had left. None breaks a limit.
   */
  boolean needsNoOffender(Verdict clear) {
    Held named = Held.named(clear.events());
    return clear.events().stream()
            .anyMatch(
                range ->
                    truth
                        .eventsOf(range)
                        .anyMatch(
                            event ->
                                LateRecord.heldBy(event) != null
                                    || mission
                                        .service(range.agent())
                                        .standDowns()
                                        .holds(event.timeMs())
                                    || isLeaversOwn(range.agent(), event)))
        && truth
            .cellsOf(clear.subject())
            .anyMatch(
                cell ->
                    !truth.isBroken(
                        cell, Reference::oracle, Held.timely(withoutLeaversOwn(named, cell))));
  }

  private Held withoutLeaversOwn(Held events, Cell cell) {
    Trace trace = truth.referenceAt(cell.window()).oracle().trace();
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return events.event(agent, seq) && !isLeaversOwn(agent, trace.log(agent).event(seq));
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

  private boolean holdsLateRecord(EventRange range) {
    return truth.eventsOf(range).anyMatch(event -> LateRecord.heldBy(event) != null);
  }
}
