package jigsaw.evidence.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Replicates, in order, the batches that this stripe has stored for one lane. Partners answer by
 * position, and only once both they and this node have synced, so the first answer makes a batch
 * durable. Nothing waits for the second partner.
 *
 * <p>An urgent batch goes to one partner while it is synced here, so the two syncs overlap. The
 * others are synced at the end of the round and then sent as one block, which takes fewer messages.
 * Either way one partner syncs at once. The other does so with its own round, unless the first is
 * late.
 */
public final class ReplicationStream {
  /**
   * How long a batch waits for a partner that still answers probes. It has the batch queued, so
   * giving up would only make the agent send it again.
   */
  private static final long BUSY_PATIENCE_MS = 20_000;

  /** A partner that is further behind is left to repair itself. */
  private static final long RETAINED_BYTES = 16 << 20;

  /** A sync and its messages cost more than folding a frame, so several frames share them. */
  private static final long REPLAY_GATHERS_MICROS = 2000;

  /** Following this many answers delays nothing. */
  private static final int FEW_ENTRIES = 8;

  private final StripeContext stripe;
  private final Priority priority;
  private final StoredLogs logs;
  private final LocalCopy copy;
  private final PeerChannels channels;

  /** Random, so that no answer to an earlier run of this node counts. */
  private final long id;

  private final StreamBuffer buffer = new StreamBuffer();
  private final List<StreamSender> senders = new ArrayList<>();
  private final EncodedBatch view = new EncodedBatch();
  private final Coalesced syncAndSend;
  private final Scheduler.Job settleStep = this::settleStep;
  private long synced;
  private long endOfLastRound;

  /** The end of the latest round that has been sent, until a tick has seen it answered. */
  private long watchedUntil;

  private long unfinishedBytes;
  private int unfinishedUrgent;

  /** The position after the last urgent batch that is to be folded here. */
  private long awaitedUntil;

  /** The positions of the urgent batches that may be unfinished, oldest first. */
  private final Deque<Long> urgentPositions = new ArrayDeque<>();

  private boolean settling;
  private Loop.@Nullable Timer hedge;
  private long hedgeMs;

  /** The peer that last made a batch durable, and so is likely the quickest. */
  private @Nullable Peer quickest;

  ReplicationStream(
      StripeContext stripe,
      Priority priority,
      StoredLogs logs,
      LocalCopy copy,
      PeerChannels channels) {
    this.stripe = stripe;
    this.priority = priority;
    this.logs = logs;
    this.copy = copy;
    this.channels = channels;
    id = stripe.random().nextLong();
    syncAndSend =
        new Coalesced(
            priority == Priority.LIVE
                ? stripe.loop()
                : task -> stripe.loop().schedule(REPLAY_GATHERS_MICROS, task),
            this::syncAndSend);
  }

  /** It changes whenever a partner is left to fetch a batch for itself. */
  long missedByPartners() {
    long missed = 0;
    for (StreamSender sender : senders) {
      missed += sender.missed;
    }
    return missed;
  }

  /** The bytes of the batches that have not finished. The caller bounds them. */
  public long unfinishedBytes() {
    return unfinishedBytes;
  }

  /**
   * Replicates a batch whose content is stored here. A repeat takes the same path, so it is
   * acknowledged on a fresh answer and never on the memory of what a peer once held. The outcome
   * hears of it in a later task.
   */
  public StreamEntry append(
      AgentReplica agent, EncodedBatch batch, boolean urgent, StreamEntry.Outcome outcome) {
    if (!agent.squad.votes()) {
      throw new IllegalStateException("squad " + agent.squad.index + " has no partner here");
    }
    StreamEntry entry = buffer.append(batch);
    entry.agent = agent;
    entry.outcome = outcome;
    entry.urgent = urgent && priority == Priority.LIVE;
    entry.partners = agent.squad.partners();
    entry.awaited = entry.partners.size();
    unfinishedBytes += entry.length;
    if (priority != Priority.LIVE) {
      hurryAll();
      syncAndSend.request();
    } else if (urgent) {
      unfinishedUrgent++;
      urgentPositions.add(buffer.end() - 1);
      awaitedUntil = agent.squad.isActive() ? buffer.end() : awaitedUntil;
      senderTo(promptPartner(agent.squad)).hurry(buffer.end());
      syncAndSend.request();
    } else {
      senderTo(promptPartner(agent.squad)).hurryWithTheRound();
    }
    return entry;
  }

  /**
   * The primary must have the batch to report it. If that is this node, any second copy will do.
   */
  private Peer promptPartner(SquadReplica squad) {
    Peer primary = squad.primary();
    List<Peer> partners = squad.partners();
    if (primary != null && isHeardAmong(primary, partners)) {
      return primary;
    }
    if (quickest != null && isHeardAmong(quickest, partners)) {
      return quickest;
    }
    return partners.getFirst().isSilent() ? partners.getLast() : partners.getFirst();
  }

  private static boolean isHeardAmong(Peer peer, List<Peer> partners) {
    return !peer.isSilent() && partners.contains(peer);
  }

  private void hurryAll() {
    for (StreamSender sender : senders) {
      sender.hurry(buffer.end());
    }
  }

  private void syncAndSend() {
    send();
    long end = buffer.end();
    logs.sync(priority, () -> onSynced(end));
    long afterMs = isAwaitedHere() ? Timings.HEDGE_MS : Timings.PRIMARY_HEDGE_MS;
    if (unfinishedUrgent > 0 && (hedge == null || stripe.nowMs() + afterMs < hedgeMs)) {
      cancelHedge();
      hedgeMs = stripe.nowMs() + afterMs;
      hedge = stripe.loop().schedule(afterMs * 1000, this::hedge);
    }
  }

  /** Whether a fold of this stripe waits for an urgent batch. */
  private boolean isAwaitedHere() {
    return awaitedUntil > buffer.start() && buffer.at(awaitedUntil - 1).awaited > 0;
  }

  private void cancelHedge() {
    if (hedge != null) {
      hedge.cancel();
      hedge = null;
    }
  }

  private void hedge() {
    hedge = null;
    hurryAll();
    send();
  }

  /** Syncs what has gathered, and then sends it. */
  void endRound() {
    long end = buffer.end();
    if (end == endOfLastRound) {
      return;
    }
    endOfLastRound = end;
    senders.forEach(sender -> sender.endRound(end));
    logs.store()
        .sync(
            () -> {
              senders.forEach(sender -> sender.releaseRound(end));
              watchedUntil = end;
              onSynced(end);
            });
  }

  private void onSynced(long end) {
    long nowMs = stripe.nowMs();
    for (long position = Math.max(synced, buffer.start()); position < end; position++) {
      buffer.at(position).syncedMs = nowMs;
    }
    synced = Math.max(synced, end);
    send();
  }

  private void send() {
    long oldest = buffer.end();
    for (StreamSender sender : senders) {
      sender.send(synced);
      oldest = Math.min(oldest, sender.answered);
    }
    buffer.trim(oldest);
  }

  void onAck(Peer peer, PeerMessage.Ack ack) {
    if (ack.streamId() != id) {
      return;
    }
    StreamSender sender = senderTo(peer);
    sender.onAck(ack);
    boolean urgent = unfinishedUrgent > 0;
    if (urgent && !settleUrgentAhead(sender) && isAwaitedHere()) {
      // A Violation may be waiting for it, behind all earlier batches.
      settle(Integer.MAX_VALUE, Long.MAX_VALUE);
    } else if (!settling && urgent && sender.hasMoreToFollowThan(FEW_ENTRIES)) {
      // What the urgent batches have to report leaves first.
      settling = true;
      stripe.scheduler().defer(priority, settleStep);
    } else if (!settling) {
      settling = true;
      stripe.scheduler().run(priority, settleStep);
    }
  }

  /**
   * Finishes the urgent batches that the partner has answered, ahead of the rounds before them,
   * which take milliseconds to fold. Returns false if one must wait for its turn.
   */
  private boolean settleUrgentAhead(StreamSender sender) {
    PeerMessage.Ack ack = sender.ack;
    boolean all = true;
    for (long position : List.copyOf(urgentPositions)) {
      if (ack == null || position >= Math.min(ack.through(), synced)) {
        break;
      }
      StreamEntry entry = position < sender.answered ? null : buffer.at(position);
      if (entry == null || entry.awaited == 0 || !entry.partners.contains(sender.peer)) {
        continue;
      }
      if (entry.contradicted == null
          && ack.refusedAt(position) == null
          && isTaken(entry, sender.peer, ack, position)
          && copy.mayPass(entry.agent, buffer.view(entry, view))) {
        onAnswer(entry, sender.peer, ack, position);
      } else {
        all = false;
      }
    }
    return all;
  }

  void onRewind(Peer peer, PeerMessage.Rewind rewind) {
    if (rewind.streamId() == id) {
      senderTo(peer).onRewind(rewind);
      send();
    }
  }

  /** What the peer said before it restarted no longer counts. */
  void onRestart(Peer peer) {
    senderTo(peer).ack = null;
  }

  private int settleStep() {
    int events = settle(Scheduler.STEP_EVENTS, Scheduler.SLICE_NANOS);
    settling = isAnySender(StreamSender::hasAckToFollow);
    if (settling) {
      stripe.scheduler().defer(priority, settleStep);
    }
    return Scheduler.costOf(events);
  }

  /** Follows the acknowledgements, within about these bounds, and returns the events. */
  private int settle(int most, long mostNanos) {
    long startNanos = stripe.loop().monotonicNanos();
    int events = 0;
    for (StreamSender sender : senders) {
      PeerMessage.Ack ack = sender.ack;
      while (ack != null
          && sender.hasAckToFollow()
          && events < most
          && stripe.loop().monotonicNanos() - startNanos < mostNanos) {
        if (sender.answered >= synced) {
          throw new IllegalStateException("node " + sender.peer.node + " answered before the sync");
        }
        long position = sender.answered++;
        StreamEntry entry = buffer.at(position);
        if (entry.awaited > 0 && entry.partners.contains(sender.peer)) {
          events += onAnswer(entry, sender.peer, ack, position);
        }
      }
    }
    send();
    return events;
  }

  private int onAnswer(StreamEntry entry, Peer peer, PeerMessage.Ack ack, long position) {
    EncodedBatch batch = buffer.view(entry, view);
    SquadReplica squad = entry.agent.squad;
    if (isTaken(entry, peer, ack, position)) {
      RangeSet refused = ack.refusedAt(position);
      if (refused == null && entry.contradicted == null) {
        quickest = peer;
        finish(entry, confirm(entry, batch));
        return batch.count();
      }
      if (!confirmPart(entry, batch, refused == null ? new RangeSet() : refused)) {
        finish(entry, false);
        return batch.count();
      }
    }
    boolean allConfirmed = entry.contradicted != null && entry.contradicted.isEmpty();
    if (allConfirmed || squad.partnersHeard(stripe.nowMs()) < 2) {
      entry.awaited = 1;
    }
    stopAwaitingOne(entry);
    return batch.count();
  }

  private static boolean isTaken(StreamEntry entry, Peer peer, PeerMessage.Ack ack, long position) {
    // If a new epoch has begun since, this replica may already have told others all that it has.
    return entry.agent.squad.partners().contains(peer) && !ack.declined().contains(position);
  }

  /** Confirms what the partner has not refused and no other has confirmed; false if it cannot. */
  private boolean confirmPart(StreamEntry entry, EncodedBatch whole, RangeSet refused) {
    RangeSet open = entry.contradicted == null ? whole.numbers() : entry.contradicted;
    RangeSet confirmed = open.minus(refused);
    entry.contradicted = open.minus(confirmed);
    return whole.only(confirmed).stream().allMatch(run -> confirm(entry, run));
  }

  private boolean confirm(StreamEntry entry, EncodedBatch batch) {
    RangeSet superseded = copy.settle(entry.agent, batch, null, entry.urgent);
    if (superseded == null) {
      return false;
    }
    LogKind log = batch.log();
    if (superseded.isEmpty()) {
      entry.outcome.durable(log, batch.first(), batch.last());
    } else {
      RangeSet rest = RangeSet.of(batch.first(), batch.last()).minus(superseded);
      for (int i = 0; i < rest.rangeCount(); i++) {
        entry.outcome.durable(log, rest.first(i), rest.last(i));
      }
      entry.outcome.contradicted(log, superseded);
    }
    return true;
  }

  private void stopAwaitingOne(StreamEntry entry) {
    if (entry.awaited > 1) {
      entry.awaited--;
      return;
    }
    RangeSet contradicted = entry.contradicted;
    if (contradicted != null && !contradicted.isEmpty()) {
      entry.outcome.contradicted(buffer.view(entry, view).log(), contradicted);
    }
    finish(entry, contradicted != null);
  }

  private void finish(StreamEntry entry, boolean answered) {
    if (!answered) {
      entry.agent.markUnconfirmed(buffer.view(entry, view));
    }
    stopAwaitingAll(entry);
    entry.outcome.finished(entry, answered);
    entry.outcome = StreamEntry.NOBODY;
  }

  private void stopAwaitingAll(StreamEntry entry) {
    entry.awaited = 0;
    entry.contradicted = null;
    unfinishedBytes -= entry.length;
    if (entry.urgent && --unfinishedUrgent == 0) {
      cancelHedge();
    }
    while (entry.urgent
        && !urgentPositions.isEmpty()
        && buffer.at(urgentPositions.getFirst()).awaited == 0) {
      urgentPositions.removeFirst();
    }
  }

  /** Sends to these peers from now on. */
  void follow(Collection<Peer> peers) {
    for (Peer peer : peers) {
      if (!isAnySender(sender -> sender.peer.equals(peer))) {
        senders.add(new StreamSender(stripe, channels, priority, id, buffer, peer));
      }
    }
    offerToNewPartners();
    for (StreamSender sender : List.copyOf(senders)) {
      if (!peers.contains(sender.peer)) {
        while (sender.answered < buffer.end()) {
          leaveBehind(sender);
        }
        senders.remove(sender);
      }
    }
  }

  /** A batch that waits for a silent partner alone must not go on waiting once there is another. */
  private void offerToNewPartners() {
    for (long position = buffer.start(), end = buffer.end(); position < end; position++) {
      StreamEntry entry = buffer.at(position);
      if (entry.awaited > 0
          && entry.contradicted == null
          && !entry.agent.squad.isDropped()
          && !entry.partners.containsAll(entry.agent.squad.partners())) {
        ByteWriter record = new ByteWriter(entry.length);
        buffer.copyRecord(entry, record);
        byte[] bytes = record.toBytes();
        EncodedBatch batch = view.readRecord(bytes, new ByteReader(bytes));
        StreamEntry again = append(entry.agent, batch, entry.urgent, entry.outcome);
        again.creditBytes = entry.creditBytes;
        stopAwaitingAll(entry);
        entry.outcome = StreamEntry.NOBODY;
      }
    }
  }

  /** Turns to the other partners if one is late, probes them, and leaves behind the slowest. */
  void tick() {
    checkInvariants();
    if (buffer.start() == buffer.end() && !isAnySender(StreamSender::isPaused)) {
      return;
    }
    long roundEnd = watchedUntil;
    watchedUntil = 0;
    if (isAnySender(sender -> sender.owesPromptAnswerBefore(roundEnd))) {
      senders.forEach(sender -> sender.hurry(roundEnd));
    }
    long nowMs = stripe.nowMs();
    for (StreamSender sender : senders) {
      while (sender.answered < synced && isTooFarBehind(sender, nowMs)) {
        leaveBehind(sender);
      }
      sender.probe(synced, nowMs);
    }
    send();
  }

  /**
   * The buffer reuses its entries, so an answer beyond its ends would confirm some other batch. And
   * an entry that left it unfinished would keep its agent's credit for good.
   */
  private void checkInvariants() {
    long start = buffer.start();
    long end = buffer.end();
    boolean sound =
        synced <= end
            && unfinishedBytes >= 0
            && unfinishedBytes <= buffer.bytesBetween(start, end)
            && unfinishedUrgent <= urgentPositions.size();
    for (StreamSender sender : senders) {
      sound &= start <= sender.answered && sender.answered <= end;
    }
    if (!sound) {
      throw new IllegalStateException(
          "a stream of positions %d to %d, synced to %d, has %d bytes and %d urgent batches unfinished"
              .formatted(start, end, synced, unfinishedBytes, unfinishedUrgent));
    }
  }

  private boolean isTooFarBehind(StreamSender sender, long nowMs) {
    StreamEntry oldest = buffer.at(sender.answered);
    long patienceMs = Timings.PARTNER_PATIENCE_MS;
    if (priority != Priority.LIVE && sender.peer.isGivenUp()) {
      // Otherwise its agent would never try another replica.
      patienceMs = Timings.DEAD_MS;
    } else if (oldest.awaited > 0 && nowMs - sender.repliedMs < Timings.PARTNER_PATIENCE_MS) {
      patienceMs = BUSY_PATIENCE_MS;
    }
    return nowMs - Math.max(sender.progressMs, oldest.syncedMs) >= patienceMs
        || buffer.bytesBetween(sender.answered, buffer.end()) > RETAINED_BYTES;
  }

  private void leaveBehind(StreamSender sender) {
    StreamEntry entry = buffer.at(sender.answered);
    sender.leaveBehind();
    if (entry.awaited > 0 && entry.partners.contains(sender.peer)) {
      stopAwaitingOne(entry);
    }
  }

  private boolean isAnySender(Predicate<StreamSender> wanted) {
    for (StreamSender sender : senders) {
      if (wanted.test(sender)) {
        return true;
      }
    }
    return false;
  }

  private StreamSender senderTo(Peer peer) {
    for (StreamSender sender : senders) {
      if (sender.peer.equals(peer)) {
        return sender;
      }
    }
    throw new IllegalStateException("node " + peer.node + " is no peer");
  }
}
