package jigsaw.core.report;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Places near their limit, whose pieces should travel at once. A hint: it changes no verdict.
 *
 * @param keys each is a {@link #key}
 */
public record HotPlaces(Set<Long> keys) {
  public static final HotPlaces NONE = new HotPlaces(Set.of());

  public static long key(int rule, int place) {
    return (long) rule << 32 | place;
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  public boolean contains(int rule, int place) {
    return !keys.isEmpty() && keys.contains(key(rule, place));
  }

  public static int ruleOf(long key) {
    return (int) (key >> 32);
  }

  public static int placeOf(long key) {
    return (int) key;
  }

  public HotPlaces minus(HotPlaces other) {
    Set<Long> rest = new HashSet<>(keys);
    rest.removeAll(other.keys);
    return new HotPlaces(rest);
  }

  /** Bit {@code rule % 64} for each rule that has a place here. */
  public long ruleBits() {
    return keys().stream().mapToLong(key -> 1L << ruleOf(key)).reduce(0, (a, b) -> a | b);
  }

  public HotPlaces union(HotPlaces other) {
    Set<Long> both = new HashSet<>(keys);
    both.addAll(other.keys);
    return new HotPlaces(both);
  }

  public void write(ByteWriter out) {
    out.list(new TreeSet<>(keys), (key, to) -> to.varint(key >> 32).varint(key & 0xFFFFFFFFL));
  }

  public static HotPlaces read(ByteReader in) {
    return new HotPlaces(new HashSet<>(in.list(from -> key(from.index(), from.index()))));
  }
}
