package jigsaw.net;

import java.net.BindException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;

/**
 * Peers over mutual TLS, with a connection for each peer, topic and sending loop. Each end lives on
 * the loop that uses it, so a stripe's messages change threads on neither node.
 */
public final class TlsPeers implements Peers {
  // Under the second that TCP waits to repeat a lost SYN, and over a round trip round the world.
  private static final int CONNECT_TIMEOUT_MS = 400;
  private static final int DIAL_DEADLINE_MS = 3_000;

  private record Peer(String name, PeerRoute route, PeerInbox inbox) {}

  private final int self;
  private final long incarnation = new SecureRandom().nextLong();
  private final Function<Placement.Node, InetSocketAddress> addresses;
  private final Dial.Terms terms;
  private final Acceptor acceptor;
  private final TlsFarPeers far;
  private final NettyLoop pulseLoop;
  private final NettyLoop sharedLoop;
  private final List<Peer> peers = new CopyOnWriteArrayList<>();
  private final Map<String, PeerInbox.Listener> listeners = new ConcurrentHashMap<>();
  private boolean open;
  private volatile Map<String, List<Integer>> remembered = Map.of();

  /**
   * Touches no socket until {@link #open}.
   *
   * @param addresses where to dial each peer: {@link #directAddress}, or a proxy
   */
  public TlsPeers(
      NettyHost host,
      Supplier<NodeIdentity> identity,
      int self,
      List<Placement.Node> nodes,
      Function<Placement.Node, InetSocketAddress> addresses) {
    this.self = self;
    this.addresses = addresses;
    pulseLoop = NettyLoop.requireSockets(host.newLoop("peer-door"));
    sharedLoop = NettyLoop.requireSockets(host.newLoop("peer-io"));
    terms =
        new Dial.Terms(
            new RenewedContext(identity, Tls::toPeers),
            MAX_MESSAGE_BYTES,
            CONNECT_TIMEOUT_MS,
            DIAL_DEADLINE_MS);
    acceptor =
        new Acceptor(
            pulseLoop,
            new RenewedContext(identity, Tls::fromPeers),
            MAX_MESSAGE_BYTES,
            this::admit);
    far =
        new TlsFarPeers(
            nodes.get(self).name(), incarnation, addresses, terms, pulseLoop, sharedLoop);
    include(nodes);
    shutOutRevoked(nodes);
    peers.get(self).inbox.admit(incarnation, 1);
  }

  /** Takes each Raft group's members by its name, before any group is opened. */
  public void remember(Map<String, List<Integer>> groups) {
    remembered = Map.copyOf(groups);
  }

  @Override
  public List<Integer> rememberedMembers(String group) {
    return remembered.getOrDefault(group, List.of());
  }

  /** The links to other regions, on the same port. */
  public FarPeers far() {
    return far;
  }

  public static InetSocketAddress directAddress(Placement.Node node) {
    return InetSocketAddress.createUnresolved(node.host(), node.peerPort());
  }

  /** Listens and dials until the host closes. */
  public synchronized void open(InetSocketAddress address) throws BindException {
    acceptor.open(address);
    open = true;
    dialFrom(0);
  }

  /** Takes in the nodes that a newer placement has added. */
  public synchronized void include(List<Placement.Node> nodes) {
    int known = peers.size();
    for (int index = known; index < nodes.size(); index++) {
      Placement.Node node = nodes.get(index);
      PeerRoute route =
          new PeerRoute(
              node.name(),
              addresses.apply(node),
              terms,
              (topic, loop) -> new PeerHello(self, incarnation, topic, loop.name()),
              pulseLoop);
      if (node.isRevoked()) {
        route.stop();
      }
      peers.add(new Peer(node.name(), route, new PeerInbox(index, node.name(), listeners)));
    }
    if (open) {
      dialFrom(known);
    }
  }

  /** Closes both ways to each of these nodes that is revoked, for good. They must be included. */
  public void shutOutRevoked(List<Placement.Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).isRevoked() && index != self) {
        peers.get(index).route.stop();
        peers.get(index).inbox.shut();
      }
    }
  }

  /**
   * Calls no more on those that have gone to another region, which may go on calling for a while.
   */
  public void stopCallingDeparted(List<Placement.Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).hasDeparted()) {
        peers.get(index).route.stop();
      }
    }
  }

  /** Whether the node's heartbeats are arriving. */
  public boolean reaches(int node) {
    return node == self || peers.get(node).route.isUp();
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public String nameOf(int node) {
    return node < peers.size() ? peers.get(node).name : Peers.super.nameOf(node);
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public boolean send(int node, String topic, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES || topic.equals(PeerHello.PULSE)) {
      throw new IllegalArgumentException(
          "cannot send " + message.length + " bytes on topic '" + topic + "'");
    }
    if (node >= peers.size()) {
      return false;
    }
    return node == self
        ? peers.get(self).inbox.deliver(topic, incarnation, message, null)
        : peers.get(node).route.send(topic, message, sharedLoop);
  }

  @Override
  public void listen(String topic, Loop loop, Receiver receiver) {
    listeners.put(topic, new PeerInbox.Listener(loop, receiver));
  }

  private void dialFrom(int first) {
    for (int node = first; node < peers.size(); node++) {
      if (node != self) {
        peers.get(node).route.start();
      }
    }
  }

  private void admit(Connection connection, long arrival, byte[] frame) {
    PeerHello hello = PeerHello.decode(frame, peers.size());
    if (!hello.farName().isEmpty()) {
      far.admit(connection, arrival, hello);
      return;
    }
    Peer peer = peers.get(hello.node());
    if (hello.node() == self || !Tls.isNode(connection.channel(), peer.name)) {
      throw new MalformedException("it has no right to speak as " + peer.name);
    }
    if (peer.inbox.isShut()) {
      throw new MalformedException("the certificates of " + peer.name + " are revoked");
    }
    if (!peer.inbox.admit(hello.incarnation(), arrival)) {
      throw new MalformedException("it comes from an earlier run of " + peer.name);
    }
    connection.moveTo(loopFor(hello.topic()), () -> peer.inbox.attach(hello, connection));
  }

  private NettyLoop loopFor(String topic) {
    if (topic.equals(PeerHello.PULSE)) {
      return pulseLoop;
    }
    PeerInbox.Listener listener = listeners.get(topic);
    return NettyLoop.withSockets(listener == null ? null : listener.loop()).orElse(sharedLoop);
  }
}
