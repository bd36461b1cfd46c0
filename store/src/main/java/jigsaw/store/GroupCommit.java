package jigsaw.store;

import java.util.ArrayDeque;
import java.util.Deque;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** Decides when commits start, one at a time, and tells those who wait for them. */
final class GroupCommit {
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

  /** What is committed. Called on the loop. */
  interface Source {
    /** The blocking work that makes all changes so far durable, or null until {@link #resume}. */
    @Nullable Runnable takeCommit();

    void committed();
  }

  private record Waiter(long commit, long sinceNanos, Runnable callback) {}

  GroupCommit(Loop loop, Loop worker, Source source) {
    this.loop = loop;
    this.worker = worker;
    this.source = source;
  }

  /** Notes a change, and returns the number of the commit that will carry it. */
  long changed() {
    dirty = true;
    return started + 1;
  }

  boolean isSynced(long commit) {
    return commit <= synced;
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
    // Those who begin to wait inside a callback are called in a later task.
    for (int left = waiters.size(); left > 0 && !closed; left--) {
      if (!isSynced(waiters.getFirst().commit)) {
        return;
      }
      waiters.removeFirst().callback.run();
    }
  }

  private void start() {
    Runnable commit = source.takeCommit();
    if (commit == null) {
      return;
    }
    started++;
    dirty = false;
    wanted = false;
    worker.execute(
        () -> {
          // A failure is not caught: the file is in doubt, and a task that throws stops the node.
          commit.run();
          loop.execute(this::finish);
        });
  }

  private void finish() {
    synced = started;
    source.committed();
    step();
  }
}
