package jigsaw.host.sim;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** A thread. It wakes after a random few microseconds, so seeds differ in how loops interleave. */
final class SimLoop implements Loop {
  private static final int MAX_WAKE_MICROS = 40;
  private static final int LINKS_PER_POLL = 3;

  private final World world;
  private final SimHost host;
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final Runnable drain = this::drain;
  private final ArrayDeque<Runnable> polls = new ArrayDeque<>();
  private long busyUntilMicros;
  private boolean waking;

  SimLoop(World world, SimHost host, SplittableRandom random) {
    this.world = world;
    this.host = host;
    this.random = random;
  }

  @Override
  public void execute(Runnable task) {
    if (world.nowMicros() > world.stepMicros()) {
      world.at(world.nowMicros(), () -> enqueue(task));
    } else {
      enqueue(task);
    }
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    Scheduled timer = new Scheduled(task);
    world.at(world.nowMicros() + Math.max(0, delayMicros), timer);
    return timer;
  }

  /** Runs the task at a later {@link #pollLinks}. */
  void whenPolled(Runnable task) {
    polls.add(task);
  }

  @Override
  public boolean pollLinks() {
    for (int left = Math.min(LINKS_PER_POLL, polls.size()); left > 0; left--) {
      polls.remove().run();
    }
    return !polls.isEmpty();
  }

  @Override
  public long wallMs() {
    return host.clock().nowMs();
  }

  @Override
  public long monotonicNanos() {
    return host.monotonicNanos();
  }

  @Override
  public void worked(long units) {
    host.machine().work(units);
  }

  void wake() {
    if (!waking && !queue.isEmpty()) {
      waking = true;
      long fromMicros = Math.max(busyUntilMicros, world.stepMicros());
      world.at(fromMicros + 1 + random.nextInt(MAX_WAKE_MICROS), drain);
    }
  }

  private void enqueue(Runnable task) {
    if (host.alive()) {
      queue.add(task);
      wake();
    }
  }

  /** Runs only what was queued before it, so a task that posts itself lets time pass. */
  private void drain() {
    try {
      for (int left = queue.size(); left > 0 && runnable(); left--) {
        busyUntilMicros = world.runTask(host, queue.remove());
        if (busyUntilMicros > world.stepMicros()) {
          break;
        }
      }
    } finally {
      waking = false;
    }
    if (runnable()) {
      wake();
    }
  }

  private boolean runnable() {
    return host.alive() && !host.machine().paused();
  }

  private final class Scheduled implements Timer, Runnable {
    private @Nullable Runnable task;

    Scheduled(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task != null) {
        enqueue(this::fire);
      }
    }

    private void fire() {
      if (task != null) {
        task.run();
      }
    }
  }
}
