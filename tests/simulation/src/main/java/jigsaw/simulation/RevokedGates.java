package jigsaw.simulation;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.consensus.Group;
import jigsaw.control.placement.NodeChanges;
import jigsaw.node.roles.Node;

/** The members that missed a revocation, and await nothing but the revoked node at their gates. */
final class RevokedGates {
  private static final long LOOK_EVERY_MS = 2000;

  /** A member that has served for this long since its node heard of a revocation has noted it. */
  private static final long NOTED_AFTER_MS = 1000;

  private static final long WATCH_EVERY_MS = 250;

  private final Stage stage;
  private final SimNodes cluster;
  private final IdentityHashMap<Group, Long> informedSinceMs = new IdentityHashMap<>();
  private final Set<String> noted = new HashSet<>();

  private RevokedGates(Stage stage, SimNodes cluster) {
    this.stage = stage;
    this.cluster = cluster;
  }

  /** No member whose disk names the revoked node may await it. No disk may be lost meanwhile. */
  static void watch(Stage stage, SimNodes cluster) {
    new RevokedGates(stage, cluster).look();
  }

  private void look() {
    List<Group> waiting = waiting(cluster);
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (node == null || NodeChanges.revoked(node.control().current().placement()).isEmpty()) {
        continue;
      }
      for (Group group : node.groups()) {
        String member = group.status().name() + " on node " + index;
        // One that serves is past its gate. It may rightly await the partner of a pair, since a
        // revoked node can run on and vouch for it.
        if (noted.contains(member)
            && waiting.contains(group)
            && !(group.status().serving() && group.status().paired())) {
          stage
              .invariantChecker()
              .broken(
                  Invariant.REDUNDANCY_RETURNS,
                  "%s awaits a node that it knew to be revoked",
                  member);
        } else if (!group.status().serving() || cluster.machine(index).paused()) {
          informedSinceMs.remove(group);
        } else if (stage.elapsedMs()
                - informedSinceMs.computeIfAbsent(group, _ -> stage.elapsedMs())
            >= NOTED_AFTER_MS) {
          noted.add(member);
        }
      }
    }
    stage.world().after(WATCH_EVERY_MS, this::look);
  }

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
