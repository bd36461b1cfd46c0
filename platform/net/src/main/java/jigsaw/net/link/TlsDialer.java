package jigsaw.net.link;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.ClusterTrust;
import jigsaw.net.NettyLoop;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/** Reaches a cluster's nodes for agents. Any number of agents and loops may share one. */
public final class TlsDialer implements Dialer {
  // Agents give up sooner, by their own measure of the link.
  private static final int DEADLINE_MS = 60_000;

  private record Known(String name, InetSocketAddress address) {}

  private final Dial.Terms terms;
  private final long placementVersion;
  private final Map<Integer, Known> nodes;
  private final @Nullable IntFunction<SocketAddress> addresses;
  private final boolean relayed;

  public TlsDialer(ClusterTrust trust, List<Placement.Node> nodes) {
    this(
        new Dial.Terms(Tls.toNodes(trust), Link.MAX_FRAME_BYTES, DEADLINE_MS, DEADLINE_MS),
        new ConcurrentHashMap<>(),
        null,
        Long.MAX_VALUE,
        false);
    for (int node = 0; node < nodes.size(); node++) {
      Placement.Node at = nodes.get(node);
      learn(node, at.name(), at.host(), at.agentPort());
    }
  }

  private TlsDialer(
      Dial.Terms terms,
      Map<Integer, Known> nodes,
      @Nullable IntFunction<SocketAddress> addresses,
      long placementVersion,
      boolean relayed) {
    this.relayed = relayed;
    this.placementVersion = placementVersion;
    this.terms = terms;
    this.nodes = nodes;
    this.addresses = addresses;
  }

  /** A cheap copy that reaches each node at another address, such as a proxy's. */
  public TlsDialer through(IntFunction<SocketAddress> otherAddresses) {
    return new TlsDialer(terms, nodes, otherAddresses, placementVersion, relayed);
  }

  /** A copy that reaches every node through the {@link SquadRelay} at this address. */
  public TlsDialer via(InetSocketAddress relay) {
    return new TlsDialer(terms, nodes, _ -> relay, placementVersion, true);
  }

  @Override
  public TlsDialer knowing(long version) {
    return new TlsDialer(terms, nodes, addresses, version, relayed);
  }

  /** The loop must come from {@code NettyHost.newLoop}, and the result must be run on it. */
  @Override
  public Runnable dial(int node, Loop loop, Consumer<Link> opened, Link.Handler handler) {
    return Dial.start(
        terms,
        new Dial.Callee(known(node).name, placementVersion, relayed),
        addresses == null ? addressOf(node) : addresses.apply(node),
        NettyLoop.requireSockets(loop),
        opened,
        handler);
  }

  /**
   * Every copy of this dialer learns it. A stand-in may get the index of a node whose addition was
   * lost.
   */
  @Override
  public void learn(int node, String name, String host, int port) {
    nodes.put(node, new Known(name, InetSocketAddress.createUnresolved(host, port)));
  }

  /** The node's own address, unresolved. */
  public InetSocketAddress addressOf(int node) {
    return known(node).address;
  }

  private Known known(int node) {
    return Objects.requireNonNull(nodes.get(node));
  }
}
