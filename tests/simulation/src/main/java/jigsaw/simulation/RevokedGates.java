package jigsaw.simulation;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.consensus.Group;
import jigsaw.mission.control.NodeChanges;

/** The members that missed a revocation, and await nothing but the revoked node at their gates. */
final class RevokedGates {
  private static final long LOOK_EVERY_MS = 2000;

  private RevokedGates() {}

  static List<Group> waiting(SimNodes cluster) {
    Set<Integer> revoked = NodeChanges.revoked(cluster.placement());
    return IntStream.range(0, cluster.size())
        .filter(node -> !revoked.contains(node))
        .mapToObj(cluster::node)
        .filter(Objects::nonNull)
        .flatMap(node -> node.groups().stream())
        .filter(group -> !group.status().awaited().isEmpty())
        .filter(group -> revoked.containsAll(group.status().awaited()))
        .toList();
  }

  /** An operator who knows that no disk is lost. The override must then lose nothing. */
  static void keepOverriding(Stage stage, SimNodes cluster) {
    for (Group group : waiting(cluster)) {
      stage.invariantChecker().note("gate overridden", group.status());
      group.overrideGate(_ -> {});
    }
    stage.world().after(LOOK_EVERY_MS, () -> keepOverriding(stage, cluster));
  }
}
