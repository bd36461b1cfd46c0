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
  /** About as much as agents' replay has under way, so that the two share the peers evenly. */
  private static final int MOST_UNANSWERED_ENTRIES = 32 << 10;

  /** A parcel counts for at least this many entries. */
  private static final int LEAST_ENTRIES = 64;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Offers offers;
  private final Deque<AgentReplica> waiting = new ArrayDeque<>();
  private int unansweredEntries;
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
        if (squad.partnersHeard(stripe.nowMs()) > 0) {
          // When all three restart, each begins with other squads and so spares its peers those.
          squad.agents.stream()
              .filter(agent -> !agent.unconfirmed.isEmpty())
              .forEach(squad.speaker ? waiting::addFirst : waiting::addLast);
        }
      }
    }
    queueStep();
  }

  private void queueStep() {
    if (!stepQueued && !waiting.isEmpty() && unansweredEntries < MOST_UNANSWERED_ENTRIES) {
      stepQueued = true;
      stripe.scheduler().defer(Priority.REPLAY, this::step);
    }
  }

  /** As long a step as one of an agent's replay, with which it takes turns. */
  private int step() {
    int entries = 0;
    while (entries < Parcel.STEP_EVENTS && !waiting.isEmpty()) {
      entries += Math.max(LEAST_ENTRIES, offerNext());
    }
    stepQueued = false;
    queueStep();
    return entries;
  }

  private int offerNext() {
    AgentReplica agent = waiting.getFirst();
    agent.unconfirmed = agent.unconfirmed.minus(agent.durable).sharedWith(logs.held(agent.index));
    Parcel parcel = agent.squad.dropped ? null : readOldest(agent);
    if (parcel == null) {
      waiting.removeFirst();
    } else {
      offer(agent, parcel);
    }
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
    int entries = Math.max(LEAST_ENTRIES, parcel.count());
    unansweredEntries += entries;
    if (parcel.log() == Log.EVENTS) {
      stripe.count(Counters.Name.EVENTS_OFFERED_FROM_DISK, parcel.count());
    }
    Offers.Outcome outcome =
        answered -> {
          agent.offersFromDisk--;
          unansweredEntries -= entries;
          queueStep();
        };
    // What was just read may have superseded another account, and not be synced yet.
    logs.whenSynced(
        Priority.REPLAY, false, () -> offers.offer(agent, parcel, Priority.REPLAY, false, outcome));
  }
}
