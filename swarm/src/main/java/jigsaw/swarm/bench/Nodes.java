package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.client.ClusterFolder;
import jigsaw.client.LocalCluster;
import jigsaw.client.NodeFolder;
import jigsaw.judge.Run;

/** The benchmark's node processes: it starts and pins them, and inflicts faults on them. */
final class Nodes implements Testbed {
  private final LocalCluster cluster;
  private final BenchOptions options;
  private final Consumer<String> progress;
  private final List<Moment> moments = new CopyOnWriteArrayList<>();

  Nodes(LocalCluster cluster, BenchOptions options, Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
  }

  @Override
  public ClusterFolder folder() {
    return cluster.folder();
  }

  @Override
  public Usage measure(long fromMs, long toMs) throws InterruptedException {
    return Usage.measure(cluster, fromMs, toMs);
  }

  @Override
  public List<Run.Lapse> lapses() {
    return List.of();
  }

  @Override
  public void up() throws IOException, InterruptedException {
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

  /** Waits for the fault's time, inflicts it, and returns once it is undone. */
  void inflict(NodeFault fault, long liveFromMs) throws IOException, InterruptedException {
    int node = fault.node();
    NodeFolder folder = cluster.folder().node(node);
    Path oldCopy = folder.data().resolveSibling("old-data");
    Clock.sleepUntil(liveFromMs + fault.afterMs());
    note(fault.label());
    if (fault.kind() == NodeFault.Kind.PAUSE) {
      Processes.signal(pid(node), "STOP");
    } else {
      cluster.kill(node);
    }
    if (fault.kind() == NodeFault.Kind.EMPTY) {
      Folders.delete(folder.data());
    } else if (fault.kind() == NodeFault.Kind.OLD) {
      Folders.copy(folder.data(), oldCopy);
      start(node);
    }
    Clock.sleepUntil(liveFromMs + fault.afterMs() + fault.lastsMs());
    note(folder.name() + " returns");
    if (fault.kind() == NodeFault.Kind.OLD) {
      cluster.kill(node);
      Folders.delete(folder.data());
      Files.move(oldCopy, folder.data());
    }
    if (fault.kind() == NodeFault.Kind.PAUSE) {
      Processes.signal(pid(node), "CONT");
    } else {
      start(node);
    }
  }

  @Override
  public List<Moment> moments() {
    return List.copyOf(moments);
  }

  /** The nodes that are down although no fault holds them down. */
  @Override
  public List<String> problems() {
    return IntStream.range(0, options.nodes())
        .filter(node -> cluster.pid(node).isEmpty())
        .mapToObj(node -> cluster.folder().node(node).name() + " stopped by itself")
        .toList();
  }

  @Override
  public long finish() {
    cluster.down();
    return IntStream.range(0, options.nodes())
        .mapToLong(node -> Folders.bytes(cluster.folder().node(node).data()))
        .sum();
  }

  private void start(int node) throws IOException, InterruptedException {
    cluster.start(node);
    pin(node);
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

  private void note(String what) {
    moments.add(new Moment(what, System.currentTimeMillis()));
    progress.accept(what);
  }
}
