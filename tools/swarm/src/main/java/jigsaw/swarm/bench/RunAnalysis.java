package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import jigsaw.client.ClusterFolder;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.EvidenceAudit;
import jigsaw.judge.Judge;
import jigsaw.judge.Judgement;
import jigsaw.judge.Lapses;
import jigsaw.judge.Run;
import jigsaw.judge.Timing;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.Portion;

/**
 * What a finished run is found to have done.
 *
 * @param problems failures of progress, which the judge does not look for
 */
record RunAnalysis(Judgement judgement, IngestRates ingestRates, List<String> problems) {
  private static final long STARVED_MS = 10_000;
  private static final int MOST_FALSE_CLEARS_SHOWN = 10;

  /** Reads back all verdicts and evidence, and compares them with the scenario. */
  static RunAnalysis hold(
      Scenario scenario,
      Operator operator,
      ClusterFolder cluster,
      Path acks,
      Testbed.Faults faults,
      BenchOptions options,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload = scenario.workload();
    progress.accept("reading the final verdicts");
    List<Verdict> finals = operator.finalVerdicts(scenario.neverHeard(), options.overload());
    progress.accept("reading the feed again");
    List<List<Run.Seen>> feeds = operator.feeds(progress);
    List<String> problems =
        new ArrayList<>(options.regainsCopies() ? operator.awaitFullCopies() : List.of());
    // Its threads would go on calling nodes that are no longer needed.
    operator.close();
    progress.accept("working out the truth");
    Truth truth = Truth.of(scenario, Portion.WHOLE);
    IngestRates ingestRates = new IngestRates(workload, scenario.outages(), truth.trace());
    Lapses lapses = new Lapses(faults.lapses());
    Arrivals overLinks = truth.links().latest();
    EvidenceAudit audit =
        options.onlyReads()
            ? null
            : StoredEvidence.audit(
                truth,
                options::readsBack,
                acks,
                (agent, first, last, atMs) -> {
                  ingestRates.acknowledged(agent, first, last, atMs);
                  lapses.acknowledged(agent, first, last, atMs);
                  lapses
                      .backlogs()
                      .acknowledged(
                          truth.trace(), overLinks, new EventRange(agent, first, last), atMs);
                },
                cluster,
                progress);
    // Ingest rates is counted over the live part, which a back-dated run lacks.
    if (audit != null
        && !options.backDated()
        && faults.lapses().isEmpty()
        && ingestRates.longestStarvedMs() > STARVED_MS) {
      problems.add("a squad got no acknowledgement for " + ingestRates.longestStarvedMs() + " ms");
    }

    if (workload.preset().hasFieldFaults()) {
      problems.addAll(falseClears(scenario, finals, progress));
    }
    progress.accept("judging");
    Arrivals earliest = truth.links().earliest();
    Arrivals latest = overLinks;
    for (RegionCut cut : faults.regionCuts()) {
      earliest = cut.earliest(earliest);
      latest = cut.latest(latest);
      if (!cut.leftOtherPlacesAlone(feeds.getFirst())) {
        problems.add("while the region was cut off, a rule had no Clear anywhere");
      }
    }
    Run run =
        new Run(
            earliest,
            latest,
            options.backDated() ? Mission.NO_END : workload.liveFromMs(),
            options.overload() ? Long.MAX_VALUE : Run.PROMISED_WAIT_MS,
            feeds,
            operator.polls(),
            finals,
            lapses);
    Oracle oracle = new Oracle(truth.trace());
    Judgement judgement =
        audit == null ? Judge.judgeVerdicts(oracle, run) : Judge.judge(oracle, run, audit);
    if (options.regional()
        && options.faults().stream()
            .allMatch(one -> !one.suspendsPromptness() || one.kind().takesARegion())) {
      lateWithinARegion(judgement.timing(), run.deadlineMs(), scenario.mission(), options.faults())
          .ifPresent(wait -> problems.add("a Violation within a region came late: " + wait));
    }
    return new RunAnalysis(judgement, ingestRates, problems);
  }

  /**
   * The judge lets every Violation be late while a region is cut off or lost. But promise 6 allows
   * that only at borders, and in the lost region itself.
   */
  private static Optional<Timing.Wait> lateWithinARegion(
      Timing timing, long deadlineMs, Mission mission, List<NodeFault> faults) {
    PlaceHomes homes = new PlaceHomes(mission);
    List<String> regions = MissionSplit.regionsOf(mission);
    List<String> lost =
        faults.stream()
            .filter(fault -> fault.kind() == NodeFault.Kind.LOSE)
            .map(fault -> regions.get(BenchOptions.regionOf(fault.nodes().getFirst())))
            .toList();
    return timing.waits().stream()
        .filter(wait -> wait.kind() == Timing.Kind.LIVE && wait.owedMs() > (double) deadlineMs)
        .filter(wait -> !homes.isAtBorder(wait))
        .filter(wait -> !lost.contains(homes.of(wait.rule(), wait.place())))
        .findFirst();
  }

  private static List<String> falseClears(
      Scenario scenario, List<Verdict> finals, Consumer<String> progress) {
    Mission mission = scenario.mission();
    TruthCheck check =
        TruthCheck.of(mission, mission.tolerance().clockMs(), scenario.trueBreaches(), finals);
    progress.accept("the windows that the robots really broke ended as " + check.answers());
    return check.falseClears().stream().limit(MOST_FALSE_CLEARS_SHOWN).toList();
  }
}
