package jigsaw.agent;

import jigsaw.agent.spool.LastOff;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * What the robot's latest {@code off} excuses: the silence of its sources, for as long as the agent
 * can tell that it has missed no return.
 */
final class OffPromise {
  private final SpooledLog log;

  OffPromise(SpooledLog log) {
    this.log = log;
  }

  /** Whether the robot's latest event is an off. */
  boolean lasts() {
    return last().lasts();
  }

  long beganMs() {
    return last().atMs();
  }

  long coversMs() {
    return last().coversMs();
  }

  /** After an unclean stop the return may have been lost, unless it was not due yet. */
  void restart(boolean unclean, long startMs) {
    LastOff off = last();
    if (unclean && off.lasts() && off.untilMs() <= startMs) {
      set(new LastOff(off.atMs(), off.untilMs(), off.untilMs(), true));
    }
  }

  /** Takes an event of the robot's own, which happened between that time and its own. */
  void hear(Event event, long earliestMs) {
    LastOff off = last();
    if (event.timeMs() < off.atMs()) {
      return;
    }
    if (event.type() == EventType.OFF && earliestMs == event.timeMs()) {
      // One off after another leaves no time between them.
      boolean goesOn = off.lasts() && off.coversMs() >= earliestMs;
      set(LastOff.begun(goesOn ? off.atMs() : earliestMs, event.value()));
    } else {
      end(earliestMs);
    }
  }

  /** A line of that time or later may have ended it. */
  void end(long timeMs) {
    LastOff off = last();
    if (off.lasts()) {
      set(new LastOff(off.atMs(), off.untilMs(), Math.min(off.coversMs(), timeMs), false));
      log.retract(Math.max(timeMs, log.floorMs()));
    }
  }

  private LastOff last() {
    return log.staging().lastOff();
  }

  private void set(LastOff off) {
    log.staging().setLastOff(off);
  }
}
