package jigsaw.evidence.report;

import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.Wanted;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/**
 * Gives a fold that has just begun what is durable here and is not in its snapshot. New evidence
 * does not wait for it, since a fold takes events in any order. For the same reason it begins with
 * what live Violations need.
 */
final class FoldBacklog {
  /** More than this for each agent is no takeover, and must not crowd out live evidence. */
  private static final int SHORT_EVENTS_EACH = 1024;

  /** A marker costs about as much as this many events. */
  private static final int MARKER_EVENTS = 16;

  /** So does each further range of a log that has holes. */
  private static final int RANGE_EVENTS = 16;

  /** What a pass over the agents takes. Events that are taken out of order are read twice. */
  private enum Pass {
    LATEST,
    RECENT,
    REST
  }

  private final SquadFold fold;

  private final SquadReplica squad;
  private final StoredLogs logs;
  private final long recentFromMs;
  private int slot;
  private long foldedEvents;
  private Pass pass = Pass.LATEST;

  /** Whether this pass over the agents has left something, or met what cannot be read now. */
  private boolean skipped;

  /** Whether some of that was only not at hand, so that the pass is repeated. */
  private boolean missed;

  FoldBacklog(SquadReplica squad, SquadFold fold, StoredLogs logs, StripeContext stripe) {
    this.squad = squad;
    this.fold = fold;
    this.logs = logs;
    this.recentFromMs = recentFromMs(stripe.rulebook(), stripe.loop().wallMs());
  }

  /** The shards have dropped the sightings since the latest change, if the fold had passed it. */
  private static long recentFromMs(Rulebook rulebook, long nowMs) {
    long changedMs = rulebook.mission().history().latestFromMs();
    return rulebook.rules().stream()
        .filter(_ -> changedMs > 0)
        .mapToLong(rule -> Math.max(changedMs, rule.summary().owedFromMs(nowMs)))
        .reduce(nowMs - rulebook.recentMs(), Math::min);
  }

  boolean isDone() {
    return slot == squad.agents().size() && !skipped;
  }

  boolean isLong() {
    return foldedEvents > (long) SHORT_EVENTS_EACH * squad.agents().size();
  }

  /** Folds some, and returns about how many events. */
  int step() {
    if (slot == squad.agents().size()) {
      slot = 0;
      skipped = false;
      pass = missed ? pass : pass == Pass.LATEST ? Pass.RECENT : Pass.REST;
      missed = false;
    }
    logs.old.begin();
    int events = 0;
    while (events < Scheduler.READ_EVENTS && slot < squad.agents().size()) {
      int folded = foldNext(squad.agents().get(slot), Scheduler.READ_EVENTS - events);
      events += folded;
      slot += folded == 0 ? 1 : 0;
    }
    missed |= logs.old.hasMissed();
    foldedEvents += events;
    return events;
  }

  /** All windows before a base count as durable, also those that never had a marker. */
  private RangeSet unfolded(AgentReplica agent, LogKind log, RangeSet folded) {
    RangeSet unfolded = agent.durable().of(log).minus(folded);
    return unfolded.isEmpty() ? unfolded : unfolded.minus(logs.expired(agent.index, log));
  }

  private int foldNext(AgentReplica agent, int mostEvents) {
    RangeSet events = unfolded(agent, LogKind.EVENTS, fold.foldedEvents(agent.index));
    if (pass == Pass.RECENT && !events.isEmpty()) {
      return foldRecent(agent, events, mostEvents);
    }
    if (pass == Pass.LATEST && !events.isEmpty()) {
      long latestFrom = agent.durable().events().max() - SHORT_EVENTS_EACH + 1;
      events = events.within(Math.max(1, latestFrom), Long.MAX_VALUE);
      if (events.isEmpty()) {
        skipped = true;
        return 0;
      }
    }
    int folded = foldInOrder(agent, events, mostEvents);
    RangeSet windows =
        folded > 0
            ? new RangeSet()
            : unfolded(agent, LogKind.MARKERS, fold.foldedWindows(agent.index));
    if (windows.isEmpty()) {
      return folded;
    }
    Marker marker =
        logs.old.isAtHand(agent.index, LogKind.MARKERS, windows.first(0), windows.max())
            ? logs.store().marker(agent.index, windows.first(0))
            : null;
    if (marker == null) {
      skipped = true;
      return 0;
    }
    fold.fold(marker);
    return MARKER_EVENTS;
  }

  /** Working out what is unfolded costs as much as a log has holes, so it serves many reads. */
  private int foldInOrder(AgentReplica agent, RangeSet events, int mostEvents) {
    int folded = 0;
    for (long from = events.nextPresent(0); from <= events.max() && folded < mostEvents; ) {
      long through = Math.min(events.nextAbsent(from), from + mostEvents - folded) - 1;
      EventBatch batch = read(agent, events, from, through);
      if (batch == null) {
        break;
      }
      fold.fold(batch);
      folded += (int) Math.max(folded > 0 ? RANGE_EVENTS : 1, batch.lastSeq() - from + 1);
      from = events.nextPresent(batch.lastSeq() + 1);
    }
    return folded;
  }

  /** Goes back from the latest unfolded event, for as long as those are recent. */
  private int foldRecent(AgentReplica agent, RangeSet events, int mostEvents) {
    int folded = 0;
    while (!events.isEmpty() && folded < mostEvents) {
      long last = events.max();
      long from = Math.max(events.first(events.rangeCount() - 1), last - mostEvents + 1);
      EventBatch batch = read(agent, events, from, last);
      if (batch == null
          || (batch.lastSeq() == last && batch.events().getLast().timeMs() < recentFromMs)) {
        skipped = true;
        break;
      }
      fold.fold(batch);
      folded += Math.max(RANGE_EVENTS, batch.events().size());
      events.remove(from, batch.lastSeq());
    }
    return folded;
  }

  private @Nullable EventBatch read(
      AgentReplica agent, RangeSet unfolded, long from, long through) {
    EventBatch batch =
        !logs.promised.withholdsAny(agent.index, from, through)
                && logs.old.isAtHand(
                    new Wanted.Entry(
                        agent.index, LogKind.EVENTS, from, unfolded.first(0), unfolded.max()))
            ? logs.store().read(agent.index, from, through)
            : null;
    skipped |= batch == null;
    return batch;
  }
}
