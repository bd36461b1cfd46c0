package jigsaw.swarm.bench;

import java.util.Locale;
import java.util.function.Function;

/** What went into the mission tier, each as a share of the bytes from agents. */
record ReportedBytes(
    double share, double urgent, double coverage, double responses, double resent) {
  static ReportedBytes between(NodeCounters before, NodeCounters after) {
    Function<String, Double> shareOf =
        kind ->
            after.since(before, kind + "bytes_to_mission_tier")
                / after.since(before, "bytes_from_agents");
    return new ReportedBytes(
        shareOf.apply(""),
        shareOf.apply("urgent_"),
        shareOf.apply("coverage_"),
        shareOf.apply("testimony_"),
        shareOf.apply("resent_"));
  }

  String byKind() {
    return String.format(
        Locale.ROOT,
        "%.2f%% of the agents' bytes: urgent reports %.2f, batches %.2f, coverage %.2f, event responses %.2f, resent %.2f",
        100 * share,
        100 * urgent,
        100 * (share - urgent - coverage - responses - resent),
        100 * coverage,
        100 * responses,
        100 * resent);
  }
}
