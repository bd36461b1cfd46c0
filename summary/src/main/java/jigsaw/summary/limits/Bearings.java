package jigsaw.summary.limits;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.EventView;

/**
 * Evenly spaced directions. Of an agent's fixes, the <i>outermost</i> on a bearing is the one that
 * it would first be too far from if it went the opposite way. Of equals that is the newest.
 */
final class Bearings {
  /**
   * The outermost fixes are as good as all of them to within 0.01% of a distance, which is as well
   * as distances are known.
   */
  static final Bearings ALL = new Bearings(256);

  private final double[] northward;
  private final double[] eastward;

  private Bearings(int count) {
    northward = components(count, StrictMath::cos);
    eastward = components(count, StrictMath::sin);
  }

  private Bearings(double northward, double eastward) {
    this.northward = new double[] {northward};
    this.eastward = new double[] {eastward};
  }

  /** Rounded, so that fixes on one meridian or parallel are exactly equal across it. */
  private static double[] components(int count, DoubleUnaryOperator ofAngle) {
    return IntStream.range(0, count)
        .mapToDouble(bearing -> ofAngle.applyAsDouble(2 * Math.PI * bearing / count))
        .map(component -> Math.rint(component * 1e12) / 1e12)
        .toArray();
  }

  /** Only the bearing that is nearest to the way from one fix to the other. */
  Bearings nearest(EventView from, EventView to) {
    double northM = Geo.northM(to.latE7()) * ((double) to.latE7() - from.latE7());
    double eastM = Geo.eastM(to.latE7()) * Geo.wrapped((double) to.lonE7() - from.lonE7());
    double turns = StrictMath.atan2(eastM, northM) / (2 * Math.PI);
    int bearing = Math.floorMod(Math.round(turns * northward.length), northward.length);
    return new Bearings(northward[bearing], eastward[bearing]);
  }

  /**
   * For each bearing, the index of the outermost fix.
   *
   * @param near where the ground is taken to be flat
   * @param legalM by index, how far top speed has carried the agent since that fix
   */
  int[] outermost(Fixes fixes, EventView near, IntToDoubleFunction legalM) {
    double[] mostM = new double[northward.length];
    int[] outermost = new int[northward.length];
    Arrays.fill(mostM, Double.NEGATIVE_INFINITY);
    double northScaleM = Geo.northM(near.latE7());
    double eastScaleM = Geo.eastM(near.latE7());
    // Newest first, since few older ones then take the lead and the branch is predicted.
    for (int i = fixes.count() - 1; i >= 0; i--) {
      double toNorthM = northScaleM * ((double) fixes.latE7(i) - near.latE7());
      double toEastM = eastScaleM * Geo.wrapped((double) fixes.lonE7(i) - near.lonE7());
      double sinceM = legalM.applyAsDouble(i);
      for (int bearing = 0; bearing < northward.length; bearing++) {
        double aheadM = toNorthM * northward[bearing] + toEastM * eastward[bearing] - sinceM;
        if (aheadM > mostM[bearing]) {
          mostM[bearing] = aheadM;
          outermost[bearing] = i;
        }
      }
    }
    return outermost;
  }
}
