package jigsaw.operator.alert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.wire.Placement;

/** Which nodes do not serve, as this one sees them. Any thread may read it. */
final class NodeWatch {
  /** Longer than a restart takes. */
  static final long DOWN_AFTER_MS = 20_000;

  /** By node, its first failed check since it last served, or 0 while it serves. */
  private final Map<String, Long> failingSinceMs = new ConcurrentHashMap<>();

  private final Map<Integer, Thread> checks = new HashMap<>();

  /** Begins a check of each node that has none under way. A hung node holds up only its own. */
  void check(ClusterClient cluster, long nowMs) {
    checks.values().removeIf(check -> !check.isAlive());
    List<Placement.Node> nodes = cluster.placement().nodes();
    excuseAllBut(nodes.stream().map(Placement.Node::name).toList());
    for (int index = 0; index < nodes.size(); index++) {
      Placement.Node node = nodes.get(index);
      checks.computeIfAbsent(
          index,
          own ->
              Thread.startVirtualThread(
                  () -> note(node.name(), node.isRevoked() || serves(cluster, own), nowMs)));
    }
  }

  /** One that has gone to a new region is watched there. */
  void excuseAllBut(List<String> names) {
    failingSinceMs.replaceAll((name, sinceMs) -> names.contains(name) ? sinceMs : 0);
  }

  void note(String node, boolean serves, long nowMs) {
    failingSinceMs.merge(
        node, serves ? 0 : nowMs, (held, latest) -> serves || held == 0 ? latest : held);
  }

  /** What is not watched goes stale. */
  void forget() {
    failingSinceMs.clear();
  }

  /** As {@link AlertInputs#nodes}. */
  Map<String, Long> nodes(long nowMs) {
    Map<String, Long> known = new TreeMap<>(failingSinceMs);
    known.values().removeIf(sinceMs -> sinceMs != 0 && nowMs - sinceMs < DOWN_AFTER_MS);
    return known;
  }

  private static boolean serves(ClusterClient cluster, int node) {
    try {
      return cluster.health(node).isPresent();
    } catch (RefusedException tokenIsChanging) {
      return true;
    }
  }
}
