package jigsaw.consensus;

import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import jigsaw.consensus.log.Committed;
import jigsaw.consensus.log.Entries;
import jigsaw.consensus.log.GateAnswer;
import jigsaw.consensus.log.LogPosition;
import jigsaw.consensus.log.RaftMembers;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** All that a member holds: its term, a snapshot, and the entries that follow the snapshot. */
record RaftHistory(int term, RaftSnapshot snapshot, List<LogEntry> entries, Committed committed) {
  GateAnswer summary() {
    RaftMembers members = snapshot.members();
    List<Integer> leavers = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
        leavers =
            new ArrayList<>(
                entry.getIndex() == committed.changeIndex() ? List.of() : members.all());
        members = RaftMembers.of(entry.getIndex(), change);
        leavers.removeAll(members.all());
      }
    }
    return new GateAnswer(term, end().term(), end().index(), members, leavers, committed.goal());
  }

  LogPosition end() {
    return new LogPosition(
        entries.isEmpty() ? snapshot.term() : entries.getLast().getTerm(),
        snapshot.index() + entries.size());
  }

  /** The index of the last change of members that is known to be committed. */
  long committedMembersIndex() {
    return Math.max(committed.changeIndex(), snapshot.members().index());
  }

  /** Whether {@link RaftMembers#needOneOf} has held of all members since those of that index. */
  boolean hasNeededOneOf(int one, int other, long sinceIndex) {
    boolean always =
        snapshot.members().index() <= sinceIndex && snapshot.members().needOneOf(one, other);
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
        always =
            (always || entry.getIndex() <= sinceIndex)
                && RaftMembers.of(entry.getIndex(), change).needOneOf(one, other);
      }
    }
    return always;
  }

  /** The last entry that a state machine was given, or else the snapshot's. */
  LogPosition lastProposal() {
    return entries.reversed().stream()
        .filter(Entries::isProposal)
        .findFirst()
        .map(entry -> new LogPosition(entry.getTerm(), entry.getIndex()))
        .orElse(
            snapshot.index() == 0
                ? LogPosition.NONE
                : new LogPosition(snapshot.term(), snapshot.index()));
  }

  /** For a log of format 1, which does not say what is committed. */
  Committed allAsCommitted() {
    TargetMembers goal =
        snapshot.index() == 0 ? TargetMembers.NONE : Applier.goalIn(snapshot.chunks().getFirst());
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof TargetMembers later) {
        goal = goal.orNewer(later);
      }
    }
    return new Committed(summary().members().index(), goal);
  }

  /**
   * Writes it for a member whose snapshot ends at the given entry, leaving out what that covers.
   */
  void writeFor(long knownIndex, int knownTerm, ByteWriter out) {
    long skipped = knownIndex - snapshot.index();
    boolean continues = knownIndex > 0 && holds(knownIndex, knownTerm);
    out.varint(term).bool(continues);
    if (!continues) {
      snapshot.write(out);
    }
    out.list(entries.subList(continues ? (int) skipped : 0, entries.size()), Entries::write);
    committed.write(out);
  }

  static RaftHistory read(RaftSnapshot known, ByteReader in) {
    return new RaftHistory(
        in.index(),
        in.bool() ? known : RaftSnapshot.read(in),
        in.list(Entries::read),
        Committed.read(in));
  }

  /**
   * The other's log, but on this snapshot if these entries lead up to the other's. Replaying them
   * rebuilds a ledger that the other member may not have finished fetching.
   */
  RaftHistory continuedBy(RaftHistory other, int newTerm) {
    Committed known = committed.orLater(other.committed);
    if (!holds(other.snapshot.index(), other.snapshot.term())
        || other.snapshot.index() <= snapshot.index()) {
      return new RaftHistory(newTerm, other.snapshot, List.copyOf(other.entries), known);
    }
    List<LogEntry> joined =
        new ArrayList<>(entries.subList(0, (int) (other.snapshot.index() - snapshot.index())));
    joined.addAll(other.entries);
    return new RaftHistory(newTerm, snapshot, joined, known);
  }

  private boolean holds(long index, int entryTerm) {
    long position = index - snapshot.index();
    if (position < 0 || position > entries.size()) {
      return false;
    }
    return entryTerm
        == (position == 0 ? snapshot.term() : entries.get((int) position - 1).getTerm());
  }
}
