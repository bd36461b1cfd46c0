package jigsaw.mission.control;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.wire.Placement;

/** Orders that add and drain nodes. The control leader then moves what a drained node holds. */
public final class NodeChanges {
  private static final String DRAINED = "drained.";

  private NodeChanges() {}

  /** Adds a spare, which takes over when a node is drained or dies. */
  public static Administration.Change add(Placement.Node node) {
    return (current, _) -> {
      Placement placement = current.placement();
      for (Placement.Node other : placement.nodes()) {
        if (other.name().equals(node.name())) {
          throw new RefusedChangeException("the name " + node.name() + " has been used");
        }
        if (other.host().equals(node.host())
            && !isDrained(current, other)
            && !Collections.disjoint(portsOf(other), portsOf(node))) {
          throw new RefusedChangeException(other.name() + " has one of those ports on that host");
        }
      }
      Placement next =
          new Placement(
              placement.version() + 1,
              Stream.concat(placement.nodes().stream(), Stream.of(node)).toList(),
              placement.stripes(),
              placement.squadReplicas(),
              placement.shardMembers(),
              placement.controlMembers(),
              placement.shardOfPlace());
      String change = "+ node %s at %s:%d".formatted(node.name(), node.host(), node.agentPort());
      return new Outcome(current.withPlacement(next), List.of(change));
    };
  }

  /** Takes a node out of use for good. */
  public static Administration.Change drain(String name) {
    return (current, _) -> {
      if (current.placement().indexOf(name) < 0) {
        throw new RefusedChangeException("the cluster has no node named " + name);
      }
      Configuration next = current.withSetting(DRAINED + name, "");
      if (next.placement().nodes().size() - drained(next).size() < PlacementPlanner.COPIES) {
        throw new RefusedChangeException("fewer than three nodes would be left; add one first");
      }
      return new Outcome(next, List.of("- node " + name));
    };
  }

  public static List<Integer> drained(Configuration configuration) {
    List<Placement.Node> nodes = configuration.placement().nodes();
    return IntStream.range(0, nodes.size())
        .filter(node -> isDrained(configuration, nodes.get(node)))
        .boxed()
        .toList();
  }

  private static boolean isDrained(Configuration configuration, Placement.Node node) {
    return configuration.settings().containsKey(DRAINED + node.name());
  }

  private static List<Integer> portsOf(Placement.Node node) {
    return List.of(node.agentPort(), node.peerPort(), node.httpPort());
  }
}
