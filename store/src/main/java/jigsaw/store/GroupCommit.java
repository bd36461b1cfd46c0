package jigsaw.store;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Decides when commits start, one at a time, and tells those who wait for them. A small commit to a
 * quick disk runs on the loop, which saves two hand-offs. Any other runs on the worker.
 */
final class GroupCommit {
  /** A small commit that takes longer shows a slow disk. */
  private static final long SLOW_NANOS = 5_000_000;

  /** After that, commits stay on the worker for this many times as long as it took. */
  private static final int WARY_FACTOR = 50;

  private final Loop loop;
  private final Loop worker;
  private final Source source;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long started;
  private long synced;
  private boolean dirty;
  private boolean wanted;
  private boolean stepQueued;
  private boolean closed;
  private long waryUntilNanos;

  /** What is committed. Called on the loop. */
  interface Source {
    /** The blocking work that makes all changes so far durable, or null until {@link #resume}. */
    @Nullable Runnable takeCommit();

    /** Whether the next commit would be one short write and one sync. */
    boolean isSmall();

    void committed();
  }

  private record Waiter(long commit, long sinceNanos, Runnable callback) {}

  GroupCommit(Loop loop, Loop worker, Source source) {
    this.loop = loop;
    this.worker = worker;
    this.source = source;
    waryUntilNanos = loop.monotonicNanos();
  }

  void changed() {
    dirty = true;
  }

  long longestWaitMicros() {
    return waiters.isEmpty() ? 0 : (loop.monotonicNanos() - waiters.getFirst().sinceNanos) / 1000;
  }

  /** Calls back once all changes so far are synced. It starts no commit. */
  void await(Runnable callback) {
    waiters.add(new Waiter(dirty ? started + 1 : started, loop.monotonicNanos(), callback));
    if (!dirty) {
      resume();
    }
  }

  void startSoon() {
    wanted = dirty;
    resume();
  }

  void resume() {
    if (!stepQueued && started == synced) {
      stepQueued = true;
      loop.execute(
          () -> {
            stepQueued = false;
            step();
          });
    }
  }

  void close() {
    closed = true;
  }

  private void step() {
    if (wanted && started == synced && !closed) {
      start();
    }
    tellWaiters();
  }

  private void tellWaiters() {
    // Those who begin to wait inside a callback are called in a later task.
    for (int left = waiters.size(); left > 0 && !closed; left--) {
      if (waiters.getFirst().commit > synced) {
        return;
      }
      waiters.removeFirst().callback.run();
    }
  }

  private void start() {
    boolean small = source.isSmall();
    Runnable commit = source.takeCommit();
    if (commit == null) {
      return;
    }
    started++;
    dirty = false;
    wanted = false;
    // A failure is not caught: the file is in doubt, and a task that throws stops the node.
    if (small && loop.monotonicNanos() - waryUntilNanos >= 0) {
      finish(time(commit, loop));
      return;
    }
    worker.execute(
        () -> {
          long tookNanos = time(commit, worker);
          loop.execute(
              () -> {
                finish(small ? tookNanos : 0);
                tellWaiters();
                // In a later task, so that what the waiters send leaves before a sync on the loop.
                resume();
              });
        });
  }

  private static long time(Runnable commit, Loop on) {
    long startNanos = on.monotonicNanos();
    commit.run();
    return on.monotonicNanos() - startNanos;
  }

  private void finish(long tookNanos) {
    if (tookNanos > SLOW_NANOS) {
      waryUntilNanos = loop.monotonicNanos() + WARY_FACTOR * tookNanos;
    }
    synced = started;
    source.committed();
  }
}
