package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;

/** Reads the lines that releases up to 0.5.0 have left waiting in a spool. */
final class OldLines {
  private static final int SAID = 0x80;
  private static final int TIMED = 0x82;

  /** The kinds of 0.5.0 after {@link Line.Kind#FIX}. */
  private static final int LEAVE = 6;

  private static final int FINAL = 7;
  private static final int OPEN = 8;

  private OldLines() {}

  static Waiting read(int tag, ByteReader in) {
    if (tag <= Line.Kind.LOST.ordinal()) {
      Line line = readLine(tag, in);
      return in.bool()
          ? new Waiting.Said(line, true, 0, Waiting.Said.UNTOLD)
          : new Waiting.Inherited(line);
    } else if (tag != SAID && tag != TIMED) {
      throw new MalformedException("the spool has a waiting line of the unknown kind " + tag);
    }
    int kind = in.u8();
    Line line = readLine(kind, in);
    boolean unnamedClient = in.varint() != 0 && !line.isNumbered();
    line = line.spread(in.varint());
    Waiting waiting =
        tag == TIMED
            ? new Waiting.Timed(line, in.varint())
            : new Waiting.Said(line, in.bool(), in.varint(), in.varint());
    if (kind == OPEN || (unnamedClient && line.kind() == Line.Kind.END)) {
      return new Waiting.Connection();
    }
    return unnamedClient && line.kind() != Line.Kind.LOST ? new Waiting.Unnamed(waiting) : waiting;
  }

  private static Line readLine(int kind, ByteReader in) {
    Line.Timing timing = new Line.Timing(in.bool(), true, 0, 0, Line.Timing.UNTOLD, 0);
    String source = in.text();
    long number = in.varint();
    Event event = EventCodec.read(0, EventCodec.ORIGIN, in);
    Concerns concerns = in.bool() ? new Concerns(in.text()) : null;
    Line.Kind known =
        switch (kind) {
          case LEAVE, OPEN -> Line.Kind.END;
          case FINAL -> Line.Kind.FINAL;
          case 0, 1, 2, 3, 4, 5 -> Line.Kind.values()[kind];
          default -> throw new MalformedException("the spool has a line of the kind " + kind);
        };
    return new Line(known, event, timing, source, number, concerns, SourceClaims.NONE);
  }
}
