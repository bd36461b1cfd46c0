package jigsaw.robot.mavlink;

import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;

/** What one GPS receiver last said, and whether the autopilot's estimate agrees with it. */
final class ReceiverFix {
  /** A receiver's place is up to this much older than its report. */
  private static final double LAG_S = 0.4;

  private final Event place;
  private final int type;
  private boolean compared;
  private boolean agrees = true;

  ReceiverFix(Event place, int type) {
    this.place = place;
    this.type = type;
  }

  long timeMs() {
    return place.timeMs();
  }

  int type() {
    return type;
  }

  boolean agrees() {
    return agrees;
  }

  /** Returns the next report, for which this one's finding holds until it is compared itself. */
  ReceiverFix followedBy(ReceiverFix next) {
    next.agrees = agrees;
    return next;
  }

  /** Takes each leg of the estimate. Only that in which the report came can be compared with it. */
  void compare(Event from, Event to, double speedMps) {
    if (!compared && to.hasFix()) {
      compared = true;
      Event start =
          from.hasFix() && to.timeMs() - from.timeMs() <= RecentTrack.MAX_STEP_MS ? from : to;
      double apartM = Math.min(metres(place, start), metres(place, to)) - metres(start, to) / 2;
      agrees = !place.hasFix() || apartM <= Tolerance.DEFAULT.fixM() + speedMps * LAG_S;
    }
  }

  private static double metres(Event one, Event other) {
    return Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
  }
}
