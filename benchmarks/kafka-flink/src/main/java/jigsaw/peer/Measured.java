package jigsaw.peer;

import java.util.List;
import jigsaw.judge.Run;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.Scenario;

/**
 * All that one run of the peer measured.
 *
 * @param memoryBytes of the three brokers and Flink together
 * @param problems what went wrong apart from the judge's findings
 */
record Measured(
    Scenario scenario,
    List<Run.Seen> feed,
    List<FaultEvent> moments,
    Usage usage,
    long memoryBytes,
    long diskBytes,
    double generatorLateP99Ms,
    List<String> problems) {}
