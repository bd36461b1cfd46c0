package jigsaw.agent;

import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.spool.LastOff;
import jigsaw.agent.spool.SeenLine;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * What the robot's latest {@code off} excuses: the silence of its sources, for as long as the agent
 * can tell that it has missed no return.
 */
final class OffPromise {
  /**
   * An off that no longer ends the log is kept as a line of this source, under the time at which it
   * began. The line has {@link #suspendedCoversMs}, both heights, and whether it is {@link
   * #parked}.
   */
  private static final String KEPT = "\0parked";

  private final SpooledLog log;

  /** The stamp of the log's last event that is no repeated fix. */
  private long lastNewsMs;

  /** The log's last off, while nothing after it has put the robot elsewhere, or might have. */
  private @Nullable Event parked;

  private boolean mayRepeatUntil;

  /** What it would cover if no source had missed an action, or 0. */
  private long suspendedCoversMs;

  OffPromise(SpooledLog log) {
    this.log = log;
    lastNewsMs = log.last().timeMs();
    boolean logged = log.last().type() == EventType.OFF;
    parked = logged ? log.last() : null;
    SeenLine kept = kept();
    if (kept != null && lasts()) {
      suspendedCoversMs = kept.number();
      if (!logged && kept.ownTime()) {
        Height height =
            new Height(
                Float.intBitsToFloat((int) (kept.saidMs() >> Integer.SIZE)),
                Float.intBitsToFloat((int) kept.saidMs()));
        parked =
            Event.off(beganMs(), last().latE7(), last().lonE7(), last().untilMs())
                .at(height.rounded());
      }
    }
  }

  /**
   * The event as it is to be logged. An off's until and the robot's return are each converted to
   * the cluster's time with an error, so the log promises that much less, and a punctual return
   * breaks no limit.
   */
  static Event allowingFor(long conversionErrorMs, Event event) {
    if (event.type() != EventType.OFF || event.value() <= event.timeMs()) {
      return event;
    }
    long untilMs = event.value() - 2 * conversionErrorMs;
    return new Event(
        event.seq(),
        event.timeMs(),
        event.type(),
        event.latE7(),
        event.lonE7(),
        untilMs > event.timeMs() ? untilMs : Event.NO_UNTIL,
        event.label(),
        event.site(),
        event.extra());
  }

  private @Nullable SeenLine kept() {
    return log.staging().seen(KEPT).get(beganMs());
  }

  private void keep() {
    Height height = parked == null ? Height.UNKNOWN : parked.height();
    long heights =
        ((long) Float.floatToIntBits((float) height.aglM()) << Integer.SIZE)
            | Integer.toUnsignedLong(Float.floatToIntBits((float) height.amslM()));
    SeenLine line = new SeenLine(suspendedCoversMs, beganMs(), heights, parked != null);
    if (!line.equals(kept())) {
      log.staging().addSeen(KEPT, line);
    }
  }

  void allowRepeats(boolean allowed) {
    mayRepeatUntil = allowed;
  }

  /** The log's last off, if the promise holds at the log's end. */
  @Nullable Event inForce() {
    return lasts() && coversMs() > log.floorMs() ? parked : null;
  }

  /** Whether the cluster would take a repeat for a breach, so that any record ends it for good. */
  boolean isFragile() {
    Event off = inForce();
    return off != null && off.value() > log.floorMs() && !mayRepeatUntil;
  }

  /** A source may have missed an action from then on, which would have ended it. */
  void suspend(long timeMs) {
    if (!lasts()) {
      end(timeMs);
      return;
    }
    suspendedCoversMs = Math.max(suspendedCoversMs, coversMs());
    set(last().covering(Math.min(coversMs(), timeMs), true));
    keep();
    log.retract(Math.max(timeMs, log.floorMs()));
  }

  /** All that was missed has been recovered. */
  void resume() {
    if (lasts()) {
      set(last().covering(Math.max(coversMs(), suspendedCoversMs), true));
    }
  }

  /** The event has been appended to the log. */
  void logged(Event event) {
    lastNewsMs = event.isRepeatedFix() ? lastNewsMs : event.timeMs();
    if (parked != null && unparks(event, parked.timeMs())) {
      parked = null;
    }
    if (event.type() == EventType.OFF) {
      parked = event;
    }
    if (lasts() && event.type() != EventType.OFF) {
      keep();
    }
  }

  static boolean isAboutThePast(Event event) {
    return LateRecord.heldBy(event) != null || RecoveredSpan.of(event) != null;
  }

  private static boolean unparks(Event event, long parkedMs) {
    Event said = LateRecord.unwrapped(event);
    return event.hasFix()
        || (said.type() == EventType.BLIND
            ? said.hidesPosition() && said.value() >= parkedMs
            : !isAboutThePast(event));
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

  /** An unclean stop may have lost the return, even an early one. Only numbers would show that. */
  void restart(boolean unclean, long startMs) {
    LastOff off = last();
    if (!unclean || !off.lasts()) {
      return;
    }
    if (log.staging().source(Line.UNNUMBERED) != null) {
      set(off.covering(0, true));
      suspendedCoversMs = 0;
      log.retract(Math.max(off.atMs(), log.floorMs()));
    } else if (off.untilMs() <= startMs) {
      set(off.covering(Math.min(off.coversMs(), off.untilMs()), true));
      suspendedCoversMs = Math.min(suspendedCoversMs, off.untilMs());
    }
    keep();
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
      parked = null;
      suspendedCoversMs = 0;
      if (kept() != null) {
        keep();
      }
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

  /** A quicker source may have told of the return before the off came. */
  private void endIfOvertaken(long offMs) {
    if (lastNewsMs - offMs > RobotClock.SLACK_MS) {
      end(offMs);
    }
    log.staging().queued().stream()
        .filter(event -> event.timeMs() > offMs && !Merge.isStill(event))
        .filter(event -> event.type() != EventType.BLIND || !event.extra().isEmpty())
        .findFirst()
        .ifPresent(event -> end(event.timeMs()));
  }

  /** A line of that time or later may have ended it. */
  void end(long timeMs) {
    LastOff off = last();

    // The first line to end it need not be the earliest.
    if (off.lasts() || timeMs < off.coversMs()) {
      set(off.covering(Math.min(off.coversMs(), timeMs), false));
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
