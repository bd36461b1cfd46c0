package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

class HintTest {
  @Test
  void aRuleIsEasedOnlyWhileItsShardWouldHint() {
    TestCluster cluster = new TestCluster(1);
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 1));
    cluster.await(() -> link.easedRules == 1, 200);

    cluster.shard.unhintedRules = 1;
    cluster.await(() -> link.easedRules == 0, 150);
  }

  @Test
  void aShardThatIsBehindKeepsNoAgentHinted() {
    TestCluster cluster = new TestCluster(1);
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 99));
    cluster.await(() -> link.hotRules == 1, 500);

    cluster.world.runFor(1000);
    cluster.shard.withholdsAcks = true;
    // Its clock runs backwards, which is reported at once.
    link.sendUrgent(TestCluster.positions(0, 2, 2));
    cluster.world.runFor(900);
    assertThat(link.hotRules).isEqualTo(1);
    cluster.await(() -> link.hotRules == 0, 300);

    cluster.shard.withholdsAcks = false;
    cluster.world.runFor(1000);
    link.send(cluster.emission(0, 3, 0));
    cluster.await(() -> link.hotRules == 1, 50);
  }

  @Test
  void aSecondsTotalIsReportedOnceUnlessTheZoneDemandsIt() {
    TestCluster cluster = new TestCluster(1, List.of(), 100_000);
    TestLink link = cluster.connect(0, 0);
    for (int seq = 1; seq <= 100; seq++) {
      cluster.shard.factsTaken = seq == 70 ? 0 : cluster.shard.factsTaken;
      link.send(cluster.emission(0, seq, 10));
      cluster.world.runFor(100);
    }
    cluster.world.runFor(150);
    // With a total in each batch, there would be 18 for these three seconds.
    assertThat(cluster.shard.factsTaken).isBetween(2L, 4L);

    cluster.connect(2, 0).sendUrgent(cluster.emission(2, 1, 100_000 - 1000));
    cluster.await(() -> cluster.shard.hasViolation(0), 20);
  }

  @Test
  void aSmallBurstThatFollowsALargerOneBreaksTheBudgetAtOnce() {
    TestCluster cluster = new TestCluster(1, List.of(), 100_000);
    TestLink link = cluster.connect(0, 0);
    cluster.world.runFor(1000 - cluster.world.wallMs() % 1000);
    link.send(burst(cluster, 1, 800));
    cluster.world.runFor(4000);

    link.send(burst(cluster, 801, 1000));
    cluster.await(() -> cluster.shard.hasViolation(0), 250);
  }

  private static EventBatch burst(TestCluster cluster, long first, long last) {
    return new EventBatch(
        0,
        LongStream.rangeClosed(first, last)
            .mapToObj(seq -> cluster.emission(0, seq, 100).events().getFirst())
            .toList());
  }

  @Test
  void anAgentThatCountsOnHintsHearsAtOnceThatItsReplicaIsCutOff() {
    TestCluster cluster = new TestCluster(1);
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 1));
    cluster.await(() -> link.easedRules == 1, 200);

    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 0));
    cluster.await(() -> link.paces.stream().anyMatch(ToAgent.Pace::cutOff), 200);
  }

  @Test
  void noRuleIsEasedOnceItsShardIsDead() {
    TestCluster cluster = new TestCluster(1);
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 1));
    cluster.await(() -> link.easedRules == 1, 200);

    TestCluster.SHARD_MEMBERS.forEach(member -> cluster.node(member).pause());
    cluster.world.runFor(1100);
    link.send(cluster.emission(0, 2, 1));
    cluster.await(() -> link.easedRules == 0, 200);
  }

  @Test
  void anAgentIsToldOnceOfWhatItsSquadHasSighted() {
    TestCluster cluster = new TestCluster(1, List.of("x", "y"));
    TestLink first = cluster.connect(0, 1);
    TestLink second = cluster.connect(1, 0);
    long seenMs = cluster.world.wallMs();
    Event collect = Event.collect(0, TestCluster.LAT_E7, TestCluster.LON_E7, "y", "zone");
    for (int seq = 1; seq <= 2; seq++) {
      first.sendUrgent(new EventBatch(0, List.of(collect.stamped(seq, seenMs))));
      cluster.world.runFor(50);
      second.send(cluster.emission(1, seq, 1));
      cluster.world.runFor(200);
    }

    assertThat(second.sightings).containsExactly(new ToAgent.Sighted(0, 1, "zone", 1, seenMs));
  }

  @Test
  void anAgentThatTurnsUpInAHotPlaceIsToldBeforeItsFrameIsDurable() {
    TestCluster cluster = new TestCluster(1);
    TestLink first = cluster.connect(0, 0);
    first.send(cluster.emission(0, 1, 99));
    cluster.await(() -> first.hotRules == 1, 500);
    TestLink later = cluster.connect(1, 0);
    cluster.world.runFor(200);

    cluster.node(0).disk().holdSyncs(100);
    later.send(cluster.emission(1, 1, 0));
    cluster.world.runFor(10);

    assertThat(later.hotRules).isEqualTo(1);
    assertThat(later.ackedEvents.isEmpty()).isTrue();
  }
}
