package jigsaw.files.mission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Spelling;
import org.jspecify.annotations.Nullable;

/** Turns a mission's rules, places and agents from indexes into names and back. Thread-safe. */
public final class Names {
  public static final String LIMITS = "limits";

  private final Mission mission;
  private final Map<String, Integer> agents;
  private final Map<String, Integer> rules;
  private final List<Map<String, Integer>> places;

  /** Null unless it takes names that the mission lacks. */
  private final @Nullable Strangers strangers;

  public Names(Mission mission) {
    this(mission, null);
  }

  /** For reading a node's records, which may name more than the reader's mission holds. */
  public static Names withStrangers(Mission mission) {
    return new Names(mission, new Strangers());
  }

  /** Whether the mission has the rule, place or agent that was given this number. */
  public static boolean isKnown(int number) {
    return number < Strangers.FIRST;
  }

  private Names(Mission mission, @Nullable Strangers strangers) {
    this.strangers = strangers;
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
    return isKnown(agent) ? mission.agents().get(agent).name() : stranger(agent).name();
  }

  /** Whether the name has been enrolled again, so that an event's number needs its log. */
  public boolean hasSeveralLogs(String agent) {
    return logNumber(agentNamed(agent)) > 1;
  }

  public int logNumber(int agent) {
    return isKnown(agent) ? mission.logNumber(agent) : stranger(agent).log();
  }

  public String rule(int rule) {
    if (!isKnown(rule)) {
      return stranger(rule).name();
    }
    return rule == Verdict.LIMITS ? LIMITS : mission.rules().get(rule).name();
  }

  public String place(int rule, int place) {
    if (!isKnown(place)) {
      return stranger(place).name();
    }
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
    return rule == Verdict.LIMITS
        ? agentNamed(name)
        : find(isKnown(rule) ? places.get(rule) : Map.of(), "place", name);
  }

  /** The rule and place of those names that were in force then, or else the latest. */
  public Verdict.Subject subjectNamed(String ruleName, String placeName, long fromMs, long toMs) {
    for (int rule = 0; mission.changeNumber() > 0 && rule < mission.rules().size(); rule++) {
      List<PlaceSpec> held =
          Unicode.same(rule(rule), ruleName) ? mission.rules().get(rule).places() : List.of();
      Integer latest =
          held.isEmpty()
              ? null
              : places.get(rule).get(Spelling.spelling(places.get(rule).keySet(), placeName));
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
        && isKnown(place)
        && mission.joinsMs(place) > fromMs
        && mission.logNumber(place) > 1) {
      place = mission.service(place).earlierLog();
    }
    return new Verdict.Subject(rule, place, fromMs, toMs);
  }

  /** The index of one of the logs that an agent has had, counted from 1. */
  public int logNamed(String name, int number) {
    int agent = agentNamed(name);
    if (strangers != null && (!isKnown(agent) || mission.logNumber(agent) < number)) {
      return strangers.numberOf(name, number);
    }
    while (mission.logNumber(agent) > Math.max(1, number)) {
      agent = mission.service(agent).earlierLog();
    }
    if (mission.logNumber(agent) != number) {
      throw new IllegalArgumentException(name + " has no log " + number);
    }
    return agent;
  }

  private Strangers.Stranger stranger(int number) {
    return Objects.requireNonNull(strangers).numbered(number);
  }

  private int find(Map<String, Integer> indexes, String what, String name) {
    if (strangers != null && !indexes.containsKey(name)) {
      return strangers.numberOf(name, 1);
    }
    Integer index =
        indexes.containsKey(name)
            ? indexes.get(name)
            : indexes.get(Spelling.spelling(indexes.keySet(), name));
    if (index == null) {
      throw new IllegalArgumentException(Spelling.unknown(what, name, indexes.keySet()));
    }
    return index;
  }

  private static <T> Map<String, Integer> index(List<T> items, Function<T, String> name) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    for (int i = 0; i < items.size(); i++) {
      indexes.put(name.apply(items.get(i)), i);
    }
    return indexes;
  }
}
