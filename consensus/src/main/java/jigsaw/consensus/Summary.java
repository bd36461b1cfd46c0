package jigsaw.consensus;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * A member's answer to the gate: its term, where its log ends, and the members at that end. One
 * that holds nothing at all gives the members that it would found the group with.
 */
record Summary(int term, int lastTerm, long lastIndex, Members members) {
  private static final long NOTHING = -1;

  static Summary ofNothing(List<Integer> founders) {
    return new Summary(0, 0, NOTHING, Snapshot.founding(founders).members());
  }

  boolean holdsNothing() {
    return lastIndex == NOTHING;
  }

  boolean isAheadOf(Summary other) {
    return lastTerm == other.lastTerm ? lastIndex > other.lastIndex : lastTerm > other.lastTerm;
  }

  void write(ByteWriter out) {
    members.write(out.varint(term).varint(lastTerm).signed(lastIndex));
  }

  static Summary read(ByteReader in) {
    return new Summary(in.index(), in.index(), in.signed(), Members.read(in));
  }
}
