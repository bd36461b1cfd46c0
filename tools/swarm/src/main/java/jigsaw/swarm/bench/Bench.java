package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.core.spec.Mission;
import jigsaw.local.Layout;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.Folders;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.Processes;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.Planted;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;
import jigsaw.wire.Placement;

/**
 * Plays a workload open-loop into a fresh cluster of node processes, and judges what came of it.
 */
public final class Bench {
  private static final long COUNT_AHEAD_MS = 2000;
  private static final long POLL_EVERY_MS = 500;

  /** Agents that are not all acknowledged this long after the end never will be. */
  private static final long OVERRUN_MS = 120_000;

  private static final long BACK_DATED_SAMPLE_MS = 20_000;

  private final BenchOptions options;
  private final Consumer<String> progress;
  private final Workload workload;
  private final Scenario scenario;
  private final Path acks;
  private final Testbed nodes;
  private final List<FaultEvent> bulkSpans = new CopyOnWriteArrayList<>();
  private final List<String> bulkProblems = new CopyOnWriteArrayList<>();

  private record Played(PlayReport report, Usage usage, NodeCounters beforeLive) {}

  private Bench(
      BenchOptions options, long leadMs, ScratchCluster scratch, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
    BenchOptions.Remote remote = options.remote();
    workload =
        remote != null
            ? options.workload()
            : options.backDated()
                ? options.workload().endedBy(System.currentTimeMillis())
                : options.workload().withLiveFromMs(System.currentTimeMillis() + leadMs);
    scenario = new Scenario(workload);
    acks = scratch.folder().resolve("acks.jsonl");
    if (remote == null) {
      scenario.writeMission(scratch.folder().resolve("mission"));
    }
    nodes = remote != null ? RemoteNodes.join(remote, scenario, progress) : create(scratch);
  }

  public static BenchResult run(BenchOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (ScratchCluster scratch = new ScratchCluster(options.keptFolder())) {
      for (long leadMs = options.leadMs(); ; leadMs = Math.max(2 * leadMs, 10_000)) {
        Bench bench = new Bench(options, leadMs, scratch, progress);
        bench.nodes.up();
        long leftMs = bench.workload.liveFromMs() - System.currentTimeMillis();
        if (options.remote() != null
            || options.backDated()
            || leftMs >= options.leadMs() / (options.quick() ? 2 : 3)) {
          return bench.run();
        }
        // Nothing has been played yet, and agents that start late would spoil every wait.
        progress.accept("the nodes used up the lead; starting over with more");
        bench.nodes.finish();
        Folders.delete(bench.nodes.folder().path());
      }
    }
  }

  private Testbed create(ScratchCluster scratch) {
    progress.accept("starting " + options.nodes() + " nodes in " + scratch.folder());
    Mission mission = scenario.mission();
    if (options.regional()) {
      return new Nodes(scratch.createRegions(mission, options.basePort()), options, progress);
    }
    Placement even =
        Layout.local(mission, options.nodes(), options.basePort(), Layout.DEFAULT_STRIPES);
    Placement placement =
        options.faults().stream()
            .filter(fault -> fault.kind() == NodeFault.Kind.REGION)
            .map(fault -> RegionCut.place(mission, even, fault.nodes()))
            .findFirst()
            .orElse(even);
    return new Nodes(scratch.create(mission, placement), options, progress);
  }

  private BenchResult run() throws IOException, InterruptedException {
    Mission mission = scenario.mission();
    try (Operator operator =
        nodes.folder().spansRegions()
            ? new Operator(mission, nodes.folder())
            : new Operator(mission, new ClusterClient(nodes.folder()))) {
      long self = ProcessHandle.current().pid();
      String allCpus = Processes.status(self, "Cpus_allowed_list");
      if (!options.swarmCpus().isEmpty()) {
        Processes.pin(self, options.swarmCpus());
      }
      List<String> problems = new ArrayList<>();
      Played played = options.console() ? playWatched(operator, problems) : play(operator);
      if (!options.swarmCpus().isEmpty()) {
        Processes.pin(self, allCpus);
      }
      problems.addAll(nodes.crashed());
      problems.addAll(bulkProblems);
      Testbed.Faults faults = nodes.faults();
      problems.addAll(faults.problems());
      problems.addAll(played.report.problems());
      NodeCounters counters = faults.ofTheDead().then(NodeCounters.read(operator.client()));
      ReportedBytes reported = ReportedBytes.between(played.beforeLive, counters);
      progress.accept(
          "into the mission tier with the lead-in, "
              + ReportedBytes.between(NodeCounters.NONE, counters).byKind());
      progress.accept("into the mission tier after it, " + reported.byKind());
      RunAnalysis runAnalysis =
          RunAnalysis.hold(scenario, operator, nodes.folder(), acks, faults, options, progress);
      problems.addAll(runAnalysis.problems());
      operator.close();
      return new BenchResult(
          workload,
          mission,
          scenario.outages(),
          Stream.concat(faults.moments().stream(), bulkSpans.stream()).toList(),
          played.report,
          played.usage,
          nodes.finish(),
          reported.share(),
          Churn.of(played.beforeLive, counters, played.report.events()),
          runAnalysis.judgement(),
          runAnalysis.ingestRates(),
          problems);
    }
  }

  private Played playWatched(Operator operator, List<String> problems)
      throws IOException, InterruptedException {
    try (Watchers watchers = new Watchers(nodes.folder(), workload.liveFromMs())) {
      Played played = play(operator);
      progress.accept(watchers.describe());
      problems.addAll(watchers.problems());
      return played;
    }
  }

  private Played play(Operator operator) throws IOException, InterruptedException {
    long startsInMs = workload.liveFromMs() - System.currentTimeMillis();
    progress.accept(
        options.backDated()
            ? "playing the back-dated trace"
            : "connecting %d agents; the live part starts in %d s and lasts %d s"
                .formatted(workload.agents(), startsInMs / 1000, workload.durationMs() / 1000));
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      SwarmOptions swarm = new SwarmOptions(options.processes(), acks, progress);
      Future<PlayReport> report =
          threads.submit(
              () ->
                  options.onlyReads()
                      ? PlayReport.NONE
                      : Swarm.play(nodes.folder(), workload, swarm));
      long measuredFromMs =
          options.backDated() ? System.currentTimeMillis() : workload.liveFromMs();
      Future<Usage> usage =
          threads.submit(
              () ->
                  nodes.measure(
                      measuredFromMs,
                      Math.max(workload.endsMs(), measuredFromMs + BACK_DATED_SAMPLE_MS)));
      Future<NodeCounters> beforeLive = threads.submit(() -> countersBeforeLive(operator));
      List<Future<Boolean>> jobs = new ArrayList<>(List.of(threads.submit(() -> poll(operator))));
      for (NodeFault fault : options.faults()) {
        jobs.add(
            threads.submit(
                () -> {
                  nodes.undergo(fault, workload.liveFromMs(), operator);
                  return true;
                }));
      }
      for (BulkWork work : options.bulkWork()) {
        jobs.add(
            threads.submit(
                () ->
                    bulkSpans.add(
                        work.run(
                            nodes.folder().path(),
                            workload.liveFromMs(),
                            progress,
                            bulkProblems::add))));
      }
      Played played = new Played(await(report), await(usage), await(beforeLive));
      for (Future<Boolean> job : jobs) {
        await(job);
      }
      return played;
    } finally {
      threads.shutdownNow();
    }
  }

  private NodeCounters countersBeforeLive(Operator operator) throws InterruptedException {
    if (options.backDated()) {
      return NodeCounters.NONE;
    }
    Clock.sleepUntil(workload.liveFromMs() - COUNT_AHEAD_MS);
    return NodeCounters.read(operator.client());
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

  private <T> T await(Future<T> task) throws IOException, InterruptedException {
    long overrunMs =
        OVERRUN_MS + (options.overload() || options.backDated() ? 5 * workload.durationMs() : 0);
    try {
      return task.get(
          workload.endsMs() + overrunMs - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new UnreachableException(
          "The run is not over "
              + overrunMs / 1000
              + " s after its end. "
              + String.join("; ", nodes.crashed()),
          e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(e.getCause());
    }
  }
}
