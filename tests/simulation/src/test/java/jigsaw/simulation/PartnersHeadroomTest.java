package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.Optional;
import jigsaw.regions.mirror.TakeOverRoom;
import jigsaw.schema.image.MachineRoom;
import org.junit.jupiter.api.Test;

/** West is mirrored by east, whose n5 keeps the image of n2. */
class PartnersHeadroomTest {
  private final ThreeRegions regions = new ThreeRegions(1);

  @Test
  void everyNodeOfARegionWarnsForAsLongAsOneKeeperLacksRoom() {
    measure("n2", 2000, 2000);
    assertThat(shortageAt("n1")).isEmpty();

    measure("n5", 1500, 2500);
    assertThat(shortageAt("n1"))
        .isEqualTo("to stand in for n2, n5 needs 3.0 idle cores and has 2.5");
    assertThat(shortageAt("n4")).isEmpty();

    measure("n5", 1000, 3000);
    assertThat(shortageAt("n1")).isEmpty();
  }

  private void measure(String node, int usedMillicores, int spareMillicores) {
    Objects.requireNonNull(regions.processes.get(SimProcess.machineOf(node))).reading =
        Optional.of(
            new TakeOverRoom.Reading(
                MachineRoom.newBuilder().setMillicores(usedMillicores).build(),
                MachineRoom.newBuilder().setMillicores(spareMillicores).build()));
    regions.world.runFor(2000);
  }

  private String shortageAt(String node) {
    return regions.node(node).guard().orElseThrow().status().shortage();
  }
}
