package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiPredicate;
import jigsaw.consensus.SimCluster;
import org.junit.jupiter.api.Test;

/** A delay that grows slowly leaves no gap between heartbeats, so no timeout notices it. */
class CreepingDelayTest {
  private final SimCluster cluster = new SimCluster(1, 2000);
  private final int first = cluster.awaitLeader();
  private final long term = cluster.group(first).status().term();

  @Test
  void aLeaderWhoseLinksAloneAreSlowGivesWay() {
    slowDown((from, to) -> from == first || to == first);

    assertThat(cluster.leader()).isNotIn(first, Leader.NONE);
    long beganMs = cluster.world.wallMs();
    assertThat(cluster.commit(10)).isTrue();
    assertThat(cluster.world.wallMs() - beganMs).isLessThan(500);
    assertThat(cluster.broken).isEmpty();
  }

  @Test
  void itStaysIfAllLinksAreAsSlow() {
    slowDown((_, _) -> true);

    assertThatItStillLeads();
  }

  @Test
  void orIfOnlyAFollowersAre() {
    int follower = (first + 1) % 3;
    slowDown((from, to) -> from == follower || to == follower);

    assertThatItStillLeads();
  }

  @Test
  void orIfTheThirdHasDied() {
    cluster.world.runFor(1000);
    cluster.world.machine((first + 1) % 3).crash();
    slowDown((_, _) -> true);

    assertThatItStillLeads();
  }

  private void assertThatItStillLeads() {
    assertThat(cluster.leader()).isEqualTo(first);
    assertThat(cluster.group(first).status().term()).isEqualTo(term);
    assertThat(cluster.commit(1)).isTrue();
  }

  /** To a second and a half each way. */
  private void slowDown(BiPredicate<Integer, Integer> link) {
    cluster.world.runFor(1000);
    for (int delayMs = 20; delayMs <= 1500; delayMs += 20) {
      for (int from : SimCluster.FOUNDERS) {
        for (int to : SimCluster.FOUNDERS) {
          if (from != to && link.test(from, to)) {
            cluster.world.network().delay(from, to, delayMs);
          }
        }
      }
      cluster.world.runFor(100);
    }
  }
}
