package jigsaw.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

class ErasureTest {
  private static final int AGENTS = 4;
  private static final long LAST_SEQ = 600;
  private static final RangeSet WHOLE = RangeSet.of(1, LAST_SEQ);

  @Test
  void anErasedAgentStaysGoneAndMayBeStoredAgain() {
    StoreRig rig = filled(1);
    erase(rig, Set.of(1));
    assertThat(rig.verified(1)).isEqualTo(new RangeSet());
    rig.machine.restart();
    rig.world.runFor(2 * StoreRig.SCRUB_MS);
    assertThat(rig.store().heldEvents(1)).isEqualTo(new RangeSet());

    rig.fill(AGENTS, 1, LAST_SEQ);
    for (int agent = 0; agent < AGENTS; agent++) {
      assertThat(rig.verified(agent)).isEqualTo(WHOLE);
    }
    assertThat(rig.reportedLost).isEmpty();
  }

  @Test
  void segmentsThatAreMostlyErasedGoAndPowerLossCostsNobodyElseAnything() {
    Set<Integer> erased = Set.of(1, 2, 3);
    for (int operation = 1; ; operation += 5) {
      StoreRig rig = filled(operation);
      int segments = rig.files("segment").size();
      boolean[] done = {false};
      rig.machine.disk().crashAtOperation(operation);
      rig.store().expiry().erase(erased, () -> done[0] = true);
      assertThat(rig.world.runUntil(() -> done[0] || !rig.machine.up(), 10_000)).isTrue();
      if (done[0]) {
        assertThat(operation).isGreaterThan(20);
        assertThat(rig.files("segment").size()).isLessThanOrEqualTo(segments / 2);
        return;
      }
      rig.machine.restart();
      assertThat(rig.verified(0)).isEqualTo(WHOLE);
      erase(rig, erased);
      assertThat(erased).allMatch(agent -> rig.store().heldEvents(agent).isEmpty());
      assertThat(rig.verified(0)).isEqualTo(WHOLE);
    }
  }

  @Test
  void anAgentWhoseOnlyBlockIsDamagedStillHasSomethingToErase() {
    StoreRig rig = new StoreRig(1, 4096);
    rig.fill(1, 1, 1);
    rig.machine.restart();
    rig.machine.disk().flipBit(StoreRig.FOLDER, rig.files("segment").getFirst(), 30);
    assertThat(rig.verified(0)).isEqualTo(new RangeSet());
    assertThat(rig.store().expiry().hasAnythingOf(0)).isTrue();

    erase(rig, Set.of(0));
    assertThat(rig.store().expiry().hasAnythingOf(0)).isFalse();
    rig.machine.restart();
    assertThat(rig.store().heldEvents(0)).isEqualTo(new RangeSet());
  }

  private static StoreRig filled(long seed) {
    StoreRig rig = new StoreRig(seed, 4096);
    rig.fill(AGENTS, 1, LAST_SEQ);
    return rig;
  }

  private static void erase(StoreRig rig, Set<Integer> agents) {
    boolean[] done = {false};
    rig.store().expiry().erase(agents, () -> done[0] = true);
    assertThat(rig.world.runUntil(() -> done[0], 10_000)).isTrue();
  }
}
