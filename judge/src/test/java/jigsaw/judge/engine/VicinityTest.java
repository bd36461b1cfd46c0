package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Vicinity;
import org.junit.jupiter.api.Test;

class VicinityTest {
  @Test
  void itIsNeverSureOfWhatTheExactDistanceDenies() {
    Random random = new Random(1);
    int sure = 0;
    for (int i = 0; i < 100_000; i++) {
      int lat = random.nextInt(-899_000_000, 899_000_000);
      int otherLat = lat + random.nextInt(-90_000, 90_000);
      int otherLon = random.nextInt(-900_000, 900_000) >> random.nextInt(6);
      double exactM = Geo.distanceM(lat, 0, otherLat, otherLon);
      Vicinity vicinity = new Vicinity(lat, 0);

      assertThat(vicinity.isSurelyBetween(exactM, 1e9, otherLat, otherLon)).isFalse();
      assertThat(vicinity.isSurelyBetween(0, exactM, otherLat, otherLon)).isFalse();
      sure += vicinity.isSurelyBetween(0.99 * exactM, 1.01 * exactM, otherLat, otherLon) ? 1 : 0;
    }
    assertThat(sure).isGreaterThan(20_000);
  }
}
