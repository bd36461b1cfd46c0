package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/** What the spool holds while the cluster's time is not known. */
sealed interface Waiting {
  /** Releases up to 0.4.0 began with a line's kind, which is below these. */
  int SAID = 0x80;

  int STARTED = 0x81;

  /**
   * A line, by the offset that its run had then.
   *
   * @param dated its run had had the cluster's time
   * @param leaptMs as {@link RobotClock#leaptMs} was when it came
   * @param ageMs how long before it came it is dated
   */
  record Said(Line line, boolean dated, long leaptMs, long ageMs) implements Waiting {
    /** The age of a line of a release up to 0.4.0. */
    static final long UNTOLD = -1;

    byte[] encode() {
      ByteWriter out = new ByteWriter().u8(SAID);
      line.write(out);
      return out.bool(dated).varint(leaptMs).varint(ageMs).toBytes();
    }
  }

  /** A line of a release up to 0.4.0 whose run never had the cluster's time, nor noted its boot. */
  record Inherited(Line line) implements Waiting {}

  /** A run's start, at that time of its steady clock. */
  record Started(long timeMs, boolean afterUncleanStop, RobotClock.Origin origin)
      implements Waiting {
    byte[] encode() {
      ByteWriter out = new ByteWriter().u8(STARTED).signed(timeMs).bool(afterUncleanStop);
      return out.int64(origin.boot()).signed(origin.timeMs()).int64(origin.sleptMs()).toBytes();
    }
  }

  static Waiting read(ByteReader in) {
    int tag = in.u8();
    if (tag == SAID) {
      return new Said(Line.read(in), in.bool(), in.varint(), in.varint());
    } else if (tag == STARTED) {
      return new Started(
          in.signed(), in.bool(), new RobotClock.Origin(in.int64(), in.signed(), in.int64()));
    } else if (tag <= Line.Kind.LOST.ordinal()) {
      Line line = Line.readOld(Line.Kind.values()[tag], in);
      return in.bool() ? new Said(line, true, 0, Said.UNTOLD) : new Inherited(line);
    }
    throw new MalformedException("the spool has a waiting line of the unknown kind " + tag);
  }
}
