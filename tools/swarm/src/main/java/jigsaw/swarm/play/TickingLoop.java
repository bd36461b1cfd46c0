package jigsaw.swarm.play;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.host.Loop;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A loop for thousands of agents, whose timers ring together just after each millisecond's lines.
 * One by one, each would wake the thread and take its turn through a heap of all the others. Only
 * the loop's own thread may schedule.
 */
final class TickingLoop implements Loop {
  private static final long TICK_MICROS = 1000;

  /** The player wakes on the wall clock's millisecond, and comes first. */
  private static final long AFTER_LINES_MICROS = 20;

  private static final class Entry implements Timer {
    private @Nullable Runnable task;

    Entry(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final Loop loop;
  private final long originMicros;
  private final Long2ObjectHashMap<List<Entry>> byTick = new Long2ObjectHashMap<>();

  TickingLoop(Loop loop) {
    this.loop = loop;
    originMicros =
        loop.monotonicNanos() / 1000 - SharedClock.nowMicros() % TICK_MICROS + AFTER_LINES_MICROS;
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    if (delayMicros < TICK_MICROS) {
      return loop.schedule(delayMicros, task);
    }
    long nowMicros = loop.monotonicNanos() / 1000 - originMicros;
    long tick = Math.ceilDiv(nowMicros + delayMicros, TICK_MICROS);
    List<Entry> due = byTick.get(tick);
    if (due == null) {
      due = new ArrayList<>();
      byTick.put(tick, due);
      loop.schedule(tick * TICK_MICROS - nowMicros, () -> ring(tick));
    }
    Entry entry = new Entry(task);
    due.add(entry);
    return entry;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public long wallMs() {
    return loop.wallMs();
  }

  @Override
  public long monotonicNanos() {
    return loop.monotonicNanos();
  }

  private void ring(long tick) {
    for (Entry entry : Objects.requireNonNull(byTick.remove(tick))) {
      if (entry.task != null) {
        entry.task.run();
      }
    }
  }
}
