package jigsaw.evidence.peer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StripeContext;

/**
 * Carries {@link PeerMessage}s between this stripe and its counterparts on other nodes. What one
 * task sends to a peer leaves in one datagram. A peer that does not keep up loses datagrams.
 */
public final class PeerChannels {
  /** Hears peers. */
  public interface Listener {
    void receive(Peer peer, Priority priority, PeerMessage message);

    /** A run of the peer is heard that is not the one last heard. */
    void restarted(Peer peer);
  }

  private static final int FORMAT = 5;
  private static final int DATAGRAM_BYTES = 32 << 10;

  private static final long WARY_MS = 1000;

  private final class Channel {
    final Peer peer;

    final List<ByteWriter> unsent =
        Arrays.asList(new ByteWriter(), new ByteWriter(), new ByteWriter());

    Channel(int node) {
      peer = new Peer(node);
    }

    ByteWriter open(Priority priority) {
      ByteWriter out = unsent.get(priority.ordinal());
      flush.request();
      if (out.size() == 0) {
        out.u8(FORMAT).varint(stripe.mission().version()).bool(mayHaveMissedBlocks());
      }
      return out;
    }

    void flush(int priority) {
      ByteWriter out = unsent.get(priority);
      if (out.size() == 0) {
        return;
      }
      if (stripe.peers().send(peer.node, topics.get(priority), out.toBytes())) {
        stripe.count(Counters.Name.BYTES_TO_PEERS, out.size());
      } else if (priority == Priority.LIVE.ordinal()) {
        peer.unreachable = true;
      }
      out.clear();
    }
  }

  private final StripeContext stripe;
  private final List<String> topics = new ArrayList<>();
  private final Map<Integer, Channel> channels = new TreeMap<>();

  // The same as lists, which every tick and every flush go through.
  private List<Channel> inOrder = List.of();
  private List<Peer> peers = List.of();

  private final Coalesced flush;
  private long placementVersion;
  private long interruptedMs = Long.MIN_VALUE / 2;

  public PeerChannels(StripeContext stripe) {
    this.stripe = stripe;
    this.flush = new Coalesced(stripe.loop(), this::flushAll);
    for (Priority priority : Priority.values()) {
      topics.add("squad-" + priority.name().toLowerCase(Locale.ROOT) + "/" + stripe.index());
    }
  }

  public void listen(Listener listener) {
    for (Priority priority : Priority.values()) {
      stripe
          .peers()
          .listen(
              topics.get(priority.ordinal()),
              stripe.loop(),
              (node, incarnation, bytes) -> receive(node, incarnation, priority, bytes, listener));
    }
  }

  /** The peer for a node, which is heard and gets heartbeats from now on. */
  public Peer peer(int node) {
    Channel channel = channels.computeIfAbsent(node, Channel::new);
    if (channels.size() != inOrder.size()) {
      listChannels();
    }
    return channel.peer;
  }

  /** Follows a placement, under which this stripe shares squads with these nodes. */
  public void follow(long version, Set<Integer> nodes) {
    placementVersion = version;
    interruptedMs = stripe.nowMs();
    channels.keySet().retainAll(nodes);
    listChannels();
  }

  private void listChannels() {
    inOrder = List.copyOf(channels.values());
    peers = inOrder.stream().map(channel -> channel.peer).toList();
  }

  /** Gives back the memory that a burst of messages has taken. */
  public void releaseBuffers() {
    for (Channel channel : inOrder) {
      channel.unsent.replaceAll(out -> out.size() == 0 ? new ByteWriter() : out);
    }
  }

  public List<Peer> peers() {
    return peers;
  }

  /** Whether a peer was silent or restarted lately, or the placement changed. */
  public boolean mayHaveMissedBlocks() {
    return stripe.nowMs() - interruptedMs < WARY_MS;
  }

  public long placementVersion() {
    return placementVersion;
  }

  /** Counts the peers' silence, and notes the interruption while a peer is silent. */
  public void tick() {
    long nowMs = stripe.nowMs();
    for (Channel channel : inOrder) {
      channel.peer.unheardTicks++;
      if (channel.peer.isSilent()) {
        interruptedMs = nowMs;
      }
    }
  }

  /** Sends every peer a datagram, even if there is nothing to put in it. */
  public void heartbeat() {
    inOrder.forEach(channel -> channel.open(Priority.LIVE));
  }

  public void send(Peer peer, Priority priority, PeerMessage message) {
    Channel channel = channels.get(peer.node);
    if (channel != null) {
      ByteWriter out = channel.open(priority);
      message.write(out);
      if (out.size() >= DATAGRAM_BYTES) {
        channel.flush(priority.ordinal());
      }
    }
  }

  public void send(List<Peer> peers, Priority priority, PeerMessage message) {
    for (Peer peer : peers) {
      send(peer, priority, message);
    }
  }

  private void flushAll() {
    for (Channel channel : inOrder) {
      for (int priority = 0; priority < topics.size(); priority++) {
        channel.flush(priority);
      }
    }
  }

  private void receive(
      int node, long incarnation, Priority priority, byte[] datagram, Listener listener) {
    ByteReader in = new ByteReader(datagram);
    in.version(FORMAT, "a message from a squad replica");
    Channel channel = channels.get(node);
    if (channel == null) {
      return;
    }
    Peer peer = channel.peer;
    peer.missionVersion = in.index();
    if (peer.missionVersion != stripe.mission().version()) {
      return;
    }
    peer.lastHeardMs = stripe.nowMs();
    peer.unheardTicks = 0;
    peer.unreachable = false;
    peer.mayHaveMissedBlocks = in.bool();
    if (peer.incarnation != incarnation) {
      peer.incarnation = incarnation;
      interruptedMs = stripe.nowMs();
      listener.restarted(peer);
    }
    while (in.remaining() > 0) {
      listener.receive(peer, priority, PeerMessage.read(in));
    }
  }
}
