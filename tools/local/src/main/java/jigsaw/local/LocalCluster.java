package jigsaw.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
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
    return new LocalCluster(NewFolders.ofCluster(dir, mission, placement));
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
    List<Integer> elsewhere = elsewhere();
    Runnable launch =
        () ->
            wanted().stream()
                .filter(node -> !elsewhere.contains(node) && !isStandIn(node))
                .forEach(node -> node(node).ensureLaunched());
    opened.values().forEach(LocalNode::forgetLaunch);
    indexes()
        .filter(this::mayHandOver)
        .forEach(node -> new LocalNode(folder.node(node)).ensureLaunched());
    launch.run();
    // Launched again each time: a node killed just before this call may only now have gone.
    List<String> awaited =
        new ClusterClient(folder)
            .awaitServing(
                UP_PATIENCE,
                () -> {
                  launch.run();
                  return wanted();
                });
    if (!awaited.isEmpty()) {
      throw new UnreachableException(
          "The cluster does not serve after %d s. Its nodes keep running, and await:\n  %s"
              .formatted(UP_PATIENCE.toSeconds(), String.join("\n  ", awaited)));
    }
  }

  /** A second process under a node's name and key would push the first off its peers' links. */
  private List<Integer> elsewhere() {
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    List<Integer> foreign =
        inService().filter(node -> !isThisMachine(nodes.get(node).host())).boxed().toList();
    if (foreign.size() == inService().count()) {
      throw new InputException(
          folder.path().toString(),
          0,
          "no node has an address of this machine; start each on its own with 'jigsaw node'");
    }
    return Stream.concat(foreign.stream(), runningFromOtherFolders().stream()).toList();
  }

  static boolean isThisMachine(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** The nodes that answer, though their folders here are not in use. */
  public List<Integer> runningFromOtherFolders() {
    ClusterClient client = new ClusterClient(folder);
    return inService()
        .filter(node -> folder.holdsNode(node) && pid(node).isEmpty())
        .parallel()
        .filter(node -> answers(client, node) && pid(node).isEmpty())
        .boxed()
        .toList();
  }

  private static boolean answers(ClusterClient client, int node) {
    try {
      return client.documentOf(node, "node").has("node");
    } catch (RefusedException e) {
      return true;
    } catch (IOException e) {
      return false;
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

  /** Another node's process runs it. */
  private boolean isStandIn(int node) {
    return folder.latestPlacement().nodes().get(node).isStandIn();
  }

  /** Whether a take-over has left it behind, with data that may hold what its mirror lacked. */
  private boolean mayHandOver(int node) {
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    if (!folder.holdsNode(node)
        || nodes.stream().noneMatch(other -> other.standsInFor().equals(nodes.get(node).name()))) {
      return false;
    }
    NodeFolder own = folder.node(node);
    return Files.isDirectory(own.data())
        && !own.latestPlacement().nodes().get(own.index()).isRevoked();
  }

  private IntStream inService() {
    List<Placement.Node> nodes = folder.latestPlacement().nodes();
    return IntStream.range(0, nodes.size()).filter(node -> !nodes.get(node).isRevoked());
  }

  /** Stops every node whose folder is here, and returns when they are gone. */
  public void down() {
    indexes().filter(folder::holdsNode).parallel().forEach(node -> node(node).stop(false));
  }

  /**
   * Starts the node if it is down, but only if it belongs on this machine. Returns whether it does.
   */
  public static boolean launchIfLocal(NodeFolder node) {
    boolean isLocal = isThisMachine(node.latestPlacement().nodes().get(node.index()).host());
    if (isLocal) {
      new LocalNode(node).start();
    }
    return isLocal;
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
