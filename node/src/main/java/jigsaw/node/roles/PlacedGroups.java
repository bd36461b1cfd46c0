package jigsaw.node.roles;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.shard.ShardMember;
import jigsaw.wire.Placement;

/** The Raft groups of a placement. */
public final class PlacedGroups {
  private PlacedGroups() {}

  /** Each group's members, by its name. */
  public static Map<String, List<Integer>> of(Placement placement) {
    Map<String, List<Integer>> placed = new TreeMap<>();
    placed.put(ControlSettings.GROUP_NAME, placement.controlMembers());
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      placed.put(ShardMember.groupName(shard), placement.shardMembers().get(shard));
    }
    return placed;
  }
}
