package jigsaw.cli.mission;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/**
 * What the audit log says has become of some plans. A plan that still waits is in neither set, and
 * nor is one whose region cannot be asked.
 */
record PlanFates(Set<PlanFates.Plan> cancelled, Set<PlanFates.Plan> carriedOut) {
  /** Each region numbers its own plans. The region is empty on a cluster that has none. */
  record Plan(String region, long number) {}

  /** The plans that an order has made, by its answer. */
  static List<Plan> madeBy(JsonNode answer) {
    return (answer.has("regions") ? answer.path("regions").valueStream() : Stream.of(answer))
        .filter(entry -> says(entry, "plan " + entry.path("revision").asLong() + ", from "))
        .map(entry -> new Plan(entry.path("region").asString(""), entry.path("revision").asLong()))
        .toList();
  }

  static PlanFates of(List<Plan> plans, ClusterFolder folder) {
    PlanFates fates = new PlanFates(new HashSet<>(), new HashSet<>());
    Map<String, List<Plan>> byRegion = plans.stream().collect(Collectors.groupingBy(Plan::region));
    byRegion.forEach(
        (region, own) -> {
          long first = own.stream().mapToLong(Plan::number).min().orElseThrow();
          List<JsonNode> later = auditAfter(first, region, folder);
          for (Plan plan : own) {
            if (later.stream().anyMatch(entry -> says(entry, "- plan " + plan.number + ", "))) {
              fates.cancelled.add(plan);
            } else if (later.stream()
                .anyMatch(entry -> says(entry, "plan " + plan.number + " has come"))) {
              fates.carriedOut.add(plan);
            }
          }
        });
    return fates;
  }

  /** A cluster that has since been split has its earlier entries in each region. */
  private static List<JsonNode> auditAfter(long revision, String region, ClusterFolder folder) {
    ClusterFolder home =
        folder.regions().contains(region) ? folder.region(region) : folder.parts().getFirst();
    try {
      return ClusterClient.connect(home).audit(revision, Integer.MAX_VALUE).stream()
          .map(Json.MAPPER::readTree)
          .toList();
    } catch (UnreachableException | RefusedException _) {
      // The order could not change that region either, and a later one asks again.
      return List.of();
    }
  }

  private static boolean says(JsonNode entry, String start) {
    return entry.path("changes").valueStream().anyMatch(line -> line.asString().startsWith(start));
  }
}
