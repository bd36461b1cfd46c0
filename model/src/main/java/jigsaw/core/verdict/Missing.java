package jigsaw.core.verdict;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * Evidence that a verdict lacks. For lost evidence the range is the event that began the doubt.
 *
 * @param last {@link #OPEN} for an open end, which also stands for a missing marker
 * @param sinceMs the time through which the agent is sealed, or at which the doubt began
 * @param untilMs when the doubt that is recorded so far stops blocking the place, or {@link
 *     #UNTOLD}
 * @param inPart whether it stands for several gaps, between which events may have arrived
 */
public record Missing(
    int agent, long first, long last, long sinceMs, Cause cause, long untilMs, boolean inPart) {
  public static final long OPEN = -1;
  public static final long UNTOLD = 0;

  /** Added to the stored cause if an until follows it. */
  private static final int HAS_UNTIL = 0x40;

  private static final int IN_PART = 0x20;

  public Missing(int agent, long first, long last, long sinceMs, Cause cause) {
    this(agent, first, last, sinceMs, cause, UNTOLD);
  }

  public Missing(int agent, long first, long last, long sinceMs, Cause cause, long untilMs) {
    this(agent, first, last, sinceMs, cause, untilMs, false);
  }

  /** Why it is missing. The order is part of the stored formats. */
  public enum Cause {
    /** Nothing after the range's start has arrived. */
    SILENT,
    /** Later events have arrived, and the gap has not. */
    REPLAYING,
    /** Its unsealed events break its limits, so its reach says nothing. */
    STRAYED,
    WRONG_DIGEST,
    TWO_ACCOUNTS,
    BLIND,
    NO_FIX,
    DECLARED_LOST,
    /**
     * Its squad is still reading the past for the place: after a change, after it has strayed to
     * another region's, or for the events behind a total.
     */
    FOLDING,
    /** It was received and has since been deleted, and this place never saw it. */
    EXPIRED,
    /** Only a stolen key has sealed it since the theft. */
    REVOKED_KEY,
    /** The log breaks no rule, but these events are so close to it that the world may have. */
    TOO_CLOSE,
    /** The event looks like an action, and its type is none. */
    UNKNOWN_ACTION,

    /**
     * The time of the agent's region was too far from that of the place's to tell when it acted.
     */
    REGION_CLOCK,
    /**
     * It was stood down before this was sealed. That is still awaited, but holds up no later
     * window.
     */
    STOOD_DOWN,
    /** It was stood down or off while history was lost, and has not been heard since. */
    HISTORY_LOST,
    /** The rule is broken if it has stayed where it said `off`, and it has signed nothing since. */
    PARKED;

    /** Whether a settled window that lacks it is decided again, should it arrive. */
    public boolean mayTurnUp() {
      return this == DECLARED_LOST || this == STOOD_DOWN || this == HISTORY_LOST || this == PARKED;
    }
  }

  public Missing until(long newUntilMs) {
    return new Missing(agent, first, last, sinceMs, cause, newUntilMs);
  }

  /** One entry for both, which are of the same agent and cause. */
  public Missing joined(Missing other) {
    return new Missing(
        agent,
        Math.min(first, other.first),
        Math.max(last, other.last),
        Math.min(sinceMs, other.sinceMs),
        cause,
        Math.max(untilMs, other.untilMs));
  }

  public void write(ByteWriter out) {
    out.varint(agent).varint(first).signed(last).varint(sinceMs);
    int code = cause.ordinal() | (inPart ? IN_PART : 0);
    if (untilMs == UNTOLD) {
      out.u8(code);
    } else {
      out.u8(code | HAS_UNTIL).varint(untilMs);
    }
  }

  public static Missing read(ByteReader in) {
    int agent = in.index();
    long first = in.varint();
    long last = in.signed();
    long sinceMs = in.varint();
    int code = in.u8();
    Cause[] causes = Cause.values();
    int ordinal = code & ~(HAS_UNTIL | IN_PART);
    if (ordinal >= causes.length) {
      throw new MalformedException("missing evidence has the unknown cause " + code);
    }
    long untilMs = (code & HAS_UNTIL) == 0 ? UNTOLD : in.varint();
    return new Missing(
        agent, first, last, sinceMs, causes[ordinal], untilMs, (code & IN_PART) != 0);
  }

  public Missing of(int otherAgent) {
    return new Missing(otherAgent, first, last, sinceMs, cause, untilMs, inPart);
  }
}
