package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.consensus.log.Channel;
import org.junit.jupiter.api.Test;

/**
 * A group that is restored from a backup takes up all later changes of the mission in one entry.
 */
class LargeEntryTest {
  @Test
  void anEntryTooLargeForOneMessageIsAppliedWholeThroughSnapshotsAndRestarts() {
    // Six pieces each, so that snapshots fall between the pieces of one entry.
    SimCluster cluster = new SimCluster(1, 10);
    cluster.entryPaddingBytes = Group.MAX_ENTRY_BYTES + Channel.CHUNK_BYTES;
    for (int round = 0; round < 4; round++) {
      assertThat(cluster.commit(1)).isTrue();
      int leader = cluster.leader();
      cluster.propose(leader);
      cluster.world.runFor(round);
      cluster.world.machine(leader).restart();
      assertThat(cluster.world.runUntil(() -> cluster.group(leader).serving(), 10_000)).isTrue();
    }
    assertThat(cluster.commit(1)).isTrue();

    assertThat(cluster.world.runUntil(() -> cluster.allCaughtUp(cluster.agreedCount()), 10_000))
        .isTrue();
    assertThat(cluster.broken).isEmpty();
    assertThat(cluster.world.failures()).isEmpty();
  }
}
