package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Loop;
import org.junit.jupiter.api.Test;

class StoreDurabilityTest {
  @Test
  void nobodyIsToldBeforeASyncOnTheLoop() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.machine.disk().syncTime(300, 300);
    rig.fill(1, 1, 5);
    long heldUntilMicros = rig.world.nowMicros() + 1_000_000;
    List<Long> toldMicros = new ArrayList<>();
    rig.machine.disk().holdSyncs(1_000);
    rig.store().append(Logs.batch(0, 6, 10));
    rig.store().afterNextSync(() -> toldMicros.add(rig.world.nowMicros()));
    rig.store().sync(() -> toldMicros.add(rig.world.nowMicros()));
    rig.world.runFor(1100);

    assertThat(toldMicros).hasSize(2).allMatch(micros -> micros > heldUntilMicros);
  }

  @Test
  void aDiskThatHasTurnedSlowHoldsUpTheLoopOnlyOnce() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.machine.disk().syncTime(300, 300);
    rig.fill(1, 1, 5);
    rig.machine.disk().syncTime(500_000, 500_000);
    List<Boolean> loopWaited = new ArrayList<>();
    for (long seq = 6; seq <= 8; seq++) {
      rig.store().append(Logs.batch(0, seq, seq));
      rig.store().sync(() -> {});
      boolean[] ran = {false};
      rig.loop().schedule(1000, () -> ran[0] = true);
      rig.world.runFor(100);
      loopWaited.add(!ran[0]);
      rig.world.runFor(500);
    }

    assertThat(loopWaited).containsExactly(true, false, false);
  }

  @Test
  void nobodyIsToldBeforeASyncOnTheWorkerAndAllAreToldInOrder() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.machine.disk().syncTime(20_000, 20_000);
    rig.fill(1, 1, 5);
    rig.fill(2, 1, 5);
    long syncsBefore = rig.machine.disk().syncs();
    List<String> told = new ArrayList<>();
    rig.machine.disk().holdSyncs(1_000);
    rig.store().append(Logs.batch(0, 6, 10));
    rig.store().afterNextSync(() -> told.add("lazy"));
    rig.store().sync(() -> told.add("urgent"));
    rig.world.runFor(500);
    rig.store().sync(() -> told.add("nothing new"));
    rig.world.runFor(400);

    assertThat(told).isEmpty();
    assertThat(rig.store().unsyncedBytes()).isPositive();
    assertThat(rig.store().read(0, 6, 10)).isEqualTo(Logs.batch(0, 6, 10));

    rig.world.runFor(200);
    assertThat(told).containsExactly("lazy", "urgent", "nothing new");
    assertThat(rig.store().unsyncedBytes()).isZero();
    assertThat(rig.machine.disk().syncs()).isEqualTo(syncsBefore + 1);
  }

  @Test
  void waitingForTheNextSyncStartsNone() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.store().append(Logs.batch(0, 1, 5));
    boolean[] told = {false};
    rig.store().afterNextSync(() -> told[0] = true);

    rig.world.runFor(1000);
    assertThat(rig.store().unsyncedBytes() == 0 || told[0]).isFalse();
    rig.sync();
    assertThat(rig.store().unsyncedBytes() == 0 && told[0]).isTrue();
  }

  @Test
  void whatWasSyncedSurvivesPowerLossAtEveryOperation() {
    for (int operation = 1; operation <= 400; operation++) {
      StoreRig rig = new StoreRig(operation, 512);
      rig.machine.disk().crashAtOperation(operation);
      long[] synced = {0};
      Loop loop = rig.loop();
      for (long last = 5; rig.machine.up(); last += 5) {
        long through = last;
        rig.store().append(Logs.batch(0, last - 4, last));
        rig.store().sync(() -> loop.execute(() -> synced[0] = through));
        rig.world.runFor(operation % 3 + 1);
      }
      // Recovery is cut short as well.
      rig.machine.disk().crashAtOperation(operation % 23 + 1);
      rig.machine.restart();
      rig.machine.disk().mend();
      rig.machine.restart();

      assertThat(rig.verified(0).nextAbsent(1)).as("at %d", operation).isGreaterThan(synced[0]);
    }
  }

  @Test
  void aFailedSyncStopsTheNodeAndRecoveryClaimsOnlyWhatIsOnTheDisk() {
    for (int seed = 0; seed < 20; seed++) {
      StoreRig rig = new StoreRig(seed, 1 << 20);
      rig.fill(1, 1, 5);
      boolean[] told = {false};
      rig.machine.disk().failNextSync();
      rig.store().append(Logs.batch(0, 6, 10));
      rig.store().sync(() -> told[0] = true);
      rig.world.runFor(1_000);
      assertThat(told[0]).isFalse();
      assertThat(rig.machine.up()).isFalse();

      rig.machine.restart();
      RangeSet claimed = rig.store().heldEvents(0).copy();
      rig.machine.restart();
      assertThat(claimed.containsAll(1, 5)).isTrue();
      assertThat(rig.verified(0)).isEqualTo(claimed);
    }
  }

  @Test
  void aFullDiskStopsTheNodeAndLosesNothingSynced() {
    StoreRig rig = new StoreRig(1, 4096);
    rig.machine.disk().leaveFree(40_000);
    long[] synced = {0};
    for (long last = 5; rig.machine.up(); last += 5) {
      long through = last;
      rig.store().append(Logs.batch(0, last - 4, last));
      rig.store().sync(() -> synced[0] = through);
      rig.world.runFor(10);
    }
    assertThat(rig.store().freeBytes()).isLessThan(10_000);
    rig.machine.disk().mend();
    rig.machine.restart();

    assertThat(rig.verified(0).nextAbsent(1)).isGreaterThan(synced[0]).isGreaterThan(1_000);
  }
}
