package jigsaw.net;

import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** How long the latest syncs of files have taken. Any thread may call it. */
public final class SyncTimes {
  private static final int KEPT = 256;
  private static final SyncTimes OF_PROCESS = new SyncTimes();

  private final AtomicLongArray nanos = new AtomicLongArray(KEPT);
  private final AtomicLong count = new AtomicLong();

  /** Those of every real {@link jigsaw.host.DiskFile} in this process. */
  public static SyncTimes ofProcess() {
    return OF_PROCESS;
  }

  public void add(long tookNanos) {
    nanos.set((int) (count.getAndIncrement() % KEPT), tookNanos);
  }

  /** The median ignores the few long syncs of large background files, which no verdict awaits. */
  public OptionalDouble medianMs() {
    long[] sorted =
        IntStream.range(0, (int) Math.min(KEPT, count.get()))
            .mapToLong(nanos::get)
            .sorted()
            .toArray();
    return sorted.length == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(sorted[sorted.length / 2] / 1e6);
  }
}
