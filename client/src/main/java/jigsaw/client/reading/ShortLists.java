package jigsaw.client.reading;

import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Bounds the lists of a status document, each of which may have a row for every agent. A list keeps
 * its most pressing rows, and {@code NAME_total} says how many there are.
 */
public final class ShortLists {
  /** Enough for every row of the standard fleet. */
  public static final int USUAL = 10_000;

  public static final List<String> NAMES =
      List.of("blockers", "chase", "lost", "problems", "short_of_copies", "clock_offsets_ms");

  private static final String TOTAL = "_total";

  private ShortLists() {}

  /** A copy, since the document may be shared with other readers. */
  public static ObjectNode cut(ObjectNode document, int limit) {
    ObjectNode copy = document.objectNode().setAll(document);
    if (document.path("now") instanceof ObjectNode now) {
      copy.set("now", cut(now, limit));
    }
    for (String list : NAMES.stream().filter(document::has).toList()) {
      JsonNode rows = document.path(list);
      putTotal(copy, list, totalOf(document, list));
      if (rows.size() > limit && rows.isArray()) {
        copy.putArray(list).addAll(rows.valueStream().limit(limit).toList());
      } else if (rows.size() > limit) {
        ObjectNode furthest = copy.putObject(list);
        rows.propertyStream()
            .sorted(Comparator.comparingLong(clock -> -Math.abs(clock.getValue().asLong())))
            .limit(limit)
            .forEach(clock -> furthest.set(clock.getKey(), clock.getValue()));
      }
    }
    return copy;
  }

  public static long totalOf(JsonNode document, String list) {
    return Math.max(document.path(list + TOTAL).asLong(0), document.path(list).size());
  }

  public static void putTotal(ObjectNode document, String list, long total) {
    document.put(list + TOTAL, total);
  }
}
