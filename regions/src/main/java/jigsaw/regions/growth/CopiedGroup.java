package jigsaw.regions.growth;

import java.util.List;
import java.util.Optional;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.Group;
import jigsaw.control.placement.Growth;
import jigsaw.shard.ShardMember;
import jigsaw.shard.ledger.Ledger;
import jigsaw.wire.Placement;

/** A Raft group that a new region goes on from. */
enum CopiedGroup {
  CONTROL(ControlSettings.GROUP_NAME),
  SHARD(ShardMember.groupName(0));

  final String group;

  CopiedGroup(String group) {
    this.group = group;
  }

  boolean keepsIn(String folder) {
    return folder.equals(Group.folderOf(group))
        || (this == SHARD && folder.equals(Ledger.folderOf(0)));
  }

  List<Integer> members(Placement placement) {
    return this == SHARD ? placement.shardMembers().getFirst() : placement.controlMembers();
  }

  /** The new node that gets this node's image, if any does. */
  Optional<Integer> heirOf(int node, Configuration current) {
    int position = members(current.placement()).indexOf(node);
    return Growth.in(current)
        .filter(growth -> !growth.split() && position >= 0)
        .map(growth -> growth.members().get(position));
  }

  String steps() {
    return "image-of-" + group;
  }

  String replies() {
    return steps() + "-replies";
  }
}
