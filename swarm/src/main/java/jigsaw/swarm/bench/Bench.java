package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.AckLine;
import jigsaw.files.InputException;
import jigsaw.files.TraceSource;
import jigsaw.judge.EvidenceAudit;
import jigsaw.judge.Judge;
import jigsaw.judge.Judgement;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.generate.Planted;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.Workload;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;

/**
 * Plays a workload open-loop into a fresh cluster of node processes, and judges what came of it.
 */
public final class Bench {
  private static final long POLL_EVERY_MS = 500;

  /** Agents that are not all acknowledged this long after the end never will be. */
  private static final long OVERRUN_MS = 120_000;

  private final BenchOptions options;
  private final Consumer<String> progress;
  private final Workload workload;
  private final Scenario scenario;
  private final Path acks;
  private final Testbed nodes;
  private final List<Callable<Boolean>> faults = new ArrayList<>();

  private record Played(PlayReport report, Usage usage) {}

  private Bench(BenchOptions options, ScratchCluster scratch, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
    BenchOptions.Remote remote = options.remote();
    workload =
        remote != null
            ? options.workload()
            : options.workload().withLiveFromMs(System.currentTimeMillis() + options.leadMs());
    scenario = new Scenario(workload);
    acks = scratch.folder().resolve("acks.jsonl");
    scenario.writeMission(scratch.folder().resolve("mission"));
    nodes = remote != null ? join(remote) : create(scratch);
  }

  public static BenchResult run(BenchOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (ScratchCluster scratch = new ScratchCluster(options.keptFolder())) {
      return new Bench(options, scratch, progress).run();
    }
  }

  private Testbed create(ScratchCluster scratch) {
    progress.accept("starting " + options.nodes() + " nodes in " + scratch.folder());
    Nodes local =
        new Nodes(
            scratch.create(scenario.mission(), options.nodes(), options.basePort()),
            options,
            progress);
    for (NodeFault fault : options.faults()) {
      faults.add(
          () -> {
            local.inflict(fault, workload.liveFromMs());
            return true;
          });
    }
    return local;
  }

  private Testbed join(BenchOptions.Remote remote) {
    ClusterFolder folder = ClusterFolder.open(remote.cluster());
    if (!folder.runs(scenario.mission())) {
      throw new InputException(
          remote.cluster().toString(), 0, "the cluster does not run this workload's mission");
    }
    if (workload.liveFromMs() < System.currentTimeMillis()) {
      throw new InputException("--workload", 0, "its start has passed; generate a later one");
    }
    progress.accept("waiting for the nodes of " + remote.cluster());
    return new RemoteNodes(folder, remote.faultLog());
  }

  private BenchResult run() throws IOException, InterruptedException {
    nodes.up();
    Mission mission = scenario.mission();
    try (Operator operator = new Operator(mission, new ClusterClient(nodes.folder()))) {
      long self = ProcessHandle.current().pid();
      String allCpus = Processes.status(self, "Cpus_allowed_list");
      if (!options.swarmCpus().isEmpty()) {
        Processes.pin(self, options.swarmCpus());
      }
      Played played = play(operator);
      if (!options.swarmCpus().isEmpty()) {
        Processes.pin(self, allCpus);
      }
      List<String> problems = new ArrayList<>(nodes.problems());
      problems.addAll(played.report.problems());
      double reportedShare =
          operator.counter("bytes_to_mission_tier") / operator.counter("bytes_from_agents");
      Judgement judgement = judge(operator);
      operator.close();
      return new BenchResult(
          workload,
          mission,
          scenario.outages(),
          nodes.moments(),
          played.report,
          played.usage,
          nodes.finish(),
          reportedShare,
          judgement,
          problems);
    }
  }

  private Played play(Operator operator) throws IOException, InterruptedException {
    long startsInMs = workload.liveFromMs() - System.currentTimeMillis();
    progress.accept(
        "connecting %d agents; the live part starts in %d s and lasts %d s"
            .formatted(workload.agents(), startsInMs / 1000, workload.durationMs() / 1000));
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      Future<PlayReport> report =
          threads.submit(
              () ->
                  Swarm.play(
                      nodes.folder(),
                      workload,
                      new SwarmOptions(options.processes(), acks, progress)));
      Future<Usage> usage =
          threads.submit(() -> nodes.measure(workload.liveFromMs(), workload.endsMs()));
      List<Future<Boolean>> chores = new ArrayList<>(List.of(threads.submit(() -> poll(operator))));
      faults.forEach(fault -> chores.add(threads.submit(fault)));
      Played played = new Played(await(report), await(usage));
      for (Future<Boolean> chore : chores) {
        await(chore);
      }
      return played;
    } finally {
      threads.shutdownNow();
    }
  }

  /** Polls the place of the latest planted task, where an older state would most likely show. */
  private boolean poll(Operator operator) throws InterruptedException {
    for (long atMs = workload.liveFromMs(); atMs < workload.endsMs(); atMs += POLL_EVERY_MS) {
      Clock.sleepUntil(atMs);
      scenario.planted().stream()
          .filter(task -> task.atMs() <= System.currentTimeMillis())
          .max(Comparator.comparingLong(Planted::atMs))
          .ifPresent(task -> operator.poll(task.rule(), task.place()));
      atMs = Math.max(atMs, System.currentTimeMillis() - POLL_EVERY_MS);
    }
    return true;
  }

  private Judgement judge(Operator operator) throws IOException, InterruptedException {
    progress.accept("reading the final verdicts");
    List<Verdict> finals = operator.finalVerdicts();
    List<List<Run.Seen>> feeds = operator.feeds();
    progress.accept("working out the truth");
    int parts = Math.min(8, Runtime.getRuntime().availableProcessors());
    Truth truth =
        Truth.read(
            scenario.mission(),
            IntStream.range(0, parts)
                .<Supplier<TraceSource>>mapToObj(
                    part -> () -> scenario.trace(agent -> agent % parts == part))
                .toList());
    Oracle oracle = new Oracle(truth.trace());
    progress.accept("reading back %,d stored events".formatted(truth.trace().eventCount()));
    EvidenceAudit audit = new EvidenceAudit(truth.trace(), truth.links().earliest());
    Roster roster = new Roster(scenario.mission());
    try (Stream<String> lines = Files.lines(acks)) {
      lines
          .parallel()
          .map(AckLine::parse)
          .forEach(
              ack ->
                  audit.acknowledged(
                      roster.agentNamed(ack.agent()), ack.first(), ack.last(), ack.atMs()));
    }
    operator.audit(audit);
    progress.accept("judging");
    Run run =
        new Run(
            truth.links().earliest(),
            truth.links().latest(),
            workload.liveFromMs(),
            Run.PROMISED_WAIT_MS,
            feeds,
            operator.polls(),
            finals,
            nodes.lapses());
    return Judge.judge(oracle, run, audit);
  }

  private <T> T await(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get(
          workload.endsMs() + OVERRUN_MS - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new UnreachableException(
          "The run is not over "
              + OVERRUN_MS / 1000
              + " s after its end. "
              + String.join("; ", nodes.problems()),
          e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(e.getCause());
    }
  }
}
