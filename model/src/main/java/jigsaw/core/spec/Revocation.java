package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * That keys of one agent were stolen. What it sealed after the theft counts again only once a key
 * that is not revoked has sealed the same log.
 *
 * @param changeNumber the version of the mission that last revoked any of them
 * @param stolenMs the earliest theft
 * @param earlierChangeNumber the version of the revocation before the last, or 0 if none is known
 * @param lastStolenMs the theft that the last revocation is about
 */
public record Revocation(
    int changeNumber, long stolenMs, int earlierChangeNumber, long lastStolenMs) {
  /** In place of a version, which is never this, it begins the longer form. */
  private static final int REPEATED = 0;

  public Revocation(int changeNumber, long stolenMs) {
    this(changeNumber, stolenMs, 0, stolenMs);
  }

  public Revocation and(Revocation later) {
    return new Revocation(
        later.changeNumber, Math.min(stolenMs, later.stolenMs), changeNumber, later.stolenMs);
  }

  /** No theft that the given version of the mission did not know was earlier than this. */
  public long stolenMsNewTo(int knownChangeNumber) {
    return earlierChangeNumber > knownChangeNumber ? stolenMs : lastStolenMs;
  }

  public void write(ByteWriter out) {
    if (earlierChangeNumber != 0) {
      out.varint(REPEATED).varint(earlierChangeNumber).varint(lastStolenMs);
    }
    out.varint(changeNumber).varint(stolenMs);
  }

  public static Revocation read(ByteReader in) {
    int first = in.index();
    if (first != REPEATED) {
      return new Revocation(first, in.varint());
    }
    int earlierChangeNumber = in.index();
    long lastStolenMs = in.varint();
    return new Revocation(in.index(), in.varint(), earlierChangeNumber, lastStolenMs);
  }
}
