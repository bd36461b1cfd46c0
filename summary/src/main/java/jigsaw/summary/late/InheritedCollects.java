package jigsaw.summary.late;

import java.util.List;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/**
 * Collects that a robot has kept from between two of its logs, and has handed to the later one. The
 * earlier may have them too, so they count only where a repeat changes nothing: as sightings or
 * steps.
 */
final class InheritedCollects {
  private InheritedCollects() {}

  /** The rules for which an event from before the log counts is evidence. */
  static List<Rule> rulesCounting(Rulebook rulebook, int log, EventView early) {
    if (early.type() != EventType.COLLECT
        || !isInherited(rulebook.mission(), log, early.timeMs())) {
      return List.of();
    }
    return rulebook.rules().stream()
        .filter(rule -> rule.spec().hasSites() && !rule.filter().namesAwaitedPlace(early))
        .toList();
  }

  /** Rules read the later log's first row, which must then say what the row of that time said. */
  private static boolean isInherited(Mission mission, int log, long timeMs) {
    int earlier = log;
    do {
      earlier = mission.service(earlier).earlierLog();
    } while (earlier != ServicePeriod.FIRST_LOG && timeMs < mission.countsFromMs(earlier));
    if (earlier == ServicePeriod.FIRST_LOG || !mission.service(earlier).isOverBy(timeMs)) {
      return false;
    }
    AgentSpec then = mission.rosterHistory(earlier).at(timeMs);
    AgentSpec read = mission.rosterHistory(log).at(timeMs);
    return then.squad().equals(read.squad())
        && then.tags().equals(read.tags())
        && then.sensorRangeM() == read.sensorRangeM();
  }
}
