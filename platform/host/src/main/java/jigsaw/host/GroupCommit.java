package jigsaw.host;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one sync among all changes that were made during the one before, and calls back those who
 * wait for them. Commits run one at a time. Use it on its loop.
 *
 * <p>After a commit has failed nobody knows what the file holds, so no later waiter is ever called.
 */
public final class GroupCommit {
  /** A commit that has nothing left to write or sync, and so needs no trip to the worker. */
  public static final Commit ALREADY_DURABLE = () -> {};

  /** Small commits that take longer on average show a slow disk. */
  private static final long SLOW_NANOS = 4_000_000;

  /** So does one that takes this long. A busy disk often takes a third of that, and recovers. */
  private static final long STALLED_NANOS = 15_000_000;

  /** The average is over about this many. */
  private static final int AVERAGED_COMMITS = 8;

  /** After that, commits stay on the worker for this many times as long as it took. */
  private static final int WARY_FACTOR = 50;

  private final Loop loop;
  private final Loop worker;
  private final Source source;
  private final @Nullable BooleanSupplier nextIsSmall;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long started;
  private long synced;
  private boolean dirty;
  private boolean wanted;
  private boolean stepQueued;
  private boolean closed;
  private long waryUntilNanos;
  private long averageNanos;

  /** The blocking work of one commit. */
  public interface Commit {
    /** Writes and syncs. */
    void run();

    /** Work on the worker that precedes the next commit, and that no waiter needs. */
    default void afterwards() {}
  }

  /** What is committed. Called on the loop. */
  public interface Source {
    /** The commit that makes all changes so far durable, or null until {@link #resume}. */
    @Nullable Commit takeCommit();

    /** It is done. No other commit has started, and no waiter has been called. */
    default void committed() {}

    /** It failed on the worker, where this is called. To throw stops the process. */
    default void failed(UncheckedIOException failure) {
      throw failure;
    }
  }

  private record Waiter(long commit, long sinceNanos, Runnable callback) {}

  private GroupCommit(
      Loop loop, Loop worker, Source source, @Nullable BooleanSupplier nextIsSmall) {
    this.loop = loop;
    this.worker = worker;
    this.source = source;
    this.nextIsSmall = nextIsSmall;
    waryUntilNanos = loop.monotonicNanos();
  }

  /** Never blocks the loop. */
  public static GroupCommit onWorker(Loop loop, Loop worker, Source source) {
    return new GroupCommit(loop, worker, source, null);
  }

  /**
   * Runs a commit of one short write and one sync on the loop itself while the disk is quick, which
   * saves two hand-offs between threads.
   */
  public static GroupCommit onLoopWhenSmall(
      Loop loop, Loop worker, Source source, BooleanSupplier nextIsSmall) {
    return new GroupCommit(loop, worker, source, nextIsSmall);
  }

  /** Notes that the next commit has something to do. It starts none. */
  public void changed() {
    dirty = true;
  }

  /** Calls back, in a later task, once all changes so far are synced. It starts no commit. */
  public void await(Runnable callback) {
    waiters.add(new Waiter(dirty ? started + 1 : started, loop.monotonicNanos(), callback));
    if (!dirty) {
      resume();
    }
  }

  /** Commits the changes after this task, so that its later changes share the sync. */
  public void startSoon() {
    wanted = dirty;
    resume();
  }

  /** Commits the changes at once, or as soon as the running commit ends. */
  public void startNow() {
    wanted = dirty;
    startIfWanted();
  }

  /** Tries again after the source gave no commit. */
  public void resume() {
    if (!stepQueued && !isRunning()) {
      stepQueued = true;
      loop.execute(
          () -> {
            stepQueued = false;
            startIfWanted();
            tellWaiters();
          });
    }
  }

  public boolean isRunning() {
    return started != synced;
  }

  /** How many commits have started. */
  public long started() {
    return started;
  }

  public long longestWaitMicros() {
    return waiters.isEmpty() ? 0 : (loop.monotonicNanos() - waiters.getFirst().sinceNanos) / 1000;
  }

  /** Starts no more commits, and calls no more waiters. */
  public void close() {
    closed = true;
  }

  private void startIfWanted() {
    if (!wanted || isRunning() || closed) {
      return;
    }
    boolean small = nextIsSmall != null && nextIsSmall.getAsBoolean();
    Commit commit = source.takeCommit();
    if (commit == null) {
      return;
    }
    started++;
    dirty = false;
    wanted = false;
    if (commit.equals(ALREADY_DURABLE)) {
      loop.execute(() -> finishAndGoOn(0));
    } else if (small && loop.monotonicNanos() - waryUntilNanos >= 0) {
      finish(time(commit, loop));
    } else {
      worker.execute(
          () -> {
            try {
              long tookNanos = time(commit, worker);
              loop.execute(() -> finishAndGoOn(small ? tookNanos : 0));
              commit.afterwards();
            } catch (UncheckedIOException e) {
              source.failed(e);
            }
          });
    }
  }

  private void finishAndGoOn(long tookNanos) {
    finish(tookNanos);
    if (nextIsSmall == null) {
      // The disk works on the next commit while the waiters run.
      startIfWanted();
      tellWaiters();
    } else {
      // The next commit may block the loop, so it waits until what the waiters send has left.
      tellWaiters();
      resume();
    }
  }

  private void finish(long tookNanos) {
    if (tookNanos > 0) {
      averageNanos += (Math.min(tookNanos, STALLED_NANOS) - averageNanos) / AVERAGED_COMMITS;
    }
    if (tookNanos > (averageNanos > SLOW_NANOS ? SLOW_NANOS : STALLED_NANOS)) {
      waryUntilNanos = loop.monotonicNanos() + WARY_FACTOR * tookNanos;
    }
    synced = started;
    source.committed();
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

  private static long time(Commit commit, Loop on) {
    long startNanos = on.monotonicNanos();
    commit.run();
    return on.monotonicNanos() - startNanos;
  }
}
