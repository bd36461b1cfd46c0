package jigsaw.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import org.junit.jupiter.api.Test;

/** No change of the roster takes a place, and with it its past, out of a region's answers. */
class RegionsTest {
  private static final List<String> REGIONS = List.of("west", "east", "far");

  @Test
  void aPlaceStaysWithItsRegionWhenAnotherGetsANearerAgent() {
    Mission first = missionOf(agent("w", "west", 0), agent("f", "far", Borderland.FAR_M));
    Mission later = with(first, agent("e", "east", Borderland.EAST_M));

    assertThat(placesOf("west", first)).containsExactly("west", "border", "east");
    assertThat(placesOf("west", later)).containsExactly("west", "border", "east");
    assertThat(placesOf("east", later)).containsExactly("border", "east");
    assertThat(placesOf("far", later)).containsExactly("far");
    assertThat(new Regions(later).heldSinceMs("west", 0, 2)).isLessThanOrEqualTo(Field.START_MS);
  }

  @Test
  void aRegionThatHadNoPlaceOfItsOwnKeepsAll() {
    Mission first =
        missionOf(
            agent("w", "west", 0),
            agent("f", "far", Borderland.FAR_M),
            agent("e-1", "east", 3 * Borderland.FAR_M));
    Mission later = with(first, agent("e-2", "east", Borderland.EAST_M));

    assertThat(placesOf("east", later)).hasSize(4).isEqualTo(placesOf("east", first));
  }

  @Test
  void aRegionsPlacesOnlyGrowAsAgentsJoinAndMove() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Mission mission = missionOf(agent("a0", "west", random.nextInt(30_000)));
      for (int step = 1; step < 8; step++) {
        String region = REGIONS.get(random.nextInt(REGIONS.size()));
        List<AgentSpec> rows = new ArrayList<>(mission.agents());
        int moved = random.nextInt(2 * rows.size());
        if (moved < rows.size()) {
          rows.set(moved, rows.get(moved).withGroups(region + "-squad", region));
        } else {
          rows.add(agent("a" + step, region, random.nextInt(30_000)));
        }
        Mission before = mission;
        mission =
            Amendment.ifAny(before, before.withAgents(rows), Field.START_MS + step * 10_000L)
                .map(Amendment::mission)
                .orElse(before);
        for (String one : REGIONS) {
          assertThat(placesOf(one, mission))
              .as("%s at step %d of seed %d", one, step, seed)
              .containsAll(placesOf(one, before));
          List<String> had = placesOf(one, before);
          List<PlaceSpec> places = mission.rules().getFirst().places();
          for (int place = 0; place < places.size(); place++) {
            String name = places.get(place).name();
            if (placesOf(one, mission).contains(name) && !had.contains(name)) {
              assertThat(new Regions(mission).heldSinceMs(one, 0, place))
                  .as("%s is new to %s at step %d of seed %d", name, one, step, seed)
                  .isGreaterThanOrEqualTo(Field.START_MS + step * 10_000L);
            }
          }
        }
      }
    }
  }

  private static AgentSpec agent(String name, String region, double eastM) {
    return Field.agent(name, eastM).withGroups(region + "-squad", region).withKey(name);
  }

  private static Mission missionOf(AgentSpec... agents) {
    return Borderland.mission().withAgents(List.of(agents));
  }

  private static Mission with(Mission mission, AgentSpec added) {
    List<AgentSpec> rows = new ArrayList<>(mission.agents());
    rows.add(added);
    return Amendment.apply(mission, mission.withAgents(rows), Field.START_MS + 10_000).mission();
  }

  private static List<String> placesOf(String region, Mission mission) {
    Regions regions = new Regions(mission);
    List<PlaceSpec> places = mission.rules().getFirst().places();
    return IntStream.range(0, places.size())
        .filter(place -> regions.holds(region, 0, place))
        .mapToObj(place -> places.get(place).name())
        .toList();
  }
}
