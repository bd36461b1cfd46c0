package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/** A place or an area, tested edge by edge. JTS only holds the coordinates. */
public final class OracleShape {
  /** Less than any degree of latitude measures. */
  static final double LEAST_METRES_PER_E7 = 0.011;

  private static final double FULL_TURN_E7 = 3.6e9;

  private final Geometry geometry;
  private final Envelope box;
  private final List<Coordinate[]> rings = new ArrayList<>();

  public OracleShape(Geometry geometry) {
    this.geometry = geometry;
    box = geometry.getEnvelopeInternal();
    for (int i = 0; i < geometry.getNumGeometries(); i++) {
      if (geometry.getGeometryN(i) instanceof Polygon polygon) {
        rings.add(polygon.getExteriorRing().getCoordinates());
        for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
          rings.add(polygon.getInteriorRingN(hole).getCoordinates());
        }
      } else {
        Coordinate point = geometry.getGeometryN(i).getCoordinate();
        rings.add(new Coordinate[] {point, point});
      }
    }
  }

  Envelope box() {
    return box;
  }

  /** Exact: on any edge is inside, and otherwise an odd number of edges lie to the east. */
  public boolean holds(long latE7, long lonE7) {
    if (!box.contains((double) lonE7, (double) latE7)) {
      return false;
    }
    boolean inside = false;
    for (Coordinate[] ring : rings) {
      for (int i = 1; i < ring.length; i++) {
        long ax = Math.round(ring[i - 1].x) - lonE7;
        long ay = Math.round(ring[i - 1].y) - latE7;
        long bx = Math.round(ring[i].x) - lonE7;
        long by = Math.round(ring[i].y) - latE7;
        int side = Long.compare(ax * by, ay * bx);
        if (side == 0
            && Long.signum(ax) * Long.signum(bx) <= 0
            && Long.signum(ay) * Long.signum(by) <= 0) {
          return true;
        }
        if ((ay > 0) != (by > 0) && (side > 0) == (by > 0)) {
          inside = !inside;
        }
      }
    }
    return inside;
  }

  /** The shape's nearest point, found on a plane that is true to scale at the given one. */
  public Coordinate nearest(long latE7, long lonE7) {
    return holds(latE7, lonE7)
        ? new Coordinate((double) lonE7, (double) latE7)
        : nearestEdge(latE7, lonE7);
  }

  private Coordinate nearestEdge(long latE7, long lonE7) {
    Coordinate best = new Coordinate((double) lonE7, (double) latE7);
    Spot from = Spot.at(best.y, best.x);
    double eastScale =
        from.metresTo(Spot.at(best.y, best.x + 1000))
            / from.metresTo(Spot.at(best.y + 1000, best.x));
    double bestSquared = Double.MAX_VALUE;
    for (Coordinate[] ring : rings) {
      for (int i = 1; i < ring.length; i++) {
        Coordinate a = ring[i - 1];
        Coordinate b = ring[i];
        double turnsE7 =
            FULL_TURN_E7 * Math.rint(((a.x + b.x) / 2 - (double) lonE7) / FULL_TURN_E7);
        double ax = (a.x - (double) lonE7 - turnsE7) * eastScale;
        double ay = a.y - (double) latE7;
        double dx = (b.x - a.x) * eastScale;
        double dy = b.y - a.y;
        double lengthSquared = dx * dx + dy * dy;
        double along =
            lengthSquared == 0 ? 0 : Math.clamp(-(ax * dx + ay * dy) / lengthSquared, 0, 1);
        double x = ax + along * dx;
        double y = ay + along * dy;
        if (x * x + y * y < bestSquared) {
          bestSquared = x * x + y * y;
          best.x = a.x - turnsE7 + along * (b.x - a.x);
          best.y = a.y + along * dy;
        }
      }
    }
    return best;
  }

  public double metresFrom(long latE7, long lonE7) {
    return metresTo(nearest(latE7, lonE7), latE7, lonE7);
  }

  double metresFromEdge(long latE7, long lonE7) {
    return metresTo(nearestEdge(latE7, lonE7), latE7, lonE7);
  }

  private static double metresTo(Coordinate nearest, long latE7, long lonE7) {
    return Spot.at((double) latE7, (double) lonE7).metresTo(Spot.at(nearest.y, nearest.x));
  }

  public boolean within(double metres, long latE7, long lonE7) {
    double latGapE7 = Math.max(box.getMinY() - (double) latE7, (double) latE7 - box.getMaxY());
    return latGapE7 * LEAST_METRES_PER_E7 <= metres && metresFrom(latE7, lonE7) <= metres;
  }

  /** Shapes that do not meet are closest at a corner of one of them. */
  boolean within(double metres, OracleShape other) {
    return geometry.intersects(other.geometry)
        || hasCornerWithin(metres, other)
        || other.hasCornerWithin(metres, this);
  }

  private boolean hasCornerWithin(double metres, OracleShape other) {
    return rings.stream()
        .flatMap(Arrays::stream)
        .anyMatch(corner -> other.within(metres, Math.round(corner.y), Math.round(corner.x)));
  }
}
