package jigsaw.regions.merge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.client.VerdictQuery;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Awaited;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rolls the regions' own roll-ups up once more: Violation if any is, Clear if all that owe a
 * verdict are, and otherwise unavailable or Unknown.
 *
 * <p>A part has its {@code records}, and in {@code owed} the spans for which it owes one, by name.
 * A region whose time lags has no record yet for a window that the others may call Clear.
 */
public final class MergedRollups {
  private static final String UNAVAILABLE = VerdictQuery.UNAVAILABLE;
  private static final String TAKE_OVER = Json.word(Awaited.TAKE_OVER);
  private static final List<String> STRONGEST_FIRST =
      List.of("violation", UNAVAILABLE, "unknown", "clear");
  private static final List<String> OUTCOME =
      List.of("answer", "evidence", "at_risk", "contradicted", UNAVAILABLE);

  /** With no record, a region has said nothing of windows that it owes. */
  private record Piece(long fromMs, long toMs, String answer, JsonNode record) {}

  private MergedRollups() {}

  /** By name and time. {@code level} is the field that has a record's name. */
  public static List<ObjectNode> of(List<RegionPart> parts, String level) {
    Map<String, List<Piece>> byName = new TreeMap<>();
    List<Map<String, RangeSet>> given = new ArrayList<>();
    for (RegionPart part : parts) {
      given.add(new HashMap<>());
      part.rows("records")
          .forEach(
              record -> {
                Piece piece =
                    new Piece(
                        Times.parse(record.path("from").asString()),
                        Times.parse(record.path("to").asString()),
                        record.path("answer").asString(),
                        record);
                String name = record.path(level).asString();
                byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(piece);
                given
                    .getLast()
                    .computeIfAbsent(name, _ -> new RangeSet())
                    .add(piece.fromMs, piece.toMs - 1);
              });
    }
    List<ObjectNode> merged = new ArrayList<>();
    byName.forEach(
        (name, pieces) -> {
          for (int i = 0; i < parts.size(); i++) {
            pieces.addAll(
                silences(parts.get(i), name, given.get(i).getOrDefault(name, new RangeSet())));
          }
          merged.addAll(sweep(pieces));
        });
    return merged;
  }

  private static List<Piece> silences(RegionPart part, String name, RangeSet given) {
    RangeSet owed = new RangeSet();
    part.document()
        .path("owed")
        .path(name)
        .forEach(span -> owed.add(span.get(0).asLong(), span.get(1).asLong() - 1));
    RangeSet silent = owed.minus(given);
    return IntStream.range(0, silent.rangeCount())
        .mapToObj(
            i ->
                new Piece(
                    silent.first(i),
                    silent.last(i) + 1,
                    part.away() ? UNAVAILABLE : "unknown",
                    Json.MAPPER.missingNode()))
        .toList();
  }

  private static List<ObjectNode> sweep(List<Piece> pieces) {
    Deque<Piece> coming =
        pieces.stream()
            .sorted(Comparator.comparingLong(Piece::fromMs))
            .collect(Collectors.toCollection(ArrayDeque::new));
    long[] edges =
        pieces.stream()
            .flatMapToLong(piece -> LongStream.of(piece.fromMs, piece.toMs))
            .distinct()
            .sorted()
            .toArray();
    List<Run> runs = new ArrayList<>();
    List<Piece> active = new ArrayList<>();
    for (int i = 0; i + 1 < edges.length; i++) {
      long fromMs = edges[i];
      active.removeIf(piece -> piece.toMs <= fromMs);
      while (!coming.isEmpty() && coming.getFirst().fromMs == fromMs) {
        active.add(coming.removeFirst());
      }
      if (active.stream().anyMatch(piece -> piece.record.isObject())) {
        ObjectNode outcome = outcomeOf(active);
        if (runs.isEmpty()
            || runs.getLast().toMs != fromMs
            || !runs.getLast().outcome.equals(outcome)) {
          runs.add(new Run(fromMs, outcome));
        }
        runs.getLast().extend(active, edges[i + 1]);
      }
    }
    return runs.stream().map(Run::toJson).toList();
  }

  private static ObjectNode outcomeOf(List<Piece> pieces) {
    Set<String> answers = pieces.stream().map(Piece::answer).collect(Collectors.toSet());
    Set<String> evidence =
        pieces.stream()
            .map(piece -> piece.record.path("evidence").asString("incomplete"))
            .collect(Collectors.toSet());
    Predicate<String> any =
        flag -> pieces.stream().anyMatch(piece -> piece.record.path(flag).asBoolean(false));
    String answer = STRONGEST_FIRST.stream().filter(answers::contains).findFirst().orElseThrow();
    ObjectNode outcome = Json.MAPPER.createObjectNode().put("answer", answer);
    // After a take-over a region answers that a verdict is unavailable, and says what it lacks.
    boolean away =
        answers.stream().filter(UNAVAILABLE::equals).count()
            > pieces.stream()
                .filter(piece -> piece.record.path("awaits").asString("").equals(TAKE_OVER))
                .count();
    if (answer.equals(UNAVAILABLE) && !away) {
      outcome.put("awaits", TAKE_OVER);
    }
    if (!answer.equals(UNAVAILABLE) || !away) {
      outcome.put(
          "evidence",
          Stream.of("incomplete", "lost")
              .filter(evidence::contains)
              .findFirst()
              .orElse("complete"));
    }
    if (answer.equals("unknown")) {
      outcome.put(
          "at_risk",
          any.test("at_risk")
              || any.test("contradicted")
              || pieces.stream().anyMatch(piece -> !piece.record.isObject()));
    }
    if (any.test("contradicted")) {
      outcome.put("contradicted", true);
    }
    if (answer.equals("violation")) {
      flagViolation(outcome, pieces, away);
    }
    return outcome;
  }

  /** A part that is away leaves the evidence incomplete. A take-over leaves it untold. */
  private static void flagViolation(ObjectNode outcome, List<Piece> pieces, boolean regionAway) {
    List<JsonNode> records = pieces.stream().map(Piece::record).toList();
    if (regionAway
        || records.stream().anyMatch(one -> one.has(UNAVAILABLE) && one.has("evidence"))) {
      outcome.put(UNAVAILABLE, true);
    } else if (records.stream()
        .anyMatch(
            one ->
                VerdictJson.isEvidenceUnavailable(one)
                    || (one.path("awaits").asString("").equals(TAKE_OVER)
                        && FormatChange.UNAVAILABLE_EVIDENCE.isInUse()))) {
      outcome.put(UNAVAILABLE, true).remove("evidence");
    }
  }

  private static final class Run {
    final long fromMs;
    final ObjectNode outcome;

    /** By the agent and log that the events are of. */
    final Map<JsonNode, RangeSet> events = new LinkedHashMap<>();

    List<Piece> last = List.of();
    long toMs;

    Run(long fromMs, ObjectNode outcome) {
      this.fromMs = fromMs;
      this.toMs = fromMs;
      this.outcome = outcome;
    }

    void extend(List<Piece> active, long newToMs) {
      for (Piece piece : active) {
        if (last.isEmpty() || piece.fromMs == toMs) {
          piece
              .record
              .path("events")
              .forEach(
                  range ->
                      events
                          .computeIfAbsent(
                              ((ObjectNode) range).deepCopy().retain("agent", "log"),
                              _ -> new RangeSet())
                          .add(range.path("first").asLong(), range.path("last").asLong()));
        }
      }
      last = active.stream().filter(piece -> piece.record.isObject()).toList();
      toMs = newToMs;
    }

    ObjectNode toJson() {
      ObjectNode json = Json.MAPPER.createObjectNode().setAll((ObjectNode) last.getFirst().record);
      json.remove(OUTCOME).without("awaits").setAll(outcome);
      json.put("from", Times.format(fromMs)).put("to", Times.format(toMs));
      ArrayNode ranges = json.putArray("events");
      events.forEach(
          (log, numbers) -> {
            for (int i = 0; i < numbers.rangeCount(); i++) {
              ranges
                  .addObject()
                  .setAll((ObjectNode) log)
                  .put("first", numbers.first(i))
                  .put("last", numbers.last(i));
            }
          });
      // A guest blocks places in several regions.
      Map<JsonNode, JsonNode> missing = new LinkedHashMap<>();
      for (Piece piece : last) {
        piece
            .record
            .path("missing")
            .valueStream()
            .filter(gap -> piece.toMs == toMs || Times.parse(gap.path("since").asString()) < toMs)
            .forEach(
                gap ->
                    missing.putIfAbsent(
                        ((ObjectNode) gap).deepCopy().retain("agent", "log", "first", "cause"),
                        gap));
      }
      json.putArray("missing").addAll(missing.values());
      if (missing.isEmpty() && outcome.has("at_risk")) {
        json.put(
            "awaits",
            last.stream()
                .filter(piece -> piece.record.has("awaits"))
                .map(piece -> piece.record.path("awaits").asString())
                .findFirst()
                .orElse(Json.word(Awaited.DECISION)));
      }
      return json;
    }
  }
}
