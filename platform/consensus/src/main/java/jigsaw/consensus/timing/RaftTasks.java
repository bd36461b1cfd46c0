package jigsaw.consensus.timing;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft's tasks on the group's loop, in the time of {@link ScaledClock}. Only that loop
 * may call it.
 */
public final class RaftTasks implements RaftNodeExecutor {
  private final Loop loop;
  private final int heartbeatMs;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private Runnable afterEach = () -> {};
  private BooleanSupplier electionGoesOn = () -> false;
  private boolean draining;
  private boolean stopped;
  private @Nullable Throwable failure;

  public RaftTasks(Loop loop, int heartbeatMs, RandomGenerator random) {
    this.loop = loop;
    this.heartbeatMs = heartbeatMs;
    this.random = random;
  }

  public void afterEach(Runnable step) {
    afterEach = step;
  }

  /** Is asked at each election's timeout, and puts that off by answering true. */
  public void atElectionTimeout(BooleanSupplier goesOn) {
    electionGoesOn = goesOn;
  }

  @Override
  public void execute(Runnable task) {
    queue.add(task);
    if (!draining && queue.size() == 1) {
      loop.execute(this::drain);
    }
  }

  /** MicroRaft submits only its flushes, which {@code LogSyncs} replaces. */
  @Override
  public void submit(Runnable task) {
    if (!(task instanceof FlushTask)) {
      execute(task);
    }
  }

  /** The jitter keeps members from calling elections in step. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayMicros = unit.toMillis(delay) * heartbeatMs;
    Runnable due =
        () -> {
          if (task instanceof LeaderElectionTimeoutTask && electionGoesOn.getAsBoolean()) {
            schedule(task, delay, unit);
          } else {
            task.run();
          }
        };
    if (!stopped) {
      loop.schedule(delayMicros + random.nextLong(delayMicros / 4 + 1), () -> runNow(due));
    }
  }

  /** Runs the task, and those that it causes, without going round the loop. */
  public void runNow(Runnable task) {
    queue.add(task);
    drain();
  }

  /** MicroRaft logs most exceptions and carries on. One from this step stops the process. */
  public void vital(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
      throw thrown;
    }
  }

  public void stop() {
    stopped = true;
  }

  private void drain() {
    if (draining) {
      return;
    }
    draining = true;
    for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
      try {
        task.run();
        if (failure == null) {
          afterEach.run();
        }
      } catch (MalformedException e) {
        // The peer's message was read already. Its deliverer would drop this, and go on.
        failure = e;
      }
      if (failure != null) {
        throw new IllegalStateException("a Raft member cannot go on", failure);
      }
    }
    draining = false;
  }
}
