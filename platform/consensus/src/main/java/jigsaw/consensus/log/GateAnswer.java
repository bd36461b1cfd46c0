package jigsaw.consensus.log;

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
public record GateAnswer(
    int term,
    int lastTerm,
    long lastIndex,
    RaftMembers members,
    List<Integer> leavers,
    TargetMembers goal) {
  private static final long NOTHING = -1;

  public static GateAnswer ofNothing(List<Integer> founders, List<Integer> placed) {
    List<Integer> all =
        Stream.concat(founders.stream(), placed.stream()).distinct().sorted().toList();
    return new GateAnswer(
        0, 0, NOTHING, new RaftMembers(0, all, founders), List.of(), TargetMembers.NONE);
  }

  public boolean holdsNothing() {
    return lastIndex == NOTHING;
  }

  public boolean isAheadOf(GateAnswer other) {
    return lastTerm == other.lastTerm ? lastIndex > other.lastIndex : lastTerm > other.lastTerm;
  }

  public void write(ByteWriter out) {
    members.write(out.varint(term).varint(lastTerm).signed(lastIndex));
    RaftMembers.writeNodes(leavers, out);
    goal.write(out);
  }

  public static GateAnswer read(ByteReader in) {
    return new GateAnswer(
        in.index(),
        in.index(),
        in.signed(),
        RaftMembers.read(in),
        in.list(ByteReader::index),
        TargetMembers.read(in));
  }
}
