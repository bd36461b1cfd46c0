package jigsaw.host.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import org.junit.jupiter.api.Test;

class DriveTest {
  private static final byte[] OLD = filled(1);
  private static final byte[] NEW = filled(2);

  private final World world = new World(1);
  private final Machine machine = world.addMachine();

  @Test
  void powerLossKeepsLosesOrTearsAnUnsyncedWrite() {
    Set<String> outcomes = new TreeSet<>();
    for (int round = 0; round < 50; round++) {
      disk().replace("f", OLD);
      disk().open("f").write(0, ByteBuffer.wrap(NEW));
      machine.restart();
      byte[] found = disk().readAll("f");
      outcomes.add(Arrays.equals(found, OLD) ? "old" : Arrays.equals(found, NEW) ? "new" : "torn");
    }
    assertThat(outcomes).containsExactly("new", "old", "torn");
  }

  @Test
  void aSyncedFileCanVanishUntilItsFolderIsSynced() {
    int vanished = 0;
    for (int round = 0; round < 20; round++) {
      disk().open("f" + round).sync();
      machine.restart();
      vanished += disk().list().contains("f" + round) ? 0 : 1;
    }
    assertThat(vanished).isBetween(1, 19);
  }

  @Test
  void replaceIsAtomicWhereverThePowerFails() {
    for (int round = 0; round < 100; round++) {
      disk().replace("f", OLD);
      machine.disk().crashAtOperation(1 + round % 6);
      machine.host().newWorker("w").execute(() -> disk().replace("f", NEW));
      world.runFor(10);
      assertThat(machine.up()).isFalse();
      machine.restart();
      assertThat(disk().readAll("f")).isIn(OLD, NEW);
    }
  }

  @Test
  void workAfterAHeldSyncComesLaterOrNever() {
    List<Long> heardAtMs = new ArrayList<>();
    Runnable store =
        () -> {
          Loop loop = machine.host().newLoop("l");
          Disk disk = disk();
          machine.disk().holdSyncs(100);
          machine
              .host()
              .newWorker("w")
              .execute(
                  () -> {
                    disk.replace("f", NEW);
                    loop.execute(() -> heardAtMs.add(world.nowMicros() / 1000));
                  });
        };
    store.run();
    world.runFor(50);
    machine.restart();
    world.runFor(950);
    assertThat(heardAtMs).isEmpty();
    assertThat(disk().readAll("f")).isNull();

    store.run();
    world.runFor(200);
    assertThat(heardAtMs).containsExactly(1100L);
  }

  @Test
  void aFailedSyncOrAFullDiskStopsTheMachineAndIsRecorded() {
    machine.disk().failNextSync();
    machine.host().newWorker("w").execute(() -> disk().replace("f", NEW));
    world.runFor(10);
    machine.restart();
    machine.disk().leaveFree(100);
    machine.host().newWorker("w").execute(() -> disk().replace("g", NEW));
    world.runFor(10);
    assertThat(machine.up()).isFalse();
    assertThat(world.failures()).hasSize(2);
  }

  @Test
  void aSyncCoversWhatAFailedProcessDidWhileItRanAhead() {
    for (int round = 0; round < 20; round++) {
      String name = "f" + round;
      machine.disk().holdSyncs(500);
      machine.disk().leaveFree(0);
      machine
          .host()
          .newWorker("w")
          .execute(
              () -> {
                disk().syncFolder();
                disk().open(name).write(0, ByteBuffer.wrap(NEW));
              });
      world.runFor(10);
      machine.disk().mend();
      machine.restart();
      disk().open(name).sync();
      disk().syncFolder();
      world.runFor(10);
      machine.restart();
      assertThat(disk().list()).contains(name);
    }
  }

  @Test
  void aDiskComesBackOldDamagedOrEmpty() {
    disk().replace("f", OLD);
    Drive.Image backup = machine.disk().image();
    disk().replace("f", NEW);
    machine.disk().restore(backup);
    machine.restart();
    assertThat(disk().readAll("f")).isEqualTo(OLD);
    machine.disk().flipBit();
    assertThat(disk().readAll("f")).hasSameSizeAs(OLD).isNotEqualTo(OLD);
    machine.disk().wipe();
    machine.restart();
    assertThat(disk().list()).isEmpty();
  }

  private Disk disk() {
    return machine.host().disk("data");
  }

  private static byte[] filled(int value) {
    byte[] bytes = new byte[5000];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
