package jigsaw.node.http.status;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import jigsaw.evidence.query.TierStatus;

/** How long a node's disk lasts, at the rate at which its data has grown over the last day. */
public final class DiskForecast {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long SAMPLE_EVERY_MS = 60_000;

  private record Sample(long atMs, long usedBytes) {}

  private final LongSupplier usedBytes;
  private final LongSupplier freeBytes;
  private final Deque<Sample> samples = new ArrayDeque<>();

  DiskForecast(LongSupplier usedBytes, LongSupplier freeBytes) {
    this.usedBytes = usedBytes;
    this.freeBytes = freeBytes;
  }

  public static DiskForecast of(Path data) {
    return new DiskForecast(() -> sizeOf(data.toFile()), data.toFile()::getUsableSpace);
  }

  /** Samples on the calling thread until it is interrupted. */
  public void keepSampling() {
    try {
      while (true) {
        sample(System.nanoTime() / 1_000_000);
        Thread.sleep(SAMPLE_EVERY_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void sample(long nowMs) {
    Sample sample = new Sample(nowMs, usedBytes.getAsLong());
    synchronized (this) {
      samples.add(sample);
      samples.removeIf(old -> nowMs - old.atMs > DAY_MS);
    }
  }

  public long freeBytes() {
    return freeBytes.getAsLong();
  }

  /** Until the node refuses evidence. Empty while no growth has been seen. */
  public synchronized OptionalDouble daysLeft() {
    if (samples.isEmpty() || samples.getLast().usedBytes <= samples.getFirst().usedBytes) {
      return OptionalDouble.empty();
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    double days = (last.atMs - first.atMs) / (double) DAY_MS;
    long room = Math.max(0, freeBytes() - TierStatus.RESERVE_BYTES);
    return OptionalDouble.of(days * room / (last.usedBytes - first.usedBytes));
  }

  /** A file that goes meanwhile counts as empty. */
  private static long sizeOf(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(DiskForecast::sizeOf).sum();
  }
}
