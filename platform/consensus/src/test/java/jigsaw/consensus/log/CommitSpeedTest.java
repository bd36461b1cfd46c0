package jigsaw.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.consensus.SimCluster;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a commit waits for, and what it does not. Times are virtual, so they repeat exactly. */
class CommitSpeedTest {
  private static final Network.Weather DISTANT = new Network.Weather(20_000, 0, 0, 0, 0);

  private SimCluster cluster = new SimCluster(1, 5_000);
  private World world = cluster.world;

  @AfterEach
  void invariantsHeld() {
    assertThat(cluster.broken).isEmpty();
  }

  @Test
  void betweenDistantNodesAFollowerAppliesAfterOneHopAndTheLeaderAfterTwo() {
    int leader = settle(DISTANT);
    for (int count = 1; count <= 20; count++) {
      cluster.propose(leader);
      world.runFor(3);
    }
    world.runFor(19);
    assertThat(cluster.on((leader + 1) % 3).count).isEqualTo(20);
    world.runFor(20);
    assertThat(cluster.acknowledged).isEqualTo(20);
  }

  @Test
  void theProposalsOfOneTaskShareAMessage() {
    int leader = settle(Network.Weather.CALM);
    cluster.entryPaddingBytes = 1000;
    List<Integer> sizes = new ArrayList<>();
    world
        .network()
        .dropIf(
            (from, _, _, message) -> {
              if (from == leader && message.length > cluster.entryPaddingBytes) {
                sizes.add(message.length);
              }
              return false;
            });
    cluster.proposeTogether(leader, 5);
    world.runFor(10);
    assertThat(cluster.acknowledged).isEqualTo(5);
    assertThat(sizes).as("one for each follower").hasSize(2);
  }

  @Test
  void aReadAtTheLeaderIncludesWhatAFollowerHasAppliedFirst() {
    int leader = settle(DISTANT);
    // The followers' answers are lost, and the read's own round finds the leader still behind.
    world.machine((leader + 2) % 3).disk().holdSyncs(1000);
    world.network().dropIf((from, _, _, _) -> from == (leader + 1) % 3);
    cluster.propose(leader);
    world.runFor(25);
    assertThat(cluster.agreedCount()).isOne();
    cluster.read(leader);
    world.runFor(100);
    world.network().dropIf((_, _, _, _) -> false);
    world.runFor(300);
    assertThat(cluster.readsServed).isOne();
  }

  @Test
  void aFollowerAppliesNothingThatOnlyItHasSynced() {
    int leader = settle(Network.Weather.CALM);
    world.machine(leader).disk().holdSyncs(100);
    world.machine((leader + 1) % 3).disk().holdSyncs(100);
    cluster.propose(leader);
    world.runFor(99);
    assertThat(cluster.agreedCount()).isZero();
    world.runFor(5);
    assertThat(cluster.allCaughtUp(1)).isTrue();
  }

  @Test
  void compactingTheLogHoldsUpNoCommit() {
    cluster = new SimCluster(1, 200);
    world = cluster.world;
    int leader = settle(Network.Weather.CALM);
    world.machines().forEach(machine -> machine.disk().syncTime(10_000, 10_000));
    for (int count = 1; count <= 500; count++) {
      cluster.propose(leader);
      world.runFor(14);
      assertThat(cluster.acknowledged).isEqualTo(count);
    }
  }

  @Test
  void aLeadersSlowDiskHoldsUpNoCommit() {
    int leader = settle(Network.Weather.CALM);
    world.machine(leader).disk().holdSyncs(1000);
    for (int count = 1; count <= 100; count++) {
      cluster.propose(leader);
      world.runFor(3);
      assertThat(cluster.acknowledged).isEqualTo(count);
    }
  }

  @Test
  void membersThatAreMerelyBusyCallNoElection() {
    int leader = settle(Network.Weather.CALM);
    long term = cluster.group(leader).status().term();
    cluster.on(leader).holdLoop(900);
    world.runFor(1000);
    for (int follower = 1; follower <= 2; follower++) {
      cluster.on((leader + follower) % 3).holdLoop(900);
    }
    world.runFor(1000);
    assertThat(cluster.commit(1)).isTrue();
    assertThat(cluster.group(cluster.leader()).status().term()).isEqualTo(term);
  }

  @Test
  void aHungLeaderIsReplaced() {
    int leader = settle(Network.Weather.CALM);
    cluster.on(leader).holdLoop(60_000);
    world.runFor(3000);
    assertThat(cluster.group((leader + 1) % 3).leader()).isNotIn(leader, Leader.NONE);
  }

  @Test
  void distantFollowersElectOneOfThemAtTheFirstTry() {
    for (long seed = 0; seed < 50; seed++) {
      cluster = new SimCluster(seed, 5_000);
      world = cluster.world;
      int leader = settle(DISTANT);
      long term = cluster.group(leader).status().term();
      world.machine(leader).crash();
      assertThat(cluster.group(cluster.awaitLeader()).status().term()).isEqualTo(term + 1);
    }
  }

  /** MicroRaft swallowed the failure, and the member never acknowledged anything again. */
  @Test
  void aFollowerThatCannotWriteStops() {
    int follower = (settle(Network.Weather.CALM) + 1) % 3;
    world.machine(follower).disk().leaveFree(0);
    cluster.entryPaddingBytes = 1 << 20;
    assertThat(cluster.commit(1)).isTrue();
    world.runFor(10);
    assertThat(world.machine(follower).up()).isFalse();
  }

  private int settle(Network.Weather weather) {
    cluster.awaitLeader();
    world.network().weather(weather);
    world.runFor(500);
    return cluster.leader();
  }
}
