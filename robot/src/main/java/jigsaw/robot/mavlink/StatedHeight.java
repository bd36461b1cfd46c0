package jigsaw.robot.mavlink;

import jigsaw.core.spec.Tolerance;

/**
 * A height above the sea that another message gives the vehicle, and whether the autopilot's
 * estimate agrees with it. The estimate follows a barometer, and can be tens of metres off.
 */
final class StatedHeight {
  private final double amslM;
  private boolean compared;
  private boolean agrees = true;

  /** A height of NaN states nothing, and so denies nothing. */
  StatedHeight(double amslM) {
    this.amslM = amslM;
  }

  /** A sender that knows no altitude leaves the field at 0, which a real one hardly ever is. */
  static double metres(int millimetres) {
    return millimetres == 0 ? Double.NaN : millimetres / 1000.0;
  }

  boolean agrees() {
    return agrees;
  }

  /** The finding of the report before holds until this one is compared itself. */
  void follow(StatedHeight before) {
    agrees = before.agrees;
  }

  /**
   * Takes the estimate at both ends of each leg. Only the leg in which the report came counts.
   *
   * @param fromM NaN if it is not known
   * @param slackM how far the vehicle may have climbed or sunk before the report was sent
   */
  void compare(double fromM, double toM, double slackM) {
    if (!compared && !Double.isNaN(toM)) {
      compared = true;
      double startM = Double.isNaN(fromM) ? toM : fromM;
      double apartM = Math.max(Math.min(startM, toM) - amslM, amslM - Math.max(startM, toM));
      agrees = Double.isNaN(amslM) || apartM <= Tolerance.DEFAULT.heightM() + slackM;
    }
  }
}
