package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.log.Event;

/** The actions that a program has recorded and is doing. One that overruns becomes doubt. */
final class TimedActions {
  /** Tells the next run of an overrun, if this one is killed before it can. */
  interface Witness {
    /** The result is run once the action is over, and any doubt about it is stored. */
    Runnable watch(long agoMs, long withinMs);
  }

  private record Action(Event event, long beganMs) {}

  private final SteadyClock clock;
  private final Consumer<Line> store;
  private final Witness witness;
  private final List<Action> unfinished = new ArrayList<>();
  private boolean closed;
  private volatile boolean cutShort;

  /** {@code store} takes a line by the steady clock, and returns once that is synced. */
  TimedActions(SteadyClock clock, Consumer<Line> store, Witness witness) {
    this.clock = clock;
    this.store = store;
    this.witness = witness;
  }

  /** Returns whether {@code record} was quick enough for the action to be run. */
  boolean run(Event event, long withinMs, Runnable record, Runnable deed) {
    Action action = new Action(event, nowMs());
    record.run();
    Runnable release;
    synchronized (this) {
      if (closed) {
        return false;
      }
      release = witness.watch(nowMs() - action.beganMs, withinMs);
      if (nowMs() > action.beganMs + withinMs) {
        release.run();
        return false;
      }
      unfinished.add(action);
    }
    try {
      deed.run();
    } finally {
      finish(action, nowMs() > action.beganMs + withinMs);
      release.run();
    }
    return true;
  }

  /** An action that is not over may come at any time, so its program no longer records first. */
  synchronized void close() {
    closed = true;
    cutShort = !unfinished.isEmpty();
    try {
      if (cutShort) {
        unfinished.forEach(this::doubt);
        store.accept(Line.of(Line.Kind.VOUCH, clock.nowMs()));
      }
    } catch (NotRecordedException _) {
      // The agent has failed, and says so as it is closed.
    }
    unfinished.clear();
  }

  boolean areCutShort() {
    return cutShort;
  }

  private synchronized void finish(Action action, boolean overran) {
    if (unfinished.remove(action) && overran) {
      doubt(action);
    }
  }

  private void doubt(Action action) {
    long fromMs = Math.max(0, action.beganMs - clock.sleptMs());
    store.accept(Line.of(StandIns.of(action.event, fromMs, clock.nowMs() + 1)));
  }

  private long nowMs() {
    return clock.nowMs() + clock.sleptMs();
  }
}
