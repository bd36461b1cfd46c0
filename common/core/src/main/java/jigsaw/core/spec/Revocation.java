package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * That keys of one agent were stolen. What it sealed after the theft counts again only once a key
 * that is not revoked has sealed the same log.
 *
 * @param changeNumber the version of the mission that last revoked any of them
 * @param stolenMs the earliest theft
 */
public record Revocation(int changeNumber, long stolenMs) {
  public Revocation and(Revocation other) {
    return new Revocation(
        Math.max(changeNumber, other.changeNumber), Math.min(stolenMs, other.stolenMs));
  }

  void write(ByteWriter out) {
    out.varint(changeNumber).varint(stolenMs);
  }

  static Revocation read(ByteReader in) {
    return new Revocation(in.index(), in.varint());
  }
}
