package jigsaw.evidence;

import static jigsaw.evidence.TestCluster.positions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.context.Counters;
import org.junit.jupiter.api.Test;

/** What all three replicas do, after a restart, with evidence that no checkpoint has. */
class ReconfirmingTest {
  @Test
  void whatTheJournalsNoteAsDurableIsNotConfirmedAgain() {
    Release finalized = new Release("test", Release.current().newestFormat());
    finalized.use(finalized.newestFormat());
    finalized.run(
        () -> {
          TestCluster cluster = new TestCluster(4);
          cluster.store(0, positions(0, 1, 5000));
          cluster.world.runFor(250);
          // The notes go with the next commit.
          cluster.store(0, positions(0, 5001, 5001));
          cluster.world.runFor(250);

          restartAll(cluster);
          cluster.world.runFor(3000);

          for (int node = 0; node < 3; node++) {
            assertThat(cluster.counter(node, Counters.Name.EVENTS_RECONFIRMED)).isLessThan(2);
            assertThat(cluster.evidence(node, 0)).hasSize(5001);
          }
        });
  }

  @Test
  void aNoteAcknowledgesNothingOnceThePeerThatItReliedOnHasLostItsDisk() {
    TestCluster cluster = new TestCluster(4);
    cluster.node(2).crash();
    EventBatch noted = positions(0, 1, 500);
    cluster.store(0, noted);
    // The note goes with the next commit.
    cluster.store(0, positions(1, 1, 1));
    cluster.node(0).crash();
    cluster.emptyDisks(1);
    cluster.node(0).restart();
    cluster.world.network().dropIf((from, to, topic, message) -> topic.startsWith("squad-bulk"));
    cluster.world.runFor(500);

    TestLink link = cluster.connect(0, 0);
    cluster.node(1).disk().holdSyncs(2500);
    link.replay(noted);
    cluster.world.runFor(1500);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_RECONFIRMED)).isLessThan(2);
    assertThat(link.ackedEvents.isEmpty()).isTrue();

    cluster.world.network().dropIf((from, to, topic, message) -> false);
    cluster.node(2).restart();
    cluster.await(() -> link.hasAck(noted), 3000);
    cluster.world.runFor(3000);
    cluster.emptyDisks(0);
    cluster.world.runFor(3000);
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.evidence(node, 0)).isEqualTo(noted.events());
    }
  }

  @Test
  void anAccountThatOnlyOneDiskEverHadIsNotNoted() {
    TestCluster cluster = new TestCluster(4);
    cluster.store(0, positions(0, 1, 10));
    TestLink link = cluster.connect(0, 0);
    cluster.world.runFor(500);
    cluster.node(1).crash();
    cluster.node(2).disk().holdSyncs(10_000);
    link.sendUrgent(cluster.emission(0, 11, 100));
    cluster.world.runFor(200);
    link.sendUrgent(positions(0, 12, 12));
    cluster.world.runFor(200);

    cluster.node(2).crash();
    cluster.node(0).restart();
    cluster.world.runFor(5000);
    assertThat(cluster.shard.hasViolation(0)).isFalse();

    cluster.node(1).restart();
    cluster.await(() -> cluster.shard.hasViolation(0), 2000);
  }

  @Test
  void theNewestEventsAreConfirmedWhileTheReplayStreamStandsStill() {
    TestCluster cluster = new TestCluster(4);
    TestLink link = cluster.connect(0, 0);
    cluster.world.network().dropIf((from, to, topic, message) -> topic.startsWith("squad-replay"));
    for (int node = 1; node < 3; node++) {
      cluster.world.network().cut(0, node);
    }
    link.send(positions(0, 1, 500));
    EventBatch breach = cluster.emission(0, 501, 100);
    link.sendUrgent(breach);
    cluster.world.runFor(100);
    assertThat(link.hasAck(breach)).isFalse();

    restartAll(cluster);
    cluster.world.network().heal();
    cluster.world.network().dropIf((from, to, topic, message) -> topic.startsWith("squad-replay"));

    cluster.await(() -> cluster.shard.hasViolation(0), 1000);
  }

  private static void restartAll(TestCluster cluster) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).crash());
    IntStream.range(0, 3).forEach(node -> cluster.node(node).restart());
  }
}
