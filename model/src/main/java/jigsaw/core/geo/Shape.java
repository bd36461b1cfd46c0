package jigsaw.core.geo;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** The ground that a place covers, boundary included. Immutable and thread-safe. */
public final class Shape {
  private final Geometry geometry;
  private final Box box;
  private final List<Edges> edges;

  /** Null when the shape is its own box. */
  private final @Nullable Raster raster;

  public Shape(Geometry geometry) {
    this.geometry = geometry;
    Envelope bounds = geometry.getEnvelopeInternal();
    box = new Box(bounds.getMinY(), bounds.getMaxY(), bounds.getMinX(), bounds.getMaxX());
    boolean isBox = geometry.isRectangle() || geometry.getNumPoints() == 1;

    List<Coordinate[]> outlines = new ArrayList<>();
    if (geometry.getDimension() == 0) {
      for (Coordinate point : geometry.getCoordinates()) {
        outlines.add(new Coordinate[] {point, point});
      }
    }
    for (Object ring : LinearComponentExtracter.getLines(geometry)) {
      outlines.add(((LineString) ring).getCoordinates());
    }
    edges = outlines.stream().map(outline -> new Edges(outline, 0, outline.length - 1)).toList();
    raster = isBox ? null : new Raster(geometry, outlines, box);
  }

  public Box box() {
    return box;
  }

  boolean fillsBox() {
    return raster == null;
  }

  /** One of its points. */
  Coordinate corner() {
    return geometry.getCoordinate();
  }

  public boolean contains(int latE7, int lonE7) {
    return covers(latE7, lonE7) || (Math.abs(lonE7) == Geo.FULL_TURN / 2 && covers(latE7, -lonE7));
  }

  /** The distance to the nearest point; 0 inside. */
  public double distanceM(int latE7, int lonE7) {
    return contains(latE7, lonE7) ? 0 : edgeDistanceM(latE7, lonE7);
  }

  /** The distance to the nearest point of its outlines, from inside too. */
  public double edgeDistanceM(int latE7, int lonE7) {
    double nearestM = Double.MAX_VALUE;
    for (Edges outline : edges) {
      nearestM = outline.nearestM(latE7, lonE7, nearestM);
    }
    return nearestM;
  }

  /** The distance to one of its points, so at least {@link #distanceM}. */
  public double mostDistanceM(int latE7, int lonE7) {
    return edges.isEmpty() ? Double.MAX_VALUE : edges.getFirst().middleM(latE7, lonE7);
  }

  /** The ground within the given distances of both shapes, rounded outwards; null if none. */
  public @Nullable Shape overlap(double ownMarginM, Shape other, double otherMarginM) {
    if (!box.grown(ownMarginM + otherMarginM + 1).intersects(other.box)) {
      return null;
    }
    Geometry common =
        OverlayNGRobust.overlay(
            grown(ownMarginM), other.grown(otherMarginM), OverlayNG.INTERSECTION);
    Geometry ground = common.getFactory().buildGeometry(PolygonExtracter.getPolygons(common));
    return ground.isEmpty() ? null : new Shape(ground);
  }

  private Geometry grown(double marginM) {
    double outwardM = marginM * 1.002 + 1;
    Box bounds = box.grown(outwardM);
    double eastM = Math.max(Geo.eastM(Math.max(-bounds.south(), bounds.north())), 1e-9);
    double northM = Geo.northM(Math.max(0, Math.max(bounds.south(), -bounds.north())));
    Geometry flat = AffineTransformation.scaleInstance(eastM, northM).transform(geometry);
    Geometry result =
        AffineTransformation.scaleInstance(1 / eastM, 1 / northM)
            .transform(flat.buffer(outwardM, 16));
    if (bounds.west() > -Geo.FULL_TURN / 2 && bounds.east() < Geo.FULL_TURN / 2) {
      return result;
    }
    return OverlayNGRobust.union(
        List.of(
            result,
            AffineTransformation.translationInstance(Geo.FULL_TURN, 0).transform(result),
            AffineTransformation.translationInstance(-Geo.FULL_TURN, 0).transform(result)));
  }

  private boolean covers(double lat, double lon) {
    return lat >= box.south()
        && lat <= box.north()
        && lon >= box.west()
        && lon <= box.east()
        && (raster == null || raster.covers(lat, lon));
  }
}
