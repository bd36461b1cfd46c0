package jigsaw.evidence;

import static jigsaw.evidence.TestCluster.positions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.context.Counters;
import jigsaw.host.sim.World;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the streams between replicas cost, and how they get over losses. Node 0 is the primary. */
class ReplicationTest {
  private final TestCluster cluster = new TestCluster(4);
  private final World world = cluster.world;

  @Test
  void anUrgentEventWaitsForOneSyncAndNotTwo() {
    cluster.store(0, positions(0, 1, 1));
    world.runFor(100);
    IntStream.range(0, 3).forEach(node -> cluster.node(node).disk().syncTime(40_000, 40_001));
    TestLink link = cluster.connect(0, 1);
    EventBatch batch = cluster.emission(0, 2, 1);
    link.sendUrgent(batch);

    cluster.await(() -> link.hasAck(batch), 50);
  }

  @Test
  void anUrgentEventIsSyncedAtOnceOnlyByItsReceiverAndThePrimary() {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).disk().syncTime(300, 301));
    cluster.store(0, positions(0, 1, 1));
    TestLink link = cluster.connect(0, 2);
    // For a second after a start, a replica fetches what it lacks without waiting for the round.
    world.runFor(1100);
    List<Long> before = syncs();
    for (long seq = 2; seq <= 101; seq++) {
      EventBatch batch = cluster.emission(0, seq, 0);
      link.sendUrgent(batch);
      cluster.await(() -> link.hasAck(batch), 10);
    }

    assertThat(syncs().get(0) - before.get(0)).isGreaterThanOrEqualTo(100);
    assertThat(syncs().get(1) - before.get(1)).isLessThan(25);
    world.runFor(2 * Timings.STRIPE_ROUND_MS);
    assertThat(cluster.counter(1, Counters.Name.EVENTS_DURABLE)).isEqualTo(101);
    assertThat(cluster.counter(1, Counters.Name.EVENTS_REPAIRED)).isZero();
  }

  @Test
  void aRoundOfRoutineEventsTakesOneSyncOnEachReplicaAndNoProbe() {
    TestLink link = cluster.connect(0, 0);
    world.runFor(100);
    List<Long> before = syncs();
    int rounds = 10;

    for (long seq = 1; seq <= rounds * Timings.STRIPE_ROUND_MS; seq++) {
      link.send(positions(0, seq, seq));
      world.runFor(1);
    }

    // A few more make the journal and the checkpoint.
    for (int node = 0; node < 3; node++) {
      assertThat(syncs().get(node) - before.get(node)).isBetween(rounds - 2L, rounds + 6L);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 5", "1, 30", "2, 30"})
  void aRoutineEventIsDurableSoonAfterItsRoundThoughEitherPartnerHangs(int paused, long mostMs) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).disk().syncTime(300, 301));
    TestLink link = cluster.connect(0, 0);
    for (long seq = 1; seq <= 8; seq++) {
      world.runFor(200 + 7 * seq);
      long synced = syncs().getFirst();
      cluster.node(paused).pause();
      link.send(positions(0, seq, seq));
      cluster.await(() -> syncs().getFirst() > synced, Timings.STRIPE_ROUND_MS + 5);
      world.runFor(mostMs);
      assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isEqualTo(seq);
      cluster.node(paused).resume();
    }
  }

  private List<Long> syncs() {
    return IntStream.range(0, 3).mapToObj(node -> cluster.node(node).disk().syncs()).toList();
  }

  @Test
  void aLaterAcknowledgementDoesNotHideTheConflictInALostOne() {
    TestLink clone = cluster.connect(0, 2);
    world.network().dropIf((from, to, topic, message) -> to == 2 && topic.startsWith("squad-"));
    cluster.store(0, cluster.emission(0, 1, 5));
    clone.sendUrgent(cluster.emission(0, 1, 100));
    world.runFor(30);
    world.network().dropIf((from, to, topic, message) -> false);
    clone.sendUrgent(cluster.emission(0, 2, 1));
    cluster.await(() -> clone.ackedEvents.contains(2), 100);
    world.runFor(200);

    assertThat(clone.ackedEvents).hasToString("[2-2]");
    assertThat(clone.rejectCauses()).contains(ToAgent.Reject.Cause.CONFLICT);
  }

  @Test
  void partnersMakeABlockDurableWhoseSenderDiedBeforeItsSync() {
    TestLink link = cluster.connect(0, 1);
    cluster.node(1).disk().holdSyncs(5000);
    link.sendUrgent(cluster.emission(0, 1, 100));
    world.runFor(20);
    cluster.node(1).crash();

    cluster.await(() -> cluster.shard.hasViolation(0), 500);
  }

  @Test
  void aLinkIsKeptWhileBothPartnersHaveItsReplayQueued() {
    for (int node = 1; node < 3; node++) {
      cluster.node(node).disk().syncTime(20_000, 20_001);
    }
    // The second commit shows that their disks are slow, so the hold will not stop their loops.
    for (long seq = 1; seq <= 2; seq++) {
      cluster.store(0, positions(0, seq, seq));
      world.runFor(100);
    }
    cluster.node(1).disk().holdSyncs(10_000);
    cluster.node(2).disk().holdSyncs(10_000);
    TestLink link = cluster.connect(0, 0);
    EventBatch backlog = positions(0, 3, 2000);
    link.replay(backlog);

    cluster.await(() -> link.hasAck(backlog), 11_000);
    assertThat(link.closed).isFalse();
  }

  @Test
  void allOfABacklogsUrgentFramesPassAReplayThatStandsStill() {
    TestLink link = cluster.connect(0, 0);
    world.network().dropIf((from, to, topic, message) -> topic.startsWith("squad-replay"));
    link.replay(positions(0, 1, 500));
    List<TestLink> others = IntStream.range(1, 4).mapToObj(a -> cluster.connect(a, 0)).toList();
    // Far more than may be under way on the live stream at once.
    for (int agent = 1; agent < 4; agent++) {
      for (long first = 1; first < 6000; first += 500) {
        EventBatch batch = positions(agent, first, first + 499);
        others.get(agent - 1).sendFrame(new FromAgent.Events(Lane.REPLAY, true, batch).encode());
      }
    }

    cluster.await(() -> others.stream().allMatch(one -> one.ackedEvents.size() == 6000), 200);
    assertThat(link.ackedEvents.isEmpty()).isTrue();
  }

  @Test
  void theirShareOfTheLiveStreamIsSmallAndGrowsWithIt() {
    long alone = urgentBacklogUnderWay(cluster, 0);
    long besideOthers = urgentBacklogUnderWay(new TestCluster(4), 2000);

    // Each of these events takes about four bytes.
    assertThat(alone).isBetween(3500L, 5000L);
    assertThat(besideOthers - alone).isBetween(3500L, 4500L);
  }

  /** How many of one squad's 12,000 such events a node takes while it can make no second copy. */
  private static long urgentBacklogUnderWay(TestCluster cluster, int liveEventsEach) {
    List<TestLink> links = List.of(cluster.connect(0, 0), cluster.connect(1, 0));
    IntStream.of(1, 2).forEach(node -> cluster.node(node).disk().holdSyncs(1000));
    for (int agent = 0; agent < 2 && liveEventsEach > 0; agent++) {
      links.get(agent).send(positions(agent, 10_001, 10_000 + liveEventsEach));
    }
    cluster.world.runFor(5);
    for (int agent = 0; agent < 2; agent++) {
      for (long first = 1; first < 6000; first += 500) {
        EventBatch batch = positions(agent, first, first + 499);
        links.get(agent).sendFrame(new FromAgent.Events(Lane.REPLAY, true, batch).encode());
      }
    }
    cluster.world.runFor(50);
    return cluster.counter(0, Counters.Name.EVENTS_FROM_AGENTS) - 2L * liveEventsEach;
  }

  @Test
  void aSlowPartnerIsSentNothingTwice() {
    long healthyBytes = bytesToPeersForAReplay(cluster);
    TestCluster slowed = new TestCluster(4);
    slowed.node(2).disk().syncTime(400_000, 400_001);

    assertThat(bytesToPeersForAReplay(slowed)).isLessThan(healthyBytes * 101 / 100);
    assertThat(slowed.counter(2, Counters.Name.EVENTS_REPAIRED)).isZero();
  }

  private static long bytesToPeersForAReplay(TestCluster cluster) {
    cluster.store(1, positions(0, 1, 200_000));
    cluster.world.runFor(5000);
    assertThat(cluster.counter(2, Counters.Name.EVENTS_DURABLE)).isEqualTo(200_000);
    return cluster.counter(1, Counters.Name.BYTES_TO_PEERS);
  }
}
