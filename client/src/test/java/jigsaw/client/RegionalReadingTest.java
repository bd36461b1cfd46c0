package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.core.region.SplitTerritory;
import jigsaw.core.scope.Territory;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class RegionalReadingTest {
  private final RegionMap before =
      new RegionMap(List.of(region("north"), region("far")), Territory.NONE);
  private final RegionMap after =
      before.knowing(
          new RegionMap(
              List.of(
                  new RegionMap.Region(
                      "south",
                      region("south").nodes(),
                      2,
                      "",
                      0,
                      "south",
                      0,
                      new SplitRecord(
                          new SplitTerritory(
                              "north", List.of("south"), List.of(), List.of(), List.of()),
                          false,
                          1,
                          1))),
              Territory.NONE));

  @Test
  void onlyANodeThatLacksItsOwnRegionsSplitIsPassedOver() {
    assertThat(Stream.of("north-1", "far-1"))
        .filteredOn(node -> RegionalReading.hasMissedASplit(node, before, after))
        .containsExactly("north-1");
    assertThat(RegionalReading.hasMissedASplit("north-1", RegionMap.NONE, after)).isTrue();
    assertThat(RegionalReading.hasMissedASplit("north-1", after, after)).isFalse();
    assertThat(RegionalReading.hasMissedASplit("north-1", after, before)).isFalse();
  }

  private static RegionMap.Region region(String name) {
    return new RegionMap.Region(
        name, List.of(new Placement.Node(name + "-1", "s", name, 1, 2, 3)), 1, "", 0, name);
  }
}
