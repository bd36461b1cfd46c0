package jigsaw.evidence.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.format.EncodedBatch;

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

  /** The squads whose partners have not answered, and until when they are left alone. */
  private final Map<SquadReplica, Long> resting = new HashMap<>();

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
    resting.values().removeIf(untilMs -> untilMs <= nowMs);
    if (waiting.isEmpty()) {
      for (SquadReplica squad : replicas.squads()) {
        if (mayTry(squad, nowMs)) {
          // When all three restart, each begins with other squads and so spares its peers those.
          squad
              .takeUnconfirmed()
              .forEach(squad.primary() == null ? waiting::addFirst : waiting::addLast);
        }
      }
    }
    queueStep();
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

  private void queueStep() {
    if (!stepQueued && !waiting.isEmpty() && unfinishedBytes < MOST_UNFINISHED_BYTES) {
      stepQueued = true;
      logs.old.resume(Scheduler.Queue.REPLAY, this::step);
    }
  }

  private int step() {
    Deque<AgentReplica> notAtHand = new ArrayDeque<>();
    int events = 0;
    while (events < Scheduler.STEP_EVENTS && !waiting.isEmpty()) {
      events += Math.max(LEAST_EVENTS, appendNext(notAtHand));
    }
    notAtHand.reversed().forEach(waiting::addFirst);
    stepQueued = false;
    queueStep();
    return Scheduler.costOf(events);
  }

  private int appendNext(Deque<AgentReplica> notAtHand) {
    AgentReplica agent = waiting.getFirst();
    RangeSet events = agent.unconfirmed(LogKind.EVENTS, logs.held(agent.index, LogKind.EVENTS));
    LogKind log = events.isEmpty() ? LogKind.MARKERS : LogKind.EVENTS;
    RangeSet numbers =
        events.isEmpty() ? agent.unconfirmed(log, logs.held(agent.index, log)) : events;
    boolean due = !numbers.isEmpty() && mayTry(agent.squad, stripe.nowMs());
    if (due && !logs.old.isAtHand(agent.index, log, numbers.first(0), numbers.max())) {
      notAtHand.add(waiting.removeFirst());
      return 0;
    }
    EncodedBatch batch =
        due ? logs.read(agent.index, log, numbers.first(0), numbers.last(0)) : null;
    if (batch == null) {
      if (!numbers.isEmpty()) {
        agent.squad.noteUnconfirmed();
      }
      waiting.removeFirst();
      return 0;
    }
    agent.beginReconfirming(batch);
    unfinishedBytes += stream.append(agent, batch, false, this).length;
    stripe.count(Counters.Name.EVENTS_RECONFIRMED, log == LogKind.EVENTS ? batch.count() : 0);
    return batch.count();
  }

  @Override
  public void finished(StreamEntry entry, boolean answered) {
    entry.agent.endReconfirming();
    unfinishedBytes -= entry.length;
    if (!answered) {
      resting.put(entry.agent.squad, stripe.nowMs() + RETRY_MS);
    }
    queueStep();
  }
}
