package jigsaw.net;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.wire.Placement;

/** Reaches a cluster's nodes for agents. Any number of agents and loops may share one. */
public final class TlsDialer implements Dialer {
  // Agents give up sooner, by their own measure of the link.
  private static final int DEADLINE_MS = 60_000;

  private final Dial.Terms terms;
  private final List<Placement.Node> nodes;
  private final IntFunction<SocketAddress> addresses;
  private final IntFunction<byte[]> preambles;

  public TlsDialer(ClusterTrust trust, List<Placement.Node> nodes) {
    this(
        new Dial.Terms(Tls.toNodes(trust), Link.MAX_FRAME_BYTES, DEADLINE_MS, DEADLINE_MS),
        nodes,
        node ->
            InetSocketAddress.createUnresolved(nodes.get(node).host(), nodes.get(node).agentPort()),
        _ -> new byte[0]);
  }

  private TlsDialer(
      Dial.Terms terms,
      List<Placement.Node> nodes,
      IntFunction<SocketAddress> addresses,
      IntFunction<byte[]> preambles) {
    this.preambles = preambles;
    this.terms = terms;
    this.nodes = nodes;
    this.addresses = addresses;
  }

  /** A cheap copy that reaches each node at another address, such as a proxy's. */
  public TlsDialer through(IntFunction<SocketAddress> otherAddresses) {
    return through(otherAddresses, preambles);
  }

  /** The same, for a proxy that is told where to go by some bytes ahead of TLS. */
  public TlsDialer through(
      IntFunction<SocketAddress> otherAddresses, IntFunction<byte[]> otherPreambles) {
    return new TlsDialer(terms, nodes, otherAddresses, otherPreambles);
  }

  /** The loop must come from {@link NettyHost#newLoop}, and the result must be run on it. */
  @Override
  public Runnable dial(int node, Loop loop, Consumer<Link> opened, Link.Handler handler) {
    return Dial.start(
        terms.after(preambles.apply(node)),
        nodes.get(node).name(),
        addresses.apply(node),
        NettyLoop.requireSockets(loop),
        opened,
        handler);
  }
}
