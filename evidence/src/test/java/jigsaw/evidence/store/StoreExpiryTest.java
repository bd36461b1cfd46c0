package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

class StoreExpiryTest {
  private static final int AGENTS = 3;
  private static final long LAST_SEQ = 2000;
  private static final long BASE_SEQ = 1800;
  private static final RangeSet KEPT = RangeSet.of(301, 320);

  @Test
  void spaceIsFreedAndWhatIsKeptOutlivesItsSegment() {
    StoreRig rig = filled(1);
    int before = rig.files("segment").size();

    expire(rig, () -> {});
    rig.world.runFor(2000);
    rig.store().append(Logs.otherAccount(0, 1, 10));
    rig.sync();
    rig.machine.restart();
    rig.world.runFor(2 * StoreRig.SCRUB_MS);

    assertThat(rig.files("segment").size()).isLessThanOrEqualTo(before / 4);
    assertThat(rig.store().read(0, 1, 10)).isNull();
    assertNothingElseIsLost(rig);
  }

  @Test
  void powerLossAtAnyStepLosesOnlyWhatHasExpired() {
    for (int operation = 1; ; operation += 3) {
      StoreRig rig = filled(operation);
      boolean[] done = {false};
      rig.machine.disk().crashAtOperation(operation);
      expire(rig, () -> done[0] = true);
      assertThat(rig.world.runUntil(() -> done[0] || !rig.machine.up(), 10_000)).isTrue();
      if (done[0]) {
        assertThat(operation).isGreaterThan(20);
        return;
      }
      rig.machine.restart();
      assertNothingElseIsLost(rig);
    }
  }

  @Test
  void aDamagedHeaderHoldsBackNoOtherSegmentsAge() {
    for (int damaged = 0; damaged < 8; damaged++) {
      StoreRig rig = new StoreRig(damaged, 4096);
      rig.fill(AGENTS, 1, 600);
      List<String> segments = rig.files("segment");
      rig.machine.disk().flipBit(StoreRig.FOLDER, segments.get(damaged % segments.size()), 5);
      rig.world.runFor(2000);
      agedGeneration(rig);
      rig.world.runFor(2000);

      assertThat(agedGeneration(rig)).isEqualTo(segments.size());
    }
  }

  @Test
  void theSegmentsOfADamagedIndexGoOnceTheyAreStale() {
    StoreRig rig = filled(1);
    String index = rig.files("index").getFirst();
    String segment = rig.files("segment").getFirst();
    rig.disk().replace(index, new byte[100]);
    rig.machine.restart();

    rig.store().expiry().reclaim(0, () -> {});
    rig.world.runFor(2000);
    assertThat(rig.files("segment")).contains(segment);

    rig.store().expiry().reclaim(rig.world.wallMs(), () -> {});
    rig.world.runFor(2000);
    assertThat(rig.files("segment")).isNotEmpty().doesNotContain(segment);
    assertThat(rig.verified(0).contains(LAST_SEQ)).isTrue();
  }

  /** The last one that is a second old. */
  private static long agedGeneration(StoreRig rig) {
    long[] found = {-1};
    rig.store().expiry().findGenerationBefore(rig.world.wallMs() - 1000, last -> found[0] = last);
    assertThat(rig.world.runUntil(() -> found[0] >= 0, 1000)).isTrue();
    return found[0];
  }

  private static StoreRig filled(long seed) {
    StoreRig rig = new StoreRig(seed, 4096);
    rig.fill(AGENTS, 1, LAST_SEQ);
    return rig;
  }

  private static void expire(StoreRig rig, Runnable done) {
    List<LogBase> bases =
        IntStream.range(0, AGENTS)
            .mapToObj(
                agent ->
                    new LogBase(
                        Logs.marker(agent, 9, BASE_SEQ),
                        0,
                        List.of(Logs.event(agent, BASE_SEQ)),
                        KEPT,
                        new RangeSet()))
            .toList();
    Expiry expiry = rig.store().expiry();
    expiry.adopt(bases, () -> expiry.reclaim(0, done));
  }

  private static void assertNothingElseIsLost(StoreRig rig) {
    for (int agent = 0; agent < AGENTS; agent++) {
      RangeSet expired = rig.store().expiry().events(agent);
      assertThat(expired).isIn(new RangeSet(), RangeSet.of(1, BASE_SEQ).minus(KEPT));
      assertThat(rig.store().heldEvents(agent)).isEqualTo(RangeSet.of(1, LAST_SEQ));
      for (long seq = expired.nextAbsent(1); seq <= LAST_SEQ; seq = expired.nextAbsent(seq)) {
        EventBatch batch = Objects.requireNonNull(rig.store().read(agent, seq, LAST_SEQ));
        assertThat(batch.events()).isEqualTo(Logs.batch(agent, seq, batch.lastSeq()).events());
        seq = batch.lastSeq() + 1;
      }
    }
    assertThat(rig.reportedLost).isEmpty();
  }
}
