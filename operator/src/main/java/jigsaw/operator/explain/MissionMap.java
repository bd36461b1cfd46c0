package jigsaw.operator.explain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selector;
import jigsaw.api.region.RegionMap;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.rule.RuleType;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.places.GeoJson;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * What does not change between mission versions: the places as GeoJSON features, the rules and the
 * roster. Its entries are each region's own places and then its own agents.
 */
public record MissionMap(List<Sheet> sheets) {
  /**
   * A page ends once its features have so many characters, so that it is small whatever the shapes.
   */
  private static final int PAGE_CHARS = 2 << 20;

  /** One region's mission, and the part of it that the reader has asked about. */
  public record Sheet(Selector selector, Focus focus) {}

  /** For limits, the place is an agent. */
  private record Spot(Selector selector, int rule, int place) {}

  public ObjectNode page(int offset, int limit) {
    ObjectNode map = heading();
    List<Spot> spots = sheets.stream().flatMap(MissionMap::spots).toList();
    Set<String> holders = namesAmong(spots);
    int total = spots.size();
    long next = offset;
    for (long chars = 0;
        next < Math.min(total, (long) offset + limit) && chars < PAGE_CHARS;
        next++) {
      chars += add(spots.get((int) next), holders, map);
    }
    return map.put("total", total).put("next_offset", next < total ? Long.valueOf(next) : null);
  }

  /** Those of the places that are in force. */
  public ObjectNode permits(long nowMs) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode permits = document.putArray("permits");
    List<Spot> spots = sheets.stream().flatMap(MissionMap::spots).toList();
    Set<String> holders = namesAmong(spots);
    spots.stream()
        .filter(spot -> spot.rule != Verdict.LIMITS)
        .forEach(
            spot -> {
              RuleSpec rule = spot.selector.mission().rules().get(spot.rule);
              PlaceSpec place = rule.places().get(spot.place);
              for (Permit permit :
                  place.span().open() ? place.terms().permits() : List.<Permit>of()) {
                permits.add(
                    jsonOf(permit.onlyFor(holders))
                        .put("rule", rule.name())
                        .put("place", place.name())
                        .put(
                            "state",
                            nowMs < permit.fromMs()
                                ? "ahead"
                                : nowMs < permit.toMs() ? "in_force" : "over"));
              }
            });
    return document;
  }

  /** A permit is shown with only the agents and squads that the reader has asked about. */
  private static Set<String> namesAmong(List<Spot> spots) {
    return Permit.namesIn(
        spots.stream()
            .filter(spot -> spot.rule == Verdict.LIMITS)
            .map(spot -> spot.selector.mission().agents().get(spot.place))
            .toList());
  }

  private static ObjectNode jsonOf(Permit permit) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("permit", permit.name());
    permit.agents().forEach(json.putArray("agents")::add);
    return json.put("from", Times.format(permit.fromMs())).put("to", Times.format(permit.toMs()));
  }

  private ObjectNode heading() {
    List<Mission> missions = sheets.stream().map(sheet -> sheet.selector.mission()).toList();
    Mission mission = missions.getFirst();
    ObjectNode map =
        Json.MAPPER
            .createObjectNode()
            .put("type", "FeatureCollection")
            .put("mission", mission.name());
    map.put("version", 1 + missions.stream().mapToInt(one -> one.version() - 1).sum())
        .put("window_ms", mission.windowMs());
    map.put("starts_ms", mission.startOf(mission.firstWindow()))
        .put("ends_ms", mission.endOf(mission.lastWindow()));
    map.put("position_error_m", mission.positionErrorM());
    // A change leaves the old rule in the list, and a later entry replaces an earlier one.
    Map<String, ObjectNode> rules = new LinkedHashMap<>();
    missions.forEach(one -> one.rules().forEach(rule -> rules.put(rule.name(), termsOf(rule))));
    map.putArray("rules").addAll(rules.values());
    Stream.of("features", "former_places", "agents").forEach(map::putArray);
    map.put(
            "shards",
            sheets.stream().mapToInt(sheet -> sheet.selector.placement().shardCount()).sum())
        .putObject("shard_of");
    return map;
  }

  private static ObjectNode termsOf(RuleSpec rule) {
    ObjectNode terms = Json.MAPPER.createObjectNode().put("rule", rule.name());
    terms.put("type", RuleTypes.of(rule).syntax().type()).put("within_ms", rule.withinMs());
    rule.kinds().forEach(terms.putArray("kinds")::add);
    RuleType type = RuleTypes.of(rule);
    return terms.put("words", type.describe(rule)).put("limit_key", type.syntax().limitKey());
  }

  /** An agent that was enrolled again is listed once. */
  private static Stream<Spot> spots(Sheet sheet) {
    Mission mission = sheet.selector.mission();
    Map<String, Spot> agents = new LinkedHashMap<>();
    IntStream.range(0, mission.agents().size())
        .filter(agent -> !mission.isGuest(agent))
        .forEach(
            agent ->
                agents.put(
                    mission.agents().get(agent).name(),
                    new Spot(sheet.selector, Verdict.LIMITS, agent)));
    Stream<Spot> places =
        IntStream.range(0, mission.rules().size())
            .boxed()
            .flatMap(
                rule ->
                    IntStream.range(0, mission.rules().get(rule).places().size())
                        .filter(place -> !mission.isForeign(rule, place))
                        .mapToObj(place -> new Spot(sheet.selector, rule, place)));
    return Stream.concat(places, agents.values().stream())
        .filter(spot -> sheet.focus.holds(spot.rule, spot.place));
  }

  /** Returns the length of its feature, if it has one. */
  private static int add(Spot spot, Set<String> holders, ObjectNode map) {
    Mission mission = spot.selector.mission();
    if (spot.rule == Verdict.LIMITS) {
      AgentSpec agent = mission.agents().get(spot.place);
      ObjectNode row = map.withArrayProperty("agents").addObject().put("agent", agent.name());
      if (mission.service(spot.place).lost()) {
        row.put("lost_ms", mission.service(spot.place).leavesMs());
      }
      row.put("squad", agent.squad()).put("region", agent.region());
      addShard(spot, Names.LIMITS, agent.name(), map);
      return 0;
    }
    RuleSpec rule = mission.rules().get(spot.rule);
    PlaceSpec place = rule.places().get(spot.place);
    ObjectNode named =
        Json.MAPPER.createObjectNode().put("rule", rule.name()).put("place", place.name());
    addShard(spot, rule.name(), place.name(), map);
    if (place.span().open()) {
      named
          .put("rule_type", RuleTypes.of(rule).syntax().type())
          .put("limit", place.limit())
          .put("from_ms", place.span().fromMs());
      String applies = Narrowing.inWords(rule, place);
      if (!applies.isEmpty()) {
        named.put("applies", applies);
      }
      place
          .terms()
          .permits()
          .forEach(
              permit -> named.withArrayProperty("permits").add(jsonOf(permit.onlyFor(holders))));
      // As text, a corner takes a tenth of the room that it does in a tree.
      String feature =
          Json.MAPPER
              .createObjectNode()
              .put("type", "Feature")
              .set("geometry", GeoJson.of(place.shape()))
              .set("properties", named)
              .toString();
      map.withArrayProperty("features").addRawValue(new RawValue(feature));
      return feature.length();
    }
    map.withArrayProperty("former_places").add(named.put("to_ms", place.span().toMs()));
    return 0;
  }

  /** Shard 0 is left out, which on three nodes is all. A name goes by its latest use. */
  private static void addShard(Spot spot, String rule, String place, ObjectNode map) {
    ObjectNode places = map.withObjectProperty("shard_of").withObjectProperty(rule);
    int shard = spot.selector.placement().shardOf(spot.rule, spot.place);
    Homes homes = spot.selector.mission().homes();
    if (homes.isSlice()) {
      places.put(place, RegionMap.shardName(homes.own(), shard));
    } else if (shard == 0) {
      places.remove(place);
    } else {
      places.put(place, shard);
    }
  }
}
