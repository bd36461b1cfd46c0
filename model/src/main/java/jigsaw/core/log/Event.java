package jigsaw.core.log;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One entry of an agent's log. Two events have the same content exactly when they are equal.
 *
 * @param seq its number in the log, from 1; 0 until it is numbered
 * @param latE7 degrees times 10^7; 0 together with {@code lonE7} means no fix
 * @param value the amount of an emit, the {@code until} of a blind or an off, and otherwise 0
 * @param label the kind of a collect, the {@link Concerns} of a blind, the type's name for OTHER,
 *     and otherwise empty
 * @param site the site that a collect names, or empty
 * @param extra the event's other fields as one JSON object, or empty
 */
public record Event(
    long seq,
    long timeMs,
    EventType type,
    int latE7,
    int lonE7,
    long value,
    String label,
    String site,
    String extra)
    implements EventView {
  /** The most characters in label, site and extra together. */
  public static final int MAX_TEXT_CHARS = 4096;

  /** The end of the year 9999. */
  public static final long MAX_TIME_MS = 253_402_300_799_999L;

  /** The {@code until} of an off that lasts to the agent's next event, whenever that is. */
  public static final long NO_UNTIL = 0;

  /** The other fields of a repeated fix. */
  private static final String STILL = "{\"still\":true}";

  /** How they begin if a height follows. */
  private static final String STILL_AT = "{\"still\":true,\"a";

  /** The types that say something of the log or the robot's place, and never of a deed. */
  public static final Set<String> NO_ACTIONS =
      Set.of("position", "blind", "off", "late", "recovered", "alive", "end", "still");

  static final Set<String> BUILT_IN_TYPES = Set.of("position", "collect", "emit", "blind", "off");

  public static Event position(long timeMs, int latE7, int lonE7) {
    return new Event(0, timeMs, EventType.POSITION, latE7, lonE7, 0, "", "", "");
  }

  public static Event repeatedFix(long timeMs, int latE7, int lonE7) {
    return new Event(0, timeMs, EventType.POSITION, latE7, lonE7, 0, "", "", STILL);
  }

  public static Event collect(long timeMs, int latE7, int lonE7, String kind, String site) {
    return new Event(0, timeMs, EventType.COLLECT, latE7, lonE7, 0, kind, site, "");
  }

  public static Event emit(long timeMs, int latE7, int lonE7, long amount) {
    return new Event(0, timeMs, EventType.EMIT, latE7, lonE7, amount, "", "", "");
  }

  public static Event blind(long timeMs, int latE7, int lonE7, long untilMs) {
    return blind(timeMs, latE7, lonE7, untilMs, Concerns.ALL);
  }

  public static Event blind(long timeMs, int latE7, int lonE7, long untilMs, Concerns concerns) {
    return new Event(0, timeMs, EventType.BLIND, latE7, lonE7, untilMs, concerns.label(), "", "");
  }

  public static Event off(long timeMs, int latE7, int lonE7, long untilMs) {
    return new Event(0, timeMs, EventType.OFF, latE7, lonE7, untilMs, "", "", "");
  }

  @Override
  public boolean isRepeatedFix() {
    return (type == EventType.POSITION || type == EventType.OFF) && saysStill(extra);
  }

  /** This off, as its agent says it again at that time. */
  public Event repeatedAt(long newTimeMs) {
    long untilMs = value > newTimeMs ? value : NO_UNTIL;
    return new Event(0, newTimeMs, type, latE7, lonE7, untilMs, "", "", STILL).at(height());
  }

  /** Whether a rule counts it as an action, or could if it named its type. */
  public boolean mayBeAction() {
    return type == EventType.COLLECT
        || type == EventType.EMIT
        || (type == EventType.OTHER && !NO_ACTIONS.contains(label));
  }

  static boolean saysStill(String extra) {
    return extra.equals(STILL) || (extra.startsWith(STILL_AT) && Height.isAllAddedTo(STILL, extra));
  }

  @Override
  public Event toEvent() {
    return this;
  }

  /**
   * What it says from that time on: itself, or if it is earlier only where it left the agent. Null
   * if that is not known.
   */
  public @Nullable Event carriedTo(long fromMs) {
    if (timeMs >= fromMs) {
      return this;
    }
    return hasFix() && !hidesPosition() ? asStay(fromMs) : null;
  }

  /** What it says of where its agent is from that time on, without any action. An off stays one. */
  public Event asStay(long fromMs) {
    return type == EventType.OFF
        ? off(fromMs, latE7, lonE7, Math.max(value, fromMs + 1)).at(height()).stamped(seq, fromMs)
        : asPosition(fromMs);
  }

  /** The same, which gives no height, at that one. */
  public Event at(Height height) {
    return new Event(seq, timeMs, type, latE7, lonE7, value, label, site, height.addedTo(extra));
  }

  public Event stamped(long newSeq, long newTimeMs) {
    return newSeq == seq && newTimeMs == timeMs
        ? this
        : new Event(newSeq, newTimeMs, type, latE7, lonE7, value, label, site, extra);
  }

  static boolean isPossible(long timeMs, int latE7, int lonE7) {
    return timeMs >= 0
        && timeMs <= MAX_TIME_MS
        && Math.abs((long) latE7) <= 900_000_000
        && Math.abs((long) lonE7) <= 1_800_000_000;
  }

  /** Why this event cannot be recorded, or null if it can. */
  public @Nullable String defect() {
    if (!isPossible(timeMs, 0, 0)) {
      return "its time is outside the years 1970 to 9999";
    }
    if (!isPossible(0, latE7, lonE7)) {
      return "its position is outside latitude -90 to 90 or longitude -180 to 180";
    }
    if (label.length() + site.length() + extra.length() > MAX_TEXT_CHARS) {
      return "its text fields exceed " + MAX_TEXT_CHARS + " characters";
    }
    if (type == EventType.OTHER && BUILT_IN_TYPES.contains(label)) {
      return "its type is named like a built-in one";
    }
    if (value < 0) {
      return "its amount or until is negative";
    }
    boolean hasUntil = type == EventType.BLIND || type == EventType.OFF;
    return hasUntil && value > MAX_TIME_MS ? "its until is after the year 9999" : null;
  }
}
