package jigsaw.evidence.replication;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Sends one stream to one peer, a window ahead of its answers. Nothing is sent twice unless the
 * peer says that it has missed it, so a slow peer causes no more work.
 */
final class StreamSender {
  /** A peer handles a block in one step. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int WINDOW_BYTES = 4 << 20;

  final Peer peer;

  /** Entries before this position are answered, or the peer's answer is no longer awaited. */
  long answered;

  /** The furthest acknowledgement, until {@link #answered} has reached it. */
  PeerMessage.@Nullable Ack ack;

  /** Grows whenever it refuses an entry, or is left without one. */
  long missed;

  /** When it last acknowledged anything new. */
  long progressMs = Long.MIN_VALUE / 2;

  /** When it last sent any acknowledgement. */
  long repliedMs = Long.MIN_VALUE / 2;

  private final StripeContext stripe;
  private final PeerChannels channels;
  private final Priority priority;
  private final long streamId;
  private final StreamBuffer buffer;
  private final ByteWriter block = new ByteWriter();
  private long sent;
  private long probedMs = Long.MIN_VALUE / 2;

  /** The entries before this position are to be sent now. */
  private long due;

  /** The peer is to sync at once until it has answered up to here. */
  private long promptUntil;

  /** How far the peer has been told so. */
  private long toldPrompt;

  /** Whether it is the partner that syncs at once for some routine entry of the open round. */
  private boolean promptInRound;

  /** The end of the latest round of which that was true. */
  private long promptRoundEnd;

  /** Since when it has owed an answer without a break. */
  private long owingSinceMs;

  /** How far the peer has been told that this node has synced. */
  private long toldSynced;

  /** Counts the rewinds, so that all the blocks behind one loss cause only one. */
  private long attempt;

  /** Whether it was left behind, and gets nothing until it has worked off what it has. */
  private boolean paused;

  StreamSender(
      StripeContext stripe,
      PeerChannels channels,
      Priority priority,
      long streamId,
      StreamBuffer buffer,
      Peer peer) {
    this.stripe = stripe;
    this.channels = channels;
    this.priority = priority;
    this.streamId = streamId;
    this.buffer = buffer;
    this.peer = peer;
    answered = buffer.start();
    due = buffer.end();
  }

  /** Lets the entries before the position go with the next {@link #send}, to be synced at once. */
  void hurry(long position) {
    due = Math.max(due, position);
    promptUntil = Math.max(promptUntil, position);
  }

  /** Has the peer sync the open round at once, when that is sent. */
  void hurryWithTheRound() {
    promptInRound = true;
  }

  void endRound(long end) {
    promptRoundEnd = promptInRound ? end : promptRoundEnd;
    promptInRound = false;
  }

  /** Lets a round that is synced here go with the next {@link #send}. */
  void releaseRound(long end) {
    due = Math.max(due, end);
    hurry(Math.min(end, promptRoundEnd));
  }

  boolean owesPromptAnswerBefore(long position) {
    return acknowledged() < Math.min(position, promptUntil);
  }

  boolean isPaused() {
    return paused;
  }

  private long acknowledged() {
    return ack == null ? answered : Math.max(answered, ack.through());
  }

  /** Sends what is due, and tells the peer if what it has been sent is now synced here. */
  void send(long synced) {
    sent = Math.max(sent, answered);
    while (!paused && sent < due && buffer.bytesBetween(answered, sent) < WINDOW_BYTES) {
      long from = sent;
      owingSinceMs = acknowledged() < from ? owingSinceMs : stripe.nowMs();
      fillBlock();
      if (block.size() == 0 && from == answered) {
        answered = sent;
      } else {
        append(from, synced, false);
      }
    }
    if (Math.max(toldSynced, answered) < Math.min(synced, sent)
        || Math.max(toldPrompt, acknowledged()) < Math.min(promptUntil, sent)) {
      block.clear();
      append(sent, synced, false);
    }
  }

  /**
   * Asks a peer that owes an answer where it stands, which reveals any loss in either direction.
   */
  void probe(long synced, long nowMs) {
    sent = Math.max(sent, answered);
    boolean mayAwaitItsRound =
        !paused
            && acknowledged() >= promptUntil
            && nowMs - Math.max(progressMs, owingSinceMs)
                < Timings.STRIPE_ROUND_MS + Timings.STREAM_PROBE_MS;
    if ((paused || answered < sent)
        && !mayAwaitItsRound
        && nowMs - Math.max(progressMs, probedMs) >= Timings.STREAM_PROBE_MS) {
      probedMs = nowMs;
      block.clear();
      append(sent, synced, true);
    }
  }

  boolean hasAckToFollow() {
    return hasMoreToFollowThan(0);
  }

  boolean hasMoreToFollowThan(int entries) {
    return acknowledged() - answered > entries;
  }

  void onAck(PeerMessage.Ack next) {
    repliedMs = stripe.nowMs();
    paused &= !next.idle();
    if (next.through() > acknowledged()) {
      missed += next.declined().size() + next.conflicts().size();
      ack = next;
      progressMs = stripe.nowMs();
    }
  }

  void onRewind(PeerMessage.Rewind rewind) {
    if (rewind.attempt() == attempt) {
      attempt++;
      sent = Math.clamp(rewind.position(), answered, buffer.end());
      stripe.count(Counters.Name.STREAM_REWINDS, 1);
    }
  }

  /** Stops awaiting its answer to the oldest entry. If it lacks that, it has to fetch it. */
  void leaveBehind() {
    answered++;
    paused = true;
    missed++;
    stripe.count(Counters.Name.BATCHES_LEFT_TO_REPAIR, 1);
  }

  /** Each record follows the number of entries that it passes over, and whether it is urgent. */
  private void fillBlock() {
    block.clear();
    for (long passed = 0; sent < due && block.size() < BLOCK_BYTES; sent++) {
      StreamEntry entry = buffer.at(sent);
      if (entry.partners.contains(peer)) {
        buffer.copyRecord(entry, block.varint(passed << 1 | (entry.urgent ? 1 : 0)));
        passed = 0;
      } else {
        passed++;
      }
    }
  }

  private void append(long from, long synced, boolean probe) {
    toldSynced = synced;
    toldPrompt = promptUntil;
    channels.send(
        peer,
        priority,
        new PeerMessage.Append(
            streamId,
            attempt,
            answered,
            from,
            sent,
            synced,
            acknowledged() < promptUntil,
            probe,
            block.array(),
            0,
            block.size()));
  }
}
