package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;

/** An agent's fixes in log order, which compares each new one with every earlier one. */
final class FixSequence {
  /** The pivot moves on once the agent could have gone this far: above noise, below any error. */
  private static final double PIVOT_STRIDE_M = 7;

  private final double metresPerMs;
  private final List<Point> points = new ArrayList<>();
  private boolean inTimeOrder = true;

  /** A recent point, and the most by which any point so far exceeds its speed limit towards it. */
  private int pivot;

  private double pivotExcessM;

  /** The same for the points up to the pivot. */
  private double earlierExcessM;

  /**
   * @param pathM the length of the track up to here
   * @param gainM the most by which the track up to here has outrun the speed limit, from any point
   */
  private record Point(long timeMs, Spot spot, double pathM, double gainM) {}

  FixSequence(double maxSpeedMps) {
    metresPerMs = maxSpeedMps / 1000;
  }

  void add(long timeMs, Spot spot) {
    if (points.isEmpty()) {
      points.add(new Point(timeMs, spot, 0, 0));
      return;
    }
    Point last = points.getLast();
    inTimeOrder &= timeMs >= last.timeMs;
    double stepM = last.spot.metresTo(spot);
    double gainM = Math.max(0, last.gainM + stepM - metresPerMs * (double) (timeMs - last.timeMs));
    points.add(new Point(timeMs, spot, last.pathM + stepM, gainM));
    Point newest = points.getLast();
    if (metresPerMs * (double) (timeMs - points.get(pivot).timeMs) < PIVOT_STRIDE_M) {
      pivotExcessM = Math.max(pivotExcessM, excessM(newest, points.get(pivot)));
      return;
    }
    earlierExcessM += excessM(points.get(pivot), newest);
    for (Point point : points.subList(pivot + 1, points.size())) {
      earlierExcessM = Math.max(earlierExcessM, excessM(point, newest));
    }
    pivot = points.size() - 1;
    pivotExcessM = earlierExcessM;
  }

  /** Whether the newest fix is further from the one before than speed and this allowance permit. */
  boolean jumped(double allowanceM) {
    return points.size() > 1 && slackM(points.get(points.size() - 2), allowanceM) < 0;
  }

  /**
   * The same against all earlier fixes. Each short cut is the triangle inequality: earlier fixes
   * cannot use up more slack than the pivot's excess or the track's gain, nor more than the path
   * that leads from them.
   */
  boolean outranAny(double allowanceM) {
    if (inTimeOrder && pivotExcessM + excessM(points.get(pivot), points.getLast()) < allowanceM) {
      return false;
    }
    for (int i = points.size() - 1; i >= 0; i--) {
      Point point = points.get(i);
      double slackM = slackM(point, allowanceM);
      if (slackM < 0) {
        return true;
      }
      if (inTimeOrder) {
        if (point.gainM <= slackM) {
          return false;
        }
        for (int leap = 1; leap <= i && point.pathM - points.get(i - leap).pathM <= slackM; ) {
          i -= leap;
          leap *= 2;
        }
      }
    }
    return false;
  }

  /** Time keeps its sign, so that excesses add up along any detour. */
  private double excessM(Point from, Point to) {
    return from.spot.metresTo(to.spot) - metresPerMs * (double) (to.timeMs - from.timeMs);
  }

  private double slackM(Point earlier, double allowanceM) {
    Point newest = points.getLast();
    return metresPerMs * (double) Math.abs(newest.timeMs - earlier.timeMs)
        + allowanceM
        - earlier.spot.metresTo(newest.spot);
  }
}
