package jigsaw.cli.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.operator.alert.PageRehearsal;
import jigsaw.operator.incident.Incident;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.shares.Shares;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Counts a workload's pages by hour and kind, and those that are not urgent by region too. */
final class PageTally {
  /** Listing every incident is slow. One that has closed meanwhile is still paged. */
  private static final long LOOK_EVERY_MS = 60_000;

  private static final String WORST = "worst_region";

  private final Workload workload;
  private final PageRehearsal pages;
  private final List<ObjectNode> hours = new ArrayList<>();
  private final Map<List<Object>, Integer> byHourAndRegion = new HashMap<>();
  private long lookedMs;

  PageTally(Scenario scenario) {
    workload = scenario.workload();
    pages = new PageRehearsal(scenario.mission());
    for (long hour = 0; hour * Shares.HOUR_MS < workload.durationMs(); hour++) {
      hours.add(
          Json.MAPPER
              .createObjectNode()
              .put("hour", hour + 1)
              .setAll(Incident.countByKind(List.of()))
              .put(WORST, 0));
    }
  }

  void accept(Verdict record, long decidedMs) {
    pages.accept(record, decidedMs);
  }

  void advanceTo(long nowMs) {
    if (nowMs - lookedMs >= LOOK_EVERY_MS || nowMs >= workload.endsMs()) {
      int hour =
          Math.clamp((lookedMs - workload.liveFromMs()) / Shares.HOUR_MS, 0, hours.size() - 1);
      pages.page(nowMs, page -> count(page, hour));
      lookedMs = nowMs;
    }
  }

  List<ObjectNode> hours() {
    return hours;
  }

  private void count(JsonNode page, int hour) {
    ObjectNode row = hours.get(hour);
    String kind = page.path("kind").asString();
    row.put(kind, row.path(kind).asInt() + 1);
    if (!page.path("urgent").asBoolean()) {
      for (JsonNode region : page.path("regions")) {
        int count = byHourAndRegion.merge(List.of(hour, region), 1, Integer::sum);
        row.put(WORST, Math.max(row.path(WORST).asInt(), count));
      }
    }
  }
}
