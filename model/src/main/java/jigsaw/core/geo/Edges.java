package jigsaw.core.geo;

import java.util.List;
import org.locationtech.jts.geom.Coordinate;

/**
 * A stretch of an outline, halved again and again so that a search for its nearest point passes
 * over most edges. Published zones have thousands. Immutable.
 */
final class Edges {
  /** Beyond this, a flat map around the position no longer finds an edge's nearest point. */
  private static final double FAR = 5 * Geo.DEGREE;

  private static final int MOST_UNDIVIDED = 8;

  /** More than the error of {@link Geo#distanceM}. */
  private static final double TOLERANCE = 1e-5;

  private final Coordinate[] corners;
  private final int first;
  private final int last;
  private final List<Edges> halves;
  private final Coordinate middle;

  /** No point of the stretch is further from its middle corner. */
  private final double radiusM;

  Edges(Coordinate[] corners, int first, int last) {
    this.corners = corners;
    this.first = first;
    this.last = last;
    int half = (first + last) >>> 1;
    middle = corners[half];
    halves =
        last - first <= MOST_UNDIVIDED
            ? List.of()
            : List.of(new Edges(corners, first, half), new Edges(corners, half, last));
    double rise = 0;
    double run = 0;
    for (int i = first; i <= last; i++) {
      rise = Math.max(rise, Math.abs(corners[i].y - middle.y));
      run = Math.max(run, Math.abs(corners[i].x - middle.x));
    }
    double northM = rise * Geo.northM(90 * Geo.DEGREE);
    double eastM = run * Geo.eastM(Math.max(0, Math.abs(middle.y) - rise));
    radiusM = Math.sqrt(northM * northM + eastM * eastM) * (1 + TOLERANCE);
  }

  /** The distance to its nearest point, or {@code knownM} if that is less. */
  double nearestM(double lat, double lon, double knownM) {
    double nearestM = knownM;
    if (halves.isEmpty()) {
      for (int i = first; i < last; i++) {
        nearestM = Math.min(nearestM, edgeDistanceM(lat, lon, corners[i], corners[i + 1]));
      }
      return nearestM;
    }
    double[] leastM = {halves.get(0).leastM(lat, lon), halves.get(1).leastM(lat, lon)};
    int nearer = leastM[0] <= leastM[1] ? 0 : 1;
    for (int half : new int[] {nearer, 1 - nearer}) {
      if (leastM[half] <= nearestM) {
        nearestM = halves.get(half).nearestM(lat, lon, nearestM);
      }
    }
    return nearestM;
  }

  private double leastM(double lat, double lon) {
    return middleM(lat, lon) * (1 - 2 * TOLERANCE) - radiusM;
  }

  double middleM(double lat, double lon) {
    return Geo.distanceM(lat, lon, middle.y, middle.x);
  }

  private static double edgeDistanceM(double lat, double lon, Coordinate from, Coordinate to) {
    double run = to.x - from.x;
    double rise = to.y - from.y;
    double east = Geo.wrapped(lon - (from.x + run / 2)) + run / 2;
    double north = lat - from.y;
    double aspect = Geo.eastM(lat) / Geo.northM(lat);
    double lengthSquared = run * run * aspect * aspect + rise * rise;
    double along =
        lengthSquared == 0
            ? 0
            : Math.clamp((east * run * aspect * aspect + north * rise) / lengthSquared, 0, 1);
    double flatM = distanceAlongM(lat, lon, from, to, along);
    boolean far = Math.abs(east - along * run) > FAR || Math.abs(north - along * rise) > FAR;
    return far && lengthSquared > 0 ? Math.min(flatM, searchEdgeM(lat, lon, from, to)) : flatM;
  }

  private static double searchEdgeM(double lat, double lon, Coordinate from, Coordinate to) {
    double low = 0;
    double high = 1;
    for (int step = 0; step < 16; step++) {
      double third = (high - low) / 3;
      if (distanceAlongM(lat, lon, from, to, low + third)
          < distanceAlongM(lat, lon, from, to, high - third)) {
        high -= third;
      } else {
        low += third;
      }
    }
    return distanceAlongM(lat, lon, from, to, (low + high) / 2);
  }

  private static double distanceAlongM(
      double lat, double lon, Coordinate from, Coordinate to, double along) {
    return Geo.distanceM(
        lat, lon, from.y + along * (to.y - from.y), from.x + along * (to.x - from.x));
  }
}
