package jigsaw.swarm.bench;

import java.nio.file.Path;
import java.util.List;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.files.text.InputException;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;

/**
 * How to run a benchmark.
 *
 * @param workload its start is replaced by one that lies {@code leadMs} or a little more ahead
 * @param basePort 0 picks free ports
 * @param processes for the agents; 0 is the player's default
 * @param peerDelayMs one way, between each two nodes
 * @param quick only a sample of the agents' stored events is read back
 * @param overload the load is meant to be beyond the cluster, so promise 4 does not apply
 * @param console a console is open on each node, and a webhook takes every alert
 * @param nodeCpus a list of cores for each node, as taskset takes it, or none
 * @param swarmCpus the cores for the agents and the reader, or empty
 */
public record BenchOptions(
    Workload workload,
    long leadMs,
    int nodes,
    int basePort,
    int processes,
    List<NodeFault> faults,
    List<BulkWork> bulkWork,
    int peerDelayMs,
    boolean quick,
    boolean overload,
    boolean console,
    List<String> jvmOptions,
    List<String> nodeCpus,
    String swarmCpus,
    @Nullable Path keptFolder,
    @Nullable Remote remote) {

  /**
   * A cluster that already runs the workload's mission, whose start then stays as it is.
   *
   * @param faultLog where others note the faults that they inflict
   * @param playedElsewhere whether {@link LoadMachine}s play the agents and audit their evidence
   */
  public record Remote(Path cluster, @Nullable Path faultLog, boolean playedElsewhere) {}

  public BenchOptions {
    for (NodeFault fault : faults) {
      if (fault.nodes().stream().anyMatch(node -> node >= nodes)
          || fault.afterMs() + fault.lastsMs() > workload.durationMs()) {
        throw new InputException(
            "--fault", 0, fault.label() + " must name one of the nodes and end within the run");
      }
      if (fault.kind() == NodeFault.Kind.REGION
          && (nodes < 6 || !fault.nodes().equals(List.of(nodes - 3, nodes - 2, nodes - 1)))) {
        throw new InputException("--fault", 0, "region takes the last three of six or more nodes");
      }
      if (fault.kind().takesARegion() && !workload.preset().isRegional()) {
        throw new InputException("--fault", 0, fault.kind().label() + " needs --preset regions");
      }
      if (remote != null
          && (fault.kind() == NodeFault.Kind.REGION
              || fault.kind() == NodeFault.Kind.STALLED_READER)) {
        throw new InputException(
            "--fault", 0, fault.kind().label() + " needs the benchmark's own nodes");
      }
      if (fault.kind() == NodeFault.Kind.DEAD && nodes - fault.nodes().size() < 3) {
        throw new InputException("--fault", 0, "dead needs a spare; give more --nodes");
      }
    }
    if (remote != null
        && (console || peerDelayMs > 0 || !(jvmOptions.isEmpty() && nodeCpus.isEmpty()))) {
      throw new InputException(
          "--cluster",
          0,
          "--console, --node-round-trip, --jvm-option and --node-cpus need the benchmark's own nodes");
    }
    if (!nodeCpus.isEmpty() && nodeCpus.size() != nodes) {
      throw new InputException(
          "--node-cpus", 0, "give one list of cores for each of the " + nodes + " nodes");
    }
  }

  /** Whether each region has three nodes of its own. */
  boolean regional() {
    return workload.preset().isRegional();
  }

  static int regionOf(int node) {
    return node / PlacementPlanner.MIN_NODES;
  }

  /** One way. Regions are 40 to 80 ms apart, by round trip. */
  int delayMs(int node, int other) {
    int one = regionOf(node);
    int two = regionOf(other);
    return regional() && one != two ? 20 + 5 * ((one + two) % 5) : peerDelayMs;
  }

  /** A region has no spare, so one that loses a machine stays short of copies. */
  boolean regainsCopies() {
    return !regional() || faults.stream().noneMatch(fault -> fault.kind() == NodeFault.Kind.DEAD);
  }

  /** Whether the stored events of a machine's agent of that rank are read back. */
  boolean readsBack(int rank) {
    return !quick || rank % 20 == 0;
  }

  boolean onlyReads() {
    return remote != null && remote.playedElsewhere;
  }

  /** Whether the mission has ended before it is played, so that it has verdicts but no waits. */
  boolean backDated() {
    return workload.preset() == Preset.LONG;
  }
}
