package jigsaw.node.http.orders;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.api.configuration.Configuration;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.evidence.query.TierStatus;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.node.roles.PlacedGroups;
import jigsaw.wire.Placement;

/** Whether a node has caught up, so that another may be stopped. Serving comes earlier. */
public final class Readiness {
  private Readiness() {}

  /** What the node still lacks, for a person. For {@code whole}, see {@link NodeServices}. */
  public static List<String> lacks(
      int self, NodeServices services, TierStatus tier, boolean whole) {
    Configuration known = services.administration().current();
    Placement placement = known.placement();
    if (self >= placement.nodes().size()) {
      return List.of("it has not heard from the control group");
    }
    Set<String> lacks = new LinkedHashSet<>(services.awaited().get());
    lacks.addAll(missing(services, whole));
    long behind = tier.squads().stream().filter(squad -> !squad.reconciled()).count();
    if (behind > 0 || placement.isLearner(self)) {
      lacks.add("it is still comparing or fetching its squads' evidence");
    }
    if (placement.isAbsent(self)) {
      lacks.add("it was silent, and has yet to get back its vote in its squads");
    }
    if (tier.diskFull()) {
      lacks.add("its disk is full");
    }
    Map<String, List<Integer>> placed = PlacedGroups.of(placement);
    placed.values().removeIf(members -> !members.contains(self));
    List<GroupStatus> groups = services.groupStatuses().get();
    placed.forEach(
        (name, members) -> {
          if (groups.stream().noneMatch(group -> isSettled(group, name, members))) {
            lacks.add(name + " lacks a leader or one of its three voters");
          }
        });
    return List.copyOf(lacks);
  }

  /** Why the node may not hold all that was acknowledged before this call; empty if it does. */
  static List<String> missing(NodeServices services, boolean whole) {
    try {
      return Reply.awaitSilently(services.copies().apply(whole)).lacks();
    } catch (ApiException tooSlow) {
      return List.of("it could not check its copies in time");
    }
  }

  private static boolean isSettled(GroupStatus group, String name, List<Integer> members) {
    return group.name().equals(name)
        && group.serving()
        && group.leader() != Leader.NONE
        && Set.copyOf(group.voters()).equals(Set.copyOf(members));
  }
}
