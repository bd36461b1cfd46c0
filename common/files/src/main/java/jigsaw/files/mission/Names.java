package jigsaw.files.mission;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Spelling;

/** Turns a mission's rules, places and agents from indexes into names and back. Thread-safe. */
public final class Names {
  public static final String LIMITS = "limits";

  private final Mission mission;
  private final Map<String, Integer> agents;
  private final Map<String, Integer> rules;
  private final List<Map<String, Integer>> places;

  public Names(Mission mission) {
    this.mission = mission;
    agents = index(mission.agents(), AgentSpec::name);
    rules = index(mission.rules(), RuleSpec::name);
    rules.put(LIMITS, Verdict.LIMITS);
    places = mission.rules().stream().map(rule -> index(rule.places(), PlaceSpec::name)).toList();
  }

  /** The data kinds that some rule or agent knows. */
  public static Set<String> kindsOf(Mission mission) {
    Set<String> kinds = new TreeSet<>();
    mission.agents().forEach(agent -> kinds.addAll(agent.kinds()));
    mission.rules().forEach(rule -> kinds.addAll(rule.kinds()));
    return kinds;
  }

  public String agent(int agent) {
    return mission.agents().get(agent).name();
  }

  /** Whether the name has been enrolled again, so that an event's number needs its log. */
  public boolean hasSeveralLogs(String agent) {
    return mission.logNumber(agentNamed(agent)) > 1;
  }

  public String rule(int rule) {
    return rule == Verdict.LIMITS ? LIMITS : mission.rules().get(rule).name();
  }

  public String place(int rule, int place) {
    return rule == Verdict.LIMITS
        ? agent(place)
        : mission.rules().get(rule).places().get(place).name();
  }

  /** The index. This and the two below throw IllegalArgumentException with a suggestion. */
  public int agentNamed(String name) {
    return find(agents, "agent", name);
  }

  public int ruleNamed(String name) {
    return find(rules, "rule", name);
  }

  public int placeNamed(int rule, String name) {
    return rule == Verdict.LIMITS ? agentNamed(name) : find(places.get(rule), "place", name);
  }

  /** The rule and place of those names that were in force then, or else the latest. */
  public Verdict.Subject subjectNamed(String ruleName, String placeName, long fromMs, long toMs) {
    for (int rule = 0; mission.changeNumber() > 0 && rule < mission.rules().size(); rule++) {
      List<PlaceSpec> held =
          Unicode.same(rule(rule), ruleName) ? mission.rules().get(rule).places() : List.of();
      Integer latest =
          held.isEmpty()
              ? null
              : places.get(rule).get(spelling(places.get(rule).keySet(), placeName));
      for (int place = latest == null ? -1 : latest; place >= 0; place--) {
        if (held.get(place).span().holds(fromMs)
            && Unicode.same(held.get(place).name(), placeName)) {
          return new Verdict.Subject(rule, place, fromMs, toMs);
        }
      }
    }
    int rule = ruleNamed(ruleName);
    int place = placeNamed(rule, placeName);
    while (rule == Verdict.LIMITS
        && mission.joinsMs(place) > fromMs
        && mission.logNumber(place) > 1) {
      place = mission.service(place).earlierLog();
    }
    return new Verdict.Subject(rule, place, fromMs, toMs);
  }

  /** The index of one of the logs that an agent has had, counted from 1. */
  public int logNamed(String name, int number) {
    int agent = agentNamed(name);
    while (mission.logNumber(agent) > Math.max(1, number)) {
      agent = mission.service(agent).earlierLog();
    }
    if (mission.logNumber(agent) != number) {
      throw new IllegalArgumentException(name + " has no log " + number);
    }
    return agent;
  }

  private static int find(Map<String, Integer> indexes, String what, String name) {
    Integer index =
        indexes.containsKey(name)
            ? indexes.get(name)
            : indexes.get(spelling(indexes.keySet(), name));
    if (index == null) {
      throw new IllegalArgumentException(Spelling.unknown(what, name, indexes.keySet()));
    }
    return index;
  }

  /** The known name of which this is a form, or else this. */
  public static String spelling(Collection<String> known, String name) {
    return known.contains(name)
        ? name
        : known.stream().filter(each -> Unicode.same(each, name)).findFirst().orElse(name);
  }

  private static <T> Map<String, Integer> index(List<T> items, Function<T, String> name) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    for (int i = 0; i < items.size(); i++) {
      indexes.put(name.apply(items.get(i)), i);
    }
    return indexes;
  }
}
