package jigsaw.decide.gaps;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/** How soon the agent of a doubt could have counted at one place. It holds no state. */
public final class DoubtReach {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Rule rule;
  private final int place;

  public DoubtReach(Rulebook rulebook, Rule rule, int place) {
    this.rulebook = rulebook;
    this.rule = rule;
    this.place = place;
    mission = rulebook.mission();
  }

  /** The doubt's first instant at which the agent could count here, or {@link Reach#NEVER}. */
  public long arrivalMs(Doubt doubt) {
    boolean everywhere = rule.spec().scope() == RuleSpec.Scope.FLEET;
    long arrivalMs = Math.max(doubt.fromMs(), everywhere ? 0 : earliestMs(doubt));
    if (!rule.narrowing().narrows(place)) {
      return arrivalMs;
    }
    // A shard that lagged would not have awaited the agent for hours that ended before these reach.
    for (Fix anchor : everywhere ? List.<Fix>of() : doubt.earlierAnchors()) {
      AgentSpec agent = mission.rosterHistory(doubt.agent()).loosestSince(anchor.timeMs());
      arrivalMs =
          Math.max(
              arrivalMs,
              rulebook.reach().earliestMs(agent, anchor, rule, place, doubt.throughMs()));
    }
    RangeSet times = rule.possibleTimes(doubt.agent(), place, arrivalMs, doubt.throughMs());
    boolean highEnough =
        everywhere
            || rule.narrowing().isWithinHeightOf(limitsUntil(doubt, doubt.throughMs()), place);
    return highEnough && !times.isEmpty() ? times.first(0) : Reach.NEVER;
  }

  /** The first window before {@code to} that would have awaited the agent, however it lagged. */
  public long firstAwaited(Doubt doubt, long to) {
    long first = 0;
    long byMs = Math.min(mission.startOf(to), Event.MAX_TIME_MS);
    for (Fix anchor :
        rule.spec().scope() == RuleSpec.Scope.FLEET ? List.<Fix>of() : doubt.earlierAnchors()) {
      AgentSpec agent = mission.rosterHistory(doubt.agent()).loosestSince(anchor.timeMs());
      long earliestMs = rulebook.reach().earliestMs(agent, anchor, rule, place, byMs);
      first = Math.max(first, earliestMs == Reach.NEVER ? to : mission.windowOf(earliestMs - 1));
    }
    return first;
  }

  /** When the agent could first be here. A row allows nothing before it begins. */
  private long earliestMs(Doubt doubt) {
    if (mission.service(doubt.agent()).standDowns().holds(doubt.fromMs()) && doubt.late()) {
      // It may have been carried beyond its range and its area.
      AgentSpec carried =
          limitsUntil(doubt, doubt.throughMs()).withRangeLimit(null).withArea(AgentSpec.NO_AREA);
      return rulebook.reach().earliestMs(carried, doubt.anchor(), rule, place, doubt.throughMs());
    }
    long notBeforeMs = 0;
    for (ServicePeriod.Row row : mission.service(doubt.agent()).earlierRows()) {
      if (doubt.fromMs() < row.untilMs() && row.untilMs() <= doubt.throughMs()) {
        long byMs = row.untilMs() - 1;
        long atMs =
            rulebook
                .reach()
                .earliestMs(limitsUntil(doubt, byMs), doubt.anchor(), rule, place, byMs);
        if (atMs != Reach.NEVER) {
          return Math.max(atMs, notBeforeMs);
        }
        notBeforeMs = row.untilMs();
      }
    }
    AgentSpec agent = limitsUntil(doubt, doubt.throughMs());
    long atMs = rulebook.reach().earliestMs(agent, doubt.anchor(), rule, place, doubt.throughMs());
    return atMs == Reach.NEVER ? atMs : Math.max(atMs, notBeforeMs);
  }

  /** A late doubt's anchor may stand for a fix that is as much later, and so for the way to it. */
  public AgentSpec limitsUntil(Doubt doubt, long untilMs) {
    Fix anchor = doubt.anchor();
    long sinceMs = anchor == null ? doubt.fromMs() : Math.min(doubt.fromMs(), anchor.timeMs());
    long mirroredMs = doubt.late() ? 2 * doubt.fromMs() - sinceMs : 0;
    AgentSpec stated =
        mission.rosterHistory(doubt.agent()).loosestDuring(sinceMs, Math.max(untilMs, mirroredMs));
    return doubt.disproof().widen(stated, mission, doubt.agent(), doubt.fromMs());
  }
}
