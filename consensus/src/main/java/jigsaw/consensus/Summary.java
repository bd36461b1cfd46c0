package jigsaw.consensus;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * A member's answer to the gate: its term, where its log ends, and the members at that end. One
 * that holds nothing at all gives the founders as voters, and beside them the members that the
 * placement wants by now: the group may have moved to those.
 *
 * @param leavers those whom the last change removed, unless it is known to be committed
 * @param goal the last that is known to be committed
 */
record Summary(
    int term, int lastTerm, long lastIndex, Members members, List<Integer> leavers, Goal goal) {
  private static final long NOTHING = -1;

  static Summary ofNothing(List<Integer> founders, List<Integer> placed) {
    List<Integer> all =
        Stream.concat(founders.stream(), placed.stream()).distinct().sorted().toList();
    return new Summary(0, 0, NOTHING, new Members(0, all, founders), List.of(), Goal.NONE);
  }

  boolean holdsNothing() {
    return lastIndex == NOTHING;
  }

  boolean isAheadOf(Summary other) {
    return lastTerm == other.lastTerm ? lastIndex > other.lastIndex : lastTerm > other.lastTerm;
  }

  void write(ByteWriter out) {
    members.write(out.varint(term).varint(lastTerm).signed(lastIndex));
    Members.writeNodes(leavers, out);
    goal.write(out);
  }

  static Summary read(ByteReader in) {
    return new Summary(
        in.index(),
        in.index(),
        in.signed(),
        Members.read(in),
        in.list(ByteReader::index),
        Goal.read(in));
  }
}
