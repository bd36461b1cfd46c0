package jigsaw.core.log;

import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * An agent's signed statement of where its log stood at a window's end. The signature also covers
 * the names of the mission and the agent.
 *
 * @param window the window's index, counted from the epoch
 * @param lastSeq the number of the last event before the window's end, or 0 if there is none
 * @param digest the {@link DigestChain} through that event
 * @param withinLimits the agent's own verdict on its limits in this window
 * @param reported the actions that the log accounts for. A marker with no list vouches for all
 */
public record Marker(
    int agent,
    long window,
    long lastSeq,
    byte[] digest,
    boolean withinLimits,
    @Nullable ReportedActions reported,
    byte[] signature) {
  public static final int SIGNATURE_BYTES = 64;

  // Flags, which share one byte.
  private static final int WITHIN_LIMITS = 1;
  private static final int HAS_LIST = 2;

  /** One with no list. */
  public Marker(
      int agent, long window, long lastSeq, byte[] digest, boolean withinLimits, byte[] signature) {
    this(agent, window, lastSeq, digest, withinLimits, null, signature);
  }

  /**
   * Whether both give the same account of the same window, whatever their signatures and lists. An
   * honest agent sends a marker without its list to a cluster that is not finalized, and may send
   * it again with one.
   */
  public boolean sameAccount(Marker other) {
    return window == other.window
        && lastSeq == other.lastSeq
        && withinLimits == other.withinLimits
        && Arrays.equals(digest, other.digest);
  }

  /** Writes all but the agent, which the surrounding format gives. */
  public void write(ByteWriter out) {
    writeSigned(out).raw(signature);
  }

  /** Writes the fields that the signature covers. */
  public ByteWriter writeSigned(ByteWriter out) {
    out.varint(window).varint(lastSeq).raw(digest);
    out.u8((withinLimits ? WITHIN_LIMITS : 0) | (reported == null ? 0 : HAS_LIST));
    if (reported != null) {
      reported.write(out);
    }
    return out;
  }

  public static Marker read(int agent, ByteReader in) {
    long window = in.varint();
    long lastSeq = in.varint();
    if (window < 0
        || window > Event.MAX_TIME_MS / 1000
        || lastSeq < 0
        || lastSeq > EventBatch.MAX_SEQ) {
      throw new MalformedException("a marker has window " + window + " and number " + lastSeq);
    }
    byte[] digest = in.raw(DigestChain.BYTES);
    int flags = in.u8();
    if (flags > (WITHIN_LIMITS | HAS_LIST)) {
      throw new MalformedException("a marker has the unknown flags " + flags);
    }
    ReportedActions reported = (flags & HAS_LIST) == 0 ? null : ReportedActions.read(in);
    return new Marker(
        agent,
        window,
        lastSeq,
        digest,
        (flags & WITHIN_LIMITS) != 0,
        reported,
        in.raw(SIGNATURE_BYTES));
  }

  /** The same account with that list, or with none. It is yet to be signed. */
  public Marker listing(@Nullable ReportedActions actions) {
    return new Marker(agent, window, lastSeq, digest, withinLimits, actions, new byte[0]);
  }

  /** It signs its agent's name, and each region has its own number for that. */
  public Marker of(int otherAgent) {
    return new Marker(otherAgent, window, lastSeq, digest, withinLimits, reported, signature);
  }
}
