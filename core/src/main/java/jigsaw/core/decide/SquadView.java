package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/**
 * A squad's coverage as one stream has reported it. Views are never mixed: a total from one replica
 * need not include an agent that only another has sealed.
 */
final class SquadView {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Coverage[] agents;

  // A cache that only speeds up refusals: where each agent can have been by boxedByMs.
  private final Box[] boxes;
  private Box squadBox = Box.EVERYWHERE;
  private long boxedByMs = -1;
  private long leastSealedMs;
  private boolean stale = true;

  SquadView(Rulebook rulebook, int squad) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agents =
        rulebook.roster().members(squad).stream()
            .map(agent -> Coverage.initial(mission, agent))
            .toArray(Coverage[]::new);
    this.boxes = new Box[agents.length];
  }

  List<Coverage> agents() {
    return Arrays.asList(agents);
  }

  Coverage of(int agent) {
    return agents[rulebook.roster().slotOf(agent)];
  }

  void put(Coverage coverage) {
    int slot = rulebook.roster().slotOf(coverage.agent());
    agents[slot] = coverage;
    boxes[slot] = boxOf(coverage);
    stale = true;
  }

  /** The first window in {@code [from, cap]} in which one of these agents blocks the place. */
  long firstBlocked(Rule rule, int place, long from, long cap, long horizonMs) {
    if (!mayBlock(rule, place, mission.startOf(cap), horizonMs)) {
      return cap;
    }
    for (int slot = 0; slot < agents.length && cap > from; slot++) {
      cap = firstBlocked(slot, rule, place, cap);
    }
    return Math.max(from, cap);
  }

  /** The agents that block the place in the window. */
  List<Coverage> blockers(Rule rule, int place, long window, long horizonMs) {
    if (!mayBlock(rule, place, mission.endOf(window), horizonMs)) {
      return List.of();
    }
    List<Coverage> blockers = new ArrayList<>();
    for (int slot = 0; slot < agents.length; slot++) {
      if (firstBlocked(slot, rule, place, window + 1) <= window) {
        blockers.add(agents[slot]);
      }
    }
    return blockers;
  }

  private long firstBlocked(int slot, Rule rule, int place, long cap) {
    Coverage coverage = agents[slot];
    long capMs = mission.startOf(cap);
    if (coverage.sealedThroughMs() >= capMs) {
      return cap;
    }
    long firstUnsealed = mission.windowOf(coverage.sealedThroughMs());
    if (coverage.strayed() || rule.spec().scope() == RuleSpec.Scope.FLEET) {
      return firstUnsealed;
    }
    AgentSpec spec = mission.agents().get(coverage.agent());
    if (!boxes[slot].intersects(rule.places().shape(place).box()) || !rule.concerns(spec)) {
      return cap;
    }
    long earliestMs = rulebook.reach().earliestMs(spec, coverage.anchor(), rule, place, capMs);
    // Reach is taken at the window's end, so an arrival on the stroke of it still blocks.
    return earliestMs == Reach.NEVER
        ? cap
        : Math.max(firstUnsealed, mission.windowOf(earliestMs - 1));
  }

  /** {@code horizonMs} is the latest end of any window that is asked about. */
  private boolean mayBlock(Rule rule, int place, long endMs, long horizonMs) {
    if (stale || horizonMs != boxedByMs) {
      refresh(horizonMs);
    }
    return leastSealedMs < endMs
        && (squadBox.intersects(rule.places().shape(place).box())
            || rule.spec().scope() == RuleSpec.Scope.FLEET);
  }

  private void refresh(long horizonMs) {
    if (horizonMs != boxedByMs) {
      boxedByMs = horizonMs;
      Arrays.setAll(boxes, slot -> boxOf(agents[slot]));
    }
    squadBox = boxes[0];
    leastSealedMs = Long.MAX_VALUE;
    for (int slot = 0; slot < agents.length; slot++) {
      squadBox = squadBox.union(boxes[slot]);
      leastSealedMs = Math.min(leastSealedMs, agents[slot].sealedThroughMs());
    }
    stale = false;
  }

  private Box boxOf(Coverage coverage) {
    Fix anchor = coverage.strayed() ? null : coverage.anchor();
    return rulebook.reach().box(mission.agents().get(coverage.agent()), anchor, boxedByMs);
  }
}
