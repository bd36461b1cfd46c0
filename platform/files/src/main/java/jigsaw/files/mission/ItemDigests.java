package jigsaw.files.mission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.change.MissionItem;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Digests of a mission's items in JSON: an array of {@code [kind, rule, name, digest, ...]}. */
public final class ItemDigests {
  private static final int NAME_FIELDS = 3;

  private ItemDigests() {}

  public static ArrayNode write(Map<MissionItem, List<String>> digests) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    digests.forEach(
        (item, values) -> {
          ArrayNode row = rows.addArray().add(item.kind().name()).add(item.rule()).add(item.name());
          values.forEach(row::add);
        });
    return rows;
  }

  /**
   * Reads what {@link #write} wrote.
   *
   * @throws IllegalArgumentException if it is anything else
   */
  public static Map<MissionItem, List<String>> read(JsonNode rows) {
    require(rows.isArray());
    Map<MissionItem, List<String>> digests = new LinkedHashMap<>();
    for (JsonNode row : rows) {
      require(
          row.isArray()
              && row.size() > NAME_FIELDS
              && row.valueStream().allMatch(JsonNode::isString));
      List<String> fields = row.valueStream().map(JsonNode::asString).toList();
      digests.put(
          new MissionItem(MissionItem.Kind.valueOf(fields.get(0)), fields.get(1), fields.get(2)),
          fields.subList(NAME_FIELDS, fields.size()));
    }
    return digests;
  }

  /** The same form with no digests. */
  public static ArrayNode writeNames(List<MissionItem> items) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    items.forEach(
        item -> rows.addArray().add(item.kind().name()).add(item.rule()).add(item.name()));
    return rows;
  }

  public static List<MissionItem> readNames(JsonNode rows) {
    if (!rows.isArray()
        || !rows.valueStream()
            .allMatch(
                row ->
                    row.isArray()
                        && row.size() == NAME_FIELDS
                        && row.valueStream().allMatch(JsonNode::isString))) {
      throw new IllegalArgumentException("'only' must list [kind, rule, name]");
    }
    return rows.valueStream()
        .map(
            row ->
                new MissionItem(
                    MissionItem.Kind.valueOf(row.get(0).asString()),
                    row.get(1).asString(),
                    row.get(2).asString()))
        .distinct()
        .toList();
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException("'seen' must list [kind, rule, name, digest, ...]");
    }
  }
}
