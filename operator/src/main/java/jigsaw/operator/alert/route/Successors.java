package jigsaw.operator.alert.route;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/**
 * Keeps a route from going mute when a name in its filter leaves the mission. A mission has no
 * renaming, only a name that ends and one that begins, so any newer name may be the same thing.
 */
final class Successors {
  /** When a name was first and last in use. */
  private record Life(long fromMs, long toMs) {
    Life joined(Life other) {
      return new Life(Math.min(fromMs, other.fromMs), Math.max(toMs, other.toMs));
    }
  }

  private Successors() {}

  static List<String> ofRules(List<String> names, Mission mission, long sinceMs) {
    Map<String, Life> lives = new HashMap<>();
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        lives.merge(
            rule.name(), new Life(place.span().fromMs(), place.span().toMs()), Life::joined);
      }
    }
    return List.copyOf(withNewer(names, lives, sinceMs));
  }

  /** A region that is dissolved is also followed into those that its agents went to. */
  static List<String> ofRegions(List<String> names, Mission mission, long sinceMs) {
    if (names.isEmpty()) {
      return names;
    }
    Map<String, Life> lives = new HashMap<>();
    List<List<String>> careers = new ArrayList<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      ServicePeriod service = mission.service(agent);
      List<ServicePeriod.Row> rows = new ArrayList<>(service.earlierRows());
      rows.add(new ServicePeriod.Row(mission.agents().get(agent), service.leavesMs()));
      long fromMs = service.joinsMs();
      for (ServicePeriod.Row row : rows) {
        lives.merge(row.spec().region(), new Life(fromMs, row.untilMs()), Life::joined);
        fromMs = row.untilMs();
      }
      careers.add(rows.stream().map(row -> row.spec().region()).toList());
    }
    Set<String> all = withNewer(names, lives, sinceMs);
    for (List<String> career : careers) {
      for (int row = 1; row < career.size(); row++) {
        String left = career.get(row - 1);
        if (all.contains(left) && endOf(left, lives) != Mission.NO_END) {
          all.add(career.get(row));
        }
      }
    }
    return List.copyOf(all);
  }

  /**
   * The regions, and each that is one of them under a new name: it began with their agents, and no
   * other region's.
   */
  static List<String> withNewNames(List<String> regions, Mission mission) {
    Map<Long, Map<String, Set<String>>> arrivals = new TreeMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      long fromMs = mission.service(agent).joinsMs();
      String left = "";
      for (ServicePeriod.Row row : mission.rosterHistory(agent).rows()) {
        arrivals
            .computeIfAbsent(fromMs, _ -> new TreeMap<>())
            .computeIfAbsent(row.spec().region(), _ -> new HashSet<>())
            .add(left);
        left = row.spec().region();
        fromMs = row.untilMs();
      }
    }
    List<String> followed = ofRegions(regions, mission, Mission.NO_END);
    Set<String> all = new LinkedHashSet<>(regions);
    Set<String> begun = new HashSet<>();
    for (Map<String, Set<String>> atOneTime : arrivals.values()) {
      atOneTime.forEach(
          (region, origins) -> {
            origins.remove("");
            if (begun.add(region)
                && followed.contains(region)
                && !origins.isEmpty()
                && all.containsAll(origins)) {
              all.add(region);
            }
          });
    }
    return List.copyOf(all);
  }

  private static Set<String> withNewer(List<String> names, Map<String, Life> lives, long sinceMs) {
    Set<String> all = new LinkedHashSet<>(names);
    long endedMs =
        names.stream().mapToLong(name -> endOf(name, lives)).min().orElse(Mission.NO_END);
    if (endedMs != Mission.NO_END) {
      lives.entrySet().stream()
          .filter(life -> life.getValue().fromMs >= Math.min(sinceMs, endedMs))
          .map(Map.Entry::getKey)
          .sorted()
          .forEach(all::add);
    }
    return all;
  }

  private static long endOf(String name, Map<String, Life> lives) {
    Life life = lives.get(name);
    return life == null ? Mission.NO_END : life.toMs;
  }
}
