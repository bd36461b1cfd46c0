package jigsaw.agent;

import jigsaw.agent.clock.Origin;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** What the spool holds while the cluster's time is not known, or memory is full. */
sealed interface Waiting {
  /** Other tags are those of {@link OldLines}. */
  int STARTED = 0x81;

  int SAID = 0x83;
  int TIMED = 0x84;
  int OWN_CLOCK = 0x85;

  /** What this release writes. */
  sealed interface Written extends Waiting {
    byte[] encode();
  }

  /**
   * A line that has the cluster's time, and waits only for its turn.
   *
   * @param looseMs as {@code RobotClock.looseByMs} was when it came
   */
  record Timed(Line line, long looseMs) implements Written {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(TIMED);
      line.write(out);
      return out.varint(looseMs).toBytes();
    }
  }

  /**
   * A line, by the offset that its run had then.
   *
   * @param dated its run had had the cluster's time
   * @param leaptMs as {@code RobotClock.leaptMs} was when it came
   * @param ageMs how long before it came it is dated
   */
  record Said(Line line, boolean dated, long leaptMs, long ageMs) implements Written {
    /** The age of a line of a release up to 0.4.0. */
    static final long UNTOLD = -1;

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(SAID);
      line.write(out);
      return out.bool(dated).varint(leaptMs).varint(ageMs).toBytes();
    }
  }

  /**
   * The lines after it were let through by the robot's own clock, and hold only if that was right.
   *
   * @param timeMs when it was written, as a line that is {@link Said} would have it
   * @param leaptMs as {@code RobotClock.leaptMs} was then
   * @param readingMs what the robot's clock showed then
   * @param mostErrorMs how wrong that may have been
   */
  record OwnClock(long timeMs, long leaptMs, long readingMs, long mostErrorMs) implements Written {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(OWN_CLOCK).signed(timeMs).varint(leaptMs);
      return out.signed(readingMs).varint(mostErrorMs).toBytes();
    }
  }

  /** A line of a release up to 0.4.0 whose run never had the cluster's time, nor noted its boot. */
  record Inherited(Line line) implements Waiting {}

  /** A line of 0.5.0 from a socket's client with no numbers, which may have lost others. */
  record Unnamed(Waiting line) implements Waiting {}

  /** A client of 0.5.0 has connected or hung up, which no longer means anything. */
  record Connection() implements Waiting {}

  /** A run's start, at that time of its steady clock. */
  record Started(long timeMs, boolean afterUncleanStop, Origin origin) implements Written {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(STARTED).signed(timeMs).bool(afterUncleanStop);
      return origin.write(out).toBytes();
    }
  }

  /** A start mostly leads to a blind, which takes a number too. */
  default boolean takesNumber() {
    return switch (this) {
      case Said said -> said.line.takesNumber();
      case Timed timed -> timed.line.takesNumber();
      case Inherited old -> old.line.takesNumber();
      case Unnamed old -> old.line.takesNumber();
      case Connection _, OwnClock _ -> false;
      case Started _ -> true;
    };
  }

  static Waiting read(ByteReader in) {
    int tag = in.u8();
    return switch (tag) {
      case SAID -> new Said(Line.read(in), in.bool(), in.varint(), in.varint());
      case TIMED -> new Timed(Line.read(in), in.varint());
      case OWN_CLOCK -> new OwnClock(in.signed(), in.varint(), in.signed(), in.varint());
      case STARTED -> new Started(in.signed(), in.bool(), Origin.read(in));
      default -> OldLines.read(tag, in);
    };
  }
}
