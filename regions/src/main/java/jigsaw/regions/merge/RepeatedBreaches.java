package jigsaw.regions.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.shard.answer.MissionStatus;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the Violations of limits that two regions have both counted: the agent's home, and one
 * whose Clear it has contradicted as a guest. The guest's record counts only where the home has
 * none, as while that is away.
 */
public final class RepeatedBreaches {
  /** The list in an overview's part. */
  static final String FIELD = "limits_breaches";

  private record Row(String region, ObjectNode breach) {
    boolean isOfGuest() {
      return breach.path("guest").asBoolean();
    }
  }

  private final Map<String, Long> windowsByRegion = new HashMap<>();
  private final Map<String, Long> agentsNowByRegion = new HashMap<>();

  /** Lists a region's own in its part. */
  public static void addTo(ObjectNode part, Mission slice, MissionStatus status) {
    ArrayNode rows = part.putArray(FIELD);
    for (Verdict breach : status.limitsBreaches()) {
      rows.addObject()
          .put("agent", slice.agents().get(breach.place()).name())
          .put("home", slice.homeOfAgent(breach.place()))
          .put("log", slice.logNumber(breach.place()))
          .put("broke", breach.broke() == null ? "" : Json.word(breach.broke()))
          .put("guest", slice.isGuest(breach.place()))
          .put("first", slice.windowOf(breach.fromMs()))
          .put("last", slice.windowOf(breach.toMs() - 1))
          .put("now", breach.toMs() >= status.latest().endMs());
    }
  }

  RepeatedBreaches(List<RegionPart> overviews) {
    Map<ObjectNode, RangeSet> counted = new HashMap<>();
    Map<ObjectNode, Set<String>> countedNowIn = new HashMap<>();
    List<Row> homesFirst =
        overviews.stream()
            .flatMap(part -> part.rows(FIELD).map(breach -> new Row(part.region(), breach)))
            .sorted(Comparator.comparing(Row::isOfGuest))
            .toList();
    for (Row row : homesFirst) {
      RangeSet windows =
          RangeSet.of(row.breach.path("first").asLong(), row.breach.path("last").asLong());
      RangeSet earlier =
          counted.computeIfAbsent(
              row.breach.deepCopy().retain("agent", "home", "log", "broke"), _ -> new RangeSet());
      if (row.isOfGuest()) {
        windowsByRegion.merge(row.region, windows.sharedWith(earlier).size(), Long::sum);
      }
      earlier.addAll(windows);
      Set<String> regions =
          countedNowIn.computeIfAbsent(
              row.breach.deepCopy().retain("agent", "home"), _ -> new HashSet<>());
      if (row.breach.path("now").asBoolean() && regions.add(row.region) && regions.size() > 1) {
        agentsNowByRegion.merge(row.region, 1L, Long::sum);
      }
    }
  }

  /** How many of the windows that this region has counted are another's too. */
  long windowsIn(String region) {
    return windowsByRegion.getOrDefault(region, 0L);
  }

  /** The same for the agents that are in breach now. */
  long agentsNowIn(String region) {
    return agentsNowByRegion.getOrDefault(region, 0L);
  }
}
