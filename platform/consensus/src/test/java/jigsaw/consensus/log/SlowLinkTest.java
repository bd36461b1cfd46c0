package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.consensus.SimCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkTest {
  private static final int STATE_BYTES = 3 * Channel.CHUNK_BYTES;

  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 250_000, 20_000})
  void anEmptiedMemberGetsALargeStateHoweverSlowItsLink(int bytesPerSecond) {
    SimCluster cluster = new SimCluster(1, 2000);
    cluster.snapshotPaddingBytes = STATE_BYTES;
    assertThat(cluster.commit(2100)).isTrue();
    cluster.world.runFor(5000);
    int emptied = (cluster.leader() + 1) % 3;
    cluster.keepBusy(100);

    cluster.world.network().throttle(emptied, bytesPerSecond);
    cluster.world.machine(emptied).disk().wipe();
    cluster.world.machine(emptied).restart();
    cluster.world.runFor(5000 + 1500L * STATE_BYTES / bytesPerSecond);

    assertThat(cluster.allCaughtUp(cluster.agreedCount() - 50)).isTrue();
    assertThat(cluster.broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 250_000, 20_000})
  void soDoesOneThatWasCutOffUntilTheLeaderHadShortenedItsLog(int bytesPerSecond) {
    SimCluster cluster = new SimCluster(1, 2000);
    cluster.snapshotPaddingBytes = STATE_BYTES;
    assertThat(cluster.commit(10)).isTrue();
    int behind = (cluster.leader() + 1) % 3;
    cluster.world.network().isolate(behind);
    assertThat(cluster.commit(2100)).isTrue();
    cluster.world.runFor(5000);
    cluster.keepBusy(100);

    cluster.world.network().throttle(behind, bytesPerSecond);
    cluster.world.network().heal();
    cluster.world.runFor(5000 + 1500L * STATE_BYTES / bytesPerSecond);

    assertThat(cluster.allCaughtUp(cluster.agreedCount() - 50)).isTrue();
    assertThat(cluster.broken).isEmpty();
  }
}
