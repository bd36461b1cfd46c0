package jigsaw.evidence.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import jigsaw.core.geo.Shape;
import jigsaw.core.report.HotPlaces;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.agent.ToAgent.Hint;

/**
 * Where a squad's agents were at the end of the frames that they sent to this replica. Hints go by
 * this and not by the fold, so the replica that an agent uses can give them even as a standby.
 */
public final class AgentPositions {
  private final StripeContext stripe;
  private final List<AgentReplica> agents;

  /** By slot, latitude and longitude side by side, so that a search reads one array. */
  private int[] positions = {};

  private long[] seqs = {};

  /** Takes the squad's live list of agents by slot. */
  AgentPositions(StripeContext stripe, List<AgentReplica> agents) {
    this.stripe = stripe;
    this.agents = agents;
  }

  public void note(int agent, long seq, int latE7, int lonE7) {
    int slot = slotOf(agent);
    if (slot >= seqs.length) {
      seqs = Arrays.copyOf(seqs, agents.size());
      positions = Arrays.copyOf(positions, 2 * agents.size());
    }
    if (seq > seqs[slot]) {
      seqs[slot] = seq;
      positions[2 * slot] = latE7;
      positions[2 * slot + 1] = lonE7;
    }
  }

  /** The hint for where the agent is; none if it has moved to a peer. */
  public Hint hintFor(int agent, HintMap hints) {
    int slot = slotOf(agent);
    if (slot >= seqs.length) {
      return Hint.NONE;
    }
    Hint hint = hints.at(positions[2 * slot], positions[2 * slot + 1]);
    return hint.isNone() || seqs[slot] < agents.get(slot).durable().events().max()
        ? Hint.NONE
        : hint;
  }

  /** Names the agents that lie in one of the places, perhaps more than once. */
  public void forEachAgentIn(HotPlaces places, IntConsumer agent) {
    for (long key : places.keys()) {
      Shape shape = shapeOf(key);
      double south = shape.box().south();
      double north = shape.box().north();
      for (int slot = 0; slot < seqs.length; slot++) {
        int latE7 = positions[2 * slot];
        if (latE7 >= south && latE7 <= north && shape.contains(latE7, positions[2 * slot + 1])) {
          agent.accept(agents.get(slot).index);
        }
      }
    }
  }

  private Shape shapeOf(long hotKey) {
    return stripe.rulebook().shape(HotPlaces.ruleOf(hotKey), HotPlaces.placeOf(hotKey));
  }

  private int slotOf(int agent) {
    return stripe.rulebook().roster().slotOf(agent);
  }
}
