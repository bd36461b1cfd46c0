package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.host.Peers;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;
import jigsaw.wire.GroupSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Times here are virtual, so they repeat exactly. */
class GroupTest {
  private SimCluster cluster = new SimCluster(1, 5_000);

  @AfterEach
  void invariantsHeld() {
    assertThat(cluster.broken).isEmpty();
  }

  @Test
  void aNewLeaderTakesOverInAboutThreeHundredMilliseconds() {
    List<Long> gapsMs = new ArrayList<>();
    for (long seed = 0; seed < 200; seed++) {
      cluster = new SimCluster(seed, 5_000);
      cluster.awaitLeader();
      world().runFor(500);
      assertThat(cluster.commit(1)).isTrue();
      world().machine(cluster.leader()).crash();
      long crashedAtMs = world().wallMs();
      assertThat(cluster.commit(1)).isTrue();
      gapsMs.add(world().wallMs() - crashedAtMs);
    }
    Collections.sort(gapsMs);
    System.out.printf("failover: median %d ms, worst %d ms%n", gapsMs.get(100), gapsMs.getLast());
    assertThat(gapsMs.get(100)).isBetween(250L, 320L);
    assertThat(gapsMs.getLast()).isLessThan(600);
  }

  /** Each has its own loop, so the first may finish reading its disk after the second. */
  @Test
  void aMemberThatWasClosedAtOnceDoesNotTakeItsSuccessorsMessages() {
    cluster.awaitLeader();
    world()
        .machine(0)
        .boot(
            host -> {
              Group first =
                  Group.open(host, host.peers(), "g", SimCluster.FOUNDERS, GroupSettings.DEFAULT);
              first.start(new LedgerMachine(cluster, host, first));
              first.close();
              cluster.open(host);
            });
    for (int restart = 0; restart < 20; restart++) {
      world().machine(0).restart();
      assertThat(world().runUntil(() -> cluster.group(0).serving(), 5000)).isTrue();
    }
  }

  /** MicroRaft swallows what is thrown while it sends, and sending an acknowledgement writes. */
  @Test
  void aFollowerWhoseDiskWasFullIsNotLeftRunningAndMute() {
    int leader = cluster.awaitLeader();
    assertThat(cluster.commit(1)).isTrue();
    Machine follower = world().machine((leader + 1) % 3);
    follower.disk().leaveFree(0);
    assertThat(cluster.commit(3)).isTrue();
    world().runFor(100);
    follower.disk().mend();
    if (!follower.up()) {
      follower.restart();
    }
    world().runFor(1000);
    world().machine((leader + 2) % 3).crash();

    assertThat(cluster.commit(1)).isTrue();
  }

  /** Seed 1070054: the placement moved on until it named none of the voters. */
  @Test
  void aGroupMovesToMembersOfWhichNoneVotesYet() {
    assertThat(cluster.commit(3)).isTrue();
    List<Integer> newcomers = List.of(3, 4, 5);
    newcomers.forEach(_ -> cluster.addMachine());
    world().runFor(100);
    cluster.place(newcomers);
    world().runFor(10_000);
    for (int node : newcomers) {
      assertThat(cluster.group(node).status().voters()).isEqualTo(newcomers);
    }
    SimCluster.FOUNDERS.forEach(node -> world().machine(node).crash());
    assertThat(cluster.commit(1)).isTrue();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(4), 5_000)).isTrue();
  }

  @Test
  void followersApplyACommitWithoutWaitingForAHeartbeat() {
    settle();
    for (int count = 1; count <= 20; count++) {
      assertThat(cluster.commit(1)).isTrue();
      world().runFor(2);
      assertThat(cluster.allCaughtUp(count)).isTrue();
    }
  }

  @Test
  void anEntryThatFollowsAReadDoesNotWaitForAHeartbeat() {
    int leader = settle();
    for (int count = 1; count <= 10; count++) {
      cluster.read(leader);
      cluster.propose(leader);
      world().runFor(3);
      assertThat(cluster.acknowledged).isEqualTo(count);
      world().runFor(4);
    }
  }

  @Test
  void nothingIsAcknowledgedBeforeTwoSyncs() {
    int leader = settle();
    world().machine((leader + 1) % 3).disk().holdSyncs(100);
    world().machine((leader + 2) % 3).disk().holdSyncs(100);
    cluster.propose(leader);
    world().runFor(99);
    assertThat(cluster.acknowledged).isZero();
    world().runFor(5);
    assertThat(cluster.acknowledged).isOne();
  }

  @Test
  void aNewLeaderFindsALaggingFollowersEndAtOnce() {
    int leader = settle();
    int lagging = (leader + 1) % 3;
    world().network().isolate(lagging);
    assertThat(cluster.commit(3_000)).isTrue();
    world().machine(leader).crash();
    world().network().heal();
    world().network().weather(new Network.Weather(2_000, 0, 0, 0, 0));
    assertThat(world().runUntil(() -> cluster.on(lagging).count == 3_000, 600)).isTrue();
  }

  @Test
  void largeSnapshotsAndEntriesTravelInChunks() {
    cluster = new SimCluster(1, 20);
    cluster.snapshotPaddingBytes = Peers.MAX_MESSAGE_BYTES + 1;
    int leader = settle();
    int lagging = (leader + 1) % 3;
    world().network().isolate(lagging);
    assertThat(cluster.commit(20)).isTrue();
    cluster.entryPaddingBytes = Group.MAX_ENTRY_BYTES - 8;
    assertThat(cluster.commit(3)).isTrue();
    world().network().heal();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(23), 5_000)).isTrue();
    assertThat(cluster.on(lagging).restores).isOne();

    world().machine(lagging).disk().wipe();
    world().machine(lagging).restart();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(23), 5_000)).isTrue();
  }

  @Test
  void aMemberServesOnlyOnceItsLedgerIsComplete() {
    cluster = new SimCluster(1, 20);
    int wiped = (settle() + 1) % 3;
    assertThat(cluster.commit(30)).isTrue();
    world().runFor(100);
    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger"));
    world().machine(wiped).disk().wipe();
    world().machine(wiped).restart();
    world().runFor(1_000);
    assertThat(cluster.commit(70)).isTrue();
    assertThat(cluster.group(wiped).serving()).isFalse();

    world().network().dropIf((from, to, topic, message) -> false);
    assertThat(world().runUntil(() -> cluster.allCaughtUp(100), 1_000)).isTrue();
  }

  @Test
  void noMemberLeavesOrJoinsTheVotersWhileALedgerIsShort() {
    cluster = new SimCluster(1, 20);
    int leader = settle();
    int wiped = (leader + 1) % 3;
    int leaving = (leader + 2) % 3;
    assertThat(cluster.commit(30)).isTrue();
    world().runFor(100);
    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger"));
    world().machine(wiped).disk().wipe();
    world().machine(wiped).restart();
    world().runFor(1_000);
    cluster.place(List.of(leader, wiped, 3));
    cluster.addMachine();
    world().runFor(2_000);
    assertThat(cluster.group(leader).status().voters()).contains(leaving);
    world().machine(leaving).pause();
    world().runFor(2_000);
    assertThat(cluster.group(leader).status().voters()).contains(leaving);
    world().machine(leaving).resume();
    world().runFor(1_000);

    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger") && to == 3);
    world().runFor(2_000);
    assertThat(cluster.group(leader).status().voters()).containsOnly(leader, wiped, leaving);
    world().machine(leaving).pause();
    world().runFor(2_000);
    assertThat(cluster.group(leader).status().voters()).containsOnly(leader, wiped);

    world().network().dropIf((from, to, topic, message) -> false);
    world().runFor(2_000);
    assertThat(cluster.group(leader).status().voters()).containsOnly(leader, wiped, 3);
  }

  @Test
  void noSnapshotRestsOnALedgerThatOnlyTheLeaderHas() {
    cluster = new SimCluster(1, 20);
    int leader = settle();
    int fetching = (leader + 1) % 3;
    int absent = (leader + 2) % 3;
    assertThat(cluster.commit(30)).isTrue();
    world().runFor(100);
    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger"));
    world().machine(fetching).disk().wipe();
    world().machine(fetching).restart();
    world().runFor(1_000);
    world().network().isolate(absent);
    assertThat(cluster.commit(100)).isTrue();

    // Both fall behind a snapshot of the leader's, and adopt it.
    world().network().heal();
    world().network().isolate(fetching);
    assertThat(cluster.commit(100)).isTrue();
    world().network().heal();
    world().runFor(1_000);

    world().machine(leader).disk().wipe();
    world().network().dropIf((from, to, topic, message) -> false);
    world().machine(leader).restart();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(230), 5_000)).isTrue();
  }

  @Test
  void noSnapshotRestsOnALedgerThatASecondMemberHasNotSynced() {
    for (int applied = 40; applied < 60; applied++) {
      cluster = new SimCluster(applied, 20);
      int leader = settle();
      int fetching = (leader + 1) % 3;
      int cutOff = (leader + 2) % 3;
      assertThat(cluster.commit(30)).isTrue();
      world().runFor(100);
      world().network().dropIf((_, _, topic, _) -> topic.equals("ledger"));
      world().machine(fetching).disk().wipe();
      world().machine(fetching).restart();
      world().runFor(1_000);
      assertThat(cluster.commit(applied - 30)).isTrue();
      world().runFor(400);
      world().machine(cutOff).crash();
      assertThat(cluster.commit(60)).isTrue();

      // It adopts the leader's snapshot, and with that drops the entries that rebuild its ledger.
      world().machine(cutOff).restart();
      world().runFor(1_000);
      world().network().isolate(fetching);
      assertThat(cluster.commit(60)).isTrue();
      world().network().heal();
      world().runFor(1_000);

      world().machine(leader).disk().wipe();
      world().network().dropIf((_, _, _, _) -> false);
      world().machine(leader).restart();
      int all = applied + 120;
      assertThat(world().runUntil(() -> cluster.allCaughtUp(all), 5_000)).as("%d", all).isTrue();
      assertThat(cluster.broken).isEmpty();
    }
  }

  @Test
  void theWholeGroupSurvivesAPowerCut() {
    cluster = new SimCluster(1, 20);
    for (int round = 1; round <= 10; round++) {
      assertThat(cluster.commit(19)).isTrue();
      world().machines().forEach(Machine::crash);
      world().machines().forEach(Machine::restart);
      int count = 19 * round;
      assertThat(world().runUntil(() -> cluster.allCaughtUp(count), 3_000)).isTrue();
    }
  }

  @Test
  void aSpareReplacesADeadMemberAndThenCarriesTheGroup() {
    settle();
    assertThat(cluster.commit(10)).isTrue();
    world().machine(2).crash();
    cluster.place(List.of(0, 1, 3));
    cluster.addMachine();
    world().runFor(3_000);
    assertThat(cluster.group(3).status().voters()).containsExactly(0, 1, 3);

    // Node 0 comes back knowing neither the log nor the new placement.
    cluster.placement = new TargetMembers(1, SimCluster.FOUNDERS);
    world().machine(0).disk().wipe();
    world().machine(0).restart();
    world().runFor(2_000);
    world().machine(1).crash();
    assertThat(cluster.commit(10)).isTrue();
    world().runFor(2_000);
    assertThat(cluster.on(3).count).isEqualTo(20);
    assertThat(cluster.group(0).status().voters()).containsExactly(0, 1, 3);
  }

  @Test
  void anOldDiskWaitsForANewcomerThatMayHaveGotItsVoteSince() {
    cluster = new SimCluster(1, 20);
    int forgetful = settle();
    int lagging = (forgetful + 1) % 3;
    assertThat(cluster.commit(30)).isTrue();
    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger"));
    world().machine((forgetful + 2) % 3).pause();
    cluster.place(List.of(forgetful, lagging, 3));
    cluster.addMachine();
    world().runFor(2_000);
    world().machine((forgetful + 2) % 3).resume();
    assertThat(cluster.group(forgetful).status().voters()).containsOnly(forgetful, lagging);
    Drive.Image beforeTheVote = world().machine(forgetful).disk().image();

    // The two voters are cut apart just as the newcomer is ready, so it decides its own vote.
    world().network().dropIf((from, to, topic, message) -> false);
    assertThat(world().runUntil(() -> cluster.group(3).serving(), 1_000)).isTrue();
    world().network().isolate(lagging);
    assertThat(cluster.commit(5)).isTrue();

    world().machine(3).pause();
    world().machine(forgetful).disk().restore(beforeTheVote);
    world().network().heal();
    world().machine(forgetful).restart();
    assertThat(cluster.commit(1)).isFalse();

    world().machine(3).resume();
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void aGroupSurvivesAFailureWhileAWorkingMemberIsReplaced() {
    cluster = new SimCluster(1, 20);
    int leader = settle();
    assertThat(cluster.commit(30)).isTrue();
    // The newcomer cannot get its ledger, so the replacement stays half done.
    world().network().dropIf((from, to, topic, message) -> topic.equals("ledger"));
    cluster.place(List.of(leader, (leader + 1) % 3, 3));
    cluster.addMachine();
    world().runFor(2_000);

    world().machine(leader).crash();
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void aLeaderThatIsToLeaveHandsOver() {
    int leader = settle();
    cluster.place(List.of((leader + 1) % 3, (leader + 2) % 3, 3));
    cluster.addMachine();
    world().runFor(2_000);
    assertThat(cluster.group(3).status().voters()).hasSize(3).contains(3).doesNotContain(leader);
    assertThat(cluster.commit(1)).isTrue();
  }

  @Test
  void aMemberKeepsTheEntriesThatRebuildItsLedger() {
    cluster = new SimCluster(1, 20);
    int leader = settle();
    int lagging = (leader + 1) % 3;
    // The follower stops hearing after the entry at which the leader takes a snapshot.
    world().machine((leader + 2) % 3).pause();
    assertThat(cluster.commit(17)).isTrue();
    cluster.propose(leader);
    world().runUntil(() -> cluster.acknowledged == 18, 100);
    world().machine(lagging).crash();
    world().machine((leader + 2) % 3).resume();
    assertThat(cluster.commit(2)).isTrue();
    world().runFor(100);

    world().network().dropIf((_, _, topic, _) -> topic.equals("ledger"));
    world().machine(lagging).restart();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(20), 2_000)).isTrue();
    assertThat(cluster.on(lagging).restores).isZero();
  }

  @Test
  void commitsGoOnWhileALargeStateIsCaptured() {
    cluster = new SimCluster(1, 20);
    cluster.stepsPerImage = 200_000;
    int leader = settle();
    assertThat(cluster.commit(20)).isTrue();
    world().runFor(60);
    assertThat(cluster.commit(10)).isTrue();
    assertThat(cluster.on(leader).stepsLeft).isPositive();
    world().runFor(500);
    assertThat(cluster.commit(9)).isTrue();
    world().runFor(20);

    // The snapshot holds the captured state, and the entries that came during and after that.
    world().machines().forEach(Machine::crash);
    world().machines().forEach(Machine::restart);
    assertThat(world().runUntil(() -> cluster.allCaughtUp(39), 3_000)).isTrue();
    assertThat(cluster.on(leader).restores).isOne();
    assertThat(cluster.on(leader).count).isEqualTo(39);
  }

  /** Replaying a real log in one task outlasted the timeout, and leaders came and went. */
  @Test
  void aBacklogIsAppliedInSlices() {
    assertThat(cluster.commit(1000)).isTrue();
    world().machines().forEach(Machine::crash);
    world().machines().forEach(Machine::restart);
    assertThat(world().runUntil(() -> cluster.on(0).count > 0, 3_000)).isTrue();
    assertThat(cluster.on(0).count).isLessThan(100);
    assertThat(cluster.group(0).leading()).isFalse();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(1000), 100)).isTrue();
  }

  /** Large entries brought a snapshot just after another, which left holes in the leader's log. */
  @Test
  void aFollowerCatchesUpFromJustBeforeASnapshot() {
    cluster = new SimCluster(1, 200);
    int lagging = (settle() + 1) % 3;
    assertThat(cluster.commit(198)).isTrue();
    world().runFor(100);
    world().network().isolate(lagging);
    cluster.entryPaddingBytes = Group.MAX_ENTRY_BYTES - 8;
    assertThat(cluster.commit(9)).isTrue();
    world().runFor(100);
    world().network().heal();
    assertThat(world().runUntil(() -> cluster.allCaughtUp(207), 5_000)).isTrue();
  }

  private int settle() {
    cluster.awaitLeader();
    world().runFor(500);
    return cluster.leader();
  }

  private World world() {
    return cluster.world;
  }
}
