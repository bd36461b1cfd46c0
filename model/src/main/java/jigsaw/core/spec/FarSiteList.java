package jigsaw.core.spec;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Every node knows every site of the fleet, so this list takes only the eight bytes of each hash.
 * Neighbouring entries mostly share all else. It cannot be changed, and is thread-safe.
 */
public final class FarSiteList extends AbstractList<FarSite> implements RandomAccess {
  private final long[] hashes;

  /** The first entry of each run that differs only in its hashes, and where that begins. */
  private final List<FarSite> runs = new ArrayList<>();

  private final int[] runStarts;

  /** The indexes in the order of their hashes. Two threads may both make it, on first use. */
  private volatile int @Nullable [] byHash;

  private FarSiteList(int count, Supplier<FarSite> next) {
    hashes = new long[count];
    IntStream.Builder starts = IntStream.builder();
    for (int index = 0; index < count; index++) {
      FarSite site = next.get();
      if (runs.isEmpty() || !inOneRun(runs.getLast(), site)) {
        runs.add(site);
        starts.add(index);
      }
      hashes[index] = site.hash();
    }
    runStarts = starts.build().toArray();
  }

  public static FarSiteList of(List<FarSite> sites) {
    return sites instanceof FarSiteList packed
        ? packed
        : new FarSiteList(sites.size(), sites.iterator()::next);
  }

  /** Packs each entry as it is read, since every command reads this list. */
  static FarSiteList read(ByteReader in) {
    return new FarSiteList(in.count(), () -> FarSite.read(in));
  }

  @Override
  public FarSite get(int index) {
    int run = Arrays.binarySearch(runStarts, Objects.checkIndex(index, hashes.length));
    return withHash(runs.get(run >= 0 ? run : -run - 2), hashes[index]);
  }

  @Override
  public int size() {
    return hashes.length;
  }

  /** Whether an entry has that hash at that time. */
  public boolean has(long hash, long timeMs) {
    return entriesOf(hash).anyMatch(site -> site.fromMs() <= timeMs && timeMs < site.toMs());
  }

  public Stream<FarSite> entriesOf(long hash) {
    int[] order = order();
    int low = 0;
    for (int high = order.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashes[order[middle]] < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Arrays.stream(order, low, order.length)
        .takeWhile(index -> hashes[index] == hash)
        .mapToObj(this::get);
  }

  private int[] order() {
    int[] order = byHash;
    if (order == null) {
      order =
          IntStream.range(0, hashes.length)
              .boxed()
              .sorted(Comparator.comparingLong(index -> hashes[index]))
              .mapToInt(index -> index)
              .toArray();
      byHash = order;
    }
    return order;
  }

  private static boolean inOneRun(FarSite one, FarSite other) {
    return one.fromMs() == other.fromMs()
        && one.toMs() == other.toMs()
        && one.home().equals(other.home());
  }

  private static FarSite withHash(FarSite site, long hash) {
    return new FarSite(site.home(), hash, site.fromMs(), site.toMs());
  }
}
