package jigsaw.consensus.log;

import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The members that a placement wants. It goes through the log, so that a leader which knows only an
 * older placement cannot move the group back.
 */
public record TargetMembers(long placementVersion, List<Integer> members) {
  public static final TargetMembers NONE = new TargetMembers(0, List.of());

  public TargetMembers orNewer(TargetMembers other) {
    return other.placementVersion > placementVersion ? other : this;
  }

  public TargetMembers without(IntPredicate revoked) {
    return new TargetMembers(
        placementVersion, members.stream().filter(node -> !revoked.test(node)).toList());
  }

  public void write(ByteWriter out) {
    RaftMembers.writeNodes(members, out.varint(placementVersion));
  }

  public static TargetMembers read(ByteReader in) {
    return new TargetMembers(in.varint(), in.list(ByteReader::index));
  }
}
