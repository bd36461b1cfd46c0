package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import jigsaw.core.spec.Roster;
import jigsaw.host.Dialer;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;

/**
 * How one agent reaches its squad's replicas.
 *
 * @param cluster the nodes that it was enrolled with
 * @param nodes the replicas, the most preferred first
 * @param hello signs a Hello for a link's binding
 */
public record SquadRoute(
    ToAgent.Nodes cluster,
    List<Integer> nodes,
    Dialer dialer,
    Function<byte[], FromAgent.Hello> hello) {
  /**
   * Orders an agent's replicas. The squad's primary, which folds its events, is first. The squad's
   * standby links are split evenly between the other two.
   */
  public static List<Integer> preferredNodes(Placement placement, Roster roster, int agent) {
    List<Integer> nodes = new ArrayList<>(placement.squadReplicas().get(roster.squadOf(agent)));
    Collections.rotate(nodes.subList(1, nodes.size()), roster.slotOf(agent));
    return List.copyOf(nodes);
  }
}
