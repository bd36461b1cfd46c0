package jigsaw.swarm.bench;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import jigsaw.swarm.proxy.Conditions;
import jigsaw.swarm.proxy.FaultProxy;
import jigsaw.swarm.proxy.ProxyLink;
import jigsaw.wire.Placement;

/** The fault proxy between each pair of nodes. Agents and operators do not pass through it. */
final class PeerLinks implements AutoCloseable {
  private record Cable(int caller, int called, ProxyLink link) {}

  private final List<FaultProxy> proxies = new ArrayList<>();
  private final List<Cable> cables = new ArrayList<>();
  private final List<BiPredicate<Integer, Integer>> blocks = new ArrayList<>();

  private final int delayMs;

  /** The delay is one way. */
  PeerLinks(int delayMs) {
    this.delayMs = delayMs;
  }

  boolean delays() {
    return delayMs > 0;
  }

  /** Lays the cables on which one node calls the others, and returns its settings for them. */
  synchronized List<String> layFrom(int caller, List<Placement.Node> nodes) {
    FaultProxy proxy = new FaultProxy(caller);
    proxies.add(proxy);
    List<String> settings = new ArrayList<>();
    for (int called = 0; called < nodes.size(); called++) {
      if (called != caller) {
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
  synchronized Runnable block(BiPredicate<Integer, Integer> fromTo) {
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
      cable.link.set(new Conditions(outward, inward, delayMs, 0, 0, 0)).join();
    }
  }

  private boolean passes(int from, int to) {
    return blocks.stream().noneMatch(block -> block.test(from, to));
  }
}
