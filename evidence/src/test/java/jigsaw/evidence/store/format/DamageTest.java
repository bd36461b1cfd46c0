package jigsaw.evidence.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.Logs;
import jigsaw.evidence.store.StoreRig;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.junit.jupiter.api.Test;

class DamageTest {
  private static final int AGENTS = 3;
  private static final int EVENTS = 600;
  private static final RangeSet ALL = RangeSet.of(1, EVENTS);

  @Test
  void damageInTheMiddleOfAJournalCostsOneCommit() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.fill(1, 1, 100);
    String journal = rig.files(FileName.JOURNAL).getFirst();
    rig.machine.crash();
    rig.machine.disk().flipBit(StoreRig.FOLDER, journal, 500);
    rig.machine.restart();

    RangeSet held = rig.verified(0);
    assertThat(held.size()).isEqualTo(95);
    assertThat(held.max()).isEqualTo(100);
  }

  @Test
  void theScrubReportsADamagedBlockOnceAndAppendingRepairsIt() {
    StoreRig rig = filled(1);
    rig.machine.disk().flipBit(StoreRig.FOLDER, rig.files(FileName.SEGMENT).get(2), 40);
    scrubAll(rig);
    RangeSet lost = rig.lost(0);
    assertThat(lost.size()).isBetween(1L, 60L);
    assertThat(rig.store().heldEvents(0)).isEqualTo(ALL.minus(lost));
    assertThat(rig.reportedLost).containsOnlyKeys(0);

    rig.reportedLost.clear();
    rig.fill(AGENTS, 1, EVENTS);
    rig.machine.restart();
    scrubAll(rig);
    assertThat(rig.reportedLost).isEmpty();
    assertThat(rig.verified(0)).isEqualTo(ALL);
  }

  @Test
  void oneCopyOfAnIndexDirectoryIsEnough() {
    StoreRig rig = filled(1);
    rig.files(FileName.INDEX).forEach(name -> rig.machine.disk().flipBit(StoreRig.FOLDER, name, 9));
    rig.machine.restart();

    assertThat(rig.verified(1)).isEqualTo(ALL);
  }

  @Test
  void fuzzedFilesNeverGiveWrongEventsAndCanBeRepaired() {
    int damagedRuns = 0;
    for (int seed = 0; seed < 120; seed++) {
      StoreRig rig = filled(seed);
      Random random = new Random(seed);
      for (int i = random.nextInt(4); i >= 0; i--) {
        List<String> names = rig.disk().list();
        spoil(rig.disk(), names.get(random.nextInt(names.size())), random);
      }
      boolean restarted = seed % 2 == 0;
      if (restarted) {
        rig.machine.restart();
      }
      for (int agent = 0; agent < AGENTS; agent++) {
        RangeSet gone = ALL.minus(rig.verified(agent));
        rig.world.runFor(10);
        damagedRuns += gone.isEmpty() ? 0 : 1;
        if (!restarted) {
          assertThat(rig.lost(agent)).as("seed %d", seed).isEqualTo(gone);
        }
      }
      rig.fill(AGENTS, 1, EVENTS);
      for (int agent = 0; agent < AGENTS; agent++) {
        assertThat(rig.verified(agent)).as("seed %d", seed).isEqualTo(ALL);
      }
    }
    assertThat(damagedRuns).isGreaterThan(50);
  }

  @Test
  void aSupersededAccountNeverComesBack() {
    for (String kind : List.of(FileName.SEGMENT, FileName.INDEX)) {
      StoreRig rig = new StoreRig(1, 1 << 20);
      rig.store().append(Logs.otherAccount(0, 1, 5));
      rig.sync();
      rig.machine.restart();
      rig.store().supersede(Logs.batch(0, 1, 5));
      rig.sync();
      rig.machine.restart();
      rig.machine.disk().flipBit(StoreRig.FOLDER, rig.files(kind).getLast(), 40);
      rig.machine.restart();

      assertThat(rig.readAll(0)).as(kind).isEmpty();
    }
  }

  private static StoreRig filled(int seed) {
    StoreRig rig = new StoreRig(seed, 2048);
    rig.fill(AGENTS, 1, EVENTS);
    return rig;
  }

  private static void scrubAll(StoreRig rig) {
    rig.world.runFor(2 * StoreRig.SCRUB_MS * rig.files(FileName.SEGMENT).size());
  }

  private static void spoil(Disk disk, String name, Random random) {
    try (DiskFile file = disk.open(name)) {
      long offset = random.nextLong(file.size() + 1);
      byte[] bytes = new byte[1 + random.nextInt(random.nextBoolean() ? 4 : 600)];
      switch (random.nextInt(4)) {
        case 0 -> file.truncate(offset);
        case 1 -> file.write(offset, ByteBuffer.wrap(bytes));
        default -> {
          random.nextBytes(bytes);
          file.write(offset, ByteBuffer.wrap(bytes));
        }
      }
      file.sync();
    }
  }
}
