package jigsaw.wire.keys;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Revocation;

/**
 * Agents' revoked keys, in a form that outlives a restore: it only grows, and names no agent by its
 * index.
 *
 * @param byKey by the revoked key, in base64
 */
public record RevokedKeys(Map<String, RevokedKeys.Theft> byKey) {
  public static final RevokedKeys NONE = new RevokedKeys(Map.of());
  private static final int FORMAT = 1;

  /**
   * When it was stolen, and the key that replaced the revoked ones of its log, or else its newest.
   */
  public record Theft(long stolenMs, String successor) {}

  public static RevokedKeys in(Mission mission, KeyRing ring) {
    Map<String, Theft> byKey = new TreeMap<>();
    for (Map.Entry<Integer, Revocation> revoked : mission.history().revocations().entrySet()) {
      int log = revoked.getKey();
      // A key that had been rotated out ended before any theft.
      long firstTheftMs = revoked.getValue().stolenMs();
      List<KeyRing.Key> keys = ring.of(mission, log);
      String successor =
          keys.reversed().stream()
              .filter(key -> !key.isRevoked())
              .findFirst()
              .orElse(keys.getFirst())
              .base64();
      keys.stream()
          .filter(KeyRing.Key::isRevoked)
          .forEach(
              key ->
                  byKey.put(
                      key.base64(),
                      new Theft(Math.max(firstTheftMs, key.markersUntilMs()), successor)));
    }
    return new RevokedKeys(byKey);
  }

  /** All of both, with the earlier time of each theft and the later one's successors. */
  public RevokedKeys and(RevokedKeys later) {
    Map<String, Theft> all = new TreeMap<>(byKey);
    later.byKey.forEach(
        (key, theft) ->
            all.merge(
                key,
                theft,
                (held, _) -> new Theft(Math.min(held.stolenMs, theft.stolenMs), theft.successor)));
    return new RevokedKeys(all);
  }

  /** By log, the theft of a key that is among these and that the ring still takes for good. */
  public Map<Integer, Theft> unknownTo(Mission mission, KeyRing ring) {
    Map<Integer, Theft> unknown = new TreeMap<>();
    for (int log = 0; log < mission.agents().size() && !byKey.isEmpty(); log++) {
      for (KeyRing.Key key : ring.of(mission, log)) {
        Theft theft = byKey.get(key.base64());
        if (theft != null && (!key.isRevoked() || theft.stolenMs < key.markersUntilMs())) {
          unknown.merge(log, theft, (one, other) -> one.stolenMs <= other.stolenMs ? one : other);
        }
      }
    }
    return unknown;
  }

  public byte[] encode() {
    return new ByteWriter()
        .u8(FORMAT)
        .list(
            new TreeMap<>(byKey).entrySet(),
            (entry, to) ->
                to.text(entry.getKey())
                    .varint(entry.getValue().stolenMs)
                    .text(entry.getValue().successor))
        .toBytes();
  }

  public static RevokedKeys decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(FORMAT, "the revoked keys");
    Map<String, Theft> byKey = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byKey.put(in.text(), new Theft(in.varint(), in.text()));
    }
    return new RevokedKeys(byKey);
  }
}
