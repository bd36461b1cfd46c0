package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vote is synced before it is given, which can take longer than any election's timeout. */
class SlowVoterTest {
  private static final int SEEDS = 10;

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
