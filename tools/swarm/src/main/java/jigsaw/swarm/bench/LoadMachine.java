package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.client.ClusterFolder;
import jigsaw.judge.EvidenceAudit;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.Portion;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;

/**
 * Plays one portion of a fleet that is too large for a machine, and audits those agents' evidence.
 * The verdicts depend on all agents, so one reader elsewhere judges them.
 */
public final class LoadMachine {
  /** The audit loads the cluster, so it stays clear of the last window's waits. */
  private static final long AUDIT_AFTER_MS = 10_000;

  /** It has passed if nothing failed. */
  public record Result(PlayReport play, List<String> failures) {}

  private LoadMachine() {}

  public static Result run(BenchOptions options, Portion asked, Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload = options.workload();
    Portion portion = options.regional() ? asked.inLongRuns(workload.agents()) : asked;
    Scenario scenario = new Scenario(workload);
    Testbed nodes = RemoteNodes.join(Objects.requireNonNull(options.remote()), scenario, progress);
    nodes.up();
    ClusterFolder folder = nodes.folder();
    try (ScratchCluster scratch = new ScratchCluster(options.keptFolder())) {
      Path acks = scratch.folder().resolve("acks.jsonl");
      PlayReport play =
          Swarm.play(
              folder, workload, portion, new SwarmOptions(options.processes(), acks, progress));
      Truth truth = Truth.of(scenario, portion);
      Clock.sleepUntil(workload.endsMs() + AUDIT_AFTER_MS);
      EvidenceAudit audit =
          StoredEvidence.audit(
              truth,
              agent -> portion.holds(agent) && options.readsBack(portion.rankOf(agent)),
              acks,
              (_, _, _, _) -> {},
              folder,
              progress);
      List<String> failures = new ArrayList<>(play.problems());
      failures.addAll(audit.finish(truth.links().latest()).lines());
      return new Result(play, failures);
    }
  }
}
