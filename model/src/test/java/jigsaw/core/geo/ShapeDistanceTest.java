package jigsaw.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/** The search that passes over edges, against measuring to each. */
class ShapeDistanceTest {
  private static final GeometryFactory SHAPES = new GeometryFactory();
  private static final int CORNERS = 200;

  @Test
  void aDetailedOutlineIsAsFarAsItsNearestEdge() {
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      double lat = random.nextDouble(-80, 80) * Geo.DEGREE;
      double size = Geo.DEGREE / (1 << random.nextInt(10));
      Coordinate[] ring = new Coordinate[CORNERS + 1];
      for (int i = 0; i < CORNERS; i++) {
        double radius = size * random.nextDouble(0.5, 1);
        double angle = 2 * Math.PI * i / CORNERS;
        ring[i] = new Coordinate(radius * Math.cos(angle), lat + radius * Math.sin(angle));
      }
      ring[CORNERS] = ring[0];
      int fromLat = (int) (lat + size * random.nextDouble(-8, 8));
      int fromLon = (int) (size * random.nextDouble(1.1, 8));
      double nearestM = Double.MAX_VALUE;
      for (int i = 0; i < CORNERS; i++) {
        Shape edge = new Shape(SHAPES.createLineString(Arrays.copyOfRange(ring, i, i + 2)));
        nearestM = Math.min(nearestM, edge.distanceM(fromLat, fromLon));
      }

      Shape shape = new Shape(SHAPES.createPolygon(ring));
      assertThat(shape.distanceM(fromLat, fromLon)).as("round %d", round).isEqualTo(nearestM);
      assertThat(shape.mostDistanceM(fromLat, fromLon)).isGreaterThanOrEqualTo(nearestM);
    }
  }
}
