package jigsaw.evidence.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.format.EncodedBatch;

/**
 * Replicates from the disk what is stored and not known to be durable: the last moments before a
 * restart, and whatever no partner answered for. A Violation may be waiting for an agent's newest
 * events, so those go first, as urgent batches of the live stream. The rest goes as a replay.
 */
public final class Reconfirmer {
  /** How many of an agent's events count as its newest. */
  private static final int NEWEST_EVENTS = 64;

  /** Partners compare each batch with their disk, while other urgent batches wait behind it. */
  private static final int MOST_LIVE_BATCHES = 16;

  /** About as much as agents' replay has under way, so that the two share the peers evenly. */
  private static final int MOST_REPLAY_BYTES = 256 << 10;

  /** A read costs at least as much as this many events. */
  private static final int LEAST_EVENTS = 64;

  private static final long RETRY_MS = 500;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Pass newest;
  private final Pass rest;

  /** The squads whose partners have not answered, and until when they are left alone. */
  private final Map<SquadReplica, Long> resting = new HashMap<>();

  public Reconfirmer(
      StripeContext stripe, StoredLogs logs, Replicas replicas, Replication replication) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    newest = new Pass(Priority.LIVE, replication.live);
    rest = new Pass(Priority.REPLAY, replication.replay);
  }

  /** Looks for work. */
  public void tick() {
    long nowMs = stripe.nowMs();
    resting.values().removeIf(untilMs -> untilMs <= nowMs);
    if (newest.waiting.isEmpty()) {
      for (SquadReplica squad : replicas.squads()) {
        if (squad.mayHaveUnconfirmed() && mayTry(squad, nowMs)) {
          for (AgentReplica agent : squad.takeUnconfirmed()) {
            (rest.waiting.contains(agent) ? rest : newest).add(agent);
          }
        }
      }
    }
    newest.queueStep();
    rest.queueStep();
  }

  /** See {@link jigsaw.evidence.SquadTier#takeIn}. */
  public void takeIn(
      int index,
      List<EncodedBatch> batches,
      LocalCopy copy,
      Consumer<Optional<EntryRanges>> answer) {
    AgentReplica agent = replicas.agent(index);
    if (agent == null || !agent.squad.votes() || logs.isFull()) {
      answer.accept(Optional.empty());
      return;
    }
    for (EncodedBatch batch : batches) {
      if (!logs.hasExpired(batch) && !copy.storeIfNew(batch) && copy.store(agent, batch) == null) {
        answer.accept(Optional.empty());
        return;
      }
      agent.markUnconfirmed(batch);
    }
    EntryRanges durable = agent.durable().minus(EntryRanges.none());
    logs.store().sync(() -> answer.accept(Optional.of(durable)));
  }

  private boolean mayTry(SquadReplica squad, long nowMs) {
    return !squad.isDropped() && !resting.containsKey(squad) && squad.partnersHeard(nowMs) > 0;
  }

  /** The agents that wait for one of the streams. */
  private final class Pass implements StreamEntry.Outcome {
    private final Priority priority;
    private final ReplicationStream stream;
    private final SequencedSet<AgentReplica> waiting = new LinkedHashSet<>();
    private int unfinishedBatches;
    private int unfinishedBytes;
    private boolean stepQueued;

    Pass(Priority priority, ReplicationStream stream) {
      this.priority = priority;
      this.stream = stream;
    }

    /** When all three restart, each begins with other squads and so spares its peers those. */
    void add(AgentReplica agent) {
      if (agent.squad.primary() == null && !waiting.contains(agent)) {
        waiting.addFirst(agent);
      } else {
        waiting.add(agent);
      }
    }

    private boolean canStep() {
      return !waiting.isEmpty()
          && unfinishedBytes < MOST_REPLAY_BYTES
          && (priority != Priority.LIVE || unfinishedBatches < MOST_LIVE_BATCHES);
    }

    void queueStep() {
      if (!stepQueued && canStep()) {
        stepQueued = true;
        logs.old.resume(priority.queue, this::step);
      }
    }

    private int step() {
      Deque<AgentReplica> notAtHand = new ArrayDeque<>();
      int events = 0;
      while (events < Scheduler.STEP_EVENTS && canStep()) {
        events += Math.max(LEAST_EVENTS, appendNext(notAtHand));
      }
      notAtHand.reversed().forEach(waiting::addFirst);
      stepQueued = false;
      queueStep();
      rest.queueStep();
      return Scheduler.costOf(events);
    }

    private int appendNext(Deque<AgentReplica> notAtHand) {
      AgentReplica agent = waiting.getFirst();
      RangeSet events = agent.unconfirmed(LogKind.EVENTS, logs.held(agent.index, LogKind.EVENTS));
      LogKind log = events.isEmpty() ? LogKind.MARKERS : LogKind.EVENTS;
      RangeSet held = logs.held(agent.index, log);
      RangeSet numbers = events.isEmpty() ? agent.unconfirmed(log, held) : events;
      if (priority == Priority.LIVE) {
        numbers =
            events
                .within(events.max() - NEWEST_EVENTS + 1, events.max())
                .sharedWith(held)
                .minus(agent.durable().events());
      }
      boolean due = !numbers.isEmpty() && mayTry(agent.squad, stripe.nowMs());
      if (due && !logs.old.isAtHand(agent.index, log, numbers.first(0), numbers.max())) {
        notAtHand.add(waiting.removeFirst());
        return 0;
      }
      EncodedBatch batch =
          due ? logs.read(agent.index, log, numbers.first(0), numbers.last(0)) : null;
      if (batch == null || (priority == Priority.LIVE && batch.last() == numbers.max())) {
        waiting.removeFirst();
        if (priority == Priority.LIVE) {
          rest.add(agent);
        } else if (!numbers.isEmpty()) {
          agent.squad.noteUnconfirmed();
        }
      }
      return batch == null ? 0 : append(agent, batch);
    }

    private int append(AgentReplica agent, EncodedBatch batch) {
      agent.beginReconfirming(batch);
      unfinishedBatches++;
      unfinishedBytes += stream.append(agent, batch, priority == Priority.LIVE, this).length;
      stripe.count(Counters.Name.EVENTS_RECONFIRMED, batch.isMarker() ? 0 : batch.count());
      return batch.count();
    }

    @Override
    public void finished(StreamEntry entry, boolean answered) {
      entry.agent.endReconfirming();
      unfinishedBatches--;
      unfinishedBytes -= entry.length;
      if (!answered) {
        resting.put(entry.agent.squad, stripe.nowMs() + RETRY_MS);
      }
      queueStep();
    }
  }
}
