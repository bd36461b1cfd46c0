package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member is shut out for good, and there is no spare. */
class RevokedMemberTest {
  private final SimCluster cluster = new SimCluster(1, 20);
  private final World world = cluster.world;
  private int leader;
  private int follower;
  private int third;

  @BeforeEach
  void settle() {
    cluster.awaitLeader();
    world.runFor(500);
    assertThat(cluster.commit(30)).isTrue();
    leader = cluster.leader();
    follower = (leader + 1) % 3;
    third = (leader + 2) % 3;
  }

  @AfterEach
  void invariantsHeld() {
    assertThat(cluster.broken).isEmpty();
  }

  @Test
  void aMemberThatRestartsBeforeTheRemovalDoesNotWaitForIt() {
    revoke(leader);
    world.machine(leader).crash();
    world.runFor(10);
    world.machine(follower).restart();

    assertThat(cluster.commit(1)).isTrue();
    world.runFor(500);
    assertThat(cluster.group(follower).status().voters())
        .containsExactlyInAnyOrder(follower, third);
  }

  @Test
  void onceItIsRemovedEvenAnEmptyDiskDoesNotWait() {
    revoke(third);
    world.machine(third).crash();
    world.runFor(100);
    world.machine(follower).disk().wipe();
    world.machine(follower).restart();

    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void anEmptyDiskWaitsIfTheRevokedLeaderMayHoldTheOnlyCopyOfACommit() {
    world.network().isolate(third);
    assertThat(cluster.commit(1)).isTrue();
    revoke(leader);
    world.machine(leader).crash();
    world.machine(follower).disk().wipe();
    world.machine(follower).restart();
    world.network().heal();

    assertThat(cluster.commit(1)).isFalse();
    assertThat(cluster.group(follower).status().awaited()).isEqualTo(List.of(leader));
  }

  @Test
  void anOldDiskWaitsIfTheRevokedLeaderMayHoldTheOnlyCopyOfACommit() {
    Drive.Image old = world.machine(follower).disk().image();
    world.network().isolate(third);
    assertThat(cluster.commit(1)).isTrue();
    revoke(leader);
    world.machine(leader).crash();
    restartWith(old);

    assertThat(cluster.commit(1)).isFalse();
    assertThat(cluster.group(follower).status().awaited()).isEqualTo(List.of(leader));
  }

  @Test
  void aRemovalThatNeverCommittedDoesNotExcuseTheRevokedNode() {
    Drive.Image old = world.machine(follower).disk().image();
    world.network().isolate(leader);
    cluster.group(leader).moveTo(2, SimCluster.FOUNDERS, 3, Set.of(third));
    world.runFor(1500);
    assertThat(cluster.group(leader).status().voters()).doesNotContain(third);
    assertThat(cluster.commit(1)).isTrue();
    revoke(third);
    world.machine(third).crash();
    restartWith(old);

    assertThat(cluster.commit(1)).isFalse();
    assertThat(cluster.group(follower).status().awaited()).isEqualTo(List.of(third));
  }

  @Test
  void aMemberThatHasHeardOfTheRevocationCommitsNothingMoreWithThatNode() {
    world.network().isolate(third);
    cluster.group(follower).moveTo(2, SimCluster.FOUNDERS, 3, Set.of(leader));
    world.runFor(20);

    assertThat(cluster.commit(1)).isFalse();
  }

  @Test
  void bothRestartAfterTheRemovalAndOneHasAnEmptyDisk() {
    revoke(third);
    world.machine(third).crash();
    world.runFor(500);
    world.machine(follower).crash();
    world.machine(follower).disk().wipe();
    world.machine(leader).restart();
    world.machine(follower).restart();

    assertThat(cluster.commit(1)).isTrue();
  }

  private void restartWith(Drive.Image disk) {
    world.machine(follower).crash();
    world.machine(follower).disk().restore(disk);
    world.machine(follower).restart();
    world.network().heal();
  }

  private void revoke(int node) {
    cluster.revoked.add(node);
    cluster.place(SimCluster.FOUNDERS);
  }
}
