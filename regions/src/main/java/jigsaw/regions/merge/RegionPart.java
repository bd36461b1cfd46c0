package jigsaw.regions.merge;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One region's part of a document.
 *
 * @param away whether it was made for the region, from what that was last known to hold
 */
public record RegionPart(String region, boolean away, ObjectNode document) {
  public static final String UNAVAILABLE_REGIONS = ClusterClient.UNAVAILABLE_REGIONS;

  /**
   * One document with every part's lists joined, which names the shards and regions that it lacks.
   * Any other field is that of the first part to have it.
   */
  public static ObjectNode join(List<RegionPart> parts) {
    ObjectNode whole = Json.MAPPER.createObjectNode();
    for (RegionPart part : parts) {
      part.document.forEachEntry(
          (name, value) -> {
            if (value instanceof ArrayNode list) {
              whole.withArrayProperty(name).addAll(list);
            } else {
              whole.putIfAbsent(name, value);
            }
          });
    }
    ArrayNode shards = whole.putArray(ClusterClient.UNAVAILABLE_SHARDS);
    ArrayNode regions = whole.putArray(UNAVAILABLE_REGIONS);
    for (RegionPart part : parts) {
      part.document
          .path(ClusterClient.UNAVAILABLE_SHARDS)
          .forEach(shard -> shards.add(RegionMap.shardName(part.region, shard.asInt())));
      if (part.away) {
        regions.add(part.region);
      }
    }
    return whole;
  }

  /** The same, where each row of that list also says whose it is. */
  public static ObjectNode joinLabelled(List<RegionPart> parts, String list) {
    ObjectNode whole = join(parts);
    whole.putArray(list).addAll(parts.stream().flatMap(part -> part.labelled(list)).toList());
    return whole;
  }

  /** The same for parts that each have their rows of one page, and their own {@code total}. */
  public static ObjectNode joinPage(List<RegionPart> parts, int offset, int limit) {
    long total = parts.stream().mapToLong(part -> part.document.path("total").asLong()).sum();
    long next = (long) offset + limit;
    return join(parts)
        .put("total", total)
        .put("next_offset", next < total ? Long.valueOf(next) : null);
  }

  public RegionPart within(String field) {
    return new RegionPart(region, away, (ObjectNode) document.path(field));
  }

  /** They may be shared with other readers, so they must not be changed. */
  public Stream<ObjectNode> rows(String list) {
    return document.path(list).valueStream().map(ObjectNode.class::cast);
  }

  /** Copies of the rows, each with this region's name. */
  Stream<ObjectNode> labelled(String list) {
    return rows(list).map(row -> row.deepCopy().put("region", region));
  }

  /** One row for each value of the key, in which the counts of all that have it are added up. */
  static List<ObjectNode> summed(Stream<ObjectNode> rows, String key) {
    Map<String, ObjectNode> byKey = new LinkedHashMap<>();
    rows.forEach(row -> byKey.merge(row.path(key).asString(""), row.deepCopy(), RegionPart::add));
    return List.copyOf(byKey.values());
  }

  /** A count that one region does not know is not known. */
  private static ObjectNode add(ObjectNode sum, ObjectNode more) {
    more.forEachEntry(
        (name, value) -> {
          if (value.isNumber() && sum.path(name).isNumber()) {
            sum.put(name, sum.path(name).asLong() + value.asLong());
          } else if (value.isNull() || (value.isBoolean() && value.asBoolean())) {
            sum.set(name, value);
          }
        });
    return sum;
  }
}
