package jigsaw.peer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.verdict.Answer;
import jigsaw.files.trace.TraceSource;
import jigsaw.judge.Fault;
import jigsaw.judge.Judgement;
import jigsaw.judge.Run;
import jigsaw.judge.Timing;
import jigsaw.judge.ViolationJudge;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.bench.Spread;
import jigsaw.swarm.bench.Truth;
import jigsaw.swarm.bench.Waits;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;

/** Judges a run, and gives its figures as {@code jigsaw bench} does, with the headlines last. */
final class PeerReport {
  private final Measured run;
  private final Workload workload;
  private final long events;
  private final Judgement judgement;
  private final Waits waits;

  PeerReport(Measured run) {
    this.run = run;
    Scenario scenario = run.scenario();
    workload = scenario.workload();
    int parts = Math.min(8, Runtime.getRuntime().availableProcessors());
    Truth truth =
        Truth.read(
            scenario.mission(),
            IntStream.range(0, parts)
                .<Supplier<TraceSource>>mapToObj(
                    part -> () -> scenario.trace(agent -> agent % parts == part))
                .toList());
    events = truth.trace().eventCount();
    judgement =
        ViolationJudge.judge(
            new Oracle(truth.trace()),
            new Run(
                truth.links().earliest(),
                truth.links().latest(),
                workload.liveFromMs(),
                Run.PROMISED_WAIT_MS,
                List.of(run.feed()),
                List.of(),
                List.of()));
    waits =
        new Waits(
            scenario.mission().rules(),
            workload.liveFromMs(),
            scenario.outages(),
            run.moments(),
            judgement.timing());
  }

  boolean passed() {
    return judgement.findings().passed() && run.problems().isEmpty();
  }

  List<String> lines(Tuning tuning) {
    List<String> lines = new ArrayList<>();
    lines.add(
        format(
            "Kafka and Flink, %s, seed %d: %,d agents for %d s, %,d events",
            workload.preset().label(),
            workload.seed(),
            workload.agents(),
            workload.durationMs() / 1000,
            events));
    lines.add(tuning.describe());
    lines.add("");
    lines.add(format("%-60s %8s %9s %9s %9s", "waits, ms", "samples", "p50", "p99", "worst"));
    for (Spread spread : waits.all()) {
      if (spread.samples() > 0) {
        lines.add(
            format(
                "%-60s %8d %9.1f %9.1f %9.1f",
                spread.of(), spread.samples(), spread.p50Ms(), spread.p99Ms(), spread.worstMs()));
      }
    }
    lines.add("");
    for (Timing.Wait wait : waits.slowestLive(3)) {
      lines.add(
          format(
              "slowest: %.1f ms for %s, provable %.3f s into the run",
              wait.ms(),
              run.scenario().mission().rules().get(wait.rule()).name(),
              (double) (wait.fromMs() - workload.liveFromMs()) / 1000));
    }
    Stream.concat(run.problems().stream(), judgement.findings().lines().stream())
        .forEach(failure -> lines.add("FAILED: " + failure));
    lines.add("");
    lines.add(
        format(
            "Violations: %d reported, %d missed, %d false, %d later than 5 s",
            judgement.answers().getOrDefault(Answer.VIOLATION, 0L),
            judgement.findings().count(Fault.MISSED_VIOLATION),
            judgement.findings().count(Fault.FALSE_VIOLATION),
            judgement.findings().count(Fault.LATE_VIOLATION)));
    figures()
        .forEach(
            (label, value) ->
                lines.add(
                    format("%-60s %12s", label, value.isNaN() ? "-" : format("%.2f", value))));
    lines.add(
        passed() ? "The judge passed the run." : "The run FAILED, so its figures do not count.");
    return lines;
  }

  private Map<String, Double> figures() {
    double cores = run.usage().clusterCores();
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("CPU of the generator, producers and reader, cores", run.usage().swarmCores());
    figures.put("lateness of the agents' lines, p99, ms", run.generatorLateP99Ms());
    figures.put(
        "disk for each event and copy, bytes",
        (double) run.diskBytes() / (double) events / Brokers.COUNT);
    figures.put(
        "peak memory of the largest process, MiB",
        (double) run.usage().peakMemoryBytes() / (1 << 20));
    figures.put("peak memory of all four processes, MiB", (double) run.memoryBytes() / (1 << 20));
    figures.put(
        "events for each CPU-second of the cluster",
        workload.agents() * workload.eventsPerS() / cores);
    figures.put(
        "live wait during the replay, p99, ms", Spread.worst(waits.duringReplay, Spread::p99Ms));
    figures.put("CPU of the brokers and Flink, cores", cores);
    figures.put(
        "late wait after the replay, worst, ms",
        Spread.worst(waits.blockedByReplay, Spread::worstMs));
    figures.put("live wait after a fault, p99, ms", Spread.worst(waits.afterFaults, Spread::p99Ms));
    figures.put(
        "live wait after a fault, worst, ms", Spread.worst(waits.afterFaults, Spread::worstMs));
    figures.put("live wait, p99 of the worst rule, ms", Spread.worst(waits.live, Spread::p99Ms));
    return figures;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
