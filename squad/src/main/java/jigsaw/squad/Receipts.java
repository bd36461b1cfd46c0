package jigsaw.squad;

import jigsaw.core.log.RangeSet;

/**
 * The receiving half of replication. The sender has synced what it offers, so once the same content
 * is synced here it is durable: it is folded and reported without waiting to hear any more.
 */
final class Receipts {
  /** By priority, the memory that offers may take until they are answered. More are dropped. */
  private static final long[] BUDGET_BYTES = {64L << 20, 32L << 20, 0};

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final long[] unansweredBytes = new long[BUDGET_BYTES.length];

  Receipts(StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
  }

  boolean isBusyWithReplay() {
    return unansweredBytes[Priority.REPLAY.ordinal()] > 0;
  }

  void onOffer(Peer peer, Priority priority, PeerMessage.Offer offer) {
    AgentReplica agent = replicas.sharedWith(peer, offer.parcel().agent());
    if (agent == null
        || !agent.squad.partners.contains(peer)
        || logs.isFull()
        || logs.hasExpired(offer.parcel())
        || unansweredBytes[priority.ordinal()] >= BUDGET_BYTES[priority.ordinal()]) {
      stripe.count(Counters.Name.OFFERS_DROPPED, 1);
      stripe.steadiness().upset();
      return;
    }
    stripe.scheduler().run(priority, new Unanswered(peer, priority, agent, offer)::admit);
  }

  private final class Unanswered {
    private final Peer peer;
    private final long incarnation;
    private final Priority priority;
    private final AgentReplica agent;
    private final PeerMessage.Offer offer;
    private final long bytes;

    Unanswered(Peer peer, Priority priority, AgentReplica agent, PeerMessage.Offer offer) {
      this.peer = peer;
      this.incarnation = peer.incarnation;
      this.priority = priority;
      this.agent = agent;
      this.offer = offer;
      this.bytes = offer.parcel().heapBytes();
      unansweredBytes[priority.ordinal()] += bytes;
    }

    int admit() {
      if (replicas.admit(agent, offer.parcel()) == null) {
        stripe.steadiness().upset();
        unansweredBytes[priority.ordinal()] -= bytes;
      } else {
        logs.whenSynced(
            priority, offer.urgent(), () -> stripe.scheduler().run(priority, this::answer));
      }
      return offer.parcel().count();
    }

    int answer() {
      unansweredBytes[priority.ordinal()] -= bytes;
      if (peer.incarnation != incarnation || !agent.squad.partners.contains(peer)) {
        // The peer has restarted, perhaps without its disk, or its copy has ceased to count.
        agent.unconfirmed.add(offer.parcel());
        stripe.steadiness().upset();
        return 0;
      }
      RangeSet refused = replicas.settle(agent, offer.parcel(), offer.urgent());
      if (refused != null) {
        channels.send(peer, Priority.LIVE, new PeerMessage.Receipt(offer.id(), refused));
      }
      return offer.parcel().count();
    }
  }
}
