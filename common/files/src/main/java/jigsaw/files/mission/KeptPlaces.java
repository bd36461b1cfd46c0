package jigsaw.files.mission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A stated mission, split into the places that the cluster has already and the rest, so that an
 * order is only as large as its change. A place keeps its number, name, shape and limit for ever.
 *
 * @param kept for each rule's name, runs of places as {@code [rule, first, last]} by their numbers
 */
public record KeptPlaces(Mission rest, JsonNode kept) {
  public static KeptPlaces of(Mission current, Mission stated) {
    ObjectNode kept = Json.MAPPER.createObjectNode();
    List<RuleSpec> rules = new ArrayList<>();
    for (RuleSpec rule : stated.rules()) {
      List<PlaceSpec> rest = rule.places();
      for (int held = 0; held < current.rules().size(); held++) {
        RuleSpec earlier = current.rules().get(held);
        if (earlier.name().equals(rule.name()) && earlier.type().equals(rule.type())) {
          rest = withoutThoseOf(current, held, rest, kept.withArrayProperty(rule.name()));
        }
      }
      rules.add(rule.withPlaces(rest));
    }
    return new KeptPlaces(stated.withRules(rules), kept);
  }

  /** The first always stays, since a file needs a place. */
  private static List<PlaceSpec> withoutThoseOf(
      Mission current, int rule, List<PlaceSpec> stated, ArrayNode runs) {
    List<PlaceSpec> held = current.rules().get(rule).places();
    Map<String, Integer> numbers = new HashMap<>();
    for (int place = 0; place < held.size(); place++) {
      numbers.put(held.get(place).name(), place);
    }
    List<PlaceSpec> rest = new ArrayList<>();
    TreeSet<Integer> same = new TreeSet<>();
    for (PlaceSpec place : stated) {
      Integer number = numbers.get(place.name());
      if (!rest.isEmpty()
          && number != null
          && held.get(number).limit() == place.limit()
          && held.get(number).shape().equalsExact(place.shape())) {
        same.add(number);
      } else {
        rest.add(place);
      }
    }
    int first = 0;
    for (int number : same) {
      first = same.contains(number - 1) ? first : number;
      if (!same.contains(number + 1)) {
        runs.addArray().add(rule).add(first).add(number);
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
          require(seen.add(place.name()));
          places.add(new PlaceSpec(place.name(), place.shape(), place.limit()));
        }
      }
      rules.add(rule.withPlaces(List.copyOf(places)));
    }
    return rest.withRules(rules);
  }

  private static List<PlaceSpec> placesOf(JsonNode run, Mission current, RuleSpec stated) {
    require(run.isArray() && run.size() == 3 && run.valueStream().allMatch(JsonNode::isInt));
    int rule = run.get(0).intValue();
    int first = run.get(1).intValue();
    int last = run.get(2).intValue();
    require(rule >= 0 && rule < current.rules().size());
    RuleSpec held = current.rules().get(rule);
    require(held.name().equals(stated.name()) && held.type().equals(stated.type()));
    require(first >= 0 && first <= last && last < held.places().size());
    return held.places().subList(first, last + 1);
  }

  private static void require(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException(
          "'kept' must give, for a rule of the files, runs [rule, first, last] of places that this"
              + " rule has had and the files leave out");
    }
  }
}
