package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import jigsaw.core.spec.Roster;
import jigsaw.host.Dialer;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;

/**
 * How one agent reaches its squad's replicas.
 *
 * @param nodes the replicas, the most preferred first
 * @param hello signs a Hello for a link's binding
 */
public record Route(
    long placementVersion,
    List<Integer> nodes,
    Dialer dialer,
    Function<byte[], FromAgent.Hello> hello) {
  /**
   * Orders an agent's replicas so that a squad spreads evenly over them, and the agents of a dead
   * one spread evenly over the rest.
   */
  public static List<Integer> preferredNodes(Placement placement, Roster roster, int agent) {
    int squad = roster.squadOf(agent);
    int turn = squad + roster.slotOf(agent);
    List<Integer> nodes = new ArrayList<>(placement.squadReplicas().get(squad));
    Collections.rotate(nodes, -turn);
    Collections.rotate(nodes.subList(1, nodes.size()), turn / nodes.size());
    return List.copyOf(nodes);
  }
}
