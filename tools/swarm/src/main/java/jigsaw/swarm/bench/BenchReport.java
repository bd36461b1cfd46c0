package jigsaw.swarm.bench;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.judge.Timing;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A run's figures beside their targets, with the headline figures last. */
public final class BenchReport {
  /** Agents that play their lines later than this add visibly to a wait whose target is 12 ms. */
  private static final double GENERATOR_LATE_MS = 5;

  private static final int COPIES = 3;

  private static final List<String> SUMMARY =
      List.of(
          "live_p99_ms",
          "live_p50_ms",
          "border_p99_ms",
          "cluster_cores",
          "fault_p99_ms",
          "fault_worst_ms",
          "replay_live_p99_ms",
          "late_violation_ms",
          "replay_late_ms",
          "decided_percent",
          "taken_percent",
          "node_memory_mib",
          "duplicate_events",
          "duplicate_batches",
          "handshakes",
          "elections",
          "generator_cores",
          "generator_late_p99_ms",
          "spool_sync_p99_ms");

  private final BenchResult result;
  private final Waits waits;
  private final List<Figure> figures = new ArrayList<>();

  /** The value is NaN if the run gave no sample of it. */
  private record Figure(String key, String label, double value, String target) {}

  public BenchReport(BenchResult result) {
    this.result = result;
    waits = Waits.in(result);
    Workload workload = result.workload();
    Timing timing = result.judgement().timing();
    Usage usage = result.usage();
    double events = (double) result.play().events();
    double liveEventsPerS = workload.agents() * workload.eventsPerS();
    if (!result.play().equals(PlayReport.NONE)) {
      addIngestRates(result.ingestRates(), timing);
    }
    add(
        "duplicate_events",
        "events that the nodes received again",
        result.churn().duplicateEvents(),
        "");
    add(
        "duplicate_batches",
        "batches with events that were durable already",
        result.churn().duplicateBatches(),
        "");
    add(
        "handshakes",
        "agents' handshakes in the live part",
        (double) result.play().handshakes(),
        "");
    add("elections", "elections in the live part", result.churn().elections(), "");
    add("generator_cores", "CPU of the agents, proxy and reader, cores", usage.swarmCores(), "");
    add(
        "generator_late_p99_ms",
        "lateness of the agents' lines, p99, ms",
        result.play().lateness().percentileMs(99),
        "");
    add(
        "generator_late_worst_ms",
        "the same at worst, ms",
        result.play().lateness().percentileMs(100),
        "");
    add(
        "spool_sync_p99_ms",
        "a sync of the agents' spools, p99, ms",
        result.play().syncs().percentileMs(99),
        "");
    add(
        "disk_bytes_per_event",
        "disk for each event and copy, bytes",
        result.diskBytes() < 0 ? Double.NaN : (double) result.diskBytes() / events / COPIES,
        "8");
    add(
        "radio_bytes_per_event",
        "radio bytes for each event, both ways",
        (double) (result.play().sentBytes() + result.play().receivedBytes()) / events,
        "20");
    add(
        "mission_tier_percent",
        "bytes into the mission tier, % of those from agents",
        100 * result.reportedShare(),
        "8");
    add(
        "node_memory_mib",
        "peak memory of a node, MiB",
        (double) usage.peakMemoryBytes() / (1 << 20),
        "2048");
    add(
        "events_per_cpu_second",
        "events for each CPU-second of the cluster",
        liveEventsPerS / usage.clusterCores(),
        "");
    add(
        "busiest_to_median",
        "CPU of the busiest node, against the median",
        usage.busiestToMedian(),
        "");
    add(
        "decided_percent",
        "decided within 2 s, % of the ideal's " + timing.decidable(),
        100.0 * (double) timing.decided() / (double) timing.decidable(),
        "99.5");
    add("clears_half_ms", "half of a window's Clears are shown after, ms", waits.clearsMs(50), "");
    add("clears_p90_ms", "the same for 90%, ms", waits.clearsMs(90), "");
    add("clears_last_ms", "the same for the last, ms", waits.clearsMs(100), "");
    add(
        "replay_live_p99_ms",
        "live wait during the replay, p99, ms",
        Spread.worst(waits.duringReplay, Spread::p99Ms),
        "twice the normal");
    add("cluster_cores", "CPU of the whole cluster, cores", usage.clusterCores(), "0.9");
    add(
        "replay_late_ms",
        "late wait after the replay, worst, ms",
        Spread.worst(waits.blockedByReplay, Spread::worstMs),
        "250; a region 1500");
    add(
        "fault_p99_ms",
        "live wait after a fault, p99, ms",
        Spread.worst(waits.afterFaults, Spread::p99Ms),
        "");
    add(
        "fault_worst_ms",
        "live wait after a fault, worst, ms",
        Spread.worst(waits.afterFaults, Spread::worstMs),
        "300");
    add(
        "late_violation_ms",
        "late wait of a Violation, any jam, worst, ms",
        waits.late.getFirst().worstMs(),
        "150");
    if (!waits.atBorders.isEmpty()) {
      add(
          "border_p99_ms",
          "live wait at a border, p99 of the worst rule, ms",
          Spread.worst(waits.atBorders, Spread::p99Ms),
          "20 and two round trips");
    }
    add(
        "live_p50_ms",
        "live wait, median of the worst rule, ms",
        Spread.worst(waits.live, Spread::p50Ms),
        "3");
    add(
        "live_p99_ms",
        "live wait, p99 of the worst rule, ms",
        Spread.worst(waits.live, Spread::p99Ms),
        "8; lossy links 20");
    if (workload.preset() == Preset.LONG) {
      figures.removeIf(
          figure -> !figure.key().contains("bytes") && !figure.key().contains("memory"));
    }
  }

  private void addIngestRates(IngestRates ingestRates, Timing timing) {
    add("taken_percent", "events acknowledged by the end, %", 100 * ingestRates.takenShare(), "");
    add(
        "least_taken_percent",
        "the same for the worst squad, %",
        100 * ingestRates.leastTakenShare(),
        "");
    add(
        "starved_ms",
        "longest wait of a squad for any acknowledgement, ms",
        (double) ingestRates.longestStarvedMs(),
        "");
    double[] buried = ingestRates.backlogTakenAtBuriedViolations(timing);
    add(
        "buried_percent",
        "backlog in when its median breach of " + buried.length + " was shown, %",
        buried.length == 0 ? Double.NaN : 100 * buried[(buried.length - 1) / 2],
        "");
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    Workload workload = result.workload();
    lines.add(
        String.format(
            Locale.ROOT,
            "%s, seed %d: %,d agents for %d s, %,d events played here; verdicts %s",
            workload.preset().label(),
            workload.seed(),
            workload.agents(),
            workload.durationMs() / 1000,
            result.play().events(),
            result.judgement().answers()));
    lines.add("");
    lines.add(
        String.format(
            Locale.ROOT, "%-60s %8s %9s %9s %9s", "waits, ms", "samples", "p50", "p99", "worst"));
    for (Spread spread : waits.all()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%-60s %8d %9s %9s %9s",
              spread.of(),
              spread.samples(),
              number(spread.p50Ms()),
              number(spread.p99Ms()),
              number(spread.worstMs())));
    }
    lines.add("");
    slowest().forEach(wait -> lines.add("slowest: " + wait));
    failures().forEach(failure -> lines.add("FAILED: " + failure));
    lines.add("");
    lines.add(String.format(Locale.ROOT, "%-60s %9s   %s", "figure", "measured", "target"));
    for (Figure figure : figures) {
      lines.add(
          String.format(
                  Locale.ROOT, "%-60s %9s   %s", figure.label, number(figure.value), figure.target)
              .stripTrailing());
    }
    lines.add(
        result.play().equals(PlayReport.NONE)
            ? "Only the verdicts are judged here. The run counts if every load machine passes too."
            : generatorLimited()
                ? "The generator was a limit: its lateness is part of these waits."
                : "The generator kept up.");
    lines.add(
        result.passed()
            ? "The judge passed the run."
            : "The run FAILED, so its figures do not count.");
    lines.add(summary());
    return lines;
  }

  /** One line of {@code key=value}, with the keys of {@link #json}. */
  private String summary() {
    StringBuilder line = new StringBuilder("SUMMARY passed=" + result.passed());
    for (String key : SUMMARY) {
      figures.stream()
          .filter(figure -> figure.key.equals(key))
          .forEach(figure -> line.append(' ').append(key).append('=').append(number(figure.value)));
    }
    return line.toString();
  }

  public String json() {
    Workload workload = result.workload();
    ObjectNode json = Json.MAPPER.createObjectNode().put("version", 1);
    json.put("preset", workload.preset().label()).put("seed", workload.seed());
    json.put("agents", workload.agents()).put("duration_ms", workload.durationMs());
    json.put("live_from_ms", workload.liveFromMs());
    ArrayNode faults = json.putArray("faults_ms");
    result
        .moments()
        .forEach(
            moment -> faults.addArray().add(moment.atMs()).add(moment.atMs() + moment.lastedMs()));
    json.put("events", result.play().events());
    ObjectNode verdicts = json.putObject("verdicts");
    result.judgement().answers().forEach((answer, count) -> verdicts.put(Json.word(answer), count));
    ArrayNode spreads = json.putArray("waits");
    for (Spread spread : waits.all()) {
      spreads
          .addObject()
          .put("of", spread.of())
          .put("samples", spread.samples())
          .put("p50_ms", rounded(spread.p50Ms()))
          .put("p99_ms", rounded(spread.p99Ms()))
          .put("worst_ms", rounded(spread.worstMs()));
    }
    slowest().forEach(json.putArray("slowest")::add);
    failures().forEach(json.putArray("failures")::add);
    figures.forEach(figure -> json.put(figure.key, rounded(figure.value)));
    return json.put("generator_limited", generatorLimited())
        .put("passed", result.passed())
        .toString();
  }

  /** Every wait of a Violation as CSV, for a look at the times that the figures sum up. */
  public List<String> waitRows() {
    VerdictJson names = new VerdictJson(result.mission());
    PlaceHomes homes =
        result.workload().preset().isRegional() ? new PlaceHomes(result.mission()) : null;
    List<String> rows =
        new ArrayList<>(List.of("provable_ms,wait_ms,kind,first,rule,place,home,border,jam"));
    result.judgement().timing().waits().stream()
        .filter(wait -> wait.kind() != Timing.Kind.LATE_CLEAR)
        .sorted(Comparator.comparingLong(Timing.Wait::fromMs))
        .forEach(
            wait ->
                rows.add(
                    String.format(
                        Locale.ROOT,
                        "%d,%.2f,%s,%b,%s,%s,%s,%b,%b",
                        wait.fromMs(),
                        wait.ms(),
                        Json.word(wait.kind()),
                        wait.opensBreach(),
                        names.ruleName(wait.rule()),
                        names.placeName(wait.rule(), wait.place()),
                        homes == null ? "" : homes.of(wait.rule(), wait.place()),
                        homes != null && homes.isAtBorder(wait),
                        wait.certainMs() > wait.fromMs())));
    return rows;
  }

  private boolean generatorLimited() {
    return result.play().lateness().percentileMs(99) > GENERATOR_LATE_MS;
  }

  private List<String> failures() {
    return Stream.concat(result.problems().stream(), result.judgement().findings().lines().stream())
        .toList();
  }

  private List<String> slowest() {
    VerdictJson names = new VerdictJson(result.mission());
    return Stream.concat(
            waits.slowestLive(12).stream(), waits.slowest(Timing.Kind.LATE_VIOLATION, 2).stream())
        .map(
            wait ->
                String.format(
                    Locale.ROOT,
                    "%.1f ms%s for %s at %s, provable %.3f s into the run (%s)%s",
                    wait.ms(),
                    wait.kind() == Timing.Kind.LIVE ? "" : " after a jam",
                    names.ruleName(wait.rule()),
                    names.placeName(wait.rule(), wait.place()),
                    (double) (wait.fromMs() - result.workload().liveFromMs()) / 1000,
                    Instant.ofEpochMilli(wait.fromMs()),
                    generatorDuring(wait)))
        .toList();
  }

  private String generatorDuring(Timing.Wait wait) {
    long toMs = wait.fromMs() + (long) wait.ms();
    double lateMs = result.play().lateness().worstMs(wait.fromMs(), toMs);
    double syncMs = result.play().syncs().worstMs(wait.fromMs(), toMs);
    return (lateMs > 0 ? "; lines were up to " + number(lateMs) + " ms late" : "")
        + (syncMs > 0 ? "; a spool's sync took " + number(syncMs) + " ms" : "");
  }

  private void add(String key, String label, double value, String target) {
    figures.add(new Figure(key, label, value, target));
  }

  private static @Nullable Double rounded(double value) {
    return Double.isFinite(value) ? Math.rint(value * 100) / 100 : null;
  }

  private static String number(double value) {
    return Double.isFinite(value)
        ? String.format(
            Locale.ROOT, value == Math.rint(value) ? "%.0f" : value < 10 ? "%.2f" : "%.1f", value)
        : "-";
  }
}
