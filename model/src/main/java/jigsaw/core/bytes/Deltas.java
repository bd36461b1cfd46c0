package jigsaw.core.bytes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writes a list or a map as its difference from one that the reader has. One that has not changed
 * is read back as the very same object.
 */
public final class Deltas {
  private Deltas() {}

  public static <T> void writeList(
      List<T> before, List<T> after, ByteWriter out, BiConsumer<T, ByteWriter> item) {
    List<Integer> changed =
        IntStream.range(0, isSame(before, after) ? 0 : after.size())
            .filter(index -> index >= before.size() || !before.get(index).equals(after.get(index)))
            .boxed()
            .toList();
    out.varint(after.size())
        .list(changed, (index, to) -> item.accept(after.get(index), to.varint(index)));
  }

  public static <T> List<T> readList(List<T> before, ByteReader in, Function<ByteReader, T> item) {
    int size = in.index();
    int changed = in.count();
    if (changed == 0 && size == before.size()) {
      return before;
    }
    List<T> after = new ArrayList<>(before.subList(0, Math.min(size, before.size())));
    for (; changed > 0; changed--) {
      int index = in.index(after.size() + 1);
      if (index == after.size()) {
        after.add(item.apply(in));
      } else {
        after.set(index, item.apply(in));
      }
    }
    if (after.size() != size) {
      throw new MalformedException("a list of " + size + " has " + after.size() + " items");
    }
    return List.copyOf(after);
  }

  public static <K extends Comparable<K>, V> void writeMap(
      Map<K, V> before,
      Map<K, V> after,
      ByteWriter out,
      BiConsumer<K, ByteWriter> key,
      BiConsumer<Map.Entry<K, V>, ByteWriter> value) {
    if (isSame(before, after)) {
      out.varint(0).varint(0);
      return;
    }
    out.list(before.keySet().stream().filter(k -> !after.containsKey(k)).sorted().toList(), key);
    out.list(
        after.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
            .sorted(Map.Entry.comparingByKey())
            .toList(),
        (entry, to) -> {
          key.accept(entry.getKey(), to);
          value.accept(entry, to);
        });
  }

  /** {@code value} reads the value of the key that it is given. */
  public static <K extends Comparable<K>, V> Map<K, V> readMap(
      Map<K, V> before, ByteReader in, Function<ByteReader, K> key, Function<K, V> value) {
    List<K> removed = in.list(key);
    int changed = in.count();
    if (removed.isEmpty() && changed == 0) {
      return before;
    }
    TreeMap<K, V> after = new TreeMap<>(before);
    removed.forEach(after::remove);
    for (; changed > 0; changed--) {
      K read = key.apply(in);
      after.put(read, value.apply(read));
    }
    return Collections.unmodifiableSortedMap(after);
  }

  @SuppressWarnings("ReferenceEquality") // It spares a walk through what an order has left alone.
  private static boolean isSame(Object before, Object after) {
    return before == after;
  }
}
