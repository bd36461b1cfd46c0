package jigsaw.files.places;

import java.util.ArrayList;
import java.util.List;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/** Shapes that cross longitude 180. They are first drawn on past it, and then cut there. */
final class Antimeridian {
  private static final double HALF_TURN = 180.0 * Degrees.SCALE;
  private static final double TURN = 2 * HALF_TURN;

  private Antimeridian() {}

  /** The closed ring with longitudes that run on past 180, so that each edge goes the short way. */
  static Coordinate[] unwrap(List<Coordinate> ring) {
    // An edge from exactly -180 to 180 is usually the side of a band round the world, and else a
    // step of no length.
    for (boolean bands : new boolean[] {true, false}) {
      Coordinate[] unwrapped = new Coordinate[ring.size()];
      double shift = 0;
      for (int i = 0; i < unwrapped.length; i++) {
        double step = i == 0 ? 0 : ring.get(i).x - ring.get(i - 1).x;
        if (Math.abs(step) > HALF_TURN && !(bands && Math.abs(step) == TURN)) {
          shift -= Math.signum(step) * TURN;
        }
        unwrapped[i] = new Coordinate(ring.get(i).x + shift, ring.get(i).y);
      }
      if (shift == 0) {
        return unwrapped;
      }
    }
    throw new IllegalArgumentException(
        "a ring goes round a pole, or has one edge of more than 180 degrees; add corners so that every edge is shorter");
  }

  /** The hole, moved by whole turns to where its shell is. */
  static LinearRing beside(LinearRing hole, LinearRing shell) {
    double apart = shell.getEnvelopeInternal().centre().x - hole.getEnvelopeInternal().centre().x;
    return (LinearRing) moved(hole, Math.rint(apart / TURN) * TURN);
  }

  static boolean isCrossedBy(Geometry shape) {
    Envelope extent = shape.getEnvelopeInternal();
    return extent.getMinX() < -HALF_TURN || extent.getMaxX() > HALF_TURN;
  }

  static Geometry cut(Geometry shape) {
    Geometry world =
        Shapes.FACTORY.toGeometry(new Envelope(-HALF_TURN, HALF_TURN, -HALF_TURN, HALF_TURN));
    List<Geometry> parts = new ArrayList<>();
    for (int turns = -1; turns <= 1; turns++) {
      parts.add(
          OverlayNG.overlay(
              moved(shape, turns * TURN), world, OverlayNG.INTERSECTION, Shapes.WHOLE_UNITS));
    }
    parts.removeIf(Geometry::isEmpty);
    return Shapes.union(parts);
  }

  private static Geometry moved(Geometry shape, double eastE7) {
    return AffineTransformation.translationInstance(eastE7, 0).transform(shape);
  }
}
