package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jigsaw.mission.control.NodeChanges;
import jigsaw.mission.control.Restores;
import jigsaw.server.RevocationGuard;
import jigsaw.server.mirror.Partners;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** East runs west's stand-ins, and its own nodes come and go. */
class StandInHostsTest {
  private final ThreeRegions regions = new ThreeRegions(Long.getLong("seed", 1));

  @Test
  void aHostIsNotDrainedUntilItsStandInIs() {
    takeWestOver();
    regions.order("east", NodeChanges.add(ThreeRegions.at(10)));
    assertThatThrownBy(() -> regions.order("east", NodeChanges.drain("n4")))
        .hasMessageContaining("n1@n4");

    regions.order("west", NodeChanges.add(ThreeRegions.at(11)));
    regions.boot("n11", "west", regions.configuration("west").placement());
    regions.order("west", NodeChanges.drain("n1@n4"));
    regions.await(
        "the moves", 60_000, () -> !NodeChanges.hasPlannedMoves(regions.configuration("west")));
    regions.order("west", NodeChanges.revoke("n1@n4"));
    regions.world.runFor(3000);

    assertThat(regions.order(regions.node("n5"), NodeChanges.drain("n4")).changes())
        .contains("- node n4");
  }

  @Test
  void aHostThatWasDrainedBeforeTheTakeOverIsNotRevokedAsIfItHeldNothing() {
    takeWestOver();
    RevocationGuard guard = regions.await(regions.node("n5").revocations().ask("n4"));

    assertThatThrownBy(() -> regions.order("east", guard.revocation(false)))
        .hasMessageContaining("n1@n4");
  }

  @Test
  void aStandInIsRevokedWithItsHost() {
    takeWestOver();

    regions.order("east", NodeChanges.revoke("n4"));
    regions.world.runFor(5000);

    assertThat(Partners.inService(regions.entryOf("west")))
        .map(Placement.Node::name)
        .containsExactly("n2@n5", "n3@n6");
  }

  private void takeWestOver() {
    regions.burn("n1", "n2", "n3");
    regions.takeOver("west", regions.node("n4"));
    regions.order("west", Restores.resume());
  }
}
