package jigsaw.rules.separation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedMovementsTest {
  private static final int AGENTS = 60;
  private static final long FIRST_SECOND = 1000;
  private static final long HALF_TURN_E7 = 1_800_000_000;
  private static final Mission MISSION =
      new Mission(
              "m",
              1,
              1000 * FIRST_SECOND,
              2000 * FIRST_SECOND,
              2000,
              30,
              IntStream.range(0, AGENTS).mapToObj(PackedMovementsTest::row).toList(),
              List.of(),
              List.of())
          .withTolerance(new Tolerance(250, 5, 3000));

  @ParameterizedTest
  @CsvSource({
    "0, 0, 20000, 20000, 30",
    "600000000, 1800000000, 20000, 40000, 30",
    "-899980000, 0, 20000, 1800000000, 30",
    "899000000, 0, 100000, 20000000, 300",
    "800000000, 100000000, 8000000, 30000000, 50000"
  })
  void itFindsTheSameNeighboursAsComparingAll(
      int latE7, long lonE7, int northE7, long eastE7, double metres) {
    Random random = new Random(latE7);
    PackedMovements sightings = new PackedMovements();
    NavigableMap<Long, HeldMovement> all = new TreeMap<>();
    int neighbours = 0;
    for (int turn = 0; turn < 2000; turn++) {
      long lon = lonE7 + random.nextLong(-eastE7, eastE7);
      HeldMovement one =
          sighting(
              random,
              latE7 + random.nextInt(-northE7, northE7),
              (int) (Math.floorMod(lon + HALF_TURN_E7, 2 * HALF_TURN_E7) - HALF_TURN_E7));
      sightings.put(one);
      all.put(one.fact.key(), one);
      if (turn % 100 == 0) {
        sightings.removeIf(other -> other.agent % 3 == one.agent % 3);
        all.values().removeIf(other -> other.agent % 3 == one.agent % 3);
      }

      List<HeldMovement> found = new ArrayList<>();
      sightings.forEachWithin(metres, one, one.fromMs - 1, one.untilMs, found::add);

      assertThat(found)
          .isEqualTo(
              all.values().stream()
                  .filter(other -> other.overlaps(one.fromMs - 1, one.untilMs))
                  .filter(other -> one.comesWithin(metres, other))
                  .toList());
      assertThat(sightings.get(one.fact.key())).isSameAs(all.get(one.fact.key()));
      neighbours += found.size();
    }
    assertThat(neighbours).isGreaterThan(1000);
  }

  private static HeldMovement sighting(Random random, int latE7, int lonE7) {
    long second = FIRST_SECOND + random.nextInt(4);
    long atMs = 1000 * second;
    Leg leg = new Leg(1, atMs, atMs, atMs + 1, latE7, lonE7, Double.NaN, 0, Leg.Proof.SURE, false);
    Movement movement =
        new Movement(
            0,
            0,
            random.nextInt(AGENTS),
            second,
            0,
            null,
            List.of(),
            Movement.NO_STEPS,
            Movement.NO_STEPS,
            List.of(leg));
    return new HeldMovement(movement, MISSION, List.of());
  }

  private static AgentSpec row(int agent) {
    return new AgentSpec(
        "a" + agent,
        "squad",
        "north",
        null,
        1 + agent % 20,
        List.of(),
        0,
        AgentSpec.UNLIMITED,
        AgentSpec.NO_AREA,
        "");
  }
}
