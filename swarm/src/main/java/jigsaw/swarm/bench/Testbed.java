package jigsaw.swarm.bench;

import java.io.IOException;
import java.util.List;
import jigsaw.client.ClusterFolder;
import jigsaw.judge.Run;

/** The cluster that a benchmark plays into, and what befalls it meanwhile. */
interface Testbed {
  ClusterFolder folder();

  /** Returns once every node serves. */
  void up() throws IOException, InterruptedException;

  /** Blocks until the span is over. */
  Usage measure(long fromMs, long toMs) throws InterruptedException;

  /** What was done to the cluster. Asked after the run. */
  List<Moment> moments();

  /** The spans in which those faults suspend promise 4. */
  List<Run.Lapse> lapses();

  /** What went wrong that the judge cannot see. */
  List<String> problems();

  /** Stops what {@link #up} started, and returns the size of all nodes' data, or -1 if unknown. */
  long finish();
}
