package jigsaw.consensus.log;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The last change of members and the last goal that a member knows to be committed. Raft forgets
 * that at a restart, and the gate needs it.
 */
public record Committed(long changeIndex, TargetMembers goal) {
  public static final Committed NOTHING = new Committed(0, TargetMembers.NONE);

  public Committed orLater(Committed other) {
    return new Committed(Math.max(changeIndex, other.changeIndex), goal.orNewer(other.goal));
  }

  public void write(ByteWriter out) {
    goal.write(out.varint(changeIndex));
  }

  public static Committed read(ByteReader in) {
    return new Committed(in.varint(), TargetMembers.read(in));
  }
}
