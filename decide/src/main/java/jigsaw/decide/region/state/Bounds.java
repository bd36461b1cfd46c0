package jigsaw.decide.region.state;

import jigsaw.core.geo.Box;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import org.jspecify.annotations.Nullable;

/** What an agent's area and range let it reach, however long it is unheard. */
public final class Bounds {
  private Bounds() {}

  public static boolean touches(Rulebook rulebook, AgentSpec row, Rule rule, int place) {
    return rule.spec().scope() == RuleSpec.Scope.FLEET
        || rulebook.reach().earliestMs(row, null, rule, place, Event.MAX_TIME_MS) != Reach.NEVER;
  }

  public static boolean isOutside(Rulebook rulebook, int agent, @Nullable Fix fix) {
    return fix != null
        && rulebook
            .reach()
            .isOutsideBound(
                rulebook.mission().rosterHistory(agent).at(fix.timeMs()), fix.latE7(), fix.lonE7());
  }

  /**
   * Holds every place that the agent {@linkplain #touches touches}, unless a rule's scope is the
   * fleet.
   */
  static Box boxOf(Rulebook rulebook, int agent) {
    RosterHistory rows = rulebook.mission().rosterHistory(agent);
    long fromMs = rulebook.mission().joinsMs(agent);
    Box box = null;
    do {
      ServicePeriod.Row row = rows.rowAt(fromMs);
      Box ofRow = rulebook.reach().boxWithinRange(row.spec(), null, Event.MAX_TIME_MS);
      box = box == null ? ofRow : box.union(ofRow);
      fromMs = row.untilMs();
    } while (fromMs < rows.service().leavesMs());
    return box;
  }

  /** The windows of a place that the agent could change, within its limits. */
  public static RangeSet windowsOf(Rulebook rulebook, int agent, Rule rule, int place) {
    Mission mission = rulebook.mission();
    RosterHistory rows = mission.rosterHistory(agent);
    RangeSet windows = new RangeSet();
    for (long fromMs = mission.joinsMs(agent); fromMs < rows.service().leavesMs(); ) {
      ServicePeriod.Row row = rows.rowAt(fromMs);
      long toMs = Math.min(row.untilMs(), rows.service().leavesMs());
      if ((rule.spec().scope() == RuleSpec.Scope.FLEET || rule.concerns(row.spec()))
          && touches(rulebook, row.spec(), rule, place)) {
        windows.add(mission.windowOf(fromMs), mission.windowOf(rule.lastCloseMs(toMs - 1)));
      }
      fromMs = toMs;
    }
    return windows;
  }
}
