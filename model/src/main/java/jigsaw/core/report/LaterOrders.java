package jigsaw.core.report;

import java.util.function.IntToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Mission;

/**
 * What a shard knows that the maker of a fact may not have. Every fact is held against it as it
 * arrives or is read back, and the facts in memory when the mission changes.
 *
 * @param sealedSeqs by agent, the event up to which the shard has had all its facts
 * @param heededAfter revocations up to this version of the mission take nothing back
 */
public record LaterOrders(Mission mission, IntToLongFunction sealedSeqs, int heededAfter) {
  /** In place of a version of the mission, for what holds under any. */
  public static final int ANY_VERSION = Integer.MAX_VALUE;

  /** The same, for a fact whose encoding has no room for a version, since none could matter. */
  public static final int NOT_STATED = ANY_VERSION - 1;

  /** The version that a fact says after {@link Fact#under}, if it said the first before. */
  public static int restated(int changeNumber, int next) {
    return changeNumber == NOT_STATED ? NOT_STATED : next;
  }

  /** The time from which the mission reads events differently from that version of it. */
  public long outdatedFromMs(int changeNumber) {
    return mission.history().agreesWithUntilMs(changeNumber);
  }

  public long sealedSeq(int agent) {
    return sealedSeqs.applyAsLong(agent);
  }

  /**
   * The time from which the agent's marker proves nothing, or {@link Mission#NO_END}.
   *
   * @param vouchedIn the version of the revocation that its key is known to have survived, or 0
   */
  public long revokedFromMs(int agent, int vouchedIn) {
    return mission.history().revokesAfter(Math.max(vouchedIn, heededAfter), agent)
        ? mission.trustedUntilMs(agent)
        : Mission.NO_END;
  }

  /** The same for near facts. What may have happened does not depend on who has signed for it. */
  public LaterOrders ignoringKeys() {
    return new LaterOrders(mission, sealedSeqs, ANY_VERSION);
  }

  /** Reads a version's number, which may be {@link #ANY_VERSION}. */
  public static int readVersion(ByteReader in) {
    long version = in.varint();
    if (version < 0 || version > ANY_VERSION) {
      throw new MalformedException(version + " is no version of a mission");
    }
    return (int) version;
  }
}
