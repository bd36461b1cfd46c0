package jigsaw.squad.report;

import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.squad.state.AgentReplica;
import jigsaw.squad.state.EntryBatch;
import jigsaw.squad.state.SquadReplica;
import jigsaw.squad.state.StoredLogs;

/**
 * Gives a fold that has just begun what is durable here and is not in its snapshot. New evidence
 * does not wait for it, since a fold takes events in any order. For the same reason the first pass
 * over the agents takes only their latest events, which live Violations need.
 */
public final class FoldBacklog {
  /** More than this for each agent is no takeover, and must not crowd out live evidence. */
  private static final int SHORT_EVENTS_EACH = 1024;

  /** A marker costs about as much as this many events. */
  private static final int MARKER_EVENTS = 16;

  final SquadFold fold;

  /** Whether a step waits in the scheduler. */
  boolean queued;

  private final SquadReplica squad;
  private final StoredLogs logs;
  private int slot;
  private long foldedEvents;
  private boolean firstPass = true;

  /** Whether this pass over the agents has left something, or met what cannot be read now. */
  private boolean skipped;

  FoldBacklog(SquadReplica squad, SquadFold fold, StoredLogs logs) {
    this.squad = squad;
    this.fold = fold;
    this.logs = logs;
  }

  boolean isDone() {
    return slot == squad.agents.size() && !skipped;
  }

  boolean isLong() {
    return foldedEvents > (long) SHORT_EVENTS_EACH * squad.agents.size();
  }

  /** Folds some, and returns about how many events. */
  int step() {
    if (slot == squad.agents.size()) {
      slot = 0;
      skipped = false;
      firstPass = false;
    }
    int events = 0;
    while (events < EntryBatch.STEP_EVENTS && slot < squad.agents.size()) {
      int folded = foldNext(squad.agents.get(slot), EntryBatch.STEP_EVENTS - events);
      events += folded;
      slot += folded == 0 ? 1 : 0;
    }
    foldedEvents += events;
    return events;
  }

  /** All windows before a base count as durable, also those that never had a marker. */
  private RangeSet unfolded(AgentReplica agent, LogKind log, RangeSet folded) {
    RangeSet unfolded = agent.durable.of(log).minus(folded);
    return unfolded.isEmpty() ? unfolded : unfolded.minus(logs.expired(agent.index, log));
  }

  private int foldNext(AgentReplica agent, int mostEvents) {
    RangeSet events = unfolded(agent, LogKind.EVENTS, fold.foldedEvents(agent.index));
    if (firstPass && !events.isEmpty()) {
      long latestFrom = agent.durable.events().max() - SHORT_EVENTS_EACH + 1;
      events = events.within(Math.max(1, latestFrom), Long.MAX_VALUE);
      if (events.isEmpty()) {
        skipped = true;
        return 0;
      }
    }
    if (!events.isEmpty()) {
      long from = events.first(0);
      EventBatch batch =
          logs.store().read(agent.index, from, Math.min(events.last(0), from + mostEvents - 1));
      if (batch != null) {
        fold.fold(batch);
        return (int) (batch.lastSeq() - from + 1);
      }
      skipped = true;
    }
    RangeSet windows = unfolded(agent, LogKind.MARKERS, fold.foldedWindows(agent.index));
    if (!windows.isEmpty()) {
      Marker marker = logs.store().marker(agent.index, windows.first(0));
      if (marker != null) {
        fold.fold(marker);
        return MARKER_EVENTS;
      }
      skipped = true;
    }
    return 0;
  }
}
