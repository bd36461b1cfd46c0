package jigsaw.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Span;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;

/** The remembered box and the grid, against asking every place about every fix. */
class LocatorTest {
  private static final int STEPS = 1500;

  @Test
  void theyFindWhatAskingEveryPlaceFinds() {
    int screened = 0;
    int seeds = Integer.getInteger("seeds", 150) / 3;
    for (int seed = 0; seed < seeds; seed++) {
      screened += walk(new Random(seed));
    }
    assertThat(screened).isBetween(seeds * STEPS / 4, seeds * STEPS * 95 / 100);
  }

  /** Returns how many fixes needed no closer look. */
  private static int walk(Random random) {
    int north = (int) (List.of(0, -54, -130, 25, 31).get(random.nextInt(5)) * Geo.DEGREE);
    List<PlaceSpec> specs = places(random, north);
    Places places = new Places(specs);
    Locator locator = new Locator(places);
    double strideM = List.of(0.5, 4.0, 30.0).get(random.nextInt(3));
    double heading = 0;
    double eastM = 0;
    double northM = 0;
    int screened = 0;
    for (int step = 0; step < STEPS; step++) {
      heading += random.nextGaussian() / 4;
      eastM = Math.clamp(eastM + strideM * Math.cos(heading), -500, 500);
      northM = Math.clamp(northM + strideM * Math.sin(heading), -500, 500);
      long timeMs = random.nextInt(50) == 0 ? random.nextInt(STEPS) : step;
      Event fix = Event.position(timeMs, Field.lat(northM) + north, Field.lon(eastM));
      double marginM = random.nextInt(20) == 0 ? random.nextDouble(80) : 5;
      int[] holding = within(0, fix, specs, places);
      int[] near = within(marginM, fix, specs, places);

      int[] known = locator.holdingAll(fix, marginM);
      if (known != null) {
        screened++;
        assertThat(known).containsExactly(holding).containsExactly(near);
      }
      assertThat(locator.holding(fix)).containsExactly(holding);
      assertThat(places.near(fix, marginM)).containsExactly(near);
    }
    return screened;
  }

  private static int[] within(double rangeM, Event fix, List<PlaceSpec> specs, Places places) {
    return IntStream.range(0, specs.size())
        .filter(place -> fix.timeMs() < specs.get(place).span().toMs())
        .filter(place -> places.shape(place).distanceM(fix.latE7(), fix.lonE7()) <= rangeM)
        .toArray();
  }

  private static List<PlaceSpec> places(Random random, int north) {
    List<PlaceSpec> specs = new ArrayList<>();
    for (int left = 1 + random.nextInt(12); left > 0; left--) {
      double sideM = random.nextDouble(10, 600);
      double westM = random.nextDouble(-500, 300);
      double southM = random.nextDouble(-500, 300);
      Geometry shape =
          switch (random.nextInt(4)) {
            case 0 -> Field.square(westM, southM, sideM);
            case 1 -> Field.frame(westM, southM, sideM);
            case 2 -> Field.triangle(westM, southM, sideM);
            default -> Field.point(westM, southM);
          };
      specs.add(
          new PlaceSpec(
              "p" + left,
              AffineTransformation.translationInstance(0, north).transform(shape),
              1,
              random.nextInt(4) == 0 ? new Span(0, 0, random.nextInt(STEPS)) : Span.ALWAYS));
    }
    return specs;
  }
}
