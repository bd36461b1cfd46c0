package jigsaw.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.node.roles.Node;

/** Watches every Raft group's leaders, for a second group of the same name. */
final class RaftLeaders {
  private static final int STEPS_BETWEEN_LOOKS = 64;

  private record Lead(int node, long appliedIndex) {}

  private final Stage stage;
  private final SimNodes cluster;
  private final Map<String, TreeMap<Long, Lead>> byGroupAndTerm = new HashMap<>();
  private long steps;

  RaftLeaders(Stage stage, SimNodes cluster) {
    this.stage = stage;
    this.cluster = cluster;
  }

  void forget() {
    byGroupAndTerm.clear();
  }

  void look() {
    if (++steps % STEPS_BETWEEN_LOOKS != 0) {
      return;
    }
    for (int index = 0; index < cluster.size(); index++) {
      Node node = cluster.node(index);
      if (node != null) {
        for (Group group : node.groups()) {
          if (group.leading()) {
            note(index, group.status());
          }
        }
      }
    }
  }

  private void note(int node, GroupStatus status) {
    Lead lead = new Lead(node, status.appliedIndex());
    TreeMap<Long, Lead> terms = byGroupAndTerm.computeIfAbsent(status.name(), _ -> new TreeMap<>());
    Lead same = terms.put(status.term(), lead);
    Map.Entry<Long, Lead> before = terms.lowerEntry(status.term());
    Map.Entry<Long, Lead> after = terms.higherEntry(status.term());
    if ((same != null && same.node != node)
        || (before != null && before.getValue().appliedIndex > lead.appliedIndex)
        || (after != null && after.getValue().appliedIndex < lead.appliedIndex)) {
      stage
          .invariantChecker()
          .broken(Invariant.A_GROUP_HAS_ONE_LOG, "%s; %s; leaders %s", status, same, terms);
    }
  }
}
