package jigsaw.core.log;

import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * An agent's signed statement of where its log stood at a window's end. The signature also covers
 * the names of the mission and the agent.
 *
 * @param window the window's index, counted from the epoch
 * @param lastSeq the number of the last event before the window's end, or 0 if there is none
 * @param digest the {@link DigestChain} through that event
 * @param withinLimits the agent's own verdict on its limits in this window
 */
public record Marker(
    int agent, long window, long lastSeq, byte[] digest, boolean withinLimits, byte[] signature) {
  public static final int SIGNATURE_BYTES = 64;

  /** Whether both give the same account of the same window, whatever their signatures. */
  public boolean sameAccount(Marker other) {
    return window == other.window
        && lastSeq == other.lastSeq
        && withinLimits == other.withinLimits
        && Arrays.equals(digest, other.digest);
  }

  /** Writes all but the agent, which the surrounding format gives. */
  public void write(ByteWriter out) {
    out.varint(window).varint(lastSeq).raw(digest).bool(withinLimits).raw(signature);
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
    return new Marker(
        agent, window, lastSeq, in.raw(DigestChain.BYTES), in.bool(), in.raw(SIGNATURE_BYTES));
  }

  /** It signs its agent's name, and each region has its own number for that. */
  public Marker of(int otherAgent) {
    return new Marker(otherAgent, window, lastSeq, digest, withinLimits, signature);
  }
}
