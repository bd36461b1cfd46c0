package jigsaw.operator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Span;
import org.junit.jupiter.api.Test;

class NamedHomesTest {
  @Test
  void aPlaceThatHasMovedKeepsItsEarlierHomeForItsPast() {
    Mission east = new MissionSplit(Borderland.mission(), Borderland.REGIONS).slice("east");
    long movedMs = east.startsMs() + east.windowMs();
    PlaceSpec gate = Borderland.place("gate", Borderland.BORDER_M, 0);
    List<PlaceSpec> both =
        List.of(
            gate.inRegion("east").during(new Span(0, movedMs, Mission.NO_END)),
            gate.inRegion("west").during(new Span(0, 0, movedMs)));

    NamedHomes homes =
        new NamedHomes(east.withRules(List.of(east.rules().getFirst().withPlaces(both))));

    assertThat(homes.ofPlace("gate")).containsExactlyInAnyOrder("west", "east");
    assertThat(homes.of("jigsaw", "gate")).isEqualTo("east");
    assertThat(homes.owns("jigsaw", "gate", 0, movedMs)).isFalse();
    assertThat(homes.owns("jigsaw", "gate", movedMs, movedMs + 1)).isTrue();
  }
}
