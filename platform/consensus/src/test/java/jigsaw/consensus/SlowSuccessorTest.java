package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.TriggerLeaderElectionRequest;
import java.util.List;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.MembershipChangeTest;
import jigsaw.consensus.log.MessageCodec;
import jigsaw.core.bytes.ByteReader;
import jigsaw.wire.GroupSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader is replaced, as in a hand-back, by members that are slower than it. */
class SlowSuccessorTest {
  private static final List<Integer> NEWCOMERS = List.of(3, 4, 5);
  private static final int SEEDS = 3;

  @ParameterizedTest
  @ValueSource(ints = {100, 400})
  void theLeadPassesOnInFewElections(int syncMs) {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimCluster cluster = busyCluster(seed);
      long firstTerm = cluster.group(cluster.leader()).status().term();

      cluster.place(NEWCOMERS);
      for (int node : NEWCOMERS) {
        cluster.addMachine();
        cluster.world.machine(node).disk().syncTime(syncMs * 1000, syncMs * 1000 + 1);
      }

      Group last = cluster.group(NEWCOMERS.getLast());
      assertThat(cluster.world.runUntil(() -> last.status().voters().equals(NEWCOMERS), 10_000))
          .as("the end of the change in seed %d", seed)
          .isTrue();
      assertThat(last.status().term() - firstTerm).isLessThanOrEqualTo(3);
      assertThat(cluster.broken).isEmpty();
    }
  }

  @Test
  void anOfferToOneThatHasDiedHoldsCommitsOnlyBriefly() {
    SimCluster cluster = busyCluster(1);
    int leader = cluster.leader();
    int successor = (leader + 1) % 3;
    cluster.world.machine((leader + 2) % 3).pause();
    cluster.world.runFor(300);
    cluster.world.machine(successor).crash();
    Group group = cluster.group(leader);
    group.loop().execute(group::handOver);
    cluster.world.runFor(5);
    cluster.world.machine((leader + 2) % 3).resume();
    cluster.world.runFor(50);

    int before = cluster.acknowledged;
    cluster.world.runFor(200);
    assertThat(cluster.acknowledged).as("the offer is open").isEqualTo(before);
    assertThat(cluster.world.runUntil(() -> cluster.acknowledged > before, 500)).isTrue();
  }

  @Test
  void commitsGoOnBetweenOffersThatNobodyTakesUp() {
    SimCluster cluster = busyCluster(1);
    int leader = cluster.leader();
    cluster.world.network().dropIf((_, _, topic, message) -> isOffer(topic, message));

    cluster.place(List.of((leader + 1) % 3, (leader + 2) % 3, 3));
    cluster.addMachine();

    int before = cluster.acknowledged;
    cluster.world.runFor(10_000);
    assertThat(cluster.leader()).isEqualTo(leader);
    assertThat(cluster.acknowledged - before).as("of 200 proposals").isGreaterThan(70);
  }

  private static boolean isOffer(String topic, byte[] message) {
    ByteReader in = new ByteReader(message);
    return topic.equals("raft-g")
        && MembershipChangeTest.kindOf(in) == Channel.Kind.RAFT
        && new MessageCodec("g").read(0, in) instanceof TriggerLeaderElectionRequest;
  }

  private static SimCluster busyCluster(long seed) {
    SimCluster cluster = new SimCluster(seed, GroupSettings.DEFAULT);
    cluster.awaitLeader();
    cluster.keepBusy(50);
    cluster.world.runFor(500);
    return cluster;
  }
}
