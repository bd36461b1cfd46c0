package jigsaw.files.places;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.geo.Geo;
import jigsaw.files.text.Degrees;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.util.AffineTransformation;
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

  /** A hole may stray this little over its outline. Beyond that it may be an outline itself. */
  private static final double HOLE_SHARE_INSIDE = 0.99;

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

  /** The shape with all the ground within this distance of it. */
  static Geometry widened(Geometry shape, double byM) {
    if (byM == 0) {
      return shape;
    }
    Envelope extent = shape.getEnvelopeInternal();
    double latE7 = Math.max(Math.abs(extent.getMinY()), Math.abs(extent.getMaxY()));
    double squeeze = Geo.eastM(latE7) / Geo.northM(0);
    Geometry squeezed = AffineTransformation.scaleInstance(squeeze, 1).transform(shape);
    Geometry wider =
        PrecisionReducer.reducePrecision(
            AffineTransformation.scaleInstance(1 / squeeze, 1)
                .transform(squeezed.buffer(byM / Geo.northM(0) + MARGIN_E7)),
            WHOLE_UNITS);
    return Antimeridian.isCrossedBy(wider) ? Antimeridian.cut(wider) : wider;
  }

  /** The polygon, or if it is invalid a valid shape that covers every reading of it. */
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
    Geometry ground = groundOf(polygon);
    if (ground.isEmpty()) {
      throw new IllegalArgumentException("it encloses no ground");
    }
    notes.accept(fault + "; repaired so that it covers no less ground");
    Geometry withOutline = FACTORY.buildGeometry(List.of(ground, polygon.getExteriorRing()));
    return PrecisionReducer.reducePrecision(withOutline.buffer(MARGIN_E7, 2), WHOLE_UNITS);
  }

  /**
   * Writers put further outlines and islands among the holes. So ground is what the outline
   * encloses outside its holes, what an odd number of rings enclose, and all within a ring that is
   * no hole.
   */
  private static Geometry groundOf(Polygon polygon) {
    Geometry outline = enclosedBy(polygon.getExteriorRing());
    Geometry outsideHoles = outline;
    Geometry withinOdd = outline;
    List<Geometry> readings = new ArrayList<>();
    Set<Geometry> seen = new HashSet<>();
    for (int i = 0; i < polygon.getNumInteriorRing(); i++) {
      LinearRing ring = polygon.getInteriorRingN(i);
      Polygon within = FACTORY.createPolygon(ring);
      if (!within.isValid() || liesAcross(within, outline)) {
        readings.add(enclosedBy(ring));
      } else if (seen.add(within.norm())) {
        outsideHoles = OverlayNGRobust.overlay(outsideHoles, within, OverlayNG.DIFFERENCE);
        withinOdd = OverlayNGRobust.overlay(withinOdd, within, OverlayNG.SYMDIFFERENCE);
      }
    }
    readings.addAll(List.of(outsideHoles, withinOdd));
    return OverlayNGRobust.union(readings);
  }

  private static boolean liesAcross(Polygon ring, Geometry outline) {
    double inside = OverlayNGRobust.overlay(ring, outline, OverlayNG.INTERSECTION).getArea();
    return inside > 0 && inside < HOLE_SHARE_INSIDE * ring.getArea();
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
