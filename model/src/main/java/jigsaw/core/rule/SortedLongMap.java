package jigsaw.core.rule;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map in two arrays, read by index. A place's keys are few and nearly all come at the end,
 * and its state has left the cache by each next fact, where a tree would miss at every node.
 */
public final class SortedLongMap<V> {
  private static final long[] NO_KEYS = {};
  private static final Object[] NO_VALUES = {};

  private long[] keys = NO_KEYS;
  private @Nullable Object[] values = NO_VALUES;
  private int size;

  public int size() {
    return size;
  }

  public long keyAt(int index) {
    return keys[Objects.checkIndex(index, size)];
  }

  @SuppressWarnings("unchecked") // Only values of that type are stored.
  public V valueAt(int index) {
    return (V) Objects.requireNonNull(values[index]);
  }

  /** The index of the first key from this one on, or the size. */
  public int ceiling(long key) {
    if (size == 0 || keys[size - 1] <= key) {
      return size > 0 && keys[size - 1] == key ? size - 1 : size;
    }
    int at = Arrays.binarySearch(keys, 0, size, key);
    return at >= 0 ? at : -at - 1;
  }

  /** The index of the last key up to this one, or -1. */
  public int floor(long key) {
    int at = ceiling(key);
    return at < size && keys[at] == key ? at : at - 1;
  }

  public @Nullable V get(long key) {
    int at = ceiling(key);
    return at < size && keys[at] == key ? valueAt(at) : null;
  }

  public V put(long key, V value) {
    int at = ceiling(key);
    if (at == size || keys[at] != key) {
      if (size == keys.length) {
        keys = Arrays.copyOf(keys, 2 * size + 2);
        values = Arrays.copyOf(values, keys.length);
      }
      System.arraycopy(keys, at, keys, at + 1, size - at);
      System.arraycopy(values, at, values, at + 1, size - at);
      keys[at] = key;
      size++;
    }
    values[at] = value;
    return value;
  }

  /** Removes the indexes {@code [from, to)}, if there are any. */
  public void remove(int from, int to) {
    if (from < to) {
      System.arraycopy(keys, to, keys, from, size - to);
      System.arraycopy(values, to, values, from, size - to);
      Arrays.fill(values, size - (to - from), size, null);
      size -= to - from;
    }
  }

  /** Removes the keys in {@code [from, to)}. */
  public void removeKeys(long from, long to) {
    remove(ceiling(from), ceiling(to));
  }

  /** Adds the other's indexes {@code [from, to)}. */
  public void putAll(SortedLongMap<V> other, int from, int to) {
    for (int i = from; i < to; i++) {
      put(other.keys[i], other.valueAt(i));
    }
  }
}
