package jigsaw.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.control.placement.NodeChanges;
import jigsaw.node.roles.Node;

/**
 * What a node's process does when it hears that a node is revoked: a moment later it refuses that
 * node's connections for good or, if it is that node, stops for good.
 */
final class ShutOut {
  private static final long FAREWELL_MS = 500;
  private static final long LOOK_EVERY_MS = 10;

  private final Stage stage;
  private final SimNodes cluster;
  private final Set<List<Integer>> heard = new HashSet<>();
  private final Set<List<Integer>> refused = new HashSet<>();

  ShutOut(Stage stage, SimNodes cluster) {
    this.stage = stage;
    this.cluster = cluster;
    look();
  }

  boolean drops(int from, int to) {
    return !refused.isEmpty()
        && (refused.contains(List.of(from, to)) || refused.contains(List.of(to, from)));
  }

  private void look() {
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (node != null) {
        for (int revoked : NodeChanges.revoked(node.control().current().placement())) {
          List<Integer> pair = List.of(index, revoked);
          if (heard.add(pair)) {
            stage.world().after(FAREWELL_MS, () -> refuse(pair));
          }
        }
      }
    }
    stage.world().after(LOOK_EVERY_MS, this::look);
  }

  private void refuse(List<Integer> pair) {
    refused.add(pair);
    if (pair.getFirst().equals(pair.getLast())) {
      cluster.switchOff(pair.getFirst());
    }
  }
}
