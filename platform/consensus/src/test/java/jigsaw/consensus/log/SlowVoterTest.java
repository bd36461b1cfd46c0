package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.consensus.SimCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vote is synced before it is given, which can take longer than any election's timeout. */
class SlowVoterTest {
  private static final int SEEDS = 10;

  /** Each has voted for itself, and neither can win unless the other stays behind. */
  @Test
  void twoThatAreCandidatesInOneTermDoNotStayInStep() {
    List<String> late = new ArrayList<>();
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      SimCluster cluster = new SimCluster(seed, 2000);
      int first = cluster.awaitLeader();
      cluster.world.runFor(500);
      cluster.world.machine((first + 1) % 3).disk().syncTime(1_500_000, 1_500_001);
      int otherMicros = seed % 2 == 0 ? 1_500_000 : 100_000;
      cluster.world.machine((first + 2) % 3).disk().syncTime(otherMicros, otherMicros + 1);
      cluster.world.network().delay((first + 1) % 3, (first + 2) % 3, 120);
      cluster.world.network().delay((first + 2) % 3, (first + 1) % 3, 120);
      cluster.world.machine(first).crash();

      if (!cluster.world.runUntil(() -> cluster.leader() != Leader.NONE, 30_000)) {
        late.add("seed " + seed);
      }
    }
    assertThat(late).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 1500})
  void twoMembersElectAndCommitThoughOneSyncsSlowly(int syncMs) {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimCluster cluster = new SimCluster(seed, 2000);
      int first = cluster.awaitLeader();
      cluster.keepBusy(50);
      cluster.world.machine((first + 1) % 3).disk().syncTime(syncMs * 1000, syncMs * 1000 + 1);
      cluster.world.runFor(1000);

      cluster.world.machine(first).crash();

      int before = cluster.acknowledged;
      assertThat(cluster.world.runUntil(() -> cluster.acknowledged > before, 1000 + 12L * syncMs))
          .as("a commit in seed %d", seed)
          .isTrue();
      int leader = cluster.leader();
      long term = cluster.group(leader).status().term();
      cluster.world.runFor(10_000);
      assertThat(cluster.group(leader).status().term()).as("seed %d", seed).isEqualTo(term);
      assertThat(cluster.acknowledged).isGreaterThan(before + 100);
      assertThat(cluster.broken).isEmpty();
    }
  }
}
