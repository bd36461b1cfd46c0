package jigsaw.control.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.wire.Placement;

/**
 * Spreads a region's stand-ins over three machines, if a take-over or a revocation has left them on
 * fewer. A spare joins on a machine that has none, and the one that it relieves is drained.
 */
public final class StandInMoves {
  private StandInMoves() {}

  /**
   * Whether the region could use a stand-in on that node of its host. One whose stand-in was
   * revoked in this epoch gets no other, since it is stolen or about to go.
   */
  public static boolean wantsSpareOn(String host, List<Placement.Node> nodes) {
    List<Placement.Node> inService = nodes.stream().filter(node -> !node.isRevoked()).toList();
    return inService.stream().anyMatch(Placement.Node::isStandIn)
        && inService.stream().map(Duties::processOf).distinct().count() < PlacementPlanner.COPIES
        && nodes.stream()
            .filter(node -> Duties.processOf(node).equals(host))
            .allMatch(node -> node.isRevoked() && precedesATakeOver(node, nodes));
  }

  /** A take-over has given it, or a node that joined after it, a stand-in. */
  private static boolean precedesATakeOver(Placement.Node node, List<Placement.Node> nodes) {
    List<String> replaced = nodes.stream().map(Placement.Node::standsInFor).toList();
    return nodes.stream().skip(nodes.indexOf(node)).anyMatch(one -> replaced.contains(one.name()));
  }

  /** {@code offer} is the host, with the ports that it has free. */
  public static Administration.Change addSpare(Placement.Node offer) {
    return (current, nowMs) -> {
      Placement placement = current.placement();
      Placement.Node relieved =
          toRelieve(placement)
              .filter(_ -> wantsSpareOn(offer.name(), placement.nodes()))
              .orElseThrow(() -> new RefusedChangeException("it needs no stand-in there"));
      Placement.Node spare =
          new Placement.Node(
              relieved.standsInFor() + "@" + offer.name(),
              offer.site(),
              offer.host(),
              offer.agentPort(),
              offer.peerPort(),
              offer.httpPort());
      Outcome added = NodeChanges.add(spare).applyTo(current, nowMs);
      return new Outcome(
          NodeChanges.withDrained(added.next(), relieved.name()),
          List.of(added.changes().getFirst(), "- node " + relieved.name()));
    };
  }

  private static Optional<Placement.Node> toRelieve(Placement placement) {
    Set<String> processes = new HashSet<>();
    return IntStream.range(0, placement.nodes().size())
        .filter(placement::holdsAnything)
        .mapToObj(placement.nodes()::get)
        .filter(Placement.Node::isStandIn)
        .filter(node -> node.isRevoked() || !processes.add(Duties.processOf(node)))
        .findFirst();
  }

  /** A stand-in in service that has left all its work to a spare. */
  public static Optional<String> relieved(Configuration current) {
    Placement placement = current.placement();
    List<Placement.Node> nodes = placement.nodes();
    List<String> replaced = nodes.stream().map(Placement.Node::standsInFor).toList();
    return NodeChanges.drained(current).stream()
        .filter(
            node ->
                !placement.holdsAnything(node) && replaced.lastIndexOf(replaced.get(node)) > node)
        .map(nodes::get)
        .filter(node -> node.isStandIn() && !node.isRevoked())
        .map(Placement.Node::name)
        .findFirst();
  }

  /** A region with more nodes than its partner has several on each machine, but not in one set. */
  public static Configuration spreading(Configuration current) {
    return Duties.doubledStandIn(current.placement()).isPresent()
        ? NodeChanges.withRebalancing(current, true)
        : current;
  }
}
