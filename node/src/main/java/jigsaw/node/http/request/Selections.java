package jigsaw.node.http.request;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import jigsaw.api.feed.Selection;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import jigsaw.shard.answer.Rollup;

/** Turns the names in a request into a selection. An unknown name is never an empty answer. */
public final class Selections {
  private final Names names;
  private final boolean amended;
  private final Set<String> everyPlace = new LinkedHashSet<>();

  private final Set<String> squads = new LinkedHashSet<>();
  private final Set<String> regions = new LinkedHashSet<>();
  private final LongSupplier clockMs;

  Selections(Mission mission, LongSupplier clockMs) {
    this.clockMs = clockMs;
    names = new Names(mission);
    amended = mission.changeNumber() > 0;
    mission.rules().forEach(rule -> rule.places().forEach(place -> everyPlace.add(place.name())));
    mission.agents().forEach(agent -> everyPlace.add(agent.name()));
    mission.agents().forEach(agent -> squads.add(agent.squad()));
    mission.agents().forEach(agent -> regions.add(agent.region()));
  }

  public Selection from(Parameters parameters) {
    String ruleName = parameters.text("rule");
    int rule = ruleName.isEmpty() ? Selection.EVERY_RULE : ruleNamed(ruleName);
    String place = Spelling.spelling(everyPlace, parameters.text("place"));
    // A place may have belonged to an earlier version of the rule only.
    if (!place.isEmpty()
        && rule != Selection.EVERY_RULE
        && !(amended && everyPlace.contains(place))) {
      find(place, name -> names.placeNamed(rule, name));
    } else if (!place.isEmpty() && !everyPlace.contains(place)) {
      throw ApiException.notFound(Spelling.unknown("place", place, everyPlace));
    }
    long fromMs = time(parameters, "from", Selection.ALL.fromMs());
    long toMs = time(parameters, "to", Selection.ALL.toMs());
    if (toMs <= fromMs) {
      throw ApiException.badRequest("'to' must be later than 'from'");
    }
    Selection selection = new Selection(rule, place, fromMs, toMs);
    return parameters.flag("missing").orElse(true) ? selection : selection.withBlockersTo(0);
  }

  /** With {@code now} and distances worked out, so that they mean the same in every region. */
  public Parameters withFixedTimes(Parameters parameters) {
    Parameters fixed = parameters;
    for (String name : List.of("from", "to", "at")) {
      if (!parameters.text(name).isEmpty()) {
        fixed = fixed.with(name, Times.format(time(parameters, name, 0)));
      }
    }
    return fixed;
  }

  public long time(Parameters parameters, String name, long ifAbsentMs) {
    return parameters.parse(name, text -> Times.parse(text, clockMs), ifAbsentMs);
  }

  /** The parameter of that name, once it is known to exist, or empty. So are the next three. */
  public String rule(Parameters parameters) {
    String name = parameters.text("rule");
    return name.isEmpty() ? name : names.rule(ruleNamed(name));
  }

  public String agent(Parameters parameters) {
    String name = parameters.text("agent");
    return name.isEmpty() ? name : names.agent(agentNamed(name));
  }

  public String squad(Parameters parameters) {
    return known("squad", parameters.text("squad"), squads);
  }

  public String placeOrSquad(Parameters parameters) {
    String name = Spelling.spelling(squads, parameters.text("place"));
    return squads.contains(name) ? name : known("place", name, everyPlace);
  }

  /** The one squad, region or agent that a roll-up is narrowed to, or empty. */
  public String group(Rollup.Level level, Parameters parameters) {
    String name = parameters.text("name");
    return switch (level) {
      case SQUAD -> known("squad", name, squads);
      case REGION -> known("region", name, regions);
      case AGENT -> name.isEmpty() ? name : names.agent(agentNamed(name));
      case RULE, MISSION -> known("squad, region or agent", name, Set.of());
    };
  }

  private static String known(String what, String typed, Set<String> all) {
    String name = Spelling.spelling(all, typed);
    if (!name.isEmpty() && !all.contains(name)) {
      throw ApiException.notFound(Spelling.unknown(what, name, all));
    }
    return name;
  }

  int ruleNamed(String name) {
    return find(name, names::ruleNamed);
  }

  public int agentNamed(String name) {
    return find(name, names::agentNamed);
  }

  public int logNamed(String name, int number) {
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
