package jigsaw.regions.takeover;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import jigsaw.api.region.RegionMap;
import jigsaw.control.region.RegionCalls;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.scope.Territory;
import jigsaw.host.FarPeers;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;

/**
 * Calls of any size to one node of the own region. To {@link RegionCalls}, each node is a region.
 */
final class NodeCalls {
  private NodeCalls() {}

  /** A call names the node in place of a region. */
  static RegionCalls among(
      Peers peers, Supplier<Placement> placement, Loop loop, RandomGenerator random) {
    FarPeers near =
        new FarPeers() {
          @Override
          public boolean send(Address node, String topic, byte[] message) {
            return peers.send(placement.get().indexOf(node.name()), topic, message);
          }

          @Override
          public void listen(String topic, Loop on, FarPeers.Receiver receiver) {
            peers.listen(
                topic,
                on,
                (node, incarnation, message) ->
                    receiver.receive(peers.nameOf(node), incarnation, message));
          }
        };
    Supplier<RegionMap> nodes =
        () ->
            new RegionMap(
                placement.get().nodes().stream()
                    .map(node -> group(node.name(), List.of(node)))
                    .toList(),
                Territory.NONE);
    return new RegionCalls(
        new RegionLinks(near, peers.nameOf(peers.self()), 0, nodes), loop, random);
  }

  /** Some nodes that are called as if they were a region. */
  static RegionMap.Region group(String name, List<Placement.Node> nodes) {
    return new RegionMap.Region(name, nodes, 0, "", 0, name);
  }
}
