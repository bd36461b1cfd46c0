package jigsaw.net.link;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.net.NettyLoop;
import jigsaw.wire.Placement;

/**
 * Links to nodes of other regions, made as those within one are. A route is dialled, and kept alive
 * by heartbeats, only while it is in use, so a region that this one has nothing to tell costs
 * nothing.
 */
final class TlsFarPeers implements FarPeers {
  private static final long IDLE_MICROS = 15_000_000;

  private record Outward(PeerRoute route, AtomicBoolean usedLately) {}

  private final String self;
  private final long incarnation;
  private final Function<Placement.Node, InetSocketAddress> addresses;
  private final Dial.Terms terms;
  private final NettyLoop pulseLoop;
  private final NettyLoop sharedLoop;
  private final Map<FarPeers.Address, Outward> routes = new ConcurrentHashMap<>();
  private final Map<String, PeerInbox.Listener> listeners = new ConcurrentHashMap<>();

  /** The nodes that have called. An inbox knows its own by its position here. */
  private final List<String> callers = new CopyOnWriteArrayList<>();

  /** Only the acceptor's loop uses these. */
  private final Map<String, PeerInbox> inboxes = new HashMap<>();

  TlsFarPeers(
      String self,
      long incarnation,
      Function<Placement.Node, InetSocketAddress> addresses,
      Dial.Terms terms,
      NettyLoop pulseLoop,
      NettyLoop sharedLoop) {
    this.self = self;
    this.incarnation = incarnation;
    this.addresses = addresses;
    this.terms = terms;
    this.pulseLoop = pulseLoop;
    this.sharedLoop = sharedLoop;
  }

  @Override
  public boolean send(FarPeers.Address node, String topic, byte[] message) {
    if (message.length > Peers.MAX_MESSAGE_BYTES || topic.equals(PeerHello.PULSE)) {
      throw new IllegalArgumentException(
          "cannot send " + message.length + " bytes on topic '" + topic + "'");
    }
    Outward outward = routes.computeIfAbsent(node, this::open);
    outward.usedLately.set(true);
    return outward.route.send(topic, message, sharedLoop);
  }

  @Override
  public void listen(String topic, Loop loop, FarPeers.Receiver receiver) {
    listeners.put(
        topic,
        new PeerInbox.Listener(
            loop, (caller, run, message) -> receiver.receive(callers.get(caller), run, message)));
  }

  /** Any node with a certificate of the cluster may call. Receivers know which are revoked. */
  void admit(Connection connection, long arrival, PeerHello hello) {
    String name = hello.farName();
    if (!Tls.isNode(connection, name)) {
      throw new MalformedException("it has no right to speak as " + name);
    }
    PeerInbox inbox = inboxes.computeIfAbsent(name, this::newInbox);
    if (!inbox.admit(hello.incarnation(), arrival)) {
      throw new MalformedException("it comes from an earlier run of " + name);
    }
    PeerInbox.Listener listener = listeners.get(hello.topic());
    NettyLoop loop =
        hello.topic().equals(PeerHello.PULSE)
            ? pulseLoop
            : NettyLoop.withSockets(listener == null ? null : listener.loop()).orElse(sharedLoop);
    connection.moveTo(loop, () -> inbox.attach(hello, connection));
  }

  private PeerInbox newInbox(String name) {
    callers.add(name);
    return new PeerInbox(callers.size() - 1, name, listeners);
  }

  private Outward open(FarPeers.Address node) {
    PeerRoute route =
        new PeerRoute(
            node.name(),
            addresses.apply(new Placement.Node(node.name(), "", node.host(), 0, node.port(), 0)),
            terms,
            (topic, loop) -> new PeerHello(0, incarnation, topic, loop.name(), self, null),
            pulseLoop);
    Outward outward = new Outward(route, new AtomicBoolean());
    route.start();
    closeWhenIdle(node, outward);
    return outward;
  }

  private void closeWhenIdle(FarPeers.Address node, Outward outward) {
    pulseLoop.schedule(
        IDLE_MICROS,
        () -> {
          if (outward.usedLately.getAndSet(false)) {
            closeWhenIdle(node, outward);
          } else {
            routes.remove(node);
            outward.route.stop();
          }
        });
  }
}
