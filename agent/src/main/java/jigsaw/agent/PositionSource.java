package jigsaw.agent;

import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/** Knows which source gave the robot's position, and so can say that the robot has not moved. */
final class PositionSource {
  private final Staging staging;

  /** The source whose last fix had no sure time. */
  private @Nullable String unsettled;

  private long placedMs;
  private long lostMs;

  PositionSource(Staging staging) {
    this.staging = staging;
  }

  /** Takes a line that tells of an event. */
  void hear(Line line) {
    if (placesRobot(line)) {
      place(line);
    } else if (StandIns.isAction(line.event()) && !line.event().hasFix() && locates(line)) {
      // Its "not moved" is now since an action that may have been anywhere.
      clear();
    }
  }

  /** Whether the line's source can say that the robot has not moved. */
  boolean locates(Line line) {
    SourceState source = staging.source(line.source());
    if (source == null || staging.locator() == null || !followsLastFix(line)) {
      return false;
    }
    return source.concerns().isAll()
        ? source.name().equals(staging.locator())
        : source.concerns().position();
  }

  /** Whether the source's last fix had no sure time, and holds since this sign of life. */
  boolean settles(Line line) {
    boolean settles = line.source().equals(unsettled) && followsLastFix(line);
    if (settles) {
      locate(line.source());
    }
    return settles;
  }

  /** A fix up to that time may be lost, so no earlier one that comes late may be repeated. */
  void loseFix(long timeMs) {
    lostMs = Math.max(lostMs, timeMs);
  }

  /** Until the next fix, no source can say that the robot has not moved. */
  void clear() {
    locate(null);
  }

  /** Takes the source out of the spool, and with it any fix that it gave. */
  void forget(SourceState source) {
    staging.remove(source.name());
    if (source.name().equals(staging.locator())) {
      clear();
    }
  }

  private boolean followsLastFix(Line line) {
    return placedMs >= lostMs - RobotClock.SLACK_MS
        && line.timeMs() >= placedMs - RobotClock.SLACK_MS;
  }

  /**
   * After a fix with no sure time, the log's last may be an older one, and must not be repeated.
   */
  private void place(Line fix) {
    if (!fix.isDated()) {
      clear();
      unsettled = fix.source();
    } else if (staging.locator() != null || fix.timeMs() >= placedMs - RobotClock.SLACK_MS) {
      locate(fix.source());
    }
    placedMs = Math.max(placedMs, fix.timeMs());
  }

  private void locate(@Nullable String source) {
    unsettled = null;
    staging.setLocator(source);
  }

  /** A position does, and so does any other fix of the source that answers for the position. */
  private boolean placesRobot(Line line) {
    Event event = line.event();
    if (!event.hasFix() || event.type() == EventType.BLIND) {
      return false;
    }
    SourceState source = staging.source(line.source());
    return event.type() == EventType.POSITION
        || (source != null
            && (source.concerns().isAll() ? !line.isNumbered() : source.concerns().position()));
  }
}
