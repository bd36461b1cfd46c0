package jigsaw.swarm.bench.machine;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import jigsaw.swarm.proxy.Conditions;
import jigsaw.swarm.proxy.FaultProxy;
import jigsaw.swarm.proxy.ProxyLink;
import jigsaw.wire.Placement;

/** The fault proxy between each pair of nodes. Agents and operators do not pass through it. */
public final class PeerLinks implements AutoCloseable {
  private record Cable(int caller, int called, ProxyLink link) {}

  private final List<FaultProxy> proxies = new ArrayList<>();
  private final List<Cable> cables = new ArrayList<>();
  private final List<BiPredicate<Integer, Integer>> blocks = new ArrayList<>();

  private final IntBinaryOperator delayMs;

  /** The delay is one way, between two nodes. */
  public PeerLinks(IntBinaryOperator delayMs) {
    this.delayMs = delayMs;
  }

  /** Lays the cables on which one node calls these others, and returns its settings for them. */
  public synchronized List<String> layFrom(
      int caller, List<Placement.Node> nodes, IntPredicate cabled) {
    FaultProxy proxy = new FaultProxy(caller);
    proxies.add(proxy);
    List<String> settings = new ArrayList<>();
    for (int called = 0; called < nodes.size(); called++) {
      if (called != caller && cabled.test(called)) {
        Placement.Node node = nodes.get(called);
        ProxyLink link = proxy.newLink();
        cables.add(new Cable(caller, called, link));
        InetSocketAddress entrance =
            proxy.listen(0, link, new InetSocketAddress(node.host(), node.peerPort()));
        settings.add(
            "dial.%s=%s:%d"
                .formatted(
                    node.name(), entrance.getAddress().getHostAddress(), entrance.getPort()));
      }
    }
    apply();
    return settings;
  }

  /** Stops all that goes from one node to another where this says so. The result heals it. */
  public synchronized Runnable block(BiPredicate<Integer, Integer> fromTo) {
    blocks.add(fromTo);
    apply();
    return () -> heal(fromTo);
  }

  @Override
  public synchronized void close() {
    proxies.forEach(FaultProxy::close);
  }

  private synchronized void heal(BiPredicate<Integer, Integer> fromTo) {
    blocks.remove(fromTo);
    apply();
  }

  private void apply() {
    for (Cable cable : cables) {
      boolean outward = passes(cable.caller, cable.called);
      boolean inward = passes(cable.called, cable.caller);
      cable
          .link
          .set(
              new Conditions(
                  outward, inward, delayMs.applyAsInt(cable.caller, cable.called), 0, 0, 0))
          .join();
    }
  }

  private boolean passes(int from, int to) {
    return blocks.stream().noneMatch(block -> block.test(from, to));
  }
}
