package jigsaw.cli.agent;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.InputException;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;

/**
 * Where a relay finds each node. It asks the nodes that it knows for the others, as an agent would
 * and with no token, and keeps what it hears in the folder. Any thread may call it.
 */
final class NodeDirectory {
  /** Whoever calls the relay can make it ask only so often. */
  private static final long LOOK_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Nodes may be replaced while no robot calls. */
  private static final long FOLLOW_EVERY_MS = 30_000;

  private static final long PATIENCE_S = 4;

  private final ClusterFolder folder;
  private final Loop loop;
  private final Consumer<String> notes;
  private final long placementVersion;
  private final Map<String, ToAgent.Address> nodes = new ConcurrentSkipListMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  /**
   * By each node that has answered the latest round with any answer, those that it has in service.
   */
  private volatile Map<ToAgent.Address, List<ToAgent.Address>> answers = Map.of();

  private long lookedNanos = System.nanoTime() - LOOK_EVERY_NANOS;

  /** The loop must come from {@code NettyHost.newLoop}. */
  NodeDirectory(ClusterFolder folder, Loop loop, Consumer<String> notes) {
    this.folder = folder;
    this.loop = loop;
    this.notes = notes;
    placementVersion = folder.latestPlacement().version();
    readFolder();
  }

  /**
   * Where the node takes agents. For one that is gone it gives another, since the agent may know no
   * more, and accepts any newer node. It may block.
   */
  Optional<InetSocketAddress> addressOf(String name) {
    if (!nodes.containsKey(name)) {
      lookFor(name);
    }
    return substituteFor(name)
        .or(() -> Optional.ofNullable(nodes.get(name)))
        .map(node -> InetSocketAddress.createUnresolved(node.host(), node.port()));
  }

  private Optional<ToAgent.Address> substituteFor(String name) {
    Map<ToAgent.Address, List<ToAgent.Address>> latest = answers;
    List<ToAgent.Address> live = List.copyOf(latest.keySet());
    boolean serves =
        Stream.concat(live.stream(), latest.values().stream().flatMap(List::stream))
            .anyMatch(node -> node.name().equals(name));
    return serves || live.isEmpty()
        ? Optional.empty()
        : Optional.of(live.get(Math.floorMod(turn.getAndIncrement(), live.size())));
  }

  /** Asks for the nodes now and then, for as long as the loop runs. */
  void follow() {
    loop.execute(
        () -> {
          askAll(() -> {});
          loop.schedule(FOLLOW_EVERY_MS * 1000, this::follow);
        });
  }

  private void readFolder() {
    try {
      Stream.concat(
              ToAgent.Nodes.of(folder.latestPlacement()).addresses().stream(),
              folder.partner().stream().flatMap(partner -> partner.addresses().stream()))
          .forEach(node -> nodes.putIfAbsent(node.name(), node));
      folder.heardNodes().forEach(node -> nodes.putIfAbsent(node.name(), node));
    } catch (InputException e) {
      notes.accept("cannot read where the nodes are: " + e.getMessage());
    }
  }

  private synchronized void lookFor(String name) {
    if (!nodes.containsKey(name) && System.nanoTime() - lookedNanos >= LOOK_EVERY_NANOS) {
      readFolder();
      CompletableFuture<Boolean> found = new CompletableFuture<>();
      Runnable check =
          () -> {
            if (nodes.containsKey(name)) {
              found.complete(true);
            }
          };
      loop.execute(() -> askAll(check));
      found.completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS).join();
      lookedNanos = System.nanoTime();
    }
  }

  private void askAll(Runnable onAnswer) {
    Map<ToAgent.Address, List<ToAgent.Address>> round = new ConcurrentHashMap<>();
    BiConsumer<ToAgent.Address, List<ToAgent.Address>> take =
        (node, told) -> {
          round.put(node, told);
          answers = round;
          learn(told);
          onAnswer.run();
        };
    List<Runnable> calls = nodes.values().stream().map(node -> ask(node, take)).toList();
    loop.schedule(TimeUnit.SECONDS.toMicros(PATIENCE_S), () -> calls.forEach(Runnable::run));
  }

  /** A node that has joined since may answer at that address. The result hangs up. */
  private Runnable ask(
      ToAgent.Address node, BiConsumer<ToAgent.Address, List<ToAgent.Address>> take) {
    TlsDialer dialer = new TlsDialer(folder.trust(), List.of()).knowing(placementVersion);
    dialer.learn(0, node.name(), node.host(), node.port());
    return dialer.dial(
        0,
        loop,
        link -> link.send(new FromAgent.Seek(folder.mission().name(), "").encode()),
        new Link.Handler() {
          @Override
          public void onFrame(byte[] frame) {
            if (ToAgent.decode(frame) instanceof ToAgent.Nodes told) {
              take.accept(node, told.addresses());
            }
          }

          @Override
          public void onClose() {}
        });
  }

  private void learn(List<ToAgent.Address> told) {
    int known = nodes.size();
    // A name keeps its address, so a revoked node that is still asked can mislead about no other.
    told.forEach(node -> nodes.putIfAbsent(node.name(), node));
    if (nodes.size() > known) {
      try {
        folder.keepHeardNodes(List.copyOf(nodes.values()));
      } catch (InputException | UncheckedIOException e) {
        notes.accept("cannot keep the new nodes, so a restart will forget them: " + e.getMessage());
      }
    }
  }
}
