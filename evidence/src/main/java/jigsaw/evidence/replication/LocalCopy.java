package jigsaw.evidence.replication;

import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.report.Folds;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.store.ShippedBlock;
import jigsaw.evidence.store.format.EncodedBatch;
import org.jspecify.annotations.Nullable;

/**
 * The two steps that all evidence takes on a replica: it is <i>stored</i>, and it is <i>settled</i>
 * once the same content is synced on two machines. A batch is decoded here only if it overlaps what
 * is stored, or its agent has given two accounts.
 */
public final class LocalCopy {
  private static final RangeSet NONE = new RangeSet();

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Folds folds;
  private final PeerChannels channels;

  @SuppressWarnings("UnusedVariable") // The compiler would drop reads that lead to nothing.
  private long prefetched;

  LocalCopy(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Folds folds,
      PeerChannels channels) {
    this.folds = folds;
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
  }

  /** Reads what storing and settling these agents' batches will, a link of the chain at a time. */
  void prefetch(int[] agents, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      AgentReplica agent = replicas.agent(agents[i]);
      sum += agent == null ? 0 : agent.index;
    }
    for (int i = 0; i < count; i++) {
      AgentReplica agent = replicas.agent(agents[i]);
      sum += agent == null ? 0 : agent.durable().events().rangeCount();
    }
    for (int i = 0; i < count; i++) {
      if (replicas.agent(agents[i]) != null) {
        sum += logs.held(agents[i], LogKind.EVENTS).rangeCount();
      }
    }
    prefetched = sum;
  }

  /** Stores the batch if none of its numbers is held, and says whether it did. */
  public boolean storeIfNew(EncodedBatch batch) {
    if (logs.held(batch.agent(), batch.log()).intersects(batch.first(), batch.last())) {
      return false;
    }
    logs.store().append(batch);
    return true;
  }

  /**
   * Stores what is new in the batch, and keeps as proof what contradicts the store.
   *
   * @return the numbers that were contradicted, or null if nothing could be done now
   */
  public @Nullable RangeSet store(AgentReplica agent, EncodedBatch batch) {
    RangeSet differing = logs.differing(batch);
    if (differing != null) {
      if (!differing.isEmpty()) {
        keepAsProof(agent, batch.slice(differing.first(0), differing.last(0)));
      }
      logs.store().append(batch);
    }
    return differing;
  }

  /** Whether {@link #storeFrom} would not wait for the disk. */
  boolean isReadyFor(EncodedBatch batch) {
    return replicas.agent(batch.agent()) == null
        || logs.isReadyToCompare(batch.agent(), batch.log(), batch.first(), batch.last());
  }

  /** Stores a batch of a partner's stream and returns its agent, or null if it cannot be taken. */
  @Nullable AgentReplica storeFrom(Peer partner, EncodedBatch batch) {
    AgentReplica agent = replicas.agent(batch.agent());
    if (agent == null || !agent.squad.partners().contains(partner) || logs.isFull()) {
      return null;
    }
    if (storeIfNew(batch)) {
      return agent;
    }
    return logs.hasExpired(batch) || store(agent, batch) == null ? null : agent;
  }

  /** Stores a batch that is durable elsewhere, in place of any account here that is not. */
  public boolean adopt(AgentReplica agent, EncodedBatch durable) {
    RangeSet differing = logs.differing(durable);
    if (differing == null) {
      return false;
    }
    if (!differing.isEmpty()) {
      EncodedBatch ours =
          logs.read(agent.index, durable.log(), differing.first(0), differing.last(0));
      if (ours == null) {
        return false;
      }
      durable.only(differing.minus(agent.durable().of(durable.log()))).forEach(logs::supersede);
      keepAsProof(agent, ours);
    }
    logs.store().append(durable);
    return true;
  }

  /** Keeps a peer's proof of two accounts, if it contradicts what is stored here too. */
  public void witness(AgentReplica agent, EncodedBatch proof) {
    RangeSet differing = logs.differing(proof);
    if (differing != null && !differing.isEmpty()) {
      keepAsProof(agent, proof.slice(differing.first(0), differing.last(0)));
    }
  }

  /**
   * Records as durable a batch that was stored and synced here, and is synced on a peer.
   *
   * @param sender the peer that sent it, or null if it is from this replica's own stream
   * @return the numbers that are not durable after all, as the store has another account of them;
   *     or null if nothing was settled because the store cannot tell. Do not change the set.
   */
  public @Nullable RangeSet settle(
      AgentReplica agent, EncodedBatch batch, @Nullable Peer sender, boolean urgent) {
    RangeSet differing = agent.isContested() ? logs.differing(batch) : NONE;
    if (differing == null
        || agent.squad.isDropped()
        || !logs.held(agent.index, batch.log()).containsAll(batch.first(), batch.last())) {
      agent.markUnconfirmed(batch);
      return null;
    }
    if (differing.isEmpty()) {
      markDurable(agent, batch, sender, urgent);
    } else {
      batch
          .only(batch.numbers().minus(differing))
          .forEach(run -> markDurable(agent, run, sender, urgent));
    }
    return differing;
  }

  /**
   * Whether an urgent batch may be settled before those that came earlier. Not if it would then be
   * folded after a gap that they close, since a gap hides a stay.
   */
  boolean mayPass(AgentReplica agent, EncodedBatch batch) {
    long before = batch.first() - 1;
    return !batch.isMarker()
        && !agent.isContested()
        && (agent.durable().events().contains(before)
            || !logs.held(agent.index, LogKind.EVENTS).contains(before));
  }

  /** Whether the agent's evidence may be stored as it was packed. Two accounts are compared. */
  public boolean takesBlocks(AgentReplica agent) {
    return !agent.isContested() && !agent.squad.isDropped();
  }

  /**
   * Records as durable a peer's block that has become held in this task, and is synced.
   *
   * @return false if it must be settled batch by batch instead
   */
  public boolean settleBlock(AgentReplica agent, ShippedBlock block, Peer sender) {
    boolean isForFold =
        block.log() == LogKind.EVENTS
            ? agent.isAwaitedByFold(block.first(), block.last())
            : agent.squad.fold() != null;
    if (isForFold || !takesBlocks(agent)) {
      return false;
    }
    stripe.count(Counters.Name.EVENTS_DURABLE, block.log() == LogKind.EVENTS ? block.count() : 0);
    addDurable(agent, block.log(), block.first(), block.last());
    folds.onDurableWithNoFold();
    agent.noteGrowth(sender);
    return true;
  }

  private void markDurable(
      AgentReplica agent, EncodedBatch batch, @Nullable Peer sender, boolean urgent) {
    RangeSet durable = agent.durable().of(batch.log());
    long first = batch.first();
    long last = batch.last();
    long known = durable.intersects(first, last) ? durable.within(first, last).size() : 0;
    if (known < batch.count()) {
      stripe.count(Counters.Name.EVENTS_DURABLE, batch.isMarker() ? 0 : batch.count() - known);
      addDurable(agent, batch.log(), first, last);
      folds.onDurable(agent.squad, batch, urgent);
      agent.noteGrowth(sender);
    }
  }

  private void addDurable(AgentReplica agent, LogKind log, long first, long last) {
    RangeSet durable = agent.durable().of(log);
    durable.add(first, last);
    // With two accounts, a damaged journal could put the note beside the wrong one.
    if (!agent.isContested()) {
      // Noting the whole range makes up for the notes in journals that are gone.
      logs.store().noteDurable(agent.index, log, durable.startOfRangeWith(first), last);
    }
  }

  private void keepAsProof(AgentReplica agent, EncodedBatch other) {
    agent.contest();
    logs.keepAsProof(other);
    logs.store()
        .sync(
            () -> {
              if (replicas.dispute(agent, other.isMarker() ? 0 : other.first())) {
                channels.send(agent.squad.peers(), Priority.LIVE, new PeerMessage.Proof(other));
              }
            });
  }
}
