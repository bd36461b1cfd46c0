package jigsaw.core.log;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/** A mutable set of non-negative numbers, held as ascending ranges that include both ends. */
public final class RangeSet {
  private static final long[] NO_BOUNDS = {};

  // Nearly every set is one range. That one lives here, which saves an array and its cache miss.
  private long onlyFirst;
  private long onlyLast;
  private long[] bounds = NO_BOUNDS;
  private int count;

  public static RangeSet of(long first, long last) {
    RangeSet set = new RangeSet();
    set.add(first, last);
    return set;
  }

  public int rangeCount() {
    return count;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public long first(int range) {
    return count == 1 ? onlyFirst : bounds[2 * range];
  }

  public long last(int range) {
    return count == 1 ? onlyLast : bounds[2 * range + 1];
  }

  /** The highest member, or 0 if there is none. */
  public long max() {
    return count == 0 ? 0 : last(count - 1);
  }

  /** How many numbers the set holds. */
  public long size() {
    long size = 0;
    for (int i = 0; i < count; i++) {
      size += last(i) - first(i) + 1;
    }
    return size;
  }

  /** Adds the numbers; nothing if {@code last < first}. */
  public void add(long first, long last) {
    if (last < first) {
      return;
    }
    int from = count > 0 && first - 1 > last(count - 1) ? count : rangeReaching(first - 1);
    int to = from;
    while (to < count && first(to) - 1 <= last) {
      first = Math.min(first, first(to));
      last = Math.max(last, last(to));
      to++;
    }
    splice(from, to, 1);
    set(from, first, last);
  }

  public void addAll(RangeSet other) {
    for (int i = 0; i < other.count; i++) {
      add(other.first(i), other.last(i));
    }
  }

  public void remove(long first, long last) {
    int from = rangeReaching(first);
    int to = from;
    while (to < count && first(to) <= last) {
      to++;
    }
    if (from == to || last < first) {
      return;
    }
    long low = first(from);
    long high = last(to - 1);
    splice(from, to, (low < first ? 1 : 0) + (high > last ? 1 : 0));
    if (low < first) {
      set(from++, low, first - 1);
    }
    if (high > last) {
      set(from, last + 1, high);
    }
  }

  public void clear() {
    count = 0;
    bounds = NO_BOUNDS;
  }

  public void removeAll(RangeSet other) {
    for (int i = 0; i < other.rangeCount(); i++) {
      remove(other.first(i), other.last(i));
    }
  }

  public boolean contains(long number) {
    return containsAll(number, number);
  }

  public boolean containsAll(long first, long last) {
    int range = rangeReaching(first);
    return range < count && first(range) <= first && last <= last(range);
  }

  public boolean intersects(long first, long last) {
    int range = rangeReaching(first);
    return range < count && first(range) <= last;
  }

  /** The first number from {@code from} on that is not in the set. */
  public long nextAbsent(long from) {
    int range = rangeReaching(from);
    return range < count && first(range) <= from ? last(range) + 1 : from;
  }

  /** The first number of the range that has this member. */
  public long startOfRangeWith(long member) {
    return first(rangeReaching(member));
  }

  /** The first member from {@code from} on, or {@link Long#MAX_VALUE}. */
  public long nextPresent(long from) {
    int range = rangeReaching(from);
    return range < count ? Math.max(from, first(range)) : Long.MAX_VALUE;
  }

  /** A new set of the members in {@code [first, last]}. */
  public RangeSet within(long first, long last) {
    RangeSet result = new RangeSet();
    for (int i = rangeReaching(first); i < count && first(i) <= last; i++) {
      result.add(Math.max(first, first(i)), Math.min(last, last(i)));
    }
    return result;
  }

  /** A new set of the members that the other lacks. */
  public RangeSet minus(RangeSet other) {
    RangeSet result = new RangeSet();
    for (int i = 0; i < count; i++) {
      long from = first(i);
      long last = last(i);
      boolean covered = false;
      for (int j = other.rangeReaching(from); j < other.count && other.first(j) <= last; j++) {
        result.add(from, other.first(j) - 1);
        covered = other.last(j) >= last;
        from = other.last(j) + 1;
      }
      if (!covered) {
        result.add(from, last);
      }
    }
    return result;
  }

  /** A new set of what both have. It is quickest if this one has the fewer ranges. */
  public RangeSet sharedWith(RangeSet other) {
    RangeSet both = new RangeSet();
    for (int i = 0; i < rangeCount(); i++) {
      both.addAll(other.within(first(i), last(i)));
    }
    return both;
  }

  public RangeSet copy() {
    RangeSet copy = new RangeSet();
    copy.onlyFirst = onlyFirst;
    copy.onlyLast = onlyLast;
    copy.bounds = count > 1 ? bounds.clone() : NO_BOUNDS;
    copy.count = count;
    return copy;
  }

  public void write(ByteWriter out) {
    out.varint(count);
    long previous = 0;
    for (int i = 0; i < count; i++) {
      out.varint(first(i) - previous).varint(last(i) - first(i));
      previous = last(i);
    }
  }

  public static RangeSet read(ByteReader in) {
    RangeSet set = new RangeSet();
    long previous = 0;
    for (int left = in.count(); left > 0; left--) {
      long first = previous + in.varint();
      long last = first + in.varint();
      if (first < previous || last < first) {
        throw new MalformedException("ranges are out of order, at byte " + in.position());
      }
      set.add(first, last);
      previous = last;
    }
    return set;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof RangeSet set) || count != set.count) {
      return false;
    }
    return count == 1
        ? onlyFirst == set.onlyFirst && onlyLast == set.onlyLast
        : Arrays.equals(bounds, 0, 2 * count, set.bounds, 0, 2 * count);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(
        count == 1 ? new long[] {onlyFirst, onlyLast} : Arrays.copyOf(bounds, 2 * count));
  }

  @Override
  public String toString() {
    return IntStream.range(0, count)
        .mapToObj(i -> first(i) + "-" + last(i))
        .collect(Collectors.joining(",", "[", "]"));
  }

  /** The index of the first range that ends at or after the number. */
  private int rangeReaching(long number) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (last(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void splice(int from, int to, int inserted) {
    int newCount = count - (to - from) + inserted;
    if (newCount != count && Math.max(newCount, count) > 1) {
      if (2 * newCount > bounds.length) {
        bounds = Arrays.copyOf(bounds, 4 * newCount);
      }
      if (count == 1) {
        bounds[0] = onlyFirst;
        bounds[1] = onlyLast;
      }
      System.arraycopy(bounds, 2 * to, bounds, 2 * (from + inserted), 2 * (count - to));
      onlyFirst = bounds[0];
      onlyLast = bounds[1];
    }
    count = newCount;
  }

  private void set(int range, long first, long last) {
    if (count == 1) {
      onlyFirst = first;
      onlyLast = last;
    } else {
      bounds[2 * range] = first;
      bounds[2 * range + 1] = last;
    }
  }
}
