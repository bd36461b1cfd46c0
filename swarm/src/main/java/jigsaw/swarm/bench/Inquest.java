package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.AckLine;
import jigsaw.files.TraceSource;
import jigsaw.judge.EvidenceAudit;
import jigsaw.judge.Judge;
import jigsaw.judge.Judgement;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.Workload;

/**
 * What a finished run is found to have done.
 *
 * @param problems failures of progress, which the judge does not look for
 */
record Inquest(Judgement judgement, Uptake uptake, List<String> problems) {
  private static final long STARVED_MS = 10_000;

  /** Reads back all verdicts and evidence, and compares them with the scenario. */
  static Inquest hold(
      Scenario scenario,
      Operator operator,
      Path acks,
      Testbed.Faults faults,
      boolean overload,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload = scenario.workload();
    progress.accept("reading the final verdicts");
    List<Verdict> finals = operator.finalVerdicts();
    List<List<Run.Seen>> feeds = operator.feeds();
    List<String> problems = new ArrayList<>(operator.awaitFullCopies());
    progress.accept("working out the truth");
    Truth truth = truthOf(scenario);
    progress.accept("reading back %,d stored events".formatted(truth.trace().eventCount()));
    EvidenceAudit audit = new EvidenceAudit(truth.trace(), truth.links().earliest());
    Uptake uptake = new Uptake(workload, scenario.outages(), truth.trace());
    Roster roster = new Roster(scenario.mission());
    try (Stream<String> lines = Files.lines(acks)) {
      lines
          .parallel()
          .map(AckLine::parse)
          .forEach(
              ack -> {
                int agent = roster.agentNamed(ack.agent());
                audit.acknowledged(agent, ack.first(), ack.last(), ack.atMs());
                uptake.acknowledged(agent, ack.first(), ack.last(), ack.atMs());
              });
    }
    operator.audit(audit);
    if (faults.lapses().isEmpty() && uptake.longestStarvedMs() > STARVED_MS) {
      problems.add("a squad got no acknowledgement for " + uptake.longestStarvedMs() + " ms");
    }

    progress.accept("judging");
    Arrivals earliest = truth.links().earliest();
    Arrivals latest = truth.links().latest();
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
            workload.liveFromMs(),
            overload ? Long.MAX_VALUE : Run.PROMISED_WAIT_MS,
            feeds,
            operator.polls(),
            finals,
            faults.lapses());
    return new Inquest(Judge.judge(new Oracle(truth.trace()), run, audit), uptake, problems);
  }

  private static Truth truthOf(Scenario scenario) {
    int parts = Math.min(8, Runtime.getRuntime().availableProcessors());
    return Truth.read(
        scenario.mission(),
        IntStream.range(0, parts)
            .<Supplier<TraceSource>>mapToObj(
                part -> () -> scenario.trace(agent -> agent % parts == part))
            .toList());
  }
}
