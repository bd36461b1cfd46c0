package jigsaw.regions.merge;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.ShortLists;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Holds each region's row in an overview to that region's own status. A row is made from what one
 * home has judged, while the status also counts what the region shares with others.
 */
public final class RegionCards {
  /** In a row, until it is shown: the homes that a reader of that region asks. */
  public static final String NEIGHBOURS = "neighbours";

  /**
   * With more regions, a row that is all clear, as are its neighbours, counts only the region's own
   * places. Asking each for its status would multiply the work of a large, calm cluster.
   */
  private static final int FEW = 8;

  private RegionCards() {}

  /**
   * Corrects the overview's {@code regions}, and blocks.
   *
   * @param named by home, a region of the roster that the reader has named. Empty for the mission
   * @param statusOf gives a region's own overview. It is asked only for one that has neighbours
   */
  public static void correct(
      ObjectNode overview,
      Map<String, String> named,
      Function<String, CompletableFuture<ObjectNode>> statusOf) {
    Map<String, ObjectNode> rows = new LinkedHashMap<>();
    overview
        .path("regions")
        .forEach(row -> rows.put(row.path("region").asString(), (ObjectNode) row));
    Map<String, CompletableFuture<ObjectNode>> asked = new HashMap<>();
    ArrayNode shown = overview.putArray("regions");
    rows.forEach(
        (home, row) -> {
          JsonNode told = row.remove(NEIGHBOURS);
          List<ObjectNode> inScope =
              told == null
                  ? List.copyOf(rows.values())
                  : told.valueStream()
                      .flatMap(other -> Stream.ofNullable(rows.get(other.asString())))
                      .toList();
          if (!row.path("available").asBoolean()) {
            shown.add(row);
          } else if (named.isEmpty() || named.containsKey(home)) {
            // Any other has been asked only for what it shares, which says nothing of the rest.
            shown.add(row);
            if (inScope.size() > 1
                && (rows.size() <= FEW || !inScope.stream().allMatch(RegionCards::isAllClear))) {
              asked.put(home, statusOf.apply(named.getOrDefault(home, home)));
            }
          }
        });
    rows.forEach(
        (home, row) -> {
          CompletableFuture<ObjectNode> status = asked.get(home);
          if (status != null) {
            row.put("chase", ShortLists.totalOf(status.join(), "chase"));
            for (String field :
                List.of(
                    "answer",
                    "all_clear",
                    "open",
                    "ended_unacknowledged",
                    "rules",
                    ClusterClient.UNAVAILABLE_SHARDS)) {
              row.set(field, status.join().get(field));
            }
          }
          if (!named.getOrDefault(home, home).equals(home)) {
            row.put("only_for", named.get(home));
          }
        });
  }

  private static boolean isAllClear(JsonNode row) {
    return row.path("all_clear").asBoolean();
  }
}
