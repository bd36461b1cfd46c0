package jigsaw.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;

class MissionPatchTest {
  private static final Mission HELD = fleetOf(1000);

  @Test
  void anEditOfALargeFleetTravelsAlone() {
    List<AgentSpec> agents = new ArrayList<>(HELD.agents());
    agents.remove(500);
    agents.set(7, agents.get(7).withGroups("other", "r"));
    RuleSpec radio =
        HELD.rules().get(1).withDefaultLimit(70).withEachPlace(zone -> zone.withLimit(70));
    Mission files =
        HELD.withAgents(agents).withRules(List.of(HELD.rules().get(0), radio, HELD.rules().get(2)));

    MissionPatch patch = MissionPatch.between(HELD, files, Set.of(), 100).getFirst();

    assertThat(patch.items())
        .containsExactly(
            MissionItem.ofRule("radio"), MissionItem.ofAgent("d7"), MissionItem.ofAgent("d500"));
    assertThat(patch.values().agents()).hasSize(2);
    assertThat(patch.applyTo(HELD)).isEqualTo(files);
  }

  @Test
  void anEditOfAStateTravelsSoThatTheOrderCanRefuseIt() {
    Mission stored = HELD.withStored(agent -> agent == 7);
    assertThat(
            MissionPatch.between(stored, HELD, Set.of(), 100)
                .getFirst()
                .applyTo(stored)
                .isStored(7))
        .isFalse();
    assertThat(
            MissionPatch.between(HELD, stored, Set.of(), 100).getFirst().applyTo(HELD).isStored(7))
        .isTrue();
  }

  @Test
  void aLargeEditGoesInPagesThatAddUpToIt() {
    Mission files = fleetOf(1250).withRules(HELD.rules().subList(0, 2));
    List<MissionPatch> pages = MissionPatch.between(HELD, files, Set.of(), 100);

    assertThat(pages).extracting(page -> page.items().size()).containsExactly(100, 100, 53);
    Mission mission = HELD;
    for (MissionPatch page : pages) {
      mission = page.applyTo(mission);
    }
    assertThat(mission).isEqualTo(files);
  }

  /** A page of only other regions' items would be refused, after the first had been applied. */
  @Test
  void oneRegionsFilesSendNothingOfWhatTheyLeaveToOthers() {
    MissionSplit split = new MissionSplit(Borderland.mission(), Borderland.REGIONS, 1000);
    Mission whole = MissionParts.join(Borderland.REGIONS.stream().map(split::slice).toList());
    Mission own = MissionParts.join(List.of(split.slice("west")));
    List<AgentSpec> rows = new ArrayList<>(own.agents());
    rows.add(Borderland.agent("w-new", "west", 0, 300));
    rows.add(whole.agents().getLast());
    Mission files = own.withAgents(rows);

    Mission held = MissionParts.concernedBy(files, Set.of(), split.slice("west"), () -> whole);

    assertThat(MissionPatch.between(StatedMission.latest(held), files, Set.of(), 3))
        .extracting(MissionPatch::items)
        .containsExactly(List.of(MissionItem.ofAgent("w-new")));
  }

  private static Mission fleetOf(int agents) {
    return Field.mission(
        IntStream.range(0, agents)
            .mapToObj(agent -> Field.agent("d" + agent, agent))
            .toArray(AgentSpec[]::new));
  }
}
