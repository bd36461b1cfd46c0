package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Coverage;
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
  private final Blocking blocking;
  private final Coverage[] agents;

  /** The slots of the agents that are declared lost, which block nothing. */
  private final BitSet lost = new BitSet();

  // A cache that only speeds up refusals: where each agent can have been by boxedByMs.
  private final Box[] boxes;
  private Box squadBox = Box.EVERYWHERE;
  private long boxedByMs = -1;
  private long leastSealedMs;
  private int leastPastEdition;
  private boolean stale = true;

  SquadView(Rulebook rulebook, int squad) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    this.agents =
        rulebook.roster().members(squad).stream()
            .map(agent -> Coverage.initial(mission, agent))
            .toArray(Coverage[]::new);
    this.boxes = new Box[agents.length];
    this.blocking = new Blocking(rulebook);
    for (int slot = 0; slot < agents.length; slot++) {
      lost.set(slot, mission.service(agents[slot].agent()).lost());
    }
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
    if (owesThePast(rule, place, horizonMs)) {
      return from;
    }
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

  /** Holds every place that one of these agents blocks under {@code scope: reach}. */
  Box reach(long horizonMs) {
    if (stale || horizonMs != boxedByMs) {
      refresh(horizonMs);
    }
    return squadBox;
  }

  /** Whether the place was added by a change, and its lookback is not yet folded. */
  boolean owesThePast(Rule rule, int place, long horizonMs) {
    if (stale || horizonMs != boxedByMs) {
      refresh(horizonMs);
    }
    return leastPastEdition < mission.edition() && leastPastEdition < rule.span(place).edition();
  }

  /** The lost agents that leave the place in doubt in the window. */
  Losses losses(Rule rule, int place, long window) {
    Losses losses = Losses.NONE;
    for (int slot = lost.nextSetBit(0); slot >= 0; slot = lost.nextSetBit(slot + 1)) {
      losses = losses.plus(blocking.ofLost(agents[slot], rule, place, window));
    }
    return losses;
  }

  /** Whether the whole log of a lost agent has turned up after all. */
  boolean hasRecovered() {
    return lost.stream()
        .mapToObj(slot -> agents[slot])
        .anyMatch(agent -> mission.service(agent.agent()).isOverBy(agent.sealedThroughMs()));
  }

  private long firstBlocked(int slot, Rule rule, int place, long cap) {
    boolean excused =
        agents[slot].sealedThroughMs() >= mission.startOf(cap)
            || lost.get(slot)
            || (rule.spec().scope() == RuleSpec.Scope.REACH
                && !boxes[slot].intersects(rule.places().shape(place).box()));
    return excused ? cap : blocking.first(agents[slot], rule, place, cap);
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
    Box union = null;
    leastSealedMs = Long.MAX_VALUE;
    leastPastEdition = Integer.MAX_VALUE;
    for (int slot = 0; slot < agents.length; slot++) {
      Coverage agent = agents[slot];
      leastPastEdition = Math.min(leastPastEdition, agent.pastEdition());
      if (!lost.get(slot) && !mission.service(agent.agent()).isOverBy(agent.sealedThroughMs())) {
        union = union == null ? boxes[slot] : union.union(boxes[slot]);
        leastSealedMs = Math.min(leastSealedMs, agent.sealedThroughMs());
      }
    }
    squadBox = union == null ? Box.EVERYWHERE : union;
    stale = false;
  }

  private Box boxOf(Coverage coverage) {
    Fix anchor = coverage.strayed() ? null : coverage.anchor();
    AgentSpec spec =
        mission.career(coverage.agent()).loosestSince(coverage.sealedThroughMs(), anchor);
    return rulebook.reach().box(spec, anchor, boxedByMs);
  }
}
