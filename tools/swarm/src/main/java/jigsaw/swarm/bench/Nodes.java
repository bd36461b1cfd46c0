package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.client.ClusterFolder;
import jigsaw.local.LocalCluster;
import jigsaw.swarm.bench.machine.Folders;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.Processes;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.wire.Placement;

/** The benchmark's own node processes, on this machine. */
final class Nodes implements Testbed {
  private final LocalCluster cluster;
  private final BenchOptions options;
  private final FaultInjector faultInjector;
  private final Set<Integer> destroyed = ConcurrentHashMap.newKeySet();

  Nodes(LocalCluster cluster, BenchOptions options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    faultInjector = new FaultInjector(this, options, progress);
  }

  @Override
  public ClusterFolder folder() {
    return cluster.folder();
  }

  @Override
  public void up() throws IOException, InterruptedException {
    faultInjector.prepare(options.faults());
    for (int node = 0; node < options.nodes(); node++) {
      List<String> lines = new ArrayList<>(options.jvmOptions());
      if (!options.nodeCpus().isEmpty()) {
        lines.addFirst(
            "-XX:ActiveProcessorCount=" + Processes.cpuCount(options.nodeCpus().get(node)));
      }
      Files.write(cluster.folder().node(node).jvmOptions(), lines, StandardOpenOption.APPEND);
    }
    cluster.up();
    for (int node = 0; node < options.nodes(); node++) {
      pin(node);
    }
  }

  @Override
  public Usage measure(long fromMs, long toMs) throws InterruptedException {
    return Usage.measure(cluster, fromMs, toMs);
  }

  @Override
  public Faults faults() {
    return faultInjector.record();
  }

  @Override
  public List<String> crashed() {
    // A node that has been drained is revoked, and then stops as it should.
    List<Placement.Node> placed = cluster.folder().latestNodes();
    return IntStream.range(0, options.nodes())
        .filter(node -> !destroyed.contains(node) && cluster.pid(node).isEmpty())
        .filter(node -> !placed.get(node).isRevoked())
        .mapToObj(node -> cluster.folder().node(node).name() + " stopped by itself")
        .toList();
  }

  @Override
  public long finish() {
    cluster.down();
    faultInjector.close();
    return IntStream.range(0, options.nodes())
        .filter(node -> !destroyed.contains(node))
        .mapToLong(node -> Folders.bytes(cluster.folder().node(node).data()))
        .sum();
  }

  @Override
  public void undergo(NodeFault fault, long liveFromMs, Operator operator)
      throws IOException, InterruptedException {
    faultInjector.inflict(fault, liveFromMs, operator);
  }

  void kill(int node) {
    cluster.kill(node);
  }

  void destroy(int node) {
    destroyed.add(node);
    cluster.kill(node);
    Folders.delete(cluster.folder().node(node).data());
  }

  /**
   * Starts the node if it is down. A process gets the cores of the thread that starts it. Were it
   * pinned only afterwards, it would spend its first second on the agents' cores.
   */
  void start(int node) throws IOException, InterruptedException {
    if (options.nodeCpus().isEmpty()) {
      cluster.start(node);
      return;
    }
    long thread = Processes.currentThread();
    String own = Processes.status(thread, "Cpus_allowed_list");
    Processes.pinThread(thread, options.nodeCpus().get(node));
    try {
      cluster.start(node);
    } finally {
      Processes.pinThread(thread, own);
    }
  }

  void signal(int node, String signal) throws IOException, InterruptedException {
    Processes.signal(pid(node), signal);
  }

  private void pin(int node) throws IOException, InterruptedException {
    if (!options.nodeCpus().isEmpty()) {
      Processes.pin(pid(node), options.nodeCpus().get(node));
    }
  }

  private long pid(int node) throws IOException {
    return cluster
        .pid(node)
        .orElseThrow(() -> new IOException("n" + (node + 1) + " is not running"));
  }
}
