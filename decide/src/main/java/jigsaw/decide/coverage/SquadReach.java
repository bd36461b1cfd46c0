package jigsaw.decide.coverage;

import java.util.List;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Outline;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/** Where a squad as a whole can have been, by an outline and the loosest of its agents' limits. */
final class SquadReach {
  private final Rulebook rulebook;
  private final Mission mission;
  private final double speedMps;
  private final double rangeM;

  SquadReach(Rulebook rulebook, int squad) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    List<AgentSpec> loosest =
        rulebook.roster().members(squad).stream()
            .map(agent -> mission.rosterHistory(agent).loosestSince(0))
            .toList();
    speedMps = loosest.stream().mapToDouble(AgentSpec::maxSpeedMps).max().orElse(0);
    rangeM = loosest.stream().mapToDouble(AgentSpec::sensorRangeM).max().orElse(0);
  }

  /** Holds every place that the squad can block by then under {@code scope: reach}. */
  Box by(long timeMs, Outline outline) {
    return outline.pastChangeNumber() < mission.changeNumber()
        ? Box.EVERYWHERE
        : grown(outline, timeMs);
  }

  /** How far a reach can grow in that time. */
  Box later(Box reach, long afterMs) {
    return reach.grown(speedMps * (double) afterMs / 1000);
  }

  /** The first window in {@code [from, cap]} in which the outline leaves the place in reach. */
  long firstInReach(Outline outline, Rule rule, int place, long from, long cap) {
    if (rule.spec().scope() == RuleSpec.Scope.FLEET
        || rule.span(place).changeNumber() > outline.pastChangeNumber()) {
      return from;
    }
    Box target = rule.places().shape(place).box();
    long low = from;
    long high = Math.min(cap, mission.windowOf(knownUntilMs(outline)));
    // The last window is tried first, as a far squad is out of reach in all.
    for (long tried = high - 1; low < high; tried = low + (high - low) / 2) {
      if (grown(outline, mission.endOf(tried)).intersects(target)) {
        high = tried;
      } else {
        low = tried + 1;
      }
    }
    return low;
  }

  long markedThroughMs(Outline outline) {
    return Math.min(outline.markedThroughMs(), knownUntilMs(outline));
  }

  /** An outline says nothing of the time after a change that its replica did not know. */
  private long knownUntilMs(Outline outline) {
    return mission.history().agreesWithUntilMs(outline.changeNumber());
  }

  private Box grown(Outline outline, long byMs) {
    return rulebook.reach().box(outline.anchors(), speedMps, rangeM, byMs - outline.anchoredMs());
  }
}
