package jigsaw.evidence.replication;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.report.Folds;
import jigsaw.evidence.state.Replicas;

/** A stripe's two streams to its peers, and its peers' streams to it. */
public final class Replication {
  private record Source(Peer peer, Priority priority) {}

  public final LocalCopy copy;
  public final ReplicationStream live;
  public final ReplicationStream replay;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final PeerChannels channels;
  private final Map<Source, StreamReceiver> receivers = new LinkedHashMap<>();

  public Replication(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Folds folds,
      PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.channels = channels;
    copy = new LocalCopy(stripe, logs, replicas, folds, channels);
    live = new ReplicationStream(stripe, Priority.LIVE, logs, copy, channels);
    replay = new ReplicationStream(stripe, Priority.REPLAY, logs, copy, channels);
  }

  /** Follows a change in the peers that the stripe has. */
  public void followPeers() {
    List<Peer> peers = channels.peers();
    live.follow(peers);
    replay.follow(peers);
    List.copyOf(receivers.keySet()).stream()
        .filter(source -> !peers.contains(source.peer))
        .forEach(this::close);
  }

  public void onAppend(Peer peer, Priority priority, PeerMessage.Append append) {
    Source source = new Source(peer, priority);
    StreamReceiver receiver = receivers.get(source);
    if (receiver == null || receiver.streamId != append.streamId()) {
      close(source);
      receiver =
          new StreamReceiver(stripe, priority, logs, copy, channels, peer, append.streamId());
      receivers.put(source, receiver);
    }
    receiver.onAppend(append);
  }

  public void onAck(Peer peer, PeerMessage.Ack ack) {
    live.onAck(peer, ack);
    replay.onAck(peer, ack);
  }

  public void onRewind(Peer peer, PeerMessage.Rewind rewind) {
    live.onRewind(peer, rewind);
    replay.onRewind(peer, rewind);
  }

  public void onRestart(Peer peer) {
    live.onRestart(peer);
    replay.onRestart(peer);
    close(new Source(peer, Priority.LIVE));
    close(new Source(peer, Priority.REPLAY));
  }

  /** Looks for partners and senders that are late. It syncs and sends nothing while none is. */
  public void tick() {
    live.tick();
    replay.tick();
    receivers.values().forEach(StreamReceiver::tick);
  }

  /** All that has gathered, in any stream, shares one sync and one message to each peer. */
  public void endRound() {
    live.endRound();
    replay.endRound();
    receivers.values().forEach(StreamReceiver::syncAndAcknowledge);
  }

  /** It changes whenever a partner is left to fetch a batch for itself. */
  public long missedByPartners() {
    return live.missedByPartners() + replay.missedByPartners();
  }

  public boolean isBusyWithReplay() {
    boolean busy = replay.unfinishedBytes() > 0;
    for (Map.Entry<Source, StreamReceiver> from : receivers.entrySet()) {
      busy |= from.getKey().priority == Priority.REPLAY && from.getValue().isBusy();
    }
    return busy;
  }

  private void close(Source source) {
    StreamReceiver receiver = receivers.remove(source);
    if (receiver != null) {
      receiver.close();
    }
  }
}
