package jigsaw.cli.shift;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.ShortLists;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/** The status document, for a person. */
public final class StatusText {
  private static final int MAX_LISTED = 10;
  private static final List<String> COUNTS =
      List.of("violation", "contradicted", "unavailable", "unknown", "clear");

  List<String> lines(JsonNode status) {
    List<String> lines = new ArrayList<>();
    addNow(lines, status.path("mission").asString(), status.path("now"));
    status.path("nodes").findValuesAsString("restore_doubt").stream()
        .findFirst()
        .ifPresent(doubt -> lines.addAll(List.of("", "NO VERDICTS: " + doubt)));
    // A shard may answer for its health and then fail to give its verdicts.
    boolean whole =
        status.path("rules").valueStream().allMatch(rule -> rule.path("unavailable").asLong() == 0);
    Set<String> chased =
        status
            .path("now")
            .path("chase")
            .valueStream()
            .map(one -> one.path("agent").asString())
            .collect(Collectors.toSet());
    ArrayNode blockers =
        Json.MAPPER
            .createArrayNode()
            .addAll(
                status
                    .path("blockers")
                    .valueStream()
                    .filter(one -> chased.contains(one.path("agent").asString()))
                    .toList());
    if (whole || !blockers.isEmpty()) {
      shortSection(
          lines,
          whole ? "Blockers to chase" : "Blockers to chase, in the shards that answer",
          blockers,
          ShortLists.totalOf(status.path("now"), "chase"),
          this::blocker);
    } else {
      lines.addAll(List.of("", "Blockers to chase: NOT KNOWN, since verdicts are unavailable"));
    }
    lines.addAll(
        List.of(
            "",
            "Mission "
                + status.path("mission").asString()
                + ": "
                + answer(status)
                + " since its start (counts are of places times windows)"));
    status.path("rules").forEach(rule -> lines.add("  " + rule(rule)));
    addUnmatched(lines, status.path("rules"));
    shortSection(
        lines,
        "Agents' problems",
        status.path("problems"),
        ShortLists.totalOf(status, "problems"),
        one -> one.path("agent").asString() + ": " + problem(one));
    shortSection(
        lines, "Clocks that are off by a second or more", badClocks(status), JsonNode::asString);
    if (status.has("gateways")) {
      section(lines, "Gateways", status.path("gateways"), GatewayText::of);
    }
    section(lines, "Nodes", status.path("nodes"), StatusText::node);
    section(lines, "Shards", status.path("shards"), StatusText::shard);
    if (status.has("mirrors")) {
      section(lines, "Mirrors", status.path("mirrors"), MirrorText::of);
    }
    shortSection(
        lines,
        "Short of copies",
        status.path("short_of_copies"),
        ShortLists.totalOf(status, "short_of_copies"),
        StatusText::shortage);
    return lines.stream().map(Output::printable).toList();
  }

  private static void addUnmatched(List<String> lines, JsonNode rules) {
    List<String> names =
        rules
            .valueStream()
            .filter(rule -> rule.path("matched").equals(BooleanNode.FALSE))
            .map(rule -> rule.path("rule").asString())
            .toList();
    if (!names.isEmpty()) {
      lines.addAll(
          List.of("", "Rules that no event has ever matched: " + String.join(", ", names)));
    }
  }

  private static void addNow(List<String> lines, String mission, JsonNode now) {
    String window = now.path("from").asString() + " to " + now.path("to").asString();
    lines.add(
        "Now%s: %s (%s)"
            .formatted(
                now.hasNonNull("region") ? " in " + now.path("region").asString() : "",
                headline(now),
                switch (now.path("phase").asString()) {
                  case "not_begun" -> "no window of " + mission + " has ended yet";
                  case "ended" -> mission + " has ended; its last window was " + window;
                  default -> "the window " + window;
                }));
    now.path("rules").forEach(rule -> lines.add("  " + ruleNow(rule)));
    if (now.has("awaits_other_places")) {
      lines.add("  A place of another region is undecided, and your agents could reach it.");
    }
    if (now.has("regions")) {
      section(lines, "Regions", now.path("regions"), StatusText::region);
    }
    lines.addAll(
        List.of(
            "",
            "Open incidents: "
                + (now.hasNonNull("open")
                    ? counts(now.path("open"))
                        + (ClusterClient.isWhole(now)
                            ? ""
                            : ", as far as the shards that answer tell")
                    : "NOT KNOWN, since not every shard is heard")));
    int unseen = now.path("ended_unacknowledged").asInt(0);
    if (unseen > 0) {
      lines.add(
          "Breaches that have ended, and that nobody has acknowledged: %d; 'jigsaw incidents --pending' lists them"
              .formatted(unseen));
    }
    if (!now.path("to_do").isEmpty()) {
      shortSection(
          lines,
          "To do, with what most verdicts wait for first",
          now.path("to_do"),
          one -> one.path("summary").asString() + "; run: " + one.at("/commands/0").asString());
    }
    if (!now.path("lost").isEmpty()) {
      shortSection(
          lines,
          "Agents whose lost evidence keeps places Unknown",
          now.path("lost"),
          ShortLists.totalOf(now, "lost"),
          StatusText::loss);
    }
  }

  private static String region(JsonNode region) {
    String detail =
        region.path("available").asBoolean()
            ? "open incidents: %s; agents to chase: %d"
                .formatted(
                    region.hasNonNull("open") ? counts(region.path("open")) : "NOT KNOWN",
                    region.path("chase").asInt())
            : "it gives no answer, and may be cut off";
    int unseen = region.path("ended_unacknowledged").asInt(0);
    return "%-11s  %-16s  %s"
        .formatted(
            needsAttention(region) ? "ATTENTION" : answer(region),
            region.path("only_for").asString(region.path("region").asString()),
            detail + (unseen > 0 ? "; unseen breaches: " + unseen : ""));
  }

  private static boolean needsAttention(JsonNode now) {
    return answer(now).equals("CLEAR") && !now.path("all_clear").asBoolean(false);
  }

  private static String headline(JsonNode now) {
    return needsAttention(now) ? "NEEDS ATTENTION, though no rule is broken" : answer(now);
  }

  private static String ruleNow(JsonNode rule) {
    ObjectNode states =
        ((ObjectNode) rule).deepCopy().without(List.of("rule", "answer", "open_incidents"));
    int open = rule.path("open_incidents").asInt(0);
    return "%-11s  %-16s  %s: %s%s"
        .formatted(
            answer(rule),
            rule.path("rule").asString(),
            rule.path("rule").asString().equals(Names.LIMITS) ? "agents" : "places",
            counts(states),
            open > 0 ? "; open incidents: " + open : "");
  }

  /** An object of counts, such as "2 late, 5 on time". */
  public static String counts(JsonNode counts) {
    String text =
        counts
            .propertyStream()
            .filter(count -> count.getValue().asLong() > 0)
            .map(count -> count.getValue().asLong() + " " + count.getKey().replace('_', ' '))
            .collect(Collectors.joining(", "));
    return text.isEmpty() ? "none" : text;
  }

  private static String loss(JsonNode loss) {
    return "%s (squad %s): %s from %s; places: %d"
        .formatted(
            loss.path("agent").asString(),
            loss.path("squad").asString(),
            loss.path("cause").asString().replace('_', ' '),
            loss.path("since").asString(),
            loss.path("places").asInt());
  }

  private static void section(
      List<String> lines, String title, JsonNode items, Function<JsonNode, String> describe) {
    lines.addAll(List.of("", title));
    items.forEach(item -> lines.add("  " + describe.apply(item)));
  }

  private static void shortSection(
      List<String> lines, String title, JsonNode items, Function<JsonNode, String> describe) {
    shortSection(lines, title, items, items.size(), describe);
  }

  private static void shortSection(
      List<String> lines,
      String title,
      JsonNode items,
      long total,
      Function<JsonNode, String> describe) {
    lines.addAll(List.of("", title + ": " + (total == 0 ? "none" : total)));
    items.valueStream().limit(MAX_LISTED).forEach(item -> lines.add("  " + describe.apply(item)));
    long more = total - Math.min(items.size(), MAX_LISTED);
    if (more > 0) {
      lines.add(
          "  and "
              + more
              + " more"
              + (total > ShortLists.USUAL ? "; see 'jigsaw agent list'" : ", which --json lists"));
    }
  }

  private static String rule(JsonNode rule) {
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
    return "%s (squad %s) blocks %s%d %s%s%s"
        .formatted(
            blocker.path("agent").asString(),
            blocker.path("squad").asString(),
            blocker.path("places_at_least").asBoolean(false) ? "at least " : "",
            places,
            places == 1 ? "place" : "places",
            missing.isEmpty() ? "" : "; " + VerdictText.describeMissing(missing.get(0)),
            missing.size() > 1 ? "; and " + (missing.size() - 1) + " more" : "");
  }

  public static String problem(JsonNode problem) {
    return "%s at %s: %s"
        .formatted(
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
    if (node.has("others_hold_all")) {
      notes.add(
          node.get("others_hold_all").asBoolean()
              ? "the others hold every commit and event, so one of them may restart"
              : "RESTART NO OTHER NODE yet: it would wait for this one");
    }
    node.path("awaited").forEach(awaited -> notes.add(awaited.asString()));
    if (node.path("disk_full").asBoolean(false)) {
      notes.add("its disk is full, so it refuses evidence");
    }
    node.path("shortages").forEach(shortage -> notes.add("IT IS " + shortage.asString()));
    node.path("behind").forEach(lag -> notes.add(behind(lag)));
    long offsetMs = node.path("clock_offset_ms").asLong(0);
    if (Math.abs(offsetMs) >= 1000) {
      notes.add("ITS CLOCK is %+d ms from the cluster's time".formatted(offsetMs));
    }
    if (node.has("release")) {
      boolean pending = node.path("format").asInt(0) < node.path("newest_format").asInt(0);
      notes.add("release " + node.get("release").asString() + (pending ? ", not finalized" : ""));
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

  private static String behind(JsonNode lag) {
    String tier = lag.path("tier").asString();
    boolean squads = tier.equals("squads");
    String name = squads ? "its squads are" : tier.replace('-', ' ') + " is";
    String late = name + " BEHIND by " + seconds(lag.path("by_ms"));
    long waiting = lag.path("waiting").asLong();
    if (waiting == 0) {
      // Live work is slow, or has just been. With no backlog, there is none to catch up with.
      return late;
    }
    return "%s, with %d %s waiting, and %s"
        .formatted(
            late,
            waiting,
            squads ? "events" : "facts",
            lag.has("caught_up_in_ms")
                ? "should have caught up in " + seconds(lag.get("caught_up_in_ms"))
                : "not catching up yet");
  }

  private static String seconds(JsonNode ms) {
    return Math.ceilDiv(ms.asLong(), 100) / 10.0 + " s";
  }

  private static String shard(JsonNode shard) {
    String name = "shard " + shard.path("shard").asString();
    return shard.path("available").asBoolean()
        ? "%s: led by %s, its feed is at %d, its time is %s"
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
