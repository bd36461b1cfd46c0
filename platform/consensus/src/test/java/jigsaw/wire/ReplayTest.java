package jigsaw.wire;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.consensus.SimCluster;
import org.junit.jupiter.api.Test;

/** After all members restart, nothing is decided until one has replayed its log. */
class ReplayTest {
  private final SimCluster cluster = new SimCluster(1, GroupSettings.DEFAULT);

  @Test
  void aBusyGroupReplaysAboutAMebibyte() {
    cluster.entryPaddingBytes = 3000;
    assertShortReplay();
  }

  @Test
  void smallEntriesThatTakeLongAreNotReplayedForLong() {
    cluster.nanosPerEntry = 1_000_000;
    assertShortReplay();
  }

  private void assertShortReplay() {
    for (int entry = 0; entry < 1700; entry++) {
      assertThat(cluster.commit(1)).isTrue();
      cluster.world.runFor(10);
    }

    cluster.world.machines().forEach(machine -> machine.restart());

    assertThat(cluster.world.runUntil(() -> cluster.allCaughtUp(1700), 10_000)).isTrue();
    assertThat(cluster.on(0).appliedSinceStart).isBetween(1, 400);
    assertThat(cluster.broken).isEmpty();
    assertThat(cluster.world.failures()).isEmpty();
  }
}
