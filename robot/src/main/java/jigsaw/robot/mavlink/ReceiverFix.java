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
  private final StatedHeight height;
  private boolean compared;
  private boolean agrees = true;

  ReceiverFix(Event place, int type, int altitudeMm) {
    height = new StatedHeight(StatedHeight.metres(altitudeMm));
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

  /** Call it only for a 3D fix. With less, a receiver repeats an old height. */
  boolean agreesOnHeight() {
    return height.agrees();
  }

  /** Returns the next report, for which this one's finding holds until it is compared itself. */
  ReceiverFix followedBy(ReceiverFix next) {
    next.agrees = agrees;
    next.height.follow(height);
    return next;
  }

  /** Takes each leg of the estimate. Only that in which the report came can be compared with it. */
  void compare(Event from, Event to, double speedMps, double climbMps) {
    if (!compared && to.hasFix()) {
      compared = true;
      agrees =
          !place.hasFix() || metresFromLeg(from, to) <= Tolerance.DEFAULT.fixM() + speedMps * LAG_S;
    }
    height.compare(from.height().amslM(), to.height().amslM(), Math.abs(climbMps) * LAG_S);
  }

  /** To the nearest point of the straight line between the two. */
  private double metresFromLeg(Event from, Event to) {
    double legM = metres(from, to);
    double startM = metres(place, from);
    double endM = metres(place, to);
    double alongM = (startM * startM - endM * endM + legM * legM) / (2 * legM);
    return alongM > 0 && alongM < legM
        ? Math.sqrt(Math.max(0, startM * startM - alongM * alongM))
        : Math.min(startM, endM);
  }

  private static double metres(Event one, Event other) {
    return Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7());
  }
}
