package jigsaw.cli.agent;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.TlsDialer;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;

/**
 * Where a relay finds each node. If the folder lacks one, it asks the nodes that it knows, as an
 * agent would and with no token. Any thread may call it.
 */
final class NodeDirectory {
  /** Whoever calls the relay can make it ask only so often. */
  private static final long LOOK_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long PATIENCE_S = 4;

  private final ClusterFolder folder;
  private final Loop loop;
  private volatile List<ToAgent.Address> nodes;
  private long lookedNanos = System.nanoTime() - LOOK_EVERY_NANOS;

  /** The loop must come from {@link NettyHost#newLoop}. */
  NodeDirectory(ClusterFolder folder, Loop loop) {
    this.folder = folder;
    this.loop = loop;
    nodes = inFolder().toList();
  }

  /** Where the node takes agents. It may block. */
  Optional<InetSocketAddress> addressOf(String name) {
    return find(name, nodes).or(() -> lookAgain(name));
  }

  private Stream<ToAgent.Address> inFolder() {
    return Stream.concat(
        ToAgent.Nodes.of(folder.latestPlacement()).addresses().stream(),
        folder.partner().stream().flatMap(partner -> partner.addresses().stream()));
  }

  private static Optional<InetSocketAddress> find(String name, List<ToAgent.Address> among) {
    return among.stream()
        .filter(node -> node.name().equals(name))
        .map(node -> InetSocketAddress.createUnresolved(node.host(), node.port()))
        .findFirst();
  }

  private synchronized Optional<InetSocketAddress> lookAgain(String name) {
    if (System.nanoTime() - lookedNanos >= LOOK_EVERY_NANOS) {
      CompletableFuture<List<ToAgent.Address>> found = new CompletableFuture<>();
      Stream.concat(nodes.stream(), inFolder())
          .distinct()
          .forEach(node -> loop.execute(() -> ask(node, name, found)));
      nodes = found.completeOnTimeout(nodes, PATIENCE_S, TimeUnit.SECONDS).join();
      lookedNanos = System.nanoTime();
    }
    return find(name, nodes);
  }

  private void ask(
      ToAgent.Address node, String name, CompletableFuture<List<ToAgent.Address>> found) {
    TlsDialer dialer = new TlsDialer(folder.trust(), List.of());
    dialer.learn(0, node.name(), node.host(), node.port());
    Runnable hangUp =
        dialer.dial(
            0,
            loop,
            link -> link.send(new FromAgent.Seek(folder.mission().name(), "").encode()),
            new Link.Handler() {
              @Override
              public void onFrame(byte[] frame) {
                if (ToAgent.decode(frame) instanceof ToAgent.Nodes told
                    && find(name, told.addresses()).isPresent()) {
                  found.complete(told.addresses());
                }
              }

              @Override
              public void onClose() {}
            });
    var _ = found.thenRunAsync(hangUp, loop);
  }
}
