package jigsaw.consensus.log;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** The form of log entries, on disk and on the wire. */
public final class Entries {
  public static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  /** {@code NEW_TERM} is also the operation of the entry that opens each term. */
  public enum Kind {
    DATA,
    NEW_TERM,
    GOAL,
    MEMBERS,
    PIECE
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int OVERHEAD_BYTES = 32;

  private Entries() {}

  public static int sizeOf(Object operation) {
    return OVERHEAD_BYTES
        + switch (operation) {
          case byte[] data -> data.length;
          case Piece piece -> piece.bytes().length;
          default -> 0;
        };
  }

  public static boolean isProposal(LogEntry entry) {
    return entry.getOperation() instanceof byte[] || entry.getOperation() instanceof Piece;
  }

  /** A change of members becomes one to these. Any other entry stays as it is. */
  public static LogEntry withMembers(LogEntry entry, RaftMembers members) {
    return entry.getOperation() instanceof UpdateRaftGroupMembersOp
        ? MODELS
            .createLogEntryBuilder()
            .setIndex(entry.getIndex())
            .setTerm(entry.getTerm())
            .setOperation(members.toChange())
            .build()
        : entry;
  }

  public static void write(LogEntry entry, ByteWriter out) {
    out.varint(entry.getIndex()).varint(entry.getTerm());
    switch (entry.getOperation()) {
      case byte[] data -> out.choice(Kind.DATA).blob(data);
      case Piece piece -> piece.write(out.choice(Kind.PIECE));
      case TargetMembers goal -> goal.write(out.choice(Kind.GOAL));
      case UpdateRaftGroupMembersOp change ->
          RaftMembers.of(entry.getIndex(), change).write(out.choice(Kind.MEMBERS));
      default -> out.choice(Kind.NEW_TERM);
    }
  }

  public static LogEntry read(ByteReader in) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(in.varint())
        .setTerm(in.index())
        .setOperation(
            switch (in.choice(KINDS)) {
              case DATA -> in.blob();
              case NEW_TERM -> Kind.NEW_TERM;
              case PIECE -> Piece.read(in);
              case GOAL -> TargetMembers.read(in);
              case MEMBERS -> RaftMembers.read(in).toChange();
            })
        .build();
  }
}
