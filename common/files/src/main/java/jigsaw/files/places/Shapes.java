package jigsaw.files.places;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.noding.IntersectionAdder;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentStringUtil;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.overlayng.PrecisionReducer;
import org.locationtech.jts.operation.overlayng.UnaryUnionNG;
import org.locationtech.jts.operation.polygonize.Polygonizer;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;

/** Joins and repairs polygons whose corners are whole units of 10^-7 degrees. */
public final class Shapes {
  public static final GeometryFactory FACTORY = new GeometryFactory();
  static final PrecisionModel WHOLE_UNITS = new PrecisionModel(1);

  /** About 3 cm: enough that rounding a repaired outline's new corners takes no ground away. */
  private static final double MARGIN_E7 = 3;

  /** A repair's cost grows with the square of these. */
  private static final int MAX_REPAIRED_CORNERS = 10_000;

  private static final int MAX_REPAIRED_CROSSINGS = 2000;

  private Shapes() {}

  /** The polygons among these as one valid shape. Parts that do not overlap are left as written. */
  static Geometry union(List<Geometry> parts) {
    List<Geometry> polygons = new ArrayList<>();
    parts.forEach(part -> PolygonExtracter.getPolygons(part, polygons));
    Geometry joined = FACTORY.buildGeometry(polygons);
    return polygons.size() < 2 || joined.isValid()
        ? joined
        : UnaryUnionNG.union(joined, WHOLE_UNITS);
  }

  /**
   * The polygon, or if it is invalid a valid shape that covers every reading of it: all that its
   * outline encloses, less the holes that are sound.
   */
  static Geometry valid(Polygon polygon, Consumer<String> notes) {
    TopologyValidationError flaw = new IsValidOp(polygon).getValidationError();
    if (flaw == null) {
      return polygon;
    }
    Coordinate at = flaw.getCoordinate();
    String fault =
        "%s near longitude %s, latitude %s"
            .formatted(
                flaw.getMessage().toLowerCase(Locale.ROOT),
                Degrees.format(Math.round(at.x)),
                Degrees.format(Math.round(at.y)));
    if (polygon.getNumPoints() > MAX_REPAIRED_CORNERS || crossesItselfTooOften(polygon)) {
      throw new IllegalArgumentException(
          "%s; only a polygon with up to %d corners and %d crossings is repaired, so correct it in a map editor"
              .formatted(fault, MAX_REPAIRED_CORNERS, MAX_REPAIRED_CROSSINGS));
    }
    Geometry ground = enclosedBy(polygon.getExteriorRing());
    for (int i = 0; i < polygon.getNumInteriorRing(); i++) {
      Polygon hole = FACTORY.createPolygon(polygon.getInteriorRingN(i));
      if (hole.isValid()) {
        ground = OverlayNGRobust.overlay(ground, hole, OverlayNG.DIFFERENCE);
      }
    }
    if (ground.isEmpty()) {
      throw new IllegalArgumentException("it encloses no ground");
    }
    notes.accept(fault + "; repaired so that it covers no less ground");
    Geometry withOutline = FACTORY.buildGeometry(List.of(ground, polygon.getExteriorRing()));
    return PrecisionReducer.reducePrecision(withOutline.buffer(MARGIN_E7, 2), WHOLE_UNITS);
  }

  private static boolean crossesItselfTooOften(Polygon polygon) {
    IntersectionAdder crossings =
        new IntersectionAdder(new RobustLineIntersector()) {
          @Override
          public boolean isDone() {
            return numInteriorIntersections > MAX_REPAIRED_CROSSINGS;
          }
        };
    new MCIndexNoder(crossings).computeNodes(SegmentStringUtil.extractNodedSegmentStrings(polygon));
    return crossings.isDone();
  }

  private static Geometry enclosedBy(LinearRing ring) {
    Polygonizer faces = new Polygonizer();
    faces.add(OverlayNGRobust.union(ring));
    Geometry all = faces.getGeometry();
    return all.isEmpty() ? FACTORY.createPolygon() : OverlayNGRobust.union(all);
  }
}
