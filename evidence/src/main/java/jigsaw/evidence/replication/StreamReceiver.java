package jigsaw.evidence.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Follows one {@link ReplicationStream} of one run of a peer. A block is stored as it comes. Once
 * it is synced here and the sender says that it has synced too, it is durable, and only then is it
 * acknowledged. So a replica knows of all that may have been acknowledged on its word.
 */
final class StreamReceiver {
  /** A replay's probes queue behind its blocks. */
  private static final long REPLAY_SILENCE_MS = Timings.DEAD_MS;

  /** An event that is folded costs about as much to settle as this many that are not. */
  private static final int FOLDED_COST = 32;

  /** What one step settles, in events that are not folded: about one slice's time. */
  private static final int STEP_COST = 4 * Scheduler.STEP_EVENTS;

  private static final class PendingBlock {
    final PeerMessage.Append append;

    /** By record, its agent once it is stored, or null if it was declined. */
    final List<@Nullable AgentReplica> agents;

    /** It stands before the next record to settle. */
    final ByteReader unsettled;

    int settledRecords;
    long nextPosition;
    boolean hasUrgent;
    boolean hurried;
    boolean synced;
    boolean orphaned;

    PendingBlock(PeerMessage.Append append) {
      this.append = append;
      agents = new ArrayList<>(Math.clamp(append.through() - append.from(), 0, append.length()));
      hurried = append.prompt();
      unsettled = records();
      nextPosition = append.from();
    }

    ByteReader records() {
      return new ByteReader(append.records(), append.offset(), append.length());
    }
  }

  final long streamId;

  private final StripeContext stripe;
  private final Priority priority;
  private final StoredLogs logs;
  private final LocalCopy copy;
  private final PeerChannels channels;
  private final Peer peer;
  private final EncodedBatch view = new EncodedBatch();
  private final int[] agents = new int[1024];

  /** The blocks that wait for a sync, here or at the sender. The sender's window bounds them. */
  private final Deque<PendingBlock> unsynced = new ArrayDeque<>();

  /** The blocks that are synced at both ends, and are being settled a step at a time. */
  private final Deque<PendingBlock> settling = new ArrayDeque<>();

  private final Scheduler.Job settleStep = this::settleStep;
  private boolean stepQueued;

  // The exceptions, by position. Every acknowledgement repeats them until the sender is past them.
  private final RangeSet declined = new RangeSet();
  private final TreeMap<Long, RangeSet> conflicts = new TreeMap<>();

  private int unanswered;
  private long received;
  private long senderSynced;
  private long answered;
  private long acknowledged;
  private long heardMs;
  private boolean closed;

  StreamReceiver(
      StripeContext stripe,
      Priority priority,
      StoredLogs logs,
      LocalCopy copy,
      PeerChannels channels,
      Peer peer,
      long streamId) {
    this.stripe = stripe;
    this.priority = priority;
    this.logs = logs;
    this.copy = copy;
    this.channels = channels;
    this.peer = peer;
    this.streamId = streamId;
  }

  boolean isBusy() {
    return unanswered > 0;
  }

  void onAppend(PeerMessage.Append append) {
    heardMs = stripe.nowMs();
    senderSynced = Math.max(senderSynced, append.synced());
    received = Math.max(received, append.answered());
    declined.remove(0, append.answered() - 1);
    while (!conflicts.isEmpty() && conflicts.firstKey() < append.answered()) {
      conflicts.pollFirstEntry();
    }
    if (append.through() > received && append.from() != received) {
      channels.send(
          peer, Priority.LIVE, new PeerMessage.Rewind(streamId, append.attempt(), received));
    } else if (append.through() > received) {
      received = append.through();
      PendingBlock block = new PendingBlock(append);
      unsynced.add(block);
      unanswered++;
      stripe.scheduler().run(priority, () -> store(block));
    }
    PendingBlock latest = unsynced.peekLast();
    // A sender of 0.7.0 asks no partner to sync a routine block at once, but soon probes.
    if ((append.prompt() || append.probe()) && latest != null && !latest.hurried) {
      latest.hurried = true;
      if (!latest.synced) {
        logs.sync(priority, () -> {});
      }
    }
    if (append.prompt() && !settling.isEmpty()) {
      settling.getLast().hurried = true;
    }
    advance();
    if (append.probe() || (append.prompt() && acknowledged < answered)) {
      acknowledge();
    }
  }

  /**
   * Each agent's state has left the cache since its last batch. Reading all of a block's in one
   * tight loop lets the processor wait for many misses at once.
   */
  private void prefetch(PendingBlock block) {
    int count = 0;
    for (ByteReader in = block.records(); in.remaining() > 0 && count < agents.length; ) {
      in.varint();
      agents[count++] = view.readRecord(block.append.records(), in).agent();
    }
    copy.prefetch(agents, count);
  }

  private int store(PendingBlock block) {
    prefetch(block);
    int events = 0;
    logs.old.begin();
    block.orphaned = false;
    int record = 0;
    for (ByteReader in = block.records(); in.remaining() > 0 && !closed; record++) {
      block.hasUrgent |= (in.varint() & 1) != 0;
      EncodedBatch batch = view.readRecord(block.append.records(), in);
      // Those after a repeat that has to be fetched are only looked at, so that one fetch serves
      // all.
      if (record >= block.agents.size() && copy.isReadyFor(batch) && !logs.old.hasMissed()) {
        block.agents.add(copy.storeFrom(peer, batch));
        events += batch.count();
      }
    }
    if (logs.old.hasMissed()) {
      logs.old.resume(priority.queue, () -> store(block));
      return Scheduler.costOf(events);
    }
    logs.store()
        .afterNextSync(
            () -> {
              block.synced = true;
              advance();
            });
    if (block.hurried) {
      logs.sync(priority, () -> {});
    }
    return Scheduler.costOf(events);
  }

  private void advance() {
    while (!unsynced.isEmpty()
        && unsynced.getFirst().synced
        && unsynced.getFirst().append.through() <= senderSynced) {
      PendingBlock block = unsynced.removeFirst();
      settling.add(block);
      if (block.hasUrgent && !settleUrgentAhead(block)) {
        // A Violation may be waiting for it, behind all earlier batches.
        settleSome(Integer.MAX_VALUE);
      }
    }
    if (!stepQueued && !settling.isEmpty()) {
      stepQueued = true;
      stripe.scheduler().run(priority, settleStep);
    }
  }

  /**
   * Gives a fold the block's urgent batches ahead of the rounds before them, which take
   * milliseconds. They are answered in their turn. Returns false if one must wait for that.
   */
  private boolean settleUrgentAhead(PendingBlock block) {
    ByteReader in = block.records();
    for (AgentReplica agent : block.agents) {
      boolean urgent = (in.varint() & 1) != 0;
      EncodedBatch batch = view.readRecord(block.append.records(), in);
      if (urgent && agent != null && agent.squad.isActive()) {
        if (!copy.mayPass(agent, batch)) {
          return false;
        }
        RangeSet _ = settle(agent, batch, true);
      }
    }
    return true;
  }

  private int settleStep() {
    int events = settleSome(STEP_COST);
    stepQueued = !settling.isEmpty();
    if (stepQueued) {
      stripe.scheduler().defer(priority, settleStep);
    }
    return Scheduler.costOf(events);
  }

  /** Settles records in their order until they have cost that much, and returns the events. */
  private int settleSome(int mostCost) {
    int events = 0;
    long cost = 0;
    boolean owesAnswer = false;
    while (!settling.isEmpty() && cost < mostCost) {
      PendingBlock block = settling.getFirst();
      if (block.settledRecords == 0) {
        prefetch(block);
      }
      while (block.settledRecords < block.agents.size() && cost < mostCost) {
        AgentReplica agent = block.agents.get(block.settledRecords++);
        int count = settleNext(block, agent);
        events += count;
        cost += agent != null && agent.squad.isActive() ? (long) FOLDED_COST * count : count;
      }
      if (block.settledRecords == block.agents.size()) {
        settling.removeFirst();
        answered = block.append.through();
        unanswered--;
        owesAnswer |= block.hurried;
      }
    }
    if (owesAnswer) {
      acknowledge();
    }
    return events;
  }

  private int settleNext(PendingBlock block, @Nullable AgentReplica agent) {
    long head = block.unsettled.varint();
    long position = block.nextPosition + (head >> 1);
    block.nextPosition = position + 1;
    EncodedBatch batch = view.readRecord(block.append.records(), block.unsettled);
    int count = batch.count();
    RangeSet refused = agent == null ? null : settle(agent, batch, (head & 1) != 0);
    if (refused == null) {
      declined.add(position, position);
      stripe.count(Counters.Name.BATCHES_DECLINED, 1);
    } else if (!refused.isEmpty()) {
      conflicts.put(position, refused);
    }
    return count;
  }

  private @Nullable RangeSet settle(AgentReplica agent, EncodedBatch batch, boolean urgent) {
    if (agent.squad.partners().contains(peer)) {
      return copy.settle(agent, batch, peer, urgent);
    }
    // The sender's copy has ceased to count since the block came.
    agent.markUnconfirmed(batch);
    return null;
  }

  private void acknowledge() {
    // The sender tells its agents that all before this position is on two disks.
    if (answered < acknowledged || answered > received) {
      throw new IllegalStateException(
          "position %d is answered, after %d, of %d received"
              .formatted(answered, acknowledged, received));
    }
    acknowledged = answered;
    channels.send(
        peer,
        Priority.LIVE,
        new PeerMessage.Ack(streamId, answered, !isBusy(), declined, conflicts));
  }

  /** Syncs and acknowledges the blocks that nobody waits for. */
  void syncAndAcknowledge() {
    if (acknowledged < answered || (!unsynced.isEmpty() && !unsynced.getLast().synced)) {
      logs.store()
          .sync(
              () -> {
                if (!settling.isEmpty()) {
                  settling.getLast().hurried = true;
                }
                if (acknowledged < answered && !closed) {
                  acknowledge();
                }
              });
    }
  }

  /** If the sender has fallen silent, this replica must find its own second copy for its blocks. */
  void tick() {
    if (!unsynced.isEmpty()
        && stripe.nowMs() - heardMs
            > (priority == Priority.LIVE ? Timings.STREAM_SILENCE_MS : REPLAY_SILENCE_MS)) {
      unsynced.stream().filter(b -> b.append.through() > senderSynced).forEach(this::orphan);
    }
  }

  /** The sender has restarted, perhaps without its disk, so its word no longer counts. */
  void close() {
    closed = true;
    unsynced.forEach(this::orphan);
    unsynced.clear();
    settling.forEach(this::orphan);
    settling.clear();
  }

  private void orphan(PendingBlock block) {
    if (block.orphaned || block.agents.isEmpty()) {
      return;
    }
    block.orphaned = true;
    ByteReader in = block.records();
    for (AgentReplica agent : block.agents) {
      in.varint();
      EncodedBatch batch = view.readRecord(block.append.records(), in);
      if (agent != null) {
        agent.markUnconfirmed(batch);
      }
    }
  }
}
