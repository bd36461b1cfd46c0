package jigsaw.files.places;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** Whether the way from one corner to the next could be meant either way round the world. */
  static boolean hasLongEdge(List<Coordinate> ring) {
    return IntStream.range(1, ring.size()).anyMatch(i -> isLong(ring.get(i - 1), ring.get(i)));
  }

  /** The ring with a corner in the middle of each long edge, which leaves it one reading. */
  static List<Coordinate> halved(List<Coordinate> ring) {
    List<Coordinate> corners = new ArrayList<>(List.of(ring.getFirst()));
    for (Coordinate next : ring.subList(1, ring.size())) {
      Coordinate last = corners.getLast();
      if (isLong(last, next)) {
        corners.add(
            new Coordinate(Math.rint((last.x + next.x) / 2), Math.rint((last.y + next.y) / 2)));
      }
      corners.add(next);
    }
    return corners;
  }

  private static boolean isLong(Coordinate from, Coordinate to) {
    return Math.abs(to.x - from.x) > HALF_TURN && Math.abs(to.x - from.x) != TURN;
  }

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
