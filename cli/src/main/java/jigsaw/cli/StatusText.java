package jigsaw.cli;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.files.Json;
import jigsaw.files.VerdictJson;
import jigsaw.files.VerdictText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The status document, for a person. */
final class StatusText {
  private static final int MAX_LISTED = 10;
  private static final List<String> COUNTS =
      List.of("violation", "contradicted", "unavailable", "unknown", "clear");

  private final VerdictJson json;
  private final VerdictText text;

  StatusText(Mission mission) {
    json = new VerdictJson(mission);
    text = new VerdictText(mission);
  }

  List<String> lines(JsonNode status) {
    List<String> lines = new ArrayList<>();
    lines.add("Mission " + status.path("mission").asString() + ": " + answer(status));
    section(lines, "Rules (counts are of places times windows)", status.path("rules"), this::rule);
    boolean everyShard =
        status.path("shards").valueStream().allMatch(shard -> shard.path("available").asBoolean());
    shortSection(
        lines,
        everyShard ? "Blockers" : "Blockers, in the shards that answer",
        status.path("blockers"),
        this::blocker);
    shortSection(lines, "Agents' problems", status.path("problems"), StatusText::problem);
    shortSection(
        lines, "Clocks that are off by a second or more", badClocks(status), JsonNode::asString);
    section(lines, "Nodes", status.path("nodes"), StatusText::node);
    section(lines, "Shards", status.path("shards"), StatusText::shard);
    shortSection(lines, "Short of copies", status.path("short_of_copies"), StatusText::shortage);
    return lines.stream().map(Output::printable).toList();
  }

  private static void section(
      List<String> lines, String title, JsonNode items, Function<JsonNode, String> describe) {
    lines.addAll(List.of("", title));
    items.forEach(item -> lines.add("  " + describe.apply(item)));
  }

  private static void shortSection(
      List<String> lines, String title, JsonNode items, Function<JsonNode, String> describe) {
    lines.addAll(List.of("", title + ": " + (items.isEmpty() ? "none" : items.size())));
    items.valueStream().limit(MAX_LISTED).forEach(item -> lines.add("  " + describe.apply(item)));
    if (items.size() > MAX_LISTED) {
      lines.add("  and " + (items.size() - MAX_LISTED) + " more, which --json lists");
    }
  }

  private String rule(JsonNode rule) {
    long lost = rule.path("lost").asLong();
    String counts =
        COUNTS.stream()
            .filter(count -> rule.path(count).asLong() > 0)
            .map(count -> rule.path(count).asLong() + " " + count)
            .collect(Collectors.joining(", "));
    return "%-11s  %-16s  %s%s"
        .formatted(
            answer(rule),
            rule.path("rule").asString(),
            counts,
            lost > 0 ? "; the evidence for " + lost + " is lost" : "")
        .stripTrailing();
  }

  private String blocker(JsonNode blocker) {
    JsonNode missing = blocker.path("missing");
    int places = blocker.path("places").asInt();
    return "%s (squad %s) blocks %d %s%s%s"
        .formatted(
            blocker.path("agent").asString(),
            blocker.path("squad").asString(),
            places,
            places == 1 ? "place" : "places",
            missing.isEmpty() ? "" : "; " + text.describe(json.readMissing(missing.get(0))),
            missing.size() > 1 ? "; and " + (missing.size() - 1) + " more" : "");
  }

  private static String problem(JsonNode problem) {
    return "%s: %s at %s: %s"
        .formatted(
            problem.path("agent").asString(),
            problem.path("cause").asString().replace('_', ' '),
            problem.path("at").asString(),
            problem.path("detail").asString());
  }

  private static JsonNode badClocks(JsonNode status) {
    ArrayNode bad = Json.MAPPER.createArrayNode();
    status
        .path("clock_offsets_ms")
        .propertyStream()
        .filter(clock -> Math.abs(clock.getValue().asLong()) >= 1000)
        .sorted(Comparator.comparingLong(clock -> -Math.abs(clock.getValue().asLong())))
        .forEach(
            clock -> bad.add("%s: %+d ms".formatted(clock.getKey(), clock.getValue().asLong())));
    return bad;
  }

  private static String node(JsonNode node) {
    List<String> notes = new ArrayList<>();
    if (node.path("drained").asBoolean(false)) {
      notes.add("drained");
    }
    if (node.has("reason")) {
      notes.add(node.get("reason").asString());
    }
    node.path("awaited").forEach(awaited -> notes.add(awaited.asString()));
    if (node.path("disk_full").asBoolean(false)) {
      notes.add("its disk is full, so it refuses evidence");
    }
    if (node.has("agents_connected")) {
      notes.add(node.get("agents_connected").asInt() + " agents connected");
    }
    if (node.has("needed_from")) {
      notes.add(
          "keeps evidence for %s, and all from %s"
              .formatted(node.path("retention").asString(), node.path("needed_from").asString()));
    }
    if (node.has("days_left")) {
      notes.add("disk for " + node.get("days_left").asDouble() + " more days");
    }
    return "%-4s  %-11s  %s"
        .formatted(
            node.path("node").asString(), node.path("state").asString(), String.join("; ", notes));
  }

  private static String shard(JsonNode shard) {
    String name = "shard " + shard.path("shard").asInt();
    return shard.path("available").asBoolean()
        ? "%s: led by %s, %d records, its time is %s"
            .formatted(
                name,
                shard.path("leader").asString("nobody"),
                shard.path("records").asLong(),
                shard.path("time").asString())
        : name + ": UNAVAILABLE, so its verdicts and their blockers are not shown";
  }

  private static String shortage(JsonNode shortage) {
    return "squad %s has %d of 3"
        .formatted(shortage.path("squad").asString(), shortage.path("copies").asInt());
  }

  private static String answer(JsonNode about) {
    return about.path("answer").asString().toUpperCase(Locale.ROOT);
  }
}
