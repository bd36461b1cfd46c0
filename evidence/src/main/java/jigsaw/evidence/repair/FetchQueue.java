package jigsaw.evidence.repair;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered fetches to one peer at one priority. The peer answers in order, so a fetch is lost
 * only once a later one is answered. Time alone never says so: over a slow link, asking again would
 * fill the link with answers that are all too late.
 *
 * @param <R> what the caller keeps of a fetch
 */
final class FetchQueue<R> {
  private static final long LIVE_PATIENCE_MS = 200;
  private static final long BULK_PATIENCE_MS = 1000;

  private static final int LEAST_BLOCK_BYTES = 32 << 10;
  private static final int MOST_BLOCK_BYTES = 512 << 10;

  /** An answer that takes longer shows that the link is full, and live traffic shares it. */
  private static final long PROMPT_MS = 200;

  private final PeerChannels channels;
  private final Peer peer;
  private final Priority priority;
  private final long firstId;

  /** Each with its number among all that were sent, probes included. */
  private record Sent<R>(long number, R request, long atMs) {}

  private final Deque<Sent<R>> unanswered = new ArrayDeque<>();
  private long sent;
  private long quietSinceMs;
  private boolean stalled;
  private int blockBytes = LEAST_BLOCK_BYTES;

  /** Ids count up from a random one, so that none matches an answer to an earlier run. */
  FetchQueue(PeerChannels channels, Peer peer, Priority priority, long firstId) {
    this.channels = channels;
    this.peer = peer;
    this.priority = priority;
    this.firstId = firstId;
  }

  Collection<R> unanswered() {
    return unanswered.stream().map(Sent::request).toList();
  }

  /** Whether an answer is overdue. */
  boolean isStalled() {
    return stalled;
  }

  void send(R request, List<PeerMessage.Want> wants, boolean inBlocks, long nowMs) {
    if (unanswered.isEmpty()) {
      quietSinceMs = nowMs;
    }
    unanswered.add(new Sent<>(sent, request, nowMs));
    transmit(wants, inBlocks ? blockBytes : 0);
  }

  /** While an answer is overdue, it probes with a fetch of nothing. */
  void tick(long nowMs) {
    long patienceMs = priority == Priority.LIVE ? LIVE_PATIENCE_MS : BULK_PATIENCE_MS;
    if (!unanswered.isEmpty() && nowMs - quietSinceMs > patienceMs) {
      stalled = true;
      if (peer.isHeard(nowMs)) {
        quietSinceMs = nowMs;
        transmit(List.of(), 0);
      }
    }
  }

  /** Returns the fetch that has this id, if it is open, and gives up those before it. */
  @Nullable R answered(long id, long nowMs, Consumer<R> lost) {
    long number = id - firstId;
    R answered = null;
    while (number < sent && !unanswered.isEmpty() && unanswered.getFirst().number <= number) {
      Sent<R> oldest = unanswered.removeFirst();
      quietSinceMs = nowMs;
      stalled = false;
      if (oldest.number == number) {
        answered = oldest.request;
        blockBytes =
            Math.clamp(
                nowMs - oldest.atMs <= PROMPT_MS ? blockBytes + LEAST_BLOCK_BYTES : blockBytes / 2,
                LEAST_BLOCK_BYTES,
                MOST_BLOCK_BYTES);
      } else {
        lost.accept(oldest.request);
      }
    }
    return answered;
  }

  private void transmit(List<PeerMessage.Want> wants, int bytesInBlocks) {
    channels.send(peer, priority, new PeerMessage.Fetch(firstId + sent++, wants, bytesInBlocks));
  }
}
