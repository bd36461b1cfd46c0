package jigsaw.server.http;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ToIntFunction;
import jigsaw.core.spec.Mission;
import jigsaw.files.Names;
import jigsaw.files.Spelling;
import jigsaw.files.Times;
import jigsaw.mission.query.Selection;

/** Turns the names in a request into a selection. An unknown name is never an empty answer. */
final class Selections {
  private final Names names;
  private final boolean amended;
  private final Set<String> everyPlace = new LinkedHashSet<>();

  Selections(Mission mission) {
    names = new Names(mission);
    amended = mission.edition() > 0;
    mission.rules().forEach(rule -> rule.places().forEach(place -> everyPlace.add(place.name())));
    mission.agents().forEach(agent -> everyPlace.add(agent.name()));
  }

  Selection from(Parameters parameters) {
    String ruleName = parameters.text("rule");
    int rule = ruleName.isEmpty() ? Selection.EVERY_RULE : ruleNamed(ruleName);
    String place = parameters.text("place");
    // A place may have belonged to an earlier version of the rule only.
    if (!place.isEmpty()
        && rule != Selection.EVERY_RULE
        && !(amended && everyPlace.contains(place))) {
      find(place, name -> names.placeNamed(rule, name));
    } else if (!place.isEmpty() && !everyPlace.contains(place)) {
      throw ApiException.notFound(Spelling.unknown("place", place, everyPlace));
    }
    long fromMs = parameters.parse("from", Times::parse, Selection.ALL.fromMs());
    long toMs = parameters.parse("to", Times::parse, Selection.ALL.toMs());
    if (toMs <= fromMs) {
      throw ApiException.badRequest("'to' must be later than 'from'");
    }
    return new Selection(rule, place, fromMs, toMs);
  }

  int ruleNamed(String name) {
    return find(name, names::ruleNamed);
  }

  int agentNamed(String name) {
    return find(name, names::agentNamed);
  }

  int logNamed(String name, int number) {
    return find(name, agent -> names.logNamed(agent, number));
  }

  private static int find(String name, ToIntFunction<String> lookUp) {
    try {
      return lookUp.applyAsInt(name);
    } catch (IllegalArgumentException e) {
      throw ApiException.notFound(String.valueOf(e.getMessage()));
    }
  }
}
