package jigsaw.regions.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterClient;
import jigsaw.client.VerdictQuery;
import jigsaw.client.reading.ShortLists;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.operator.status.Overview;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The whole of the regions' overviews, statuses and nodes. A place counts where its owner counts
 * it. Only what the reader's region has proved beyond that is added.
 */
public final class MergedStatus {
  /** In an overview's part: the places that have had a Violation, each with its {@code owner}. */
  public static final String BROKEN = "broken";

  /** In a part: by list, how many of its rows are other regions' agents. */
  public static final String GUESTS = "guests";

  private static final String UNAVAILABLE = VerdictQuery.UNAVAILABLE;

  /** What a place may count as at its owner while another region has proved it broken. */
  private static final List<String> UNPROVED = List.of(UNAVAILABLE, "unknown", "lost", "clear");

  private static final Comparator<ObjectNode> MOST_PLACES_FIRST =
      Comparator.comparingLong(row -> -row.path("places").asLong());

  private final RegionMap regionMap;
  private final List<RegionPart> overviews;
  private final RepeatedBreaches repeated;

  /** By owner: each proof, and the owner's own row for that place if it has one. */
  private final Map<String, Map<JsonNode, JsonNode>> proofs = new HashMap<>();

  public MergedStatus(RegionMap regionMap, List<RegionPart> overviews) {
    this.regionMap = regionMap;
    this.overviews = overviews;
    repeated = new RepeatedBreaches(overviews);
    Function<ObjectNode, JsonNode> placeOf = row -> row.deepCopy().retain("rule", "place", "owner");
    Map<JsonNode, JsonNode> owned = new HashMap<>();
    List<ObjectNode> proved = new ArrayList<>();
    for (RegionPart part : overviews) {
      part.rows(BROKEN)
          .forEach(
              row -> {
                if (row.path("owner").asString().equals(part.region())) {
                  owned.put(placeOf.apply(row), row);
                } else {
                  proved.add(row);
                }
              });
    }
    proved.forEach(
        row ->
            proofs
                .computeIfAbsent(row.path("owner").asString(), _ -> new HashMap<>())
                .put(row, owned.getOrDefault(placeOf.apply(row), Json.MAPPER.missingNode())));
  }

  public ObjectNode overview(TwinIncidents twins) {
    ObjectNode whole =
        RegionPart.join(overviews)
            .without(List.of(BROKEN, RepeatedBreaches.FIELD, TwinIncidents.BORROWED, "about"));
    List<ObjectNode> rules =
        withAnswers(overviews.stream().flatMap(part -> rulesNow(part).stream()));
    whole.put("answer", answerOf(rules)).putArray("rules").addAll(rules);
    if (overviews.stream().anyMatch(part -> part.document().has(Overview.AWAITS_OTHER_PLACES))) {
      whole.put(Overview.AWAITS_OTHER_PLACES, true);
    }
    List<RegionPart> heard = overviews.stream().filter(part -> !part.away()).toList();
    if (heard.isEmpty() || heard.stream().anyMatch(part -> !part.document().hasNonNull("open"))) {
      whole.putNull("open").putNull("ended_unacknowledged");
    } else {
      whole.set("open", twins.openCounts(heard));
      whole.put(
          "ended_unacknowledged",
          heard.stream()
                  .mapToLong(part -> part.document().path("ended_unacknowledged").asLong())
                  .sum()
              - twins
                  .hidden()
                  .filter(one -> one.path("pending").asBoolean() && !one.path("open").asBoolean())
                  .count());
      twins
          .hidden()
          .filter(one -> one.path("open").asBoolean())
          .forEach(
              one ->
                  rules.stream()
                      .filter(rule -> rule.path("rule").equals(one.path("rule")))
                      .forEach(rule -> take(rule, List.of("open_incidents"), 1)));
    }
    for (String list : List.of("chase", "lost")) {
      whole.putArray(list).addAll(byAgent(overviews, list));
    }
    addTotals(overviews, whole);
    whole.set("to_do", TwinIncidents.toDo(overviews));
    whole.put(
        "all_clear",
        whole.path("answer").asString().equals("clear")
            && overviews.stream().allMatch(MergedStatus::isCalm));
    whole.putArray("regions").addAll(inRegionMapOrder(overviews).map(this::describe).toList());
    return whole;
  }

  /** A status but for its {@code now}, from parts whose {@code now} are this one's overviews. */
  public ObjectNode soFar(List<RegionPart> parts) {
    ObjectNode whole = attention(regionMap, parts);
    List<ObjectNode> rules = withAnswers(parts.stream().flatMap(part -> rulesSoFar(part).stream()));
    whole.put("answer", answerOf(rules)).putArray("rules").addAll(rules);
    return whole;
  }

  /** The blockers, shards and nodes. */
  public static ObjectNode attention(RegionMap regionMap, List<RegionPart> parts) {
    List<RegionPart> inOrder =
        parts.stream()
            .sorted(Comparator.comparingInt(part -> regionMap.names().indexOf(part.region())))
            .toList();
    ObjectNode whole = RegionPart.joinLabelled(inOrder, "shards");
    for (JsonNode shard : whole.path("shards")) {
      ((ObjectNode) shard)
          .put(
              "shard",
              RegionMap.shardName(shard.path("region").asString(), shard.path("shard").asInt()));
    }
    whole.putArray("blockers").addAll(byAgent(parts, "blockers"));
    addTotals(parts, whole);
    if (whole.has("whole")) {
      whole.put(
          "whole", parts.stream().allMatch(part -> part.document().path("whole").asBoolean()));
    }
    for (String list : List.of("nodes", "plans")) {
      if (whole.has(list)) {
        whole.putArray(list).addAll(inOrder.stream().flatMap(part -> part.labelled(list)).toList());
      }
    }
    if (whole.has("clock_offsets_ms")) {
      ObjectNode clocks = whole.putObject("clock_offsets_ms");
      parts.forEach(part -> part.document().path("clock_offsets_ms").forEachEntry(clocks::set));
    }
    return whole;
  }

  /** An agent counts at its home. One that only a neighbour awaits counts while all are listed. */
  private static void addTotals(List<RegionPart> parts, ObjectNode whole) {
    whole.remove(GUESTS);
    for (String list : ShortLists.NAMES.stream().filter(whole::has).toList()) {
      ShortLists.putTotal(
          whole,
          list,
          parts.stream()
              .map(RegionPart::document)
              .mapToLong(
                  part -> ShortLists.totalOf(part, list) - part.path(GUESTS).path(list).asLong(0))
              .sum());
    }
  }

  private Stream<RegionPart> inRegionMapOrder(List<RegionPart> parts) {
    return parts.stream()
        .sorted(Comparator.comparingInt(part -> regionMap.names().indexOf(part.region())));
  }

  /** A region's row on the board. It may add to that under {@code about}. */
  private ObjectNode describe(RegionPart part) {
    List<ObjectNode> rules = withAnswers(rulesNow(part).stream());
    String answer = answerOf(rules, part.away());
    ObjectNode row =
        Json.MAPPER
            .createObjectNode()
            .put("region", part.region())
            .put("available", !part.away())
            .put("answer", answer);
    row.put("all_clear", answer.equals("clear") && isCalm(part))
        .set("open", part.document().get("open"))
        .set("ended_unacknowledged", part.document().get("ended_unacknowledged"));
    row.put("chase", ShortLists.totalOf(part.document(), "chase")).putArray("rules").addAll(rules);
    row.set(
        ClusterClient.UNAVAILABLE_SHARDS,
        RegionPart.join(List.of(part)).get(ClusterClient.UNAVAILABLE_SHARDS));
    regionMap
        .region(part.region())
        .ifPresent(
            entry -> {
              row.put("partner", entry.partner())
                  .put("host", entry.host())
                  .put("epoch", entry.epoch());
              ArrayNode nodes = row.putArray("nodes");
              entry.nodes().stream()
                  .filter(node -> !node.isRevoked())
                  .forEach(
                      node ->
                          nodes
                              .addObject()
                              .put("node", node.name())
                              .put("console", node.consoleAddress()));
            });
    part.document().path("about").forEachEntry(row::set);
    return row;
  }

  private List<ObjectNode> rulesNow(RegionPart part) {
    List<ObjectNode> rules =
        withProofs(
            part,
            repeated.agentsNowIn(part.region()),
            (rule, proof, own) -> {
              if (proof.path("now").asBoolean() && !own.path("now").asBoolean(false)) {
                rule.put("violation", rule.path("violation").asLong() + 1);
                take(rule, UNPROVED, 1);
              }
            });
    if (part.away()) {
      rules.forEach(rule -> rule.put("open_incidents", 0));
    }
    return rules;
  }

  private List<ObjectNode> rulesSoFar(RegionPart part) {
    return withProofs(
        part,
        repeated.windowsIn(part.region()),
        (rule, proof, own) -> {
          rule.put(
              "violation",
              rule.path("violation").asLong()
                  + Math.max(0, proof.path("windows").asLong() - own.path("windows").asLong(0)));
          take(
              rule,
              List.of(UNAVAILABLE, "unknown", "clear"),
              proof.path("ended").asLong() - own.path("ended").asLong(0));
        });
  }

  private interface Overlay {
    void add(ObjectNode rule, JsonNode proof, JsonNode ownersRow);
  }

  /** The part's rules, less that many Violations of limits which another region has counted. */
  private List<ObjectNode> withProofs(RegionPart part, long repeatedBreaches, Overlay overlay) {
    Map<String, ObjectNode> rules = new LinkedHashMap<>();
    part.rows("rules").forEach(rule -> rules.put(rule.path("rule").asString(), rule.deepCopy()));
    ObjectNode limits = rules.get(Names.LIMITS);
    if (limits != null) {
      take(limits, List.of("violation"), repeatedBreaches);
    }
    proofs
        .getOrDefault(part.region(), Map.of())
        .forEach(
            (proof, own) ->
                overlay.add(
                    rules.computeIfAbsent(proof.path("rule").asString(), MergedStatus::noCounts),
                    proof,
                    own));
    return List.copyOf(rules.values());
  }

  private static ObjectNode noCounts(String rule) {
    ObjectNode row =
        Json.MAPPER.createObjectNode().put("rule", rule).put("violation", 0).put("contradicted", 0);
    UNPROVED.forEach(count -> row.put(count, 0));
    return row;
  }

  /** Lowers the counts by that much in all, the first as far as it goes. */
  private static void take(ObjectNode row, List<String> counts, long amount) {
    long left = amount;
    for (String count : counts) {
      long taken = Math.min(left, row.path(count).asLong(0));
      if (taken > 0) {
        row.put(count, row.path(count).asLong() - taken);
        left -= taken;
      }
    }
  }

  private static List<ObjectNode> withAnswers(Stream<ObjectNode> rows) {
    return RegionPart.summed(rows, "rule").stream()
        .map(rule -> rule.put("answer", answerByCounts(rule)))
        .sorted(Comparator.comparing(rule -> rule.path("rule").asString().equals(Names.LIMITS)))
        .toList();
  }

  private static String answerByCounts(ObjectNode rule) {
    Predicate<String> any = count -> rule.path(count).asLong(0) > 0;
    boolean clear =
        any.test("clear") && Stream.of("unknown", "lost", "contradicted").noneMatch(any);
    return Stream.of("violation", UNAVAILABLE)
        .filter(any)
        .findFirst()
        .orElse(clear ? "clear" : "unknown");
  }

  private String answerOf(List<ObjectNode> rules) {
    return answerOf(rules, overviews.stream().anyMatch(RegionPart::away));
  }

  private static String answerOf(List<ObjectNode> rules, boolean anyAway) {
    Set<String> answers =
        rules.stream().map(rule -> rule.path("answer").asString()).collect(Collectors.toSet());
    if (answers.contains("violation")) {
      return "violation";
    }
    return anyAway || answers.contains(UNAVAILABLE)
        ? UNAVAILABLE
        : answers.equals(Set.of("clear")) ? "clear" : "unknown";
  }

  /** A neighbour that has no place in the reader's scope is never all-clear by itself. */
  private static boolean isCalm(RegionPart part) {
    JsonNode now = part.document();
    return now.path("all_clear").asBoolean()
        || (now.path("rules").isEmpty()
            && ClusterClient.isWhole(now)
            && now.hasNonNull("open")
            && now.path("open").valueStream().allMatch(count -> count.asLong() == 0)
            && now.path("ended_unacknowledged").asLong() == 0);
  }

  private static List<ObjectNode> byAgent(List<RegionPart> parts, String list) {
    return RegionPart.summed(parts.stream().flatMap(part -> part.rows(list)), "agent").stream()
        .sorted(MOST_PLACES_FIRST)
        .toList();
  }
}
