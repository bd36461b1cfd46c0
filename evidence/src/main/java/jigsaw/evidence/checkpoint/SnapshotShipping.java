package jigsaw.evidence.checkpoint;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;

/**
 * Carries snapshots to a squad's other replicas, a part in each tick so that evidence is not stuck
 * behind them. Nothing is sent twice: after a loss, the peer keeps an older snapshot until the
 * next.
 */
public final class SnapshotShipping {
  private static final int PART_BYTES = 128 << 10;

  private static final class Transfer {
    final long id;
    final ByteWriter bytes;
    int sentBytes;

    Transfer(long id, ByteWriter bytes) {
      this.id = id;
      this.bytes = bytes;
    }
  }

  private final StripeContext stripe;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final BiConsumer<Peer, FoldSnapshot> received;
  private final Map<Peer, Transfer> outgoing = new LinkedHashMap<>();
  private final Map<Integer, Transfer> incoming = new LinkedHashMap<>();

  /** The next shipment will be about as large. */
  private int lastReceivedBytes = PART_BYTES;

  public SnapshotShipping(
      StripeContext stripe,
      Replicas replicas,
      PeerChannels channels,
      BiConsumer<Peer, FoldSnapshot> received) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.channels = channels;
    this.received = received;
  }

  void ship(List<FoldSnapshot> snapshots) {
    // With three nodes, both peers get the same bytes.
    Map<List<FoldSnapshot>, ByteWriter> encoded = new HashMap<>();
    for (Peer peer : channels.peers()) {
      List<FoldSnapshot> shared = snapshots.stream().filter(one -> shares(peer, one)).toList();
      if (!shared.isEmpty() && peer.isHeard(stripe.nowMs()) && !outgoing.containsKey(peer)) {
        ByteWriter bytes = encoded.computeIfAbsent(shared, SnapshotShipping::encode);
        outgoing.put(peer, new Transfer(stripe.random().nextLong(), bytes));
      }
    }
  }

  private static ByteWriter encode(List<FoldSnapshot> snapshots) {
    ByteWriter out = new ByteWriter(FoldSnapshotCodec.sizeBytes(snapshots));
    FoldSnapshotCodec.write(snapshots, out);
    return out;
  }

  private boolean shares(Peer peer, FoldSnapshot snapshot) {
    SquadReplica squad = replicas.squad(snapshot.squad());
    return squad != null && squad.peers().contains(peer);
  }

  public void tick() {
    outgoing.entrySet().removeIf(entry -> sendPart(entry.getKey(), entry.getValue()));
  }

  /** Returns whether it was the last. */
  private boolean sendPart(Peer peer, Transfer transfer) {
    int from = transfer.sentBytes;
    transfer.sentBytes = Math.min(from + PART_BYTES, transfer.bytes.size());
    boolean last = transfer.sentBytes == transfer.bytes.size();
    byte[] part = Arrays.copyOfRange(transfer.bytes.array(), from, transfer.sentBytes);
    channels.send(peer, Priority.BULK, new PeerMessage.SnapshotPart(transfer.id, from, last, part));
    stripe.count(Counters.Name.SNAPSHOT_BYTES_SHIPPED, part.length);
    return last;
  }

  public void onPart(Peer peer, PeerMessage.SnapshotPart part) {
    if (part.offset() == 0) {
      ByteWriter room =
          new ByteWriter(part.last() ? part.bytes().length : lastReceivedBytes / 8 * 9);
      incoming.put(peer.node, new Transfer(part.id(), room));
    }
    Transfer transfer = incoming.get(peer.node);
    if (transfer == null || transfer.id != part.id() || transfer.bytes.size() != part.offset()) {
      return;
    }
    ByteWriter bytes = transfer.bytes.raw(part.bytes(), 0, part.bytes().length);
    if (part.last()) {
      incoming.remove(peer.node);
      lastReceivedBytes = Math.max(PART_BYTES, bytes.size());
      List<FoldSnapshot> shipment =
          FoldSnapshotCodec.read(new ByteReader(bytes.array(), 0, bytes.size()));
      shipment.removeIf(snapshot -> !shares(peer, snapshot));
      shipment.forEach(snapshot -> received.accept(peer, snapshot));
    }
  }
}
