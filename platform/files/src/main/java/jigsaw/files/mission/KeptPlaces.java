package jigsaw.files.mission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.rule.RuleSyntax;
import jigsaw.core.rule.RuleTypes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A stated mission, split into the places that the cluster has already and the rest, so that an
 * order is only as large as its change. A place keeps its number, name, shape and limit for ever.
 *
 * @param kept for each rule's name, runs of places as {@code [rule, first, last]} by their numbers.
 *     A fourth number is their new limit
 */
public record KeptPlaces(Mission rest, JsonNode kept) {
  public static KeptPlaces of(Mission current, Mission stated) {
    ObjectNode kept = Json.MAPPER.createObjectNode();
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : stated.rules()) {
      // The first always stays, since a file needs a place.
      List<PlaceSpec> rest = new ArrayList<>(rule.places().stream().limit(1).toList());
      List<PlaceSpec> others = rule.places().stream().skip(1).toList();
      for (int held = current.rules().size() - 1; held >= 0; held--) {
        if (current.rules().get(held).type().equals(rule.type())) {
          others = withoutThoseOf(current, held, others, kept.withArrayProperty(rule.name()));
        }
      }
      rest.addAll(others);
      rules.add(rule.withPlaces(rest));
    }
    return new KeptPlaces(stated.withRules(rules), kept);
  }

  private static List<PlaceSpec> withoutThoseOf(
      Mission current, int rule, List<PlaceSpec> stated, ArrayNode runs) {
    List<PlaceSpec> held = current.rules().get(rule).places();
    Map<String, Integer> numbers = new HashMap<>();
    for (int place = 0; place < held.size(); place++) {
      numbers.put(held.get(place).name(), place);
    }
    List<PlaceSpec> rest = new ArrayList<>();
    // By number, its new limit.
    TreeMap<Integer, OptionalLong> same = new TreeMap<>();
    for (PlaceSpec place : stated) {
      Integer number = numbers.get(place.name());
      if (number != null
          && held.get(number).shape().equalsExact(place.shape())
          && held.get(number).terms().equals(place.terms())) {
        boolean keepsLimit = held.get(number).limit() == place.limit();
        same.put(number, keepsLimit ? OptionalLong.empty() : OptionalLong.of(place.limit()));
      } else {
        rest.add(place);
      }
    }
    int first = 0;
    for (Map.Entry<Integer, OptionalLong> place : same.entrySet()) {
      int number = place.getKey();
      OptionalLong limit = place.getValue();
      first = limit.equals(same.get(number - 1)) ? first : number;
      if (!limit.equals(same.get(number + 1))) {
        ArrayNode run = runs.addArray().add(rule).add(first).add(number);
        limit.ifPresent(run::add);
      }
    }
    return rest;
  }

  /**
   * The whole stated mission.
   *
   * @throws IllegalArgumentException if {@code kept} does not fit the two missions
   */
  public Mission joinedWith(Mission current) {
    List<String> names = rest.rules().stream().map(RuleSpec::name).toList();
    require(kept.isMissingNode() || (kept.isObject() && names.containsAll(kept.propertyNames())));
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : rest.rules()) {
      List<PlaceSpec> places = new ArrayList<>(rule.places());
      Set<String> seen = new HashSet<>(places.stream().map(PlaceSpec::name).toList());
      require(!kept.has(rule.name()) || kept.path(rule.name()).isArray());
      for (JsonNode run : kept.path(rule.name())) {
        for (PlaceSpec place : placesOf(run, current, rule)) {
          long limit = run.size() == 3 ? place.limit() : run.get(3).longValue();
          require(seen.add(place.name()));
          places.add(place.during(Span.ALWAYS).withLimit(limit));
        }
      }
      rules.add(rule.withPlaces(List.copyOf(places)));
    }
    return rest.withRules(rules);
  }

  private static List<PlaceSpec> placesOf(JsonNode run, Mission current, RuleSpec stated) {
    require(run.isArray() && (run.size() == 3 || (run.size() == 4 && isLimit(run.get(3), stated))));
    require(run.valueStream().limit(3).allMatch(JsonNode::isInt));
    int rule = run.get(0).intValue();
    int first = run.get(1).intValue();
    int last = run.get(2).intValue();
    require(rule >= 0 && rule < current.rules().size());
    RuleSpec held = current.rules().get(rule);
    require(held.type().equals(stated.type()));
    require(first >= 0 && first <= last && last < held.places().size());
    return held.places().subList(first, last + 1);
  }

  private static boolean isLimit(JsonNode value, RuleSpec rule) {
    RuleSyntax syntax = RuleTypes.of(rule).syntax();
    return syntax.hasLimit()
        && (value.isInt() || value.isLong())
        && value.longValue() >= syntax.minLimit();
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException(
          "'kept' must give, for a rule of the files, runs [rule, first, last] or [rule, first, last, limit] of places that a"
              + " rule of its type has had and the files leave out");
    }
  }
}
