package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.wire.FaultRun;
import org.junit.jupiter.api.Test;

/** Run more with {@code -Dseeds=5000}, and others with {@code -DfirstSeed=N}. */
class RaftRandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 80);
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);

  @Test
  void nothingCommittedIsLostThroughAnyFaults() {
    List<String> failed = new ArrayList<>();
    int disksLost = 0;
    int replacements = 0;
    long reads = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      FaultRun run = new FaultRun(seed, false);
      if (!run.run().isEmpty()) {
        failed.add("seed " + seed + ": " + run.cluster.broken);
      }
      disksLost += run.disksLost;
      replacements += run.replacements;
      reads += run.cluster.readsServed;
    }
    System.out.printf("%d seeds: %d disks lost, %d replaced%n", SEEDS, disksLost, replacements);
    assertThat(failed).isEmpty();
    assertThat(disksLost).isGreaterThan(SEEDS / 2);
    assertThat(replacements).isPositive();
    assertThat(reads).isGreaterThan(SEEDS * 10L);
  }

  @Test
  void norWhileTheGroupShrinksAndGrows() {
    List<String> failed = new ArrayList<>();
    int restarts = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      FaultRun run = FaultRun.shrinking(seed);
      if (!run.run().isEmpty()) {
        failed.add("seed " + seed + ": " + run.cluster.broken);
      }
      restarts += run.restartsFromOne;
    }
    System.out.printf("%d seeds: %d disks lost in a pair%n", SEEDS, restarts);
    assertThat(failed).isEmpty();
    assertThat(restarts).isGreaterThan(SEEDS / 2);
  }

  @Test
  void theSameFaultsLoseCommittedEntriesWithoutTheGate() {
    long losing =
        LongStream.range(0, SEEDS)
            .filter(seed -> new FaultRun(seed, true).run().contains("a committed entry changed"))
            .count();
    System.out.printf("%d of %d seeds lose entries without the gate%n", losing, SEEDS);
    assertThat(losing).isPositive();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(fingerprint(seed)).isEqualTo(fingerprint(seed)).isNotEqualTo(fingerprint(~seed));
    }
  }

  private static long fingerprint(long seed) {
    FaultRun run = new FaultRun(seed, false);
    run.run();
    return run.cluster.world.fingerprint();
  }
}
