package jigsaw.consensus;

import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The members that a placement wants. It goes through the log, so that a leader which knows only an
 * older placement cannot move the group back.
 */
record Goal(long placementVersion, List<Integer> members) {
  static final Goal NONE = new Goal(0, List.of());

  Goal orNewer(Goal other) {
    return other.placementVersion > placementVersion ? other : this;
  }

  Goal without(IntPredicate revoked) {
    return new Goal(
        placementVersion, members.stream().filter(node -> !revoked.test(node)).toList());
  }

  void write(ByteWriter out) {
    Members.writeNodes(members, out.varint(placementVersion));
  }

  static Goal read(ByteReader in) {
    return new Goal(in.varint(), in.list(ByteReader::index));
  }
}
