package jigsaw.agent;

import jigsaw.agent.spool.LastOff;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Tolerance;

/**
 * What the robot's latest {@code off} excuses: the silence of its sources, for as long as the agent
 * can tell that it has missed no return.
 */
final class OffPromise {
  private final SpooledLog log;
  private final Recorder recorder;

  /**
   * The earliest time at which a line, or the loss of one, has shown that the robot may be back.
   */
  private long returnMs;

  private boolean returnIsNews;

  OffPromise(SpooledLog log, Recorder recorder) {
    this.recorder = recorder;
    this.log = log;
    returnMs = lasts() ? Long.MAX_VALUE : coversMs();
  }

  /** Whether the robot's latest event is an off. */
  boolean lasts() {
    return last().lasts();
  }

  /** Whether the event is that off. */
  boolean isStanding(Event event) {
    LastOff off = last();
    return event.type() == EventType.OFF
        && off.lasts()
        && off.equals(LastOff.begun(off.atMs(), event));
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
      set(off.covering(off.untilMs(), true));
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
      set(LastOff.begun(goesOn ? off.atMs() : earliestMs, event));
      returnMs = Long.MAX_VALUE;
      endIfOvertaken(earliestMs);
    } else {
      end(earliestMs);
    }
  }

  /** Whether a fix says only what the off has promised for its time. */
  boolean foretells(Event fix, Tolerance tolerance) {
    LastOff off = last();
    Event parked = Event.position(fix.timeMs(), off.latE7(), off.lonE7());
    return off.lasts()
        && off.atMs() <= fix.timeMs()
        && fix.timeMs() < off.untilMs()
        && (!parked.hasFix()
            || !fix.hasFix()
            || Geo.distanceM(fix.latE7(), fix.lonE7(), off.latE7(), off.lonE7())
                <= 2 * tolerance.fixM());
  }

  /** A quicker feed may have told of the return before the off came. */
  private void endIfOvertaken(long offMs) {
    if (recorder.lastNewsMs() - offMs > RobotClock.SLACK_MS) {
      end(offMs);
    }
    log.staging().queued().stream()
        .filter(event -> event.timeMs() > offMs && !Feeds.isStill(event))
        .filter(event -> event.type() != EventType.BLIND || !event.extra().isEmpty())
        .findFirst()
        .ifPresent(event -> end(event.timeMs()));
  }

  /** A line of that time or later may have ended it. */
  void end(long timeMs) {
    LastOff off = last();
    returnIsNews |= timeMs < returnMs;
    returnMs = Math.min(returnMs, timeMs);
    // The first line to end it need not be the earliest.
    if (off.lasts() || timeMs < off.coversMs()) {
      set(off.covering(Math.min(off.coversMs(), timeMs), false));
      log.retract(Math.max(timeMs, log.floorMs()));
    }
  }

  /** Once for each return that is earlier than was known, its time. Otherwise Long.MAX_VALUE. */
  long takeReturnMs() {
    boolean news = returnIsNews;
    returnIsNews = false;
    return news ? Math.max(returnMs, beganMs()) : Long.MAX_VALUE;
  }

  private LastOff last() {
    return log.staging().lastOff();
  }

  private void set(LastOff off) {
    log.staging().setLastOff(off);
  }
}
