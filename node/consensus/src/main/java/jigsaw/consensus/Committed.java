package jigsaw.consensus;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The last change of members and the last goal that a member knows to be committed. Raft forgets
 * that at a restart, and the gate needs it.
 */
record Committed(long changeIndex, TargetMembers goal) {
  static final Committed NOTHING = new Committed(0, TargetMembers.NONE);

  Committed orLater(Committed other) {
    return new Committed(Math.max(changeIndex, other.changeIndex), goal.orNewer(other.goal));
  }

  void write(ByteWriter out) {
    goal.write(out.varint(changeIndex));
  }

  static Committed read(ByteReader in) {
    return new Committed(in.varint(), TargetMembers.read(in));
  }
}
