package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.FileName;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.host.DiskFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store with a long history is verified as soon as one with a short one. */
class AgedStoreTest {
  private static final int EVENTS = 6000;

  private final StoreRig rig = new StoreRig(1, 512);

  @BeforeEach
  void age() {
    rig.fill(3, 1, EVENTS);
    assertThat(rig.files("segment")).hasSizeGreaterThan(200);
  }

  @Test
  void aFetchOfLargeEventsReadsLittleBeyondTheWantedOne() {
    StoreRig large = new StoreRig(2, 1 << 20);
    for (long seq = 1; seq <= 200; seq++) {
      Event event =
          new Event(
              seq,
              Logs.START_MS,
              EventType.POSITION,
              1,
              1,
              0,
              "",
              "",
              "{\"note\":\"" + "x".repeat(4000) + seq + "\"}");
      large.store().append(new EventBatch(0, List.of(event)));
    }
    large.sync();
    large.machine.restart();

    large.store().fetch(List.of(new Wanted.Entry(0, LogKind.EVENTS, 100, 1, 200)), Runnable::run);
    large.world.runFor(500);

    assertThat(large.store().isAtHand(new Wanted.Entry(0, LogKind.EVENTS, 102, 1, 200))).isTrue();
    assertThat(large.store().isAtHand(new Wanted.Entry(0, LogKind.EVENTS, 130, 1, 200))).isFalse();
  }

  @Test
  void oldDamageIsKnownBeforeTheStoreIsReadThrough() {
    spoil(rig.files("segment").getFirst());
    spoil(rig.files("index").getFirst());

    restart();

    assertThat(rig.world.runUntil(() -> rig.store().isReadThrough(), 10_000)).isTrue();
    assertThat(rig.lost(1).contains(1)).isTrue();
    assertThat(rig.verified(1)).isEqualTo(RangeSet.of(1, EVENTS).minus(rig.lost(1)));
  }

  @Test
  void aStartReadsNoOldSegment() {
    spoil(rig.files("segment").getFirst());
    spoil(rig.files("index").getFirst());
    rig.machine.restart();

    assertThat(rig.world.runUntil(() -> rig.store().isVerified(), 10_000)).isTrue();
    assertAllHeld();
    assertThat(rig.reportedLost).isEmpty();
  }

  @Test
  void theScrubFindsOldSegmentsThatRotLater() {
    restart();
    assertThat(rig.world.runUntil(() -> rig.store().isReadThrough(), 10_000)).isTrue();
    spoil(rig.files("segment").getFirst());
    spoil(rig.files("index").getFirst());

    rig.world.runFor(StoreRig.SCRUB_MS * (rig.files("segment").size() + 1));
    assertThat(rig.lost(1).contains(1)).isTrue();
    assertThat(rig.verified(1)).isEqualTo(RangeSet.of(1, EVENTS).minus(rig.lost(1)));
  }

  @Test
  void damageSinceTheStartFailsOneReadingThrough() {
    restart();
    spoil(rig.files("segment").getFirst());
    List<Boolean> wasWhole = new ArrayList<>();

    for (int reading = 0; reading < 2; reading++) {
      rig.store().readThrough(wasWhole::add);
      rig.world.runFor(5000);
    }

    assertThat(wasWhole).containsExactly(false, true);
  }

  @Test
  void recentDamageIsKnownBeforeTheStoreIsVerified() {
    spoil(rig.files("segment").reversed().get(60));

    restart();

    assertThat(rig.reportedLost).isNotEmpty();
  }

  @Test
  void rangesThatAreDamagedOrAbsentAreFoundAgain() {
    List<String> files = rig.files("ranges");
    byte[] sound = rig.disk().readAll(files.getFirst());
    spoil(files.getFirst());
    rig.disk().delete(files.get(1));

    restart();

    assertAllHeld();
    assertThat(rig.files("ranges")).containsAll(files);
    assertThat(rig.disk().readAll(files.getFirst())).isEqualTo(sound);
  }

  @Test
  void theRangesOfAnIndexThatWasRewrittenAreNotBelieved() {
    FileName oldest = FileName.list(rig.disk(), FileName.INDEX).getFirst();
    new IndexFile(rig.disk(), oldest).without(rig.disk(), RangeSet.of(1, 1), Set.of());

    restart();

    assertThat(rig.store().heldEvents(0).contains(1)).isFalse();
  }

  @Test
  void anOldEventIsFoundWithoutReadingLaterIndexesAgain() {
    assertThat(rig.files("index")).hasSizeGreaterThan(5);
    readsToFetch(10);

    assertThat(readsToFetch(9)).as("one list and one block").isEqualTo(2);
  }

  private long readsToFetch(long seq) {
    long before = rig.machine.disk().reads();
    boolean[] done = {false};
    rig.store()
        .fetch(List.of(new Wanted.Entry(0, LogKind.EVENTS, seq, seq, seq)), _ -> done[0] = true);
    assertThat(rig.world.runUntil(() -> done[0], 1000)).isTrue();
    return rig.machine.disk().reads() - before;
  }

  private void assertAllHeld() {
    for (int agent = 0; agent < 3; agent++) {
      assertThat(rig.store().heldEvents(agent)).isEqualTo(RangeSet.of(1, EVENTS));
    }
  }

  private void spoil(String name) {
    try (DiskFile file = rig.disk().open(name)) {
      file.write(file.size() / 2, ByteBuffer.wrap(new byte[] {-1, -2, -3, -4}));
      file.sync();
    }
  }

  private void restart() {
    rig.machine.restart();
    assertThat(rig.world.runUntil(() -> rig.store().isVerified(), 10_000)).isTrue();
    rig.world.runFor(100);
  }
}
