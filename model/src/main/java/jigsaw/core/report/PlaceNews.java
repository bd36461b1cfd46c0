package jigsaw.core.report;

import java.util.Arrays;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What is known to count at one place, so that an agent can tell whether an action would break its
 * rule. It is a few items, each a key and a value whose meaning only the rule's {@code Precheck}
 * knows. A value is never more than the truth, so items merge by their maximum, in any order and
 * from any sender. Only when evidence is withdrawn does the news of a place begin again. It names
 * no agent, and changes no verdict. One thread owns it.
 */
public final class PlaceNews {
  /** The value of a key that has no item. */
  public static final long ABSENT = 0;

  private static final long[] EMPTY = {};

  /** Takes or tests an item. */
  public interface ItemTest {
    boolean test(long key, long value);
  }

  /** Ascending. */
  private long[] keys = EMPTY;

  private long[] values = EMPTY;

  /** For each item, the version at which it was last raised. */
  private long[] versions = EMPTY;

  private int size;
  private long version;

  /** When its place's owner last took news back, or 0. */
  private long retractedMs;

  public int size() {
    return size;
  }

  public long keyAt(int index) {
    return keys[index];
  }

  public long valueAt(int index) {
    return values[index];
  }

  public long get(long key) {
    int at = Arrays.binarySearch(keys, 0, size, key);
    return at < 0 ? ABSENT : values[at];
  }

  /** That of the last {@link #merge} that added anything, or 0. */
  public long version() {
    return version;
  }

  public PlaceNews raise(long key, long value) {
    raise(key, value, 0);
    return this;
  }

  /** Makes this replace that earlier news, wherever it is merged into a copy of it. */
  public PlaceNews retracting(PlaceNews earlier, long nowMs) {
    retractedMs = Math.max(nowMs, earlier.retractedMs + 1);
    return this;
  }

  /** Whether merging it into the other would first empty that. */
  public boolean retracts(PlaceNews other) {
    return retractedMs > other.retractedMs;
  }

  /** Marks what it adds with that version, which must be the highest so far. */
  public boolean merge(PlaceNews other, long newVersion) {
    boolean added = other.retracts(this);
    if (added) {
      retractedMs = other.retractedMs;
      size = 0;
    }
    for (int i = 0; i < other.size; i++) {
      added |= raise(other.keys[i], other.values[i], newVersion);
    }
    version = added ? newVersion : version;
    return added;
  }

  /** Whether merging it into the other would add anything. */
  public boolean exceeds(PlaceNews other) {
    // What is new is mostly at the end.
    for (int i = size - 1; i >= 0; i--) {
      if (values[i] > other.get(keys[i])) {
        return true;
      }
    }
    return false;
  }

  /** A copy of the items that have been merged since that version. */
  public PlaceNews since(long earlierVersion) {
    PlaceNews newer = new PlaceNews();
    newer.retractedMs = retractedMs;
    for (int i = 0; i < size; i++) {
      if (versions[i] > earlierVersion) {
        newer.raise(keys[i], values[i]);
      }
    }
    return newer;
  }

  public void removeIf(ItemTest unwanted) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (!unwanted.test(keys[i], values[i])) {
        keys[kept] = keys[i];
        values[kept] = values[i];
        versions[kept++] = versions[i];
      }
    }
    size = kept;
  }

  private boolean raise(long key, long value, long newVersion) {
    boolean appends = size == 0 || key > keys[size - 1];
    int at = appends ? -size - 1 : Arrays.binarySearch(keys, 0, size, key);
    if (value <= (at < 0 ? ABSENT : values[at])) {
      return false;
    }
    if (at < 0) {
      at = -at - 1;
      keys = withGapAt(at, keys);
      values = withGapAt(at, values);
      versions = withGapAt(at, versions);
      size++;
    }
    keys[at] = key;
    values[at] = value;
    versions[at] = newVersion;
    return true;
  }

  private long[] withGapAt(int index, long[] column) {
    long[] wider = size < column.length ? column : Arrays.copyOf(column, 2 * size + 4);
    System.arraycopy(wider, index, wider, index + 1, size - index);
    return wider;
  }

  /** Each key is written as its distance from the one before. */
  public void write(ByteWriter out) {
    out.varint(retractedMs).varint(size);
    for (int i = 0; i < size; i++) {
      out.varint(keys[i] - (i == 0 ? 0 : keys[i - 1])).varint(values[i]);
    }
  }

  public static PlaceNews read(ByteReader in) {
    PlaceNews news = new PlaceNews();
    news.retractedMs = in.varint();
    long key = 0;
    for (int left = in.count(); left > 0; left--) {
      key += in.varint();
      news.raise(key, in.varint());
    }
    return news;
  }

  /** Versions do not count. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PlaceNews news
        && retractedMs == news.retractedMs
        && !exceeds(news)
        && !news.exceeds(this);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(Arrays.copyOf(values, size));
  }

  @Override
  public String toString() {
    return IntStream.range(0, size).mapToObj(i -> keys[i] + "=" + values[i]).toList().toString();
  }
}
