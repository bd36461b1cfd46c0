package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.agent.clock.SteadyClock;

/**
 * Runs the library's actions, and tells the agent when each begins and ends. {@link OpenActions}
 * then doubts one that overruns, or that never ends because its program is killed or closed.
 */
final class TimedActions {
  private final SteadyClock clock;
  private final Consumer<Supplier<List<Line>>> store;

  /**
   * The unfinished actions' times by the system clock, the earliest first. Only the agent's loop
   * touches it, so no line that was made earlier on another thread can pass for an action's end.
   */
  private final List<Long> openMs = new ArrayList<>();

  private volatile boolean recordsFirst;

  /**
   * {@code store} makes lines on the agent's loop, and gives them to the agent in one go. It
   * returns once they are synced, or throws {@link NotRecordedException}.
   */
  TimedActions(SteadyClock clock, Consumer<Supplier<List<Line>>> store) {
    this.clock = clock;
    this.store = store;
  }

  void promiseToRecordFirst() {
    recordsFirst = true;
  }

  /** The same sign of life, with the promise if that has been made. */
  Line promising(Line sign) {
    return recordsFirst ? sign.recordingFirst() : sign;
  }

  /** On the agent's loop: the same line, which names the earliest open action if it should. */
  Line stamp(Line line) {
    return openMs.isEmpty() || line.isNumbered() ? line : line.acting(openMs.getFirst());
  }

  /**
   * Stores the record, which is by the steady clock, and returns whether that was quick enough for
   * the deed to be run.
   */
  boolean run(Line record, long withinMs, Runnable deed) {
    long saidMs = Math.max(1, record.timing().saidMs());
    long sleptMs = clock.sleptMs();
    boolean runs = false;
    try {
      store.accept(
          () -> {
            openMs.add(saidMs);
            return List.of(stamp(record));
          });
      runs = clock.nowMs() + clock.sleptMs() - sleptMs <= record.timeMs() + withinMs;
      if (runs) {
        deed.run();
      }
      return runs;
    } finally {
      finish(saidMs, runs ? clock.nowMs() : record.timeMs());
    }
  }

  private void finish(long saidMs, long endMs) {
    Line end = at(Line.Kind.HANG_UP, endMs).acting(saidMs);
    Line sign = promising(at(Line.Kind.VOUCH, endMs));
    try {
      store.accept(
          () -> {
            openMs.remove(Long.valueOf(saidMs));
            return openMs.isEmpty() ? List.of(end) : List.of(end, stamp(sign));
          });
    } catch (NotRecordedException _) {
      // The agent is closed or has failed. Its next run finds the action open, and doubts it.
    }
  }

  private Line at(Line.Kind kind, long steadyMs) {
    return Line.of(kind, 0).writtenBetween(steadyMs, steadyMs).onSteadyClock(clock);
  }
}
