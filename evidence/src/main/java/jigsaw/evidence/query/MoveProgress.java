package jigsaw.evidence.query;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** How far one replica has come in one epoch of its squad's move. */
public record MoveProgress(int squad, long epoch, Status status) {
  /** What the replica knows of its own copy. */
  public enum Status {
    /** It has restarted or found damage, and has not yet compared its disk with all members'. */
    UNRECONCILED,
    BEHIND,
    /** It has all that the survivors held at some time in this epoch, hears them, and has room. */
    CAUGHT_UP
  }

  public void write(ByteWriter out) {
    out.varint(squad).varint(epoch).choice(status);
  }

  public static MoveProgress read(ByteReader in) {
    return new MoveProgress(in.index(), in.varint(), in.choice(Status.values()));
  }
}
