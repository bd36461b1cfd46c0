package jigsaw.evidence;

import static jigsaw.evidence.TestCluster.positions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.Report;
import jigsaw.host.sim.World;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.report.ToShard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An urgent batch is settled ahead of the routine ones before it. Node 0 is the primary, so it is
 * the sender of a batch that comes by it, and the receiver of one that comes by node 2.
 */
class UrgentBatchTest {
  private static final int ROUTINE_EVENTS = 1500;
  private static final int FRAME_EVENTS = 50;

  private final TestCluster cluster = new TestCluster(4);
  private final World world = cluster.world;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itsFactLeavesBeforeTheRoundIsFolded(int node) {
    TestLink routine = cluster.connect(1, node);
    TestLink urgent = cluster.connect(0, node);
    sendRoundThatEndsInEmitting(5, routine, 1);

    assertThat(firstReportOf(cluster.emission(0, 1, 100), urgent)).contains("total=100,");

    cluster.await(() -> cluster.shard.hasViolation(0), 100);
    cluster.await(() -> routine.ackedEvents.containsAll(1, ROUTINE_EVENTS + 1), 3000);
    assertThat(urgent.ackedEvents).hasToString("[1-1]");
    assertThat(cluster.evidence(0, 1)).hasSize(ROUTINE_EVENTS + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itDoesNotPassItsOwnAgentsEvents(int node) {
    TestLink link = cluster.connect(0, node);
    sendRoundThatEndsInEmitting(5, link, 0);

    assertThat(firstReportOf(cluster.emission(0, ROUTINE_EVENTS + 2, 100), link))
        .contains("total=105,");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anAccountThatItsPartnersContradictIsNeitherAcknowledgedNorFolded(int node) {
    TestLink routine = cluster.connect(1, node);
    TestLink clone = cluster.connect(0, node);
    world.network().dropIf((from, to, topic, message) -> to == node && topic.startsWith("squad"));
    cluster.store(1, cluster.emission(0, 1, 5));
    routine.send(positions(1, 1, ROUTINE_EVENTS));
    clone.sendUrgent(cluster.emission(0, 1, 100));
    world.runFor(1);
    world.network().dropIf((from, to, topic, message) -> false);
    world.runFor(3000);

    assertThat(clone.ackedEvents.isEmpty()).isTrue();
    assertThat(clone.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.shard.hasViolation(0)).isFalse();
    assertThat(routine.ackedEvents.containsAll(1, ROUTINE_EVENTS)).isTrue();
  }

  /** Sends routine events just after a round has begun, so that they wait for its end. */
  private void sendRoundThatEndsInEmitting(long amount, TestLink link, int agent) {
    // For a second after a start, a replica fetches what it lacks without waiting for the round.
    world.runFor(1100);
    long syncs = cluster.node(1).disk().syncs();
    cluster.connect(3, 1).send(positions(3, 1, 1));
    cluster.await(() -> cluster.node(1).disk().syncs() > syncs, 2 * Timings.STRIPE_ROUND_MS);
    world.runFor(Timings.STRIPE_ROUND_MS / 2);
    for (int seq = 1; seq <= ROUTINE_EVENTS; seq += FRAME_EVENTS) {
      link.send(positions(agent, seq, seq + FRAME_EVENTS - 1));
    }
    link.send(cluster.emission(agent, ROUTINE_EVENTS + 1, amount));
    world.runFor(2);
  }

  /** Sends the batch as urgent, and gives the first urgent report that the shard then gets. */
  private String firstReportOf(EventBatch batch, TestLink link) {
    List<Report> reports = new ArrayList<>();
    world
        .network()
        .dropIf(
            (from, to, topic, message) -> {
              if (topic.equals(ToShard.urgentTopic(0))
                  && ToShard.read(message) instanceof ToShard.Urgent urgent) {
                reports.add(Report.read(cluster.rulebook, new ByteReader(urgent.report())));
              }
              return false;
            });
    link.sendUrgent(batch);
    cluster.await(() -> !reports.isEmpty(), 20);
    return reports.getFirst().facts().toString();
  }
}
