package jigsaw.swarm.bench;

import java.io.IOException;
import java.util.List;
import jigsaw.client.ClusterFolder;
import jigsaw.judge.Run;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.Usage;

/** The cluster that a benchmark plays into, and what befalls it meanwhile. */
interface Testbed {
  /**
   * What was done to the cluster.
   *
   * @param lapses the spans in which that suspends promise 4
   * @param problems what was seen to go wrong meanwhile
   * @param ofTheDead the last counters of the nodes that were killed
   */
  record Faults(
      List<FaultEvent> moments,
      List<Run.Lapse> lapses,
      List<RegionCut> regionCuts,
      List<String> problems,
      NodeCounters ofTheDead) {}

  ClusterFolder folder();

  /** Returns once every node serves. */
  void up() throws IOException, InterruptedException;

  /** Blocks until the span is over. */
  Usage measure(long fromMs, long toMs) throws InterruptedException;

  /** Waits for the fault's time, and returns once it is over. */
  void undergo(NodeFault fault, long liveFromMs, Operator operator)
      throws IOException, InterruptedException;

  /** Asked after the run. */
  Faults faults();

  /** A line for each node that is down although no fault holds it down. */
  List<String> crashed();

  /** Stops what {@link #up} started, and returns the size of all nodes' data, or -1 if unknown. */
  long finish();
}
