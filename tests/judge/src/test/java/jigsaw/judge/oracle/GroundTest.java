package jigsaw.judge.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.sample.Field;
import net.sf.geographiclib.Geodesic;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class GroundTest {
  private final Random random = new Random(1);

  @Test
  void distancesMatchGeographicLib() {
    for (int i = 0; i < 2000; i++) {
      double lat = random.nextDouble(-80, 80);
      double lon = random.nextDouble(-180, 180);
      double metres = Math.pow(10, random.nextDouble(0, 6));
      var end = Geodesic.WGS84.Direct(lat, lon, random.nextDouble(360), metres);
      assertThat(Spot.at(lat * 1e7, lon * 1e7).metresTo(Spot.at(end.lat2 * 1e7, end.lon2 * 1e7)))
          .isCloseTo(metres, withinPercentage(0.002));
    }
  }

  @Test
  void containmentMatchesJtsOnEdgesCornersAndHoles() {
    for (Geometry geometry : List.of(Field.frame(0, 0, 8), Field.triangle(0, 0, 8))) {
      OracleShape shape = new OracleShape(geometry);
      for (int east = -1; east <= 9; east++) {
        for (int north = -1; north <= 9; north++) {
          assertThat(shape.holds(Field.lat(north), Field.lon(east)))
              .isEqualTo(geometry.covers(Field.point(east, north)));
        }
      }
    }
  }

  @Test
  void distanceIsToTheNearestPointEvenAcrossTheAntimeridian() {
    assertThat(new OracleShape(Field.frame(0, 0, 100)).metresFrom(Field.lat(50), Field.lon(45)))
        .isCloseTo(20, withinPercentage(0.1));
    Geometry site = new GeometryFactory().createPoint(new Coordinate(1_799_990_000, 0));
    assertThat(new OracleShape(site).metresFrom(0, -1_799_990_000))
        .isCloseTo(222.64, withinPercentage(0.1));
  }

  @Test
  void theTracksShortCutsAgreeWithComparingAllPairs() {
    int breaches = 0;
    for (int walk = 0; walk < 50; walk++) {
      FixSequence track = new FixSequence(1);
      List<Spot> spots = new ArrayList<>();
      double eastM = 0;
      for (int second = 0; second < 100; second++) {
        eastM += random.nextDouble(-1.5, 3);
        Spot spot = Spot.at(Field.lat(0), Field.lon(eastM));
        track.add(second * 1000L, spot);
        spots.add(spot);
        boolean outran =
            IntStream.range(0, second)
                .anyMatch(i -> spots.get(i).metresTo(spot) > spots.size() - 1 - i + 6);
        assertThat(track.outranAny(6)).isEqualTo(outran);
        breaches += outran ? 1 : 0;
      }
    }
    assertThat(breaches).isBetween(100, 4900);
  }

  @Test
  void theyAlsoAgreeOnDenseNoisyTracksNearTheLimit() {
    int breaches = 0;
    for (int walk = 0; walk < 10; walk++) {
      FixSequence track = new FixSequence(20);
      List<Spot> spots = new ArrayList<>();
      double eastM = 0;
      for (int step = 0; step < 1000; step++) {
        eastM += 0.2 * (1 + 0.9 * Math.sin(step / (20.0 + 10 * walk)));
        Spot spot =
            Spot.at(Field.lat(random.nextDouble(2)), Field.lon(eastM + random.nextDouble(2)));
        track.add(step * 10L, spot);
        spots.add(spot);
        boolean outran =
            IntStream.range(0, step)
                .anyMatch(i -> spots.get(i).metresTo(spot) > 0.2 * (spots.size() - 1 - i) + 15);
        assertThat(track.outranAny(15)).isEqualTo(outran);
        breaches += outran ? 1 : 0;
      }
    }
    assertThat(breaches).isBetween(100, 9900);
  }
}
