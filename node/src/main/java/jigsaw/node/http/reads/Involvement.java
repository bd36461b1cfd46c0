package jigsaw.node.http.reads;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The joint Violations in which each squad's, region's or agent's events have a part. Their own
 * roll-ups cover only limits, and would read as all-clear without this.
 */
final class Involvement {
  private static final int MOST_LISTED = 20;

  /** By name, since it may be another region's. */
  private record Broken(String rule, String place, long fromMs, long toMs) {}

  private final Rollup.Level level;
  private final Map<String, List<Broken>> byName = new HashMap<>();
  private boolean whole = true;

  Involvement(Rollup.Level level) {
    this.level = level;
  }

  void add(VerdictJson json, VerdictScan.Page page) {
    whole &= page.unavailable().isEmpty();
    for (Verdict verdict : page.verdicts()) {
      if (verdict.events().isEmpty()) {
        continue;
      }
      // A limits record that contradicts a Clear names every event of the joint violation.
      List<Broken> broken =
          (verdict.rule() == Verdict.LIMITS ? verdict.contradicts() : List.of(verdict.subject()))
              .stream()
                  .map(
                      at ->
                          new Broken(
                              json.ruleName(at.rule()),
                              json.placeName(at.rule(), at.place()),
                              at.fromMs(),
                              at.toMs()))
                  .toList();
      verdict.events().stream()
          .map(range -> nameOf(json.mission().rosterHistory(range.agent()).at(verdict.fromMs())))
          .distinct()
          .forEach(name -> of(name).addAll(broken));
    }
  }

  ObjectNode toJson() {
    ObjectNode part = Json.MAPPER.createObjectNode().put("whole", whole);
    ObjectNode involved = part.putObject("involved");
    byName.forEach(
        (name, broken) ->
            broken.forEach(
                at ->
                    involved
                        .withArrayProperty(name)
                        .addArray()
                        .add(at.rule)
                        .add(at.place)
                        .add(at.fromMs)
                        .add(at.toMs)));
    return part;
  }

  /** Takes one region's {@link #toJson}. */
  void addAll(JsonNode part) {
    whole &= part.path("whole").asBoolean();
    part.path("involved")
        .forEachEntry(
            (name, broken) ->
                broken.forEach(
                    at ->
                        of(name)
                            .add(
                                new Broken(
                                    at.get(0).asString(),
                                    at.get(1).asString(),
                                    at.get(2).asLong(),
                                    at.get(3).asLong()))));
  }

  /** False if a shard could not be asked. */
  boolean isWhole() {
    return whole;
  }

  void addTo(ObjectNode record) {
    long fromMs = Times.parse(record.path("from").asString());
    long toMs = Times.parse(record.path("to").asString());
    List<Broken> during =
        of(record.path(Json.word(level)).asString()).stream()
            .filter(at -> at.fromMs < toMs && fromMs < at.toMs)
            .toList();
    RangeSet broken = new RangeSet();
    during.forEach(at -> broken.add(at.fromMs, at.toMs - 1));
    RangeSet times = broken.within(fromMs, toMs - 1);
    ArrayNode periods = record.putArray("part_in_times");
    for (int i = 0; i < times.rangeCount(); i++) {
      periods
          .addObject()
          .put("from", Times.format(times.first(i)))
          .put("to", Times.format(times.last(i) + 1));
    }
    List<List<String>> places =
        during.stream().map(at -> List.of(at.rule, at.place)).distinct().toList();
    ArrayNode listed = record.put("part_in_total", places.size()).putArray("part_in");
    places.stream()
        .limit(MOST_LISTED)
        .forEach(at -> listed.addObject().put("rule", at.getFirst()).put("place", at.getLast()));
  }

  private List<Broken> of(String name) {
    return byName.computeIfAbsent(name, _ -> new ArrayList<>());
  }

  private String nameOf(AgentSpec agent) {
    return switch (level) {
      case SQUAD -> agent.squad();
      case REGION -> agent.region();
      default -> agent.name();
    };
  }
}
