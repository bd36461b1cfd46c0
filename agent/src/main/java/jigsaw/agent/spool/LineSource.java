package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;

/**
 * A numbered feed, or the seat of a client that has no numbers.
 *
 * @param number of a feed's last event
 * @param throughMs it has reported, or is in doubt for, everything up to then
 * @param concerns what it says that it reports; everything if it has not said
 * @param companion of a seat, the key of a feed that its client has also spoken for, or empty
 */
public record LineSource(
    String key, State state, long number, long throughMs, Concerns concerns, String companion) {
  private static final String FEED = "=";
  private static final String SEAT = "#";

  /** The order is part of the spool's format. */
  public enum State {
    PRESENT,
    /** It has said that it is done. */
    ENDED,
    /** Its client has hung up, or was there before a restart. */
    VACANT
  }

  public static String feedKey(String name) {
    return FEED + name;
  }

  public static String seatKey(int index) {
    return SEAT + index;
  }

  public static LineSource of(String key, long throughMs) {
    return new LineSource(key, State.PRESENT, 0, throughMs, Concerns.ALL, "");
  }

  public boolean isFeed() {
    return key.startsWith(FEED);
  }

  public LineSource in(State other) {
    return new LineSource(key, other, number, throughMs, concerns, companion);
  }

  public LineSource numbered(long other) {
    return new LineSource(key, state, other, throughMs, concerns, companion);
  }

  /** It never goes back. */
  public LineSource through(long timeMs) {
    return new LineSource(key, state, number, Math.max(throughMs, timeMs), concerns, companion);
  }

  public LineSource concerning(Concerns other) {
    return new LineSource(key, state, number, throughMs, other, companion);
  }

  public LineSource beside(String other) {
    return new LineSource(key, state, number, throughMs, concerns, other);
  }

  void write(ByteWriter out) {
    out.text(key).choice(state).varint(number).varint(throughMs);
    out.text(concerns.label()).text(companion);
  }

  static LineSource read(ByteReader in) {
    return new LineSource(
        in.text(),
        in.choice(State.values()),
        in.varint(),
        in.varint(),
        new Concerns(in.text()),
        in.text());
  }

  /** A feed of version 3. */
  static LineSource readOld(ByteReader in) {
    return new LineSource(
        feedKey(in.text()), State.PRESENT, in.varint(), in.varint(), new Concerns(in.text()), "");
  }
}
