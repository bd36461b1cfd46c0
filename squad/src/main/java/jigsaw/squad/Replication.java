package jigsaw.squad;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A stripe's two streams to its peers, and its peers' streams to it. */
final class Replication {
  private record Source(Peer peer, Priority priority) {}

  final LocalCopy copy;
  final ReplicationStream live;
  final ReplicationStream replay;

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final PeerChannels channels;
  private final Map<Source, StreamReceiver> receivers = new LinkedHashMap<>();

  Replication(StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.channels = channels;
    copy = new LocalCopy(stripe, logs, replicas, channels);
    live = new ReplicationStream(stripe, Priority.LIVE, logs, copy, channels);
    replay = new ReplicationStream(stripe, Priority.REPLAY, logs, copy, channels);
  }

  /** Follows a change in the peers that the stripe has. */
  void followPeers() {
    List<Peer> peers = channels.peers();
    live.follow(peers);
    replay.follow(peers);
    List.copyOf(receivers.keySet()).stream()
        .filter(source -> !peers.contains(source.peer))
        .forEach(this::close);
  }

  void onAppend(Peer peer, Priority priority, PeerMessage.Append append) {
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

  void onAck(Peer peer, PeerMessage.Ack ack) {
    live.onAck(peer, ack);
    replay.onAck(peer, ack);
  }

  void onRewind(Peer peer, PeerMessage.Rewind rewind) {
    live.onRewind(peer, rewind);
    replay.onRewind(peer, rewind);
  }

  void onRestart(Peer peer) {
    live.onRestart(peer);
    replay.onRestart(peer);
    close(new Source(peer, Priority.LIVE));
    close(new Source(peer, Priority.REPLAY));
  }

  /** All the streams share one sync, and one message to each peer. */
  void tick() {
    live.tick();
    replay.tick();
    receivers.values().forEach(StreamReceiver::tick);
  }

  boolean isBusyWithReplay() {
    return replay.unfinishedBytes() > 0
        || receivers.entrySet().stream()
            .anyMatch(e -> e.getKey().priority == Priority.REPLAY && e.getValue().isBusy());
  }

  private void close(Source source) {
    StreamReceiver receiver = receivers.remove(source);
    if (receiver != null) {
      receiver.close();
    }
  }
}
