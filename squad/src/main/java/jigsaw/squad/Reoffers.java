package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/**
 * Offers from the disk what is stored and not known to be durable: all that is newer than the
 * checkpoint after a restart, and whatever no peer answered for.
 */
final class Reoffers {
  private static final int MOST_UNANSWERED = 128;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Offers offers;
  private final Deque<AgentReplica> waiting = new ArrayDeque<>();
  private int unanswered;
  private boolean stepQueued;

  Reoffers(StripeContext stripe, StoredLogs logs, Replicas replicas, Offers offers) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.offers = offers;
  }

  /** Looks for work, unless it still has some. */
  void tick() {
    if (waiting.isEmpty()) {
      for (SquadReplica squad : replicas.squads()) {
        if (squad.peersHeard(stripe.nowMs()) > 0) {
          squad.agents.stream().filter(agent -> !agent.unconfirmed.isEmpty()).forEach(waiting::add);
        }
      }
    }
    queueStep();
  }

  private void queueStep() {
    if (!stepQueued && !waiting.isEmpty() && unanswered < MOST_UNANSWERED) {
      stepQueued = true;
      stripe.scheduler().defer(Priority.REPLAY, this::step);
    }
  }

  private int step() {
    stepQueued = false;
    AgentReplica agent = waiting.getFirst();
    agent.unconfirmed = agent.unconfirmed.minus(agent.durable).sharedWith(logs.held(agent.index));
    Parcel parcel = agent.squad.dropped ? null : readOldest(agent);
    if (parcel == null) {
      waiting.removeFirst();
    } else {
      offer(agent, parcel);
    }
    queueStep();
    return parcel == null ? 0 : parcel.count();
  }

  private @Nullable Parcel readOldest(AgentReplica agent) {
    Log log = agent.unconfirmed.events().isEmpty() ? Log.MARKERS : Log.EVENTS;
    RangeSet numbers = agent.unconfirmed.of(log);
    return numbers.isEmpty()
        ? null
        : logs.read(agent.index, log, numbers.first(0), numbers.last(0));
  }

  private void offer(AgentReplica agent, Parcel parcel) {
    agent.unconfirmed.of(parcel.log()).remove(parcel.first(), parcel.last());
    agent.offersFromDisk++;
    unanswered++;
    if (parcel.log() == Log.EVENTS) {
      stripe.count(Counters.Name.EVENTS_OFFERED_FROM_DISK, parcel.count());
    }
    Offers.Outcome outcome =
        answered -> {
          agent.offersFromDisk--;
          unanswered--;
          queueStep();
        };
    // What was just read may have superseded another account, and not be synced yet.
    logs.whenSynced(
        Priority.REPLAY, false, () -> offers.offer(agent, parcel, Priority.REPLAY, false, outcome));
  }
}
