package jigsaw.node.roles;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/** Says how far a node's squads and Raft groups have shrunk to pairs that need no third. */
public final class Pairs {
  private Pairs() {}

  /**
   * For each node with which this one shares work: whether, in all of that work, this one hears the
   * third member and holds every commit and event, so that the third could restart from it alone.
   */
  public static Map<Integer, Boolean> holdsAllWithout(
      int self, Placement placement, List<GroupStatus> groups, List<SquadStatus> squads) {
    Map<Integer, Boolean> without = new TreeMap<>();
    Map<Integer, Boolean> paired =
        squads.stream().collect(Collectors.toMap(SquadStatus::squad, SquadStatus::vouches));
    for (int squad = 0; squad < placement.squadReplicas().size(); squad++) {
      List<Integer> members = placement.squadReplicas().get(squad);
      int absent = placement.membership(squad).absence().node();
      for (int other : members.contains(self) ? members : List.<Integer>of()) {
        without.merge(
            other, other == absent && paired.getOrDefault(squad, false), Boolean::logicalAnd);
      }
    }
    PlacedGroups.of(placement)
        .forEach(
            (name, placed) -> {
              GroupStatus group =
                  groups.stream().filter(one -> one.name().equals(name)).findAny().orElse(null);
              for (int other : awaitedAtGate(self, placed, group, placement.nodes().size())) {
                without.merge(other, group != null && vouches(group, other), Boolean::logicalAnd);
              }
            });
    without.remove(self);
    return without;
  }

  /** The nodes that a restarted member of the group may have to hear, if nobody vouches for it. */
  private static List<Integer> awaitedAtGate(
      int self, List<Integer> placed, @Nullable GroupStatus group, int nodeCount) {
    // One that was removed while it was cut off never hears of that, or of a leader.
    boolean stillVotes =
        group != null && group.voters().contains(self) && group.leader() != Leader.NONE;
    if (!placed.contains(self) && !stillVotes) {
      return List.of();
    }
    boolean changing = group == null || !Set.copyOf(group.voters()).equals(Set.copyOf(placed));
    return changing ? IntStream.range(0, nodeCount).boxed().toList() : placed;
  }

  private static boolean vouches(GroupStatus group, int absent) {
    return group.leader() != Leader.NONE
        && group.vouchesFor().stream().anyMatch(partner -> partner != absent);
  }
}
