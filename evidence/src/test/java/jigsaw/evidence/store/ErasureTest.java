package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import jigsaw.core.log.RangeSet;
import jigsaw.host.DiskFile;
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

  @Test
  void eachErasedAgentsShareOfMixedSegmentsIsFreed() {
    StoreRig rig = filled(1);
    rig.machine.restart();
    long whole = segmentBytes(rig);

    erase(rig, Set.of(1));
    rig.world.runFor(2000);
    assertThat(segmentBytes(rig)).isLessThan(whole * 85 / 100);
    erase(rig, Set.of(3));
    rig.world.runFor(2000);
    assertThat(segmentBytes(rig)).isLessThan(whole * 60 / 100);

    for (int start = 0; start < 2; start++) {
      assertThat(rig.verified(0)).isEqualTo(WHOLE);
      assertThat(rig.verified(2)).isEqualTo(WHOLE);
      rig.machine.restart();
      rig.world.runFor(10 * StoreRig.SCRUB_MS);
    }
    assertThat(rig.reportedLost).isEmpty();
  }

  @Test
  void trimmingThatPowerLossCutsShortLosesNothingAndGoesOnAfterTheStart() {
    for (int operation = 1; ; operation++) {
      StoreRig rig = filled(operation);
      rig.machine.restart();
      long whole = segmentBytes(rig);
      erase(rig, Set.of(1));
      rig.machine.disk().crashAtOperation(operation);
      if (!rig.world.runUntil(() -> !rig.machine.up(), 2000)) {
        assertThat(operation).isGreaterThan(10);
        return;
      }
      rig.machine.restart();
      rig.world.runFor(StoreRig.SCRUB_MS);
      assertThat(segmentBytes(rig)).isLessThan(whole * 85 / 100);
      assertThat(List.of(0, 2, 3)).allMatch(agent -> rig.verified(agent).equals(WHOLE));
    }
  }

  @Test
  void aBadBitAnywhereInATrimmedSegmentIsReportedOrHarmless() {
    for (int fromEnd : List.of(2, 6, 14, 40, 500, Integer.MAX_VALUE)) {
      StoreRig rig = filled(1);
      erase(rig, Set.of(1));
      rig.world.runFor(2000);
      String first = rig.files("segment").getFirst();
      long offset = Math.max(0, sizeOf(rig, first) - fromEnd);
      rig.machine.disk().flipBit(StoreRig.FOLDER, first, offset);
      rig.machine.restart();

      for (int agent : List.of(0, 2, 3)) {
        RangeSet readable = rig.verified(agent);
        rig.world.runFor(10);
        assertThat(WHOLE.minus(readable)).isEqualTo(rig.lost(agent));
        assertThat(offset > 0 || readable.equals(WHOLE)).isTrue();
      }
    }
  }

  private static long segmentBytes(StoreRig rig) {
    return rig.files("segment").stream().mapToLong(name -> sizeOf(rig, name)).sum();
  }

  private static long sizeOf(StoreRig rig, String name) {
    try (DiskFile file = rig.disk().open(name)) {
      return file.size();
    }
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
