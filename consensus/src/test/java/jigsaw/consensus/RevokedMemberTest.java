package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    world.machine(follower).disk().wipe();
    world.runFor(100);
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

  private void revoke(int node) {
    cluster.revoked.add(node);
    cluster.place(SimCluster.FOUNDERS);
  }
}
