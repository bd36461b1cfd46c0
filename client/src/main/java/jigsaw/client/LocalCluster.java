package jigsaw.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;

/**
 * A cluster of node processes on this machine. They run this process's class path, which must hold
 * the {@code cli} module, and they outlive this process until {@link #down}.
 */
public final class LocalCluster {
  private static final Duration UP_PATIENCE = Duration.ofSeconds(60);

  private final ClusterFolder folder;
  private final Map<Integer, LocalNode> opened = new ConcurrentHashMap<>();

  public LocalCluster(ClusterFolder folder) {
    this.folder = folder;
  }

  /** Writes a new cluster's folder and starts nothing. A base port of 0 picks free ports. */
  public static LocalCluster create(Path dir, Mission mission, int nodes, int basePort) {
    Placement placement = Layout.local(mission, nodes, basePort, Layout.DEFAULT_STRIPES);
    return new LocalCluster(ClusterFolder.create(dir, mission, placement));
  }

  public static LocalCluster open(Path dir) {
    return new LocalCluster(ClusterFolder.open(dir));
  }

  public ClusterFolder folder() {
    return folder;
  }

  /**
   * Starts the nodes that are down, and returns when all serve.
   *
   * @throws UnreachableException if one stops, or naming what is awaited after 60 s
   */
  public void up() {
    wanted().forEach(node -> node(node).forgetLaunch());
    wanted().forEach(node -> node(node).ensureLaunched());
    // Launched again each time: a node killed just before this call may only now have gone.
    List<String> awaited =
        new ClusterClient(folder)
            .awaitServing(
                UP_PATIENCE,
                () -> {
                  List<Integer> nodes = wanted();
                  nodes.forEach(node -> node(node).ensureLaunched());
                  return nodes;
                });
    if (!awaited.isEmpty()) {
      throw new UnreachableException(
          "The cluster does not serve after %d s. Its nodes keep running, and await:\n  %s"
              .formatted(UP_PATIENCE.toSeconds(), String.join("\n  ", awaited)));
    }
  }

  /** The nodes' own folders tell of a revocation that was ordered from elsewhere, or just now. */
  private List<Integer> wanted() {
    inService()
        .filter(folder::holdsNode)
        .forEach(node -> folder.remember(folder.node(node).latestPlacement()));
    Placement latest = folder.latestPlacement();
    // A drained node's folder may have been deleted.
    return inService()
        .filter(node -> latest.holdsAnything(node) || folder.holdsNode(node))
        .boxed()
        .toList();
  }

  private IntStream inService() {
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    return IntStream.range(0, nodes.size()).filter(node -> !nodes.get(node).isRevoked());
  }

  /** Stops every node whose folder is here, and returns when they are gone. */
  public void down() {
    indexes().filter(folder::holdsNode).parallel().forEach(node -> node(node).stop(false));
  }

  /** Kills the node as a crash would, and returns when it is gone. */
  public void kill(int node) {
    node(node).stop(true);
  }

  /** Starts the node if it is down. On return it has a pid, but may not yet serve. */
  public void start(int node) {
    node(node).start();
  }

  /** The node's JVM, if it is running. */
  public OptionalLong pid(int node) {
    return node(node).pid();
  }

  public List<Integer> running() {
    return indexes()
        .filter(node -> folder.holdsNode(node) && pid(node).isPresent())
        .boxed()
        .toList();
  }

  private IntStream indexes() {
    return IntStream.range(0, folder.latestPlacement().nodes().size());
  }

  private LocalNode node(int index) {
    return opened.computeIfAbsent(index, _ -> new LocalNode(folder.node(index)));
  }
}
