package jigsaw.core.verdict;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Evidence that a verdict lacks. For lost evidence the range is the event that began the doubt.
 *
 * @param last {@link #OPEN} for an open end, which also stands for a missing marker
 * @param sinceMs the time through which the agent is sealed, or at which the doubt began
 */
public record Missing(int agent, long first, long last, long sinceMs, Cause cause) {
  public static final long OPEN = -1;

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
    /** Its squad is still reading the past for a place that a change has added. */
    FOLDING,
    /** It was received and has since been deleted, and this place never saw it. */
    EXPIRED,
    /** Only a stolen key has sealed it since the theft. */
    REVOKED_KEY,
    /** The log breaks no rule, but these events are so close to it that the world may have. */
    TOO_CLOSE
  }

  /** One entry for both, which are of the same agent and cause. */
  public Missing joined(Missing other) {
    return new Missing(
        agent,
        Math.min(first, other.first),
        Math.max(last, other.last),
        Math.min(sinceMs, other.sinceMs),
        cause);
  }

  public void write(ByteWriter out) {
    out.varint(agent).varint(first).signed(last).varint(sinceMs).choice(cause);
  }

  public static Missing read(ByteReader in) {
    return new Missing(
        in.index(), in.varint(), in.signed(), in.varint(), in.choice(Cause.values()));
  }
}
