package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;

/** An agent's fixes in log order, which compares each new one with every earlier one. */
final class Track {
  private final double metresPerMs;
  private final List<Point> points = new ArrayList<>();
  private boolean inTimeOrder = true;

  /**
   * @param pathM the length of the track up to here
   * @param gainM the most by which the track up to here has outrun the speed limit, from any point
   */
  private record Point(long timeMs, Spot spot, double pathM, double gainM) {}

  Track(double maxSpeedMps) {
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
  }

  /** Whether the newest fix is further from the one before than speed and this allowance permit. */
  boolean jumped(double allowanceM) {
    return points.size() > 1 && slackM(points.get(points.size() - 2), allowanceM) < 0;
  }

  /**
   * The same against all earlier fixes. Both short cuts are the triangle inequality: earlier fixes
   * cannot use up more slack than the track's gain, nor more than the path that leads from them.
   */
  boolean outranAny(double allowanceM) {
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

  private double slackM(Point earlier, double allowanceM) {
    Point newest = points.getLast();
    return metresPerMs * (double) Math.abs(newest.timeMs - earlier.timeMs)
        + allowanceM
        - earlier.spot.metresTo(newest.spot);
  }
}
