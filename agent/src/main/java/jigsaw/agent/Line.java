package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a robot's feed says.
 *
 * @param event of a line that is no event, only the time counts
 * @param ownTime false if it happens as it arrives
 * @param feed the name of a feed that numbers its events, or {@link #UNNUMBERED}
 * @param number an event's number in that feed, from 1; for other lines, that of its last event
 * @param concerns what that feed reports, or null to leave it as it was; at first it is everything
 */
public record Line(
    Kind kind,
    Event event,
    boolean ownTime,
    String feed,
    long number,
    @Nullable Concerns concerns) {
  public static final String UNNUMBERED = "";

  private static final int MAX_NAME_CHARS = 64;

  /** The order is part of the spool's format. */
  public enum Kind {
    EVENT,
    /**
     * The feed has had nothing more to report. If it reports positions, the robot has not moved.
     */
    ALIVE,
    /** The same, with nothing said about the position. */
    VOUCH,
    /** Markers need not wait for this feed again. A feed with no numbers has only hung up. */
    END,
    /** Anything may have gone unrecorded up to this time. */
    LOST
  }

  /** Throws IllegalArgumentException with the cause. */
  public Line {
    String defect = event.defect();
    if (defect != null) {
      throw new IllegalArgumentException("the event cannot be recorded: " + defect);
    }
    if (feed.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException(
          "a feed's name has " + MAX_NAME_CHARS + " characters at most");
    }
    if (!feed.equals(UNNUMBERED) && number < (kind == Kind.EVENT ? 1 : 0)) {
      throw new IllegalArgumentException("a feed numbers its events from 1");
    }
  }

  /** An event at its own time. */
  public static Line of(Event event) {
    return new Line(Kind.EVENT, event, true, UNNUMBERED, 0, null);
  }

  public static Line of(Kind kind, long timeMs) {
    return new Line(kind, Event.position(timeMs, 0, 0), true, UNNUMBERED, 0, null);
  }

  /** The same, happening when the agent takes it. */
  public Line onArrival() {
    return new Line(kind, event, false, feed, number, concerns);
  }

  public Line numbered(String name, long newNumber) {
    return new Line(kind, event, ownTime, name, newNumber, concerns);
  }

  public Line concerning(Concerns reported) {
    return new Line(kind, event, ownTime, feed, number, reported);
  }

  boolean isNumbered() {
    return !feed.equals(UNNUMBERED);
  }

  long timeMs() {
    return event.timeMs();
  }

  Line at(long timeMs) {
    return with(event.stamped(0, timeMs));
  }

  /** The same on a clock that is ahead by so much. */
  Line shifted(long byMs) {
    if (byMs == 0) {
      return this;
    }
    boolean hasUntil =
        event.type() == EventType.BLIND
            || (event.type() == EventType.OFF && event.value() != Event.NO_UNTIL);
    return with(
        new Event(
            0,
            Math.clamp(event.timeMs() + byMs, 0, Event.MAX_TIME_MS),
            event.type(),
            event.latE7(),
            event.lonE7(),
            hasUntil ? Math.clamp(event.value() + byMs, 0, Event.MAX_TIME_MS) : event.value(),
            event.label(),
            event.site(),
            event.extra()));
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().choice(kind).bool(ownTime).text(feed).varint(number);
    EventCodec.write(event, EventCodec.ORIGIN, out);
    out.bool(concerns != null);
    if (concerns != null) {
      out.text(concerns.label());
    }
    return out.toBytes();
  }

  static Line read(ByteReader in) {
    Kind kind = in.choice(Kind.values());
    boolean ownTime = in.bool();
    String feed = in.text();
    long number = in.varint();
    Event event = EventCodec.read(0, EventCodec.ORIGIN, in);
    return new Line(kind, event, ownTime, feed, number, in.bool() ? new Concerns(in.text()) : null);
  }

  Line with(Event other) {
    return new Line(kind, other, ownTime, feed, number, concerns);
  }
}
