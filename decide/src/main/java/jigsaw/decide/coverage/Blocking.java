package jigsaw.decide.coverage;

import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Missing;

/** In which windows one agent's unsealed events could matter to a place. */
public record Blocking(Rulebook rulebook) {
  /**
   * The first window, up to {@code cap}, that it blocks. It blocks all later ones too. If that is
   * before {@code floor}, the answer may be any window up to the floor.
   */
  public long first(Coverage coverage, Rule rule, int place, long floor, long cap) {
    for (Coverage servingPeriod = coverage;
        servingPeriod != null;
        servingPeriod = servingPeriod.ofNextServingPeriod(rulebook.mission())) {
      long first = firstInServingPeriod(servingPeriod, rule, place, floor, cap);
      if (first < cap) {
        return first;
      }
    }
    return cap;
  }

  private long firstInServingPeriod(Coverage coverage, Rule rule, int place, long floor, long cap) {
    Mission mission = rulebook.mission();
    ServicePeriod service = mission.service(coverage.agent());
    long sealedMs = service.standDowns().servesFromMs(coverage.sealedThroughMs());
    // Once it has left or is stood down, an agent reaches no further.
    long byMs = Math.min(mission.startOf(cap), service.servingPeriodEndMs(sealedMs));
    if (sealedMs >= byMs) {
      return cap;
    }
    if (rule.narrowing().narrows(place)) {
      RangeSet counted = countedTimes(coverage, rule, place, sealedMs, byMs);
      return counted.isEmpty() ? cap : mission.windowOf(counted.first(0));
    }
    long firstUnsealed = mission.windowOf(sealedMs);
    if (coverage.strayed() || rule.spec().scope() == RuleSpec.Scope.FLEET) {
      return firstUnsealed;
    }
    AgentSpec spec = coverage.limitsInServingPeriod(mission);
    if (!rule.concerns(spec)) {
      return cap;
    }
    // The exact distance to a place is dear, and most that block are well within reach.
    if (firstUnsealed <= floor
        && rulebook
            .reach()
            .isSurelyReached(
                spec,
                coverage.anchor(),
                rule.places().shape(place),
                Math.min(byMs, mission.endOf(floor)))) {
      return floor;
    }
    long earliestMs = rulebook.reach().earliestMs(spec, coverage.anchor(), rule, place, byMs);
    // Reach is taken at the window's end, so an arrival on the stroke of it still blocks.
    return earliestMs == Reach.NEVER
        ? cap
        : Math.max(firstUnsealed, mission.windowOf(earliestMs - 1));
  }

  /** Its unsealed times at which it could be at the place, and would count there. */
  private RangeSet countedTimes(Coverage coverage, Rule rule, int place, long sealedMs, long byMs) {
    long fromMs = sealedMs;
    if (!coverage.strayed() && rule.spec().scope() == RuleSpec.Scope.REACH) {
      AgentSpec spec = coverage.limitsSince(rulebook.mission(), fromMs);
      if (!rule.concerns(spec) || !rule.narrowing().isWithinHeightOf(spec, place)) {
        return new RangeSet();
      }
      fromMs =
          Math.max(
              fromMs, rulebook.reach().earliestMs(spec, coverage.anchor(), rule, place, byMs) - 1);
    }
    return rule.possibleTimes(coverage.agent(), place, fromMs, byMs - 1);
  }

  /** Whether a lost agent leaves the window in doubt, and for how long that answer holds. */
  Losses ofLost(Coverage coverage, Rule rule, int place, long window) {
    return ofServingPeriods(
        coverage, Mission.NO_END, Missing.Cause.DECLARED_LOST, rule, place, window);
  }

  /** The same for what an agent owes from the serving periods that had ended by that time. */
  Losses ofEndedServingPeriods(
      Coverage coverage, long endedByMs, Rule rule, int place, long window) {
    return ofServingPeriods(coverage, endedByMs, Missing.Cause.STOOD_DOWN, rule, place, window);
  }

  /** The same for a fold's entry that is exempt before that time. See {@link LostHistory}. */
  Losses ofExempt(Coverage entry, long lostUntilMs, Rule rule, int place, long window) {
    Mission mission = rulebook.mission();
    long byMs = LostHistory.owedUntilMs(entry, lostUntilMs, mission);
    Coverage bare = entry.withoutExemptions(mission, byMs);
    RangeSet counted = countedTimes(bare, rule, place, entry.exemptFromMs(mission), byMs);
    if (counted.isEmpty()) {
      return Losses.NONE;
    }
    long from = mission.windowOf(counted.first(0));
    // No later window was shown, so there the agent is trusted as ever.
    long to = mission.windowOf(Math.min(lostUntilMs - 1, rule.lastCloseMs(counted.max()))) + 1;
    if (window < from || window >= to) {
      return Losses.NONE.until(window < from ? from : Long.MAX_VALUE);
    }
    List<Missing> gap = List.of(LostHistory.missingOf(entry, mission));
    return new Losses(gap, gap, to);
  }

  private Losses ofServingPeriods(
      Coverage coverage, long endedByMs, Missing.Cause cause, Rule rule, int place, long window) {
    Mission mission = rulebook.mission();
    ServicePeriod service = mission.service(coverage.agent());
    for (Coverage servingPeriod = coverage;
        servingPeriod != null
            && service.standDowns().nextFromMs(servingPeriod.sealedThroughMs()) <= endedByMs;
        servingPeriod = servingPeriod.ofNextServingPeriod(mission)) {
      long to =
          mission.windowOf(
                  rule.lastCloseMs(service.servingPeriodEndMs(servingPeriod.sealedThroughMs()) - 1))
              + 1;
      long from = window >= to ? to : firstInServingPeriod(servingPeriod, rule, place, 0, to);
      if (from < to) {
        return window < from
            ? Losses.NONE.until(from)
            : new Losses(List.of(coverage.missingAs(cause)), to);
      }
    }
    return Losses.NONE;
  }
}
