package jigsaw.squad;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of replication: sync first, then offer the content to both peers. The first
 * receipt makes it durable. Nothing waits for the second peer, which repairs itself if it is slow.
 */
final class Offers {
  /** Hears what becomes of one parcel. */
  interface Outcome {
    /** This part is synced here and on a peer, and is folded. */
    default void durable(Parcel part) {}

    /** These numbers have another account, here or on the peers. */
    default void contradicted(Log log, RangeSet numbers) {}

    /** The last call. Unless answered, some of the parcel is neither durable nor contradicted. */
    void finished(boolean answered);
  }

  private static final long LIVE_PATIENCE_MS = 100;
  private static final long REPLAY_PATIENCE_MS = 600;

  /** After this an offer frees its memory, and is made from the disk when a peer is back. */
  private static final long EXPIRY_MS = 4000;

  /** For a replay on a node that hears no peer. Its agent does not time it, and would stay. */
  private static final long CUT_OFF_EXPIRY_MS = 1000;

  private static final class Pending {
    final AgentReplica agent;
    final Priority priority;
    final PeerMessage.Offer offer;
    final Outcome outcome;
    final long offeredMs;
    long repeatAtMs;

    /** What every peer that has answered has refused. */
    RangeSet open;

    @Nullable Peer refusedBy;

    Pending(
        AgentReplica agent, Priority priority, PeerMessage.Offer offer, Outcome outcome, long ms) {
      this.agent = agent;
      this.priority = priority;
      this.offer = offer;
      this.outcome = outcome;
      this.offeredMs = ms;
      this.repeatAtMs = ms + (priority == Priority.LIVE ? LIVE_PATIENCE_MS : REPLAY_PATIENCE_MS);
      this.open = offer.parcel().numbers();
    }
  }

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private long nextId;

  Offers(StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
    this.nextId = stripe.random().nextLong(1L << 60) * 2;
  }

  /**
   * Stores and replicates an agent's parcel. A repeat takes the same path, so it is acknowledged on
   * a fresh receipt for its content and never on the memory of what a peer once held.
   */
  void submit(
      AgentReplica agent, Parcel parcel, Priority priority, boolean urgent, Outcome outcome) {
    RangeSet differing = replicas.admit(agent, parcel);
    if (differing == null) {
      outcome.finished(false);
      return;
    }
    if (!differing.isEmpty()) {
      outcome.contradicted(parcel.log(), differing);
    }
    if (logs.hasExpired(parcel)) {
      // It was durable and folded before it expired, and no peer could confirm it now.
      RangeSet expired =
          logs.expired(agent.index, parcel.log()).within(parcel.first(), parcel.last());
      parcel.only(expired.minus(differing)).forEach(outcome::durable);
      differing = differing.copy();
      differing.addAll(expired);
    }
    RangeSet agreed = parcel.numbers().minus(differing);
    if (agreed.isEmpty()) {
      outcome.finished(true);
    } else {
      logs.whenSynced(
          priority, urgent, () -> offerAgreed(agent, parcel, agreed, priority, urgent, outcome));
    }
  }

  private void offerAgreed(
      AgentReplica agent,
      Parcel parcel,
      RangeSet agreed,
      Priority priority,
      boolean urgent,
      Outcome outcome) {
    if (agreed.rangeCount() == 1) {
      offer(agent, parcel.slice(agreed.first(0), agreed.last(0)), priority, urgent, outcome);
    } else {
      Outcome joint = new JointOutcome(outcome, agreed.rangeCount());
      parcel.only(agreed).forEach(run -> offer(agent, run, priority, urgent, joint));
    }
  }

  /** Offers content that is synced here. The caller bounds how much is unfinished. */
  void offer(
      AgentReplica agent, Parcel parcel, Priority priority, boolean urgent, Outcome outcome) {
    long id = nextId + (priority == Priority.LIVE ? 0 : 1);
    nextId += 2;
    for (Peer peer : agent.squad.partners) {
      peer.latestOffered[laneOf(id)] = id;
    }
    PeerMessage.Offer offer = new PeerMessage.Offer(id, urgent, parcel);
    pending.put(offer.id(), new Pending(agent, priority, offer, outcome, stripe.nowMs()));
    channels.send(agent.squad.partners, priority, offer);
  }

  void onReceipt(Peer peer, PeerMessage.Receipt receipt) {
    int lane = laneOf(receipt.id());
    if (receipt.id() < nextId) {
      peer.latestAnswered[lane] = Math.max(peer.latestAnswered[lane], receipt.id());
      peer.answeredMs[lane] = stripe.nowMs();
    }
    Pending entry = pending.get(receipt.id());
    if (entry == null
        || peer.equals(entry.refusedBy)
        || !entry.agent.squad.partners.contains(peer)) {
      return;
    }
    RangeSet confirmed = entry.open.minus(receipt.refused());
    entry.open = entry.open.minus(confirmed);
    boolean last = entry.open.isEmpty() || entry.refusedBy != null;
    entry.refusedBy = peer;
    if (last) {
      pending.remove(receipt.id());
    }
    conclude(entry, peer, confirmed, last);
  }

  private void conclude(Pending entry, Peer confirmer, RangeSet confirmed, boolean last) {
    stripe
        .scheduler()
        .run(
            entry.priority,
            () -> {
              boolean settled = true;
              for (Parcel run : entry.offer.parcel().only(confirmed)) {
                settled &= settle(entry, confirmer, run);
              }
              if (last) {
                if (!entry.open.isEmpty()) {
                  entry.outcome.contradicted(entry.offer.parcel().log(), entry.open);
                }
                entry.outcome.finished(settled);
              }
              return (int) confirmed.size();
            });
  }

  private boolean settle(Pending entry, Peer confirmer, Parcel run) {
    if (!entry.agent.squad.partners.contains(confirmer)) {
      // A new epoch has begun since the receipt, and this replica may have answered its roll call.
      entry.agent.unconfirmed.add(run);
      return false;
    }
    // The peer whose receipt this is has sent what is urgent, but only the speaker's totals are
    // whole.
    boolean urgent = entry.offer.urgent() && entry.agent.squad.speaker;
    RangeSet superseded = replicas.settle(entry.agent, run, urgent);
    if (superseded == null) {
      return false;
    }
    if (entry.offer.urgent()) {
      // The next urgent total that this replica sends must include it.
      entry.agent.squad.fold.foldDeferredOf(entry.agent.index);
    }
    run.without(superseded).forEach(entry.outcome::durable);
    if (!superseded.isEmpty()) {
      entry.outcome.contradicted(run.log(), superseded);
    }
    return true;
  }

  /**
   * Repeats the offers that seem lost, at doubling intervals, and expires the oldest. Returns
   * whether a live one has waited unusually long.
   */
  boolean tick() {
    boolean slow = false;
    long nowMs = stripe.nowMs();
    List<Pending> due = pending.values().stream().filter(e -> e.repeatAtMs <= nowMs).toList();
    for (Pending entry : due) {
      long ageMs = nowMs - entry.offeredMs;
      if (ageMs > Steadiness.USUAL_WAIT_MS) {
        stripe.steadiness().upset();
        slow |= entry.priority == Priority.LIVE;
      }
      int heard = entry.agent.squad.partnersHeard(nowMs);
      if (entry.refusedBy != null && heard < 2) {
        pending.remove(entry.offer.id());
        conclude(entry, entry.refusedBy, new RangeSet(), true);
      } else if (heard == 0
          ? ageMs >= (entry.priority == Priority.LIVE ? EXPIRY_MS : CUT_OFF_EXPIRY_MS)
          : ageMs >= EXPIRY_MS && !isQueued(entry, nowMs)) {
        pending.remove(entry.offer.id());
        entry.agent.unconfirmed.add(entry.offer.parcel());
        entry.outcome.finished(false);
      } else if (seemsLost(entry)) {
        entry.repeatAtMs =
            nowMs + (ageMs < EXPIRY_MS ? Math.min(ageMs, EXPIRY_MS - ageMs) : EXPIRY_MS);
        stripe.count(Counters.Name.OFFERS_REPEATED, 1);
        channels.send(entry.agent.squad.partners, entry.priority, entry.offer);
      }
    }
    return slow;
  }

  /**
   * Repeating all that is late would bury peers that are only slow. A peer answers a lane in order,
   * so an offer is lost if a later one is answered; and the latest is repeated to find that out.
   */
  private static boolean seemsLost(Pending entry) {
    long id = entry.offer.id();
    int lane = laneOf(id);
    for (Peer peer : entry.agent.squad.partners) {
      if (peer.latestAnswered[lane] > id || peer.latestOffered[lane] == id) {
        return true;
      }
    }
    return false;
  }

  /** Whether a peer is still answering earlier offers. Expiry would only add a repeat to those. */
  private static boolean isQueued(Pending entry, long nowMs) {
    int lane = laneOf(entry.offer.id());
    for (Peer peer : entry.agent.squad.partners) {
      if (peer.latestAnswered[lane] < entry.offer.id()
          && nowMs - peer.answeredMs[lane] < EXPIRY_MS) {
        return true;
      }
    }
    return false;
  }

  /** An id's lowest bit is 0 for a live offer and 1 for any other. */
  private static int laneOf(long id) {
    return (int) (id & 1);
  }

  /** Finishes once all the parts that a conflict has cut a parcel into have finished. */
  private static final class JointOutcome implements Outcome {
    private final Outcome whole;
    private int unfinished;
    private boolean allAnswered = true;

    JointOutcome(Outcome whole, int parts) {
      this.whole = whole;
      this.unfinished = parts;
    }

    @Override
    public void durable(Parcel part) {
      whole.durable(part);
    }

    @Override
    public void contradicted(Log log, RangeSet numbers) {
      whole.contradicted(log, numbers);
    }

    @Override
    public void finished(boolean answered) {
      allAnswered &= answered;
      if (--unfinished == 0) {
        whole.finished(allAnswered);
      }
    }
  }
}
