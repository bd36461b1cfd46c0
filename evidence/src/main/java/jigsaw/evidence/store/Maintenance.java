package jigsaw.evidence.store;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.log.EntryRanges;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.IndexRanges;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.host.WallClock;
import org.jspecify.annotations.Nullable;

/** Runs compaction, the scrub and the measure of free space on a worker, for the loop. */
final class Maintenance {
  private static final long MEASURE_INTERVAL_MICROS = 1_000_000;

  /** Trimming rests for this many times as long as it works. */
  private static final int TRIM_REST_FACTOR = 4;

  private final Loop loop;
  private final WallClock clock;
  private final Loop worker;
  private final Disk disk;
  private final Compactor compactor;
  private final Excerpts excerpts;
  private final IndexRanges ranges;
  private @Nullable Trimmer trimmer;
  private volatile long freeBytes;
  private volatile boolean closed;

  Maintenance(
      Loop loop, WallClock clock, Loop worker, Disk disk, Compactor compactor, Excerpts excerpts) {
    this.excerpts = excerpts;
    this.clock = clock;
    this.loop = loop;
    this.worker = worker;
    this.disk = disk;
    this.compactor = compactor;
    ranges = new IndexRanges(disk);
    measure();
  }

  /** Once the generation is in a segment, gives the loop the indexes to read from then on. */
  void compact(Generation generation, Consumer<Compactor.Result> done) {
    long endedMs = SegmentAges.stamp(clock);
    worker.execute(
        unlessClosed(
            () -> {
              ByAgent<EntryRanges> written = compactor.compact(generation, endedMs);
              List<IndexFile> replaced = compactor.merge();
              Compactor.Result result = new Compactor.Result(compactor.indexes(), written);
              loop.execute(
                  unlessClosed(
                      () -> {
                        done.accept(result);
                        afterReads(() -> worker.execute(() -> compactor.discard(replaced)));
                      }));
              ranges.follow(result.indexes());
            }));
  }

  /**
   * Checks the segments of those generations once, and then tells the loop. It rests for as long as
   * it works, and compaction gets in between.
   */
  void verify(
      long firstGeneration, long lastGeneration, Consumer<Scrubber.Finding> found, Runnable done) {
    worker.execute(
        unlessClosed(
            () -> verifyOn(new Scrubber(disk, firstGeneration), lastGeneration, found, done)));
  }

  private void verifyOn(
      Scrubber scrubber, long lastGeneration, Consumer<Scrubber.Finding> found, Runnable done) {
    if (scrubber.hasPassed(lastGeneration, compactor.indexes())) {
      loop.execute(unlessClosed(done));
      ranges.follow(compactor.indexes());
      return;
    }
    long startNanos = worker.monotonicNanos();
    checkNext(scrubber, found);
    worker.schedule(
        1 + (worker.monotonicNanos() - startNanos) / 1000,
        unlessClosed(() -> verifyOn(scrubber, lastGeneration, found, done)));
  }

  /** Scrubs from now on. */
  void scrub(Scrubber scrubber, long intervalMicros, Consumer<Scrubber.Finding> found) {
    worker.schedule(
        intervalMicros,
        unlessClosed(
            () -> {
              checkNext(scrubber, found);
              scrub(scrubber, intervalMicros, found);
            }));
  }

  /** Gives the loop each finding in a task of its own. */
  private void checkNext(Scrubber scrubber, Consumer<Scrubber.Finding> found) {
    for (Scrubber.Finding finding : scrubber.checkNext(compactor.indexes(), compactor.segments())) {
      loop.execute(unlessClosed(() -> found.accept(finding)));
    }
  }

  /** Trims all segments after the delay, in place of any such pass under way. */
  void trim(long delayMicros) {
    worker.schedule(
        delayMicros,
        () -> {
          Trimmer started = new Trimmer(disk, compactor);
          trimmer = started;
          trimOn(started);
        });
  }

  private void trimOn(Trimmer pass) {
    long startNanos = worker.monotonicNanos();
    if (!closed && pass.equals(trimmer) && pass.step()) {
      long tookMicros = (worker.monotonicNanos() - startNanos) / 1000;
      worker.schedule(1 + TRIM_REST_FACTOR * tookMicros, () -> trimOn(pass));
    }
  }

  /** Files that the loop has ceased to use may be closed and deleted from this task on. */
  void afterReads(Runnable task) {
    excerpts.afterReads(task);
  }

  Loop worker() {
    return worker;
  }

  /** Does the work on the worker, and gives the loop its result. */
  <T> void call(Supplier<T> work, Consumer<T> result) {
    worker.execute(
        unlessClosed(
            () -> {
              T value = work.get();
              loop.execute(unlessClosed(() -> result.accept(value)));
            }));
  }

  long freeBytes() {
    return freeBytes;
  }

  void close() {
    closed = true;
    afterReads(() -> worker.execute(() -> compactor.indexes().forEach(IndexFile::close)));
  }

  private void measure() {
    freeBytes = disk.freeBytes();
    worker.schedule(MEASURE_INTERVAL_MICROS, unlessClosed(this::measure));
  }

  private Runnable unlessClosed(Runnable task) {
    return () -> {
      if (!closed) {
        task.run();
      }
    };
  }
}
