package jigsaw.swarm.bench;

import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.judge.Judgement;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.Outage;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;

/**
 * All that one run measured.
 *
 * @param reportedShare bytes into the mission tier for each byte from agents
 * @param problems what went wrong apart from the judge's findings
 */
public record BenchResult(
    Workload workload,
    Mission mission,
    List<Outage> outages,
    List<FaultEvent> moments,
    PlayReport play,
    Usage usage,
    long diskBytes,
    double reportedShare,
    Churn churn,
    Judgement judgement,
    IngestRates ingestRates,
    List<String> problems) {

  public boolean passed() {
    return judgement.findings().passed() && problems.isEmpty();
  }
}
