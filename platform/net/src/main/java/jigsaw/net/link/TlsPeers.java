package jigsaw.net.link;

import java.net.BindException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.net.NettyHost;
import jigsaw.net.NettyLoop;
import jigsaw.net.NodeIdentity;
import jigsaw.net.ResourceGuard;
import jigsaw.wire.Placement;

/**
 * Peers over mutual TLS, with a connection for each peer, topic and sending loop. Each end lives on
 * the loop that uses it, so a stripe's messages change threads on neither node.
 */
public final class TlsPeers implements Peers {
  // Under the second that TCP waits to repeat a lost SYN, and over a round trip round the world.
  private static final int CONNECT_TIMEOUT_MS = 400;

  /** Keeps the index of an unknown node that joined before a caller did. */
  private static final Placement.Node UNHEARD =
      new Placement.Node("an unknown node", "", "", 0, 0, 0).revoked();

  /** {@code hearsay} says that no placement has told of it. */
  private record Peer(FarPeers.Address at, boolean hearsay, PeerRoute route, PeerInbox inbox) {
    String name() {
      return at.name();
    }
  }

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
  private volatile Predicate<String> mayBeNewcomer = _ -> false;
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
    pulseLoop = NettyLoop.requireSockets(host.newLoop("peer-pulse"));
    sharedLoop = NettyLoop.requireSockets(host.newLoop("peer-io"));
    terms =
        new Dial.Terms(
            new RenewedContext(identity, Tls::toPeers),
            MAX_MESSAGE_BYTES,
            CONNECT_TIMEOUT_MS,
            Acceptor.DEADLINE_S * 1000);
    acceptor =
        new Acceptor(
            NettyLoop.requireSockets(host.newLoop("peer-door")),
            new RenewedContext(identity, Tls::fromPeers),
            ResourceGuard.Caller.PEER,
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

  /**
   * An old disk lacks the nodes that have joined since, and may need them to start. So an unknown
   * node whose certified name passes the test is believed as to its index and address. Neither is
   * stored, and {@link #include} overrules it.
   */
  public void learnFromCallers(Predicate<String> mayHaveJoined) {
    mayBeNewcomer = mayHaveJoined;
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
    IntStream.range(0, peers.size()).forEach(this::dial);
  }

  /** Takes in the nodes that a newer placement has added. */
  public synchronized void include(List<Placement.Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      if (index == peers.size() || peers.get(index).hearsay) {
        put(index, nodes.get(index), false);
      }
    }
  }

  private void put(int index, Placement.Node node, boolean hearsay) {
    if (index == peers.size()) {
      peers.add(newPeer(index, node, hearsay));
    } else {
      Peer told = peers.get(index);
      if (told.at.equals(addressOf(node))) {
        peers.set(index, new Peer(told.at, hearsay, told.route, told.inbox));
        return;
      }
      told.route.stop();
      told.inbox.shut();
      peers.set(index, newPeer(index, node, hearsay));
    }
    dial(index);
  }

  private static FarPeers.Address addressOf(Placement.Node node) {
    return new FarPeers.Address(node.name(), node.host(), node.peerPort());
  }

  private Peer newPeer(int index, Placement.Node node, boolean hearsay) {
    PeerRoute route =
        new PeerRoute(
            node.name(),
            addresses.apply(node),
            terms,
            (topic, loop) -> helloTo(index, topic, loop),
            pulseLoop);
    if (node.isRevoked()) {
      route.stop();
    }
    return new Peer(addressOf(node), hearsay, route, new PeerInbox(index, node.name(), listeners));
  }

  /** Every node knows those that joined before it. */
  private PeerHello helloTo(int node, String topic, NettyLoop loop) {
    boolean introduces = node < self && topic.equals(PeerHello.PULSE);
    return new PeerHello(
        self, incarnation, topic, loop.name(), "", introduces ? peers.get(self).at : null);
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
    return node < peers.size() ? peers.get(node).name() : Peers.super.nameOf(node);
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

  private void dial(int node) {
    if (open && node != self) {
      peers.get(node).route.start();
    }
  }

  private synchronized Peer callerOf(Connection connection, PeerHello hello) {
    int index = hello.node();
    if (index >= peers.size() || peers.get(index).at.equals(addressOf(UNHEARD))) {
      FarPeers.Address at = hello.at();
      if (at == null || !isNewcomer(connection, at.name())) {
        throw new MalformedException("it speaks as a node of which this one has not heard");
      }
      while (peers.size() < index) {
        put(peers.size(), UNHEARD, true);
      }
      put(index, new Placement.Node(at.name(), "", at.host(), 0, at.port(), 0), true);
    }
    return peers.get(index);
  }

  /** One certificate must not get a second index, least of all a revoked one. */
  private boolean isNewcomer(Connection connection, String name) {
    String certified = Placement.Node.certifiedAs(name);
    return Tls.isNode(connection, name)
        && mayBeNewcomer.test(certified)
        && peers.stream()
            .noneMatch(peer -> Placement.Node.certifiedAs(peer.name()).equals(certified));
  }

  private void admit(Connection connection, long arrival, byte[] frame) {
    PeerHello hello = PeerHello.decode(frame);
    if (!hello.farName().isEmpty()) {
      far.admit(connection, arrival, hello);
      return;
    }
    Peer peer = callerOf(connection, hello);
    if (hello.node() == self || !Tls.isNode(connection, peer.name())) {
      throw new MalformedException("it has no right to speak as " + peer.name());
    }
    if (peer.inbox.isShut()) {
      throw new MalformedException("the certificates of " + peer.name() + " are revoked");
    }
    if (!peer.inbox.admit(hello.incarnation(), arrival)) {
      throw new MalformedException("it comes from an earlier run of " + peer.name());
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
