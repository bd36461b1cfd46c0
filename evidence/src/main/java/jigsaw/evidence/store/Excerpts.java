package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Fetches old evidence on a worker of its own, and keeps the latest of it for the loop. That worker
 * never waits behind a compaction, so files are deleted only {@link #afterReads}.
 */
final class Excerpts {
  private static final int MOST_KEPT = 512;
  private static final int KEPT_OF_A_LOG = 2;
  private static final long MOST_KEPT_BYTES = 8 << 20;
  private static final long KEPT_MICROS = 2_000_000;

  /** A fetch leaves out what is wanted after this much. Its caller then asks again. */
  private static final long FETCH_BYTES = 128 << 10;

  private final Loop loop;
  private final Loop worker;
  private final SegmentReader segments;

  /** Newest first. */
  private final Deque<Excerpt> kept = new ArrayDeque<>();

  private Loop.@Nullable Timer forgetting;

  Excerpts(Loop loop, Loop worker, Disk disk) {
    this.loop = loop;
    this.worker = worker;
    this.segments = new SegmentReader(disk);
  }

  /** See {@link EvidenceStore#fetch}. */
  void fetch(List<Wanted> wanted, List<IndexFile> indexes, Consumer<Runnable> fetched) {
    worker.execute(
        () -> {
          List<Excerpt> read = new ArrayList<>();
          for (long bytes = 0; read.size() < wanted.size() && bytes < FETCH_BYTES; ) {
            read.add(Excerpt.read(wanted.get(read.size()), indexes, segments));
            bytes += read.getLast().bytes();
          }
          loop.execute(() -> fetched.accept(() -> keep(read)));
        });
  }

  /** Runs the reader on the same worker, and gives the loop its result. */
  <T> void call(Function<SegmentReader, T> reader, Consumer<T> result) {
    worker.execute(
        () -> {
          T read = reader.apply(segments);
          loop.execute(() -> result.accept(read));
        });
  }

  private void keep(List<Excerpt> read) {
    long bytes = kept.stream().mapToLong(Excerpt::bytes).sum();
    while (bytes > MOST_KEPT_BYTES || kept.size() > MOST_KEPT) {
      bytes -= kept.removeLast().bytes();
    }
    for (Excerpt excerpt : read) {
      // A log's readers have moved on from all but its last few, and each lengthens a search.
      int[] newer = {0};
      kept.removeIf(
          earlier ->
              earlier.wanted().isOfTheLogOf(excerpt.wanted()) && newer[0]++ >= KEPT_OF_A_LOG);
    }
    read.forEach(kept::addFirst);
    if (forgetting != null) {
      forgetting.cancel();
    }
    forgetting = loop.schedule(KEPT_MICROS, this::forget);
  }

  void forget() {
    kept.clear();
  }

  /** The agent's newest that passes the test, or null. */
  @Nullable Excerpt find(int agent, Predicate<Excerpt> test) {
    for (Excerpt excerpt : kept) {
      if (excerpt.wanted().agent() == agent && test.test(excerpt)) {
        return excerpt;
      }
    }
    return null;
  }

  /** Runs the task on the loop, once no fetch uses the indexes that it had before this call. */
  void afterReads(Runnable task) {
    worker.execute(
        () -> {
          segments.close();
          loop.execute(task);
        });
  }
}
