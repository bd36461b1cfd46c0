package jigsaw.server.http;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.Times;
import jigsaw.files.VerdictJson;
import jigsaw.mission.query.Selection;

/** Turns the names in a request into a selection. An unknown name is never an empty answer. */
final class Selections {
  private final Map<String, Integer> rules = new LinkedHashMap<>();
  private final Map<Integer, Set<String>> places = new HashMap<>();

  Selections(Mission mission, VerdictJson json) {
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      rules.put(json.ruleName(rule), rule);
      places.put(rule, names(mission.rules().get(rule).places(), PlaceSpec::name));
    }
    rules.put(json.ruleName(Verdict.LIMITS), Verdict.LIMITS);
    places.put(Verdict.LIMITS, names(mission.agents(), AgentSpec::name));
  }

  Selection from(Parameters parameters) {
    String ruleName = parameters.text("rule");
    int rule = ruleName.isEmpty() ? Selection.EVERY_RULE : ruleNamed(ruleName);
    String place = parameters.text("place");
    if (!place.isEmpty() && !hasPlace(rule, place)) {
      String owner = ruleName.isEmpty() ? "the mission" : "rule '" + ruleName + "'";
      throw ApiException.notFound(owner + " has no place '" + place + "'");
    }
    long fromMs = parameters.parse("from", Times::parse, Selection.ALL.fromMs());
    long toMs = parameters.parse("to", Times::parse, Selection.ALL.toMs());
    if (toMs <= fromMs) {
      throw ApiException.badRequest("'to' must be later than 'from'");
    }
    return new Selection(rule, place, fromMs, toMs);
  }

  int ruleNamed(String name) {
    Integer rule = rules.get(name);
    if (rule == null) {
      throw ApiException.notFound(
          "there is no rule '" + name + "'; the rules are " + String.join(", ", rules.keySet()));
    }
    return rule;
  }

  private boolean hasPlace(int rule, String place) {
    return places.entrySet().stream()
        .filter(entry -> rule == Selection.EVERY_RULE || entry.getKey() == rule)
        .anyMatch(entry -> entry.getValue().contains(place));
  }

  private static <T> Set<String> names(List<T> items, Function<T, String> nameOf) {
    return items.stream().map(nameOf).collect(Collectors.toSet());
  }
}
