package jigsaw.squad.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.squad.Counters;
import jigsaw.squad.state.AgentReplica;
import jigsaw.squad.state.EntryBatch;
import jigsaw.squad.state.Priority;
import jigsaw.squad.state.Replicas;
import jigsaw.squad.state.Scheduler;
import jigsaw.squad.state.SquadReplica;
import jigsaw.squad.state.StoredLogs;
import jigsaw.squad.state.StripeContext;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the replay stream from the disk with what is stored and not known to be durable: all that
 * is newer than the checkpoint after a restart, and whatever no partner answered for.
 */
public final class Reconfirmer implements StreamEntry.Outcome {
  /** About as much as agents' replay has under way, so that the two share the peers evenly. */
  private static final int MOST_UNFINISHED_BYTES = 256 << 10;

  /** A read costs at least as much as this many events. */
  private static final int LEAST_EVENTS = 64;

  private static final long RETRY_MS = 500;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final ReplicationStream stream;
  private final Deque<AgentReplica> waiting = new ArrayDeque<>();
  private int unfinishedBytes;
  private boolean stepQueued;

  public Reconfirmer(
      StripeContext stripe, StoredLogs logs, Replicas replicas, ReplicationStream stream) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.stream = stream;
  }

  /** Looks for work, unless it still has some. */
  public void tick() {
    long nowMs = stripe.nowMs();
    if (waiting.isEmpty()) {
      for (SquadReplica squad : replicas.squads()) {
        if (squad.hasUnconfirmed && mayTry(squad, nowMs)) {
          squad.hasUnconfirmed = false;
          // When all three restart, each begins with other squads and so spares its peers those.
          squad.agents.stream()
              .filter(agent -> !agent.unconfirmed.isEmpty())
              .forEach(squad.primary == null ? waiting::addFirst : waiting::addLast);
        }
      }
    }
    queueStep();
  }

  private static boolean mayTry(SquadReplica squad, long nowMs) {
    return !squad.dropped && nowMs >= squad.reconfirmAtMs && squad.partnersHeard(nowMs) > 0;
  }

  private void queueStep() {
    if (!stepQueued && !waiting.isEmpty() && unfinishedBytes < MOST_UNFINISHED_BYTES) {
      stepQueued = true;
      stripe.scheduler().defer(Priority.REPLAY, this::step);
    }
  }

  private int step() {
    int events = 0;
    while (events < Scheduler.STEP_EVENTS && !waiting.isEmpty()) {
      events += Math.max(LEAST_EVENTS, appendNext());
    }
    stepQueued = false;
    queueStep();
    return Scheduler.costOf(events);
  }

  private int appendNext() {
    AgentReplica agent = waiting.getFirst();
    agent.unconfirmed = agent.unconfirmed.minus(agent.durable).sharedWith(logs.held(agent.index));
    EntryBatch entryBatch = mayTry(agent.squad, stripe.nowMs()) ? readOldest(agent) : null;
    if (entryBatch == null) {
      agent.squad.hasUnconfirmed |= !agent.unconfirmed.isEmpty();
      waiting.removeFirst();
      return 0;
    }
    agent.unconfirmed.of(entryBatch.log()).remove(entryBatch.first(), entryBatch.last());
    agent.reconfirming++;
    unfinishedBytes += stream.append(agent, entryBatch.encoded(), false, this).length;
    stripe.count(
        Counters.Name.EVENTS_RECONFIRMED,
        entryBatch.log() == LogKind.EVENTS ? entryBatch.count() : 0);
    return entryBatch.count();
  }

  private @Nullable EntryBatch readOldest(AgentReplica agent) {
    LogKind log = agent.unconfirmed.events().isEmpty() ? LogKind.MARKERS : LogKind.EVENTS;
    RangeSet numbers = agent.unconfirmed.of(log);
    return numbers.isEmpty()
        ? null
        : logs.read(agent.index, log, numbers.first(0), numbers.last(0));
  }

  @Override
  public void finished(StreamEntry entry, boolean answered) {
    entry.agent.reconfirming--;
    unfinishedBytes -= entry.length;
    if (!answered) {
      entry.agent.squad.reconfirmAtMs = stripe.nowMs() + RETRY_MS;
    }
    queueStep();
  }
}
