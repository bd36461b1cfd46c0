package jigsaw.consensus;

import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** All that a member holds: its term, a snapshot, and the entries that follow the snapshot. */
record History(int term, Snapshot snapshot, List<LogEntry> entries) {
  Summary summary() {
    Members members = snapshot.members();
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
        members = Members.of(entry.getIndex(), change);
      }
    }
    int lastTerm = entries.isEmpty() ? snapshot.term() : entries.getLast().getTerm();
    return new Summary(term, lastTerm, snapshot.index() + entries.size(), members);
  }

  /**
   * Writes it for a member whose snapshot ends at the given entry, leaving out what that covers.
   */
  void writeFor(long knownIndex, int knownTerm, ByteWriter out) {
    long skipped = knownIndex - snapshot.index();
    boolean continues =
        skipped >= 0
            && skipped <= entries.size()
            && knownIndex > 0
            && knownTerm
                == (skipped == 0 ? snapshot.term() : entries.get((int) skipped - 1).getTerm());
    out.varint(term).bool(continues);
    if (!continues) {
      snapshot.write(out);
    }
    out.list(entries.subList(continues ? (int) skipped : 0, entries.size()), Entries::write);
  }

  static History read(Snapshot known, ByteReader in) {
    return new History(in.index(), in.bool() ? known : Snapshot.read(in), in.list(Entries::read));
  }
}
