package jigsaw.regions.merge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.ToDo;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes one incident of two regions' incidents about the same matter. A region pages for what its
 * own ledgers show, also at another's place or of another's squad. Such a <em>borrowed</em>
 * incident gives way to its twin at home, unless it alone still needs attention.
 */
public final class TwinIncidents {
  /** In a part: its borrowed incidents, each with its {@code home}. */
  public static final String BORROWED = "borrowed";

  private static final int MOST_TO_DO = 20;

  private final Map<List<String>, JsonNode> hidden = new HashMap<>();
  private final Map<List<String>, JsonNode> shownInstead = new HashMap<>();

  /** Asks a region for its own incident about each of these. It gives null where it has none. */
  public interface Finder {
    CompletableFuture<List<JsonNode>> twinsOf(String home, List<ObjectNode> borrowed);
  }

  /** Blocks while it asks the homes that have just answered. */
  public TwinIncidents(List<RegionPart> parts, Finder homes) {
    Set<String> heard =
        parts.stream()
            .filter(part -> !part.away())
            .map(RegionPart::region)
            .collect(Collectors.toSet());
    Map<String, List<ObjectNode>> byHome =
        parts.stream()
            .flatMap(part -> part.rows(BORROWED))
            .collect(Collectors.groupingBy(one -> one.path("home").asString()));
    Map<String, CompletableFuture<List<JsonNode>>> asked = new HashMap<>();
    byHome.forEach(
        (home, borrowed) ->
            asked.put(
                home,
                heard.contains(home)
                    ? homes.twinsOf(home, borrowed).exceptionally(_ -> List.of())
                    : CompletableFuture.completedFuture(List.of())));
    byHome.forEach(
        (home, borrowed) -> {
          List<JsonNode> twins = Objects.requireNonNull(asked.get(home)).join();
          // Two regions that wait for the same squad of a third give that the same id.
          Map<JsonNode, JsonNode> firstWithId = new HashMap<>();
          for (int i = 0; i < borrowed.size(); i++) {
            JsonNode one = borrowed.get(i);
            JsonNode twin = i < twins.size() && twins.get(i).isObject() ? twins.get(i) : null;
            if (twin != null && needsAttention(twin) >= needsAttention(one)) {
              hide(one, twin);
              continue;
            }
            if (twin != null) {
              hide(twin, one);
            }
            JsonNode namesake = firstWithId.putIfAbsent(one.path("id"), one);
            if (namesake != null && needsAttention(namesake) >= needsAttention(one)) {
              hide(one, namesake);
            } else if (namesake != null) {
              hide(namesake, one);
              firstWithId.put(one.path("id"), one);
            }
          }
        });
  }

  /**
   * A page of the parts' {@code incidents}, newest first. Each has all of its own up to the page's
   * end, and the borrowed ones that are {@code wanted}.
   *
   * @param byId whether the reader has named one, and so gets its twin in its place
   */
  public ObjectNode page(List<RegionPart> parts, int offset, int limit, boolean byId) {
    List<JsonNode> listed =
        parts.stream()
            .flatMap(
                part ->
                    Stream.concat(
                        part.rows("incidents"),
                        part.rows(BORROWED).filter(one -> one.path("wanted").asBoolean())))
            .map(JsonNode.class::cast)
            .toList();
    Map<List<String>, JsonNode> shown = new LinkedHashMap<>();
    for (JsonNode one : listed) {
      JsonNode stands = shownInstead.getOrDefault(keyOf(one), one);
      if (byId || !hidden.containsKey(keyOf(one))) {
        shown.putIfAbsent(
            keyOf(stands), ((ObjectNode) stands).deepCopy().without(List.of("wanted", "home")));
      }
    }
    long unlisted =
        parts.stream()
            .mapToLong(
                part ->
                    part.document().path("total").asLong(0)
                        - part.document().path("incidents").size())
            .sum();
    long total = shown.size() + unlisted;
    ObjectNode whole = RegionPart.join(parts).without(BORROWED);
    whole.set("open", openCounts(parts)).set("to_do", toDo(parts));
    whole.put(
        "confirmed",
        parts.stream()
            .allMatch(part -> part.away() || part.document().path("confirmed").asBoolean()));
    whole
        .putArray("incidents")
        .addAll(
            shown.values().stream()
                .sorted(Comparator.comparingLong(one -> -Times.parse(one.path("found").asString())))
                .skip(offset)
                .limit(limit)
                .toList());
    long next = (long) offset + limit;
    return whole.put("total", total).put("next_offset", next < total ? Long.valueOf(next) : null);
  }

  Stream<JsonNode> hidden() {
    return hidden.values().stream();
  }

  /** By kind. */
  ObjectNode openCounts(List<RegionPart> parts) {
    ObjectNode counts = Incident.countByKind(List.of());
    parts.forEach(
        part ->
            part.document()
                .path("open")
                .forEachEntry(
                    (kind, count) ->
                        counts.put(kind, counts.path(kind).asLong(0) + count.asLong())));
    hidden()
        .filter(one -> one.path("open").asBoolean())
        .map(one -> one.path("kind").asString())
        .forEach(kind -> counts.put(kind, Math.max(0, counts.path(kind).asLong() - 1)));
    return counts;
  }

  /** The same remedy for the same agents settles verdicts in several regions. */
  static ArrayNode toDo(List<RegionPart> parts) {
    Map<List<JsonNode>, ObjectNode> rows = new LinkedHashMap<>();
    parts.stream()
        .flatMap(part -> part.rows("to_do"))
        .forEach(
            row -> rows.merge(List.of(row.path("action"), row.path("agents")), row, ToDo::sum));
    return Json.MAPPER
        .createArrayNode()
        .addAll(
            rows.values().stream()
                .sorted(Comparator.comparingLong(row -> -row.path("verdicts").asLong()))
                .limit(MOST_TO_DO)
                .toList());
  }

  private void hide(JsonNode one, JsonNode forTwin) {
    hidden.put(keyOf(one), one);
    shownInstead.put(keyOf(one), forTwin);
  }

  /** A breach that its owner has ended is over, whether or not the other region has heard. */
  private static int needsAttention(JsonNode incident) {
    boolean unseen = incident.path("pending").asBoolean() && !incident.has("acknowledged");
    boolean goesOn =
        incident.path("open").asBoolean() && !incident.path("kind").asString().equals("breach");
    return unseen ? 2 : goesOn ? 1 : 0;
  }

  private static List<String> keyOf(JsonNode incident) {
    return List.of(incident.path("kept_by").asString(), incident.path("id").asString());
  }
}
