package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.region.Ground;
import jigsaw.core.region.Secession;
import jigsaw.mission.atlas.Atlas;
import jigsaw.mission.atlas.Descent;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class RegionalReadingTest {
  private final Atlas before = new Atlas(List.of(region("north"), region("far")), Ground.NONE);
  private final Atlas after =
      before.knowing(
          new Atlas(
              List.of(
                  new Atlas.Region(
                      "south",
                      region("south").nodes(),
                      2,
                      "",
                      0,
                      "south",
                      0,
                      new Descent(
                          new Secession("north", List.of("south"), List.of(), List.of(), List.of()),
                          false,
                          1,
                          1))),
              Ground.NONE));

  @Test
  void onlyANodeThatLacksItsOwnRegionsSplitIsPassedOver() {
    assertThat(Stream.of("north-1", "far-1"))
        .filteredOn(node -> RegionalReading.hasMissedASplit(node, before, after))
        .containsExactly("north-1");
    assertThat(RegionalReading.hasMissedASplit("north-1", Atlas.NONE, after)).isTrue();
    assertThat(RegionalReading.hasMissedASplit("north-1", after, after)).isFalse();
    assertThat(RegionalReading.hasMissedASplit("north-1", after, before)).isFalse();
  }

  private static Atlas.Region region(String name) {
    return new Atlas.Region(
        name, List.of(new Placement.Node(name + "-1", "s", name, 1, 2, 3)), 1, "", 0, name);
  }
}
