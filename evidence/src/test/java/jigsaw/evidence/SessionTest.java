package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.ReportedActions;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.agent.ToAgent.Refused;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final TestCluster cluster = new TestCluster(5);
  private final World world = cluster.world;

  private TestLink call(int signer, String mission, String name) {
    return cluster.dial(0, binding -> TestCluster.key(signer).hello(mission, name, 0, binding));
  }

  private void expectRefusal(TestLink link, Refused.Cause cause) {
    cluster.await(() -> link.closed, 200);
    assertThat(link.refusal).isEqualTo(cause);
  }

  @Test
  void aCallerMustProveTheRosterKeyForThisMissionAndLink() {
    expectRefusal(call(1, TestCluster.MISSION, "d-0"), Refused.Cause.BAD_SIGNATURE);
    expectRefusal(call(1, "other", "d-1"), Refused.Cause.WRONG_MISSION);
    expectRefusal(call(0, TestCluster.MISSION, "nobody"), Refused.Cause.UNKNOWN_AGENT);
    expectRefusal(cluster.dial(0, TestCluster.SPARE), Refused.Cause.WRONG_NODE);
    FromAgent.Hello replayed =
        TestCluster.key(2).hello(TestCluster.MISSION, "d-2", 0, new byte[32]);
    expectRefusal(cluster.dial(0, _ -> replayed), Refused.Cause.BAD_SIGNATURE);

    assertThat(cluster.problems(0, 0)).containsExactly(AgentProblem.Cause.BAD_SIGNATURE);
    assertThat(cluster.problems(0, 1)).containsExactly(AgentProblem.Cause.OTHER_MISSION);
    assertThat(cluster.status(0).agents()).noneMatch(AgentStatus::connected);
  }

  @Test
  void aHelloOfAnotherVersionIsToldWhichOnesAreServed() {
    for (int version : new int[] {3, 4, FromAgent.VERSION + 1}) {
      TestLink link =
          cluster.dial(
              0, _ -> new FromAgent.Hello(version, TestCluster.MISSION, "d-0", 0, new byte[64]));
      expectRefusal(link, Refused.Cause.PROTOCOL);
      assertThat(link.refusalDetail)
          .contains("version " + version + ", not 5 to " + FromAgent.VERSION);
      assertThat(link.refusalDetail.contains("upgrade this agent")).isEqualTo(version <= 4);
    }
  }

  /** Nobody may be reading the robot's own output. */
  @Test
  void statusNamesAnAgentThatIsTooOld() {
    TestLink link =
        cluster.dial(
            0,
            binding ->
                TestCluster.key(0).hello(TestCluster.MISSION, "d-0", 0, binding).offering(4));

    expectRefusal(link, Refused.Cause.PROTOCOL);
    assertThat(cluster.problems(0, 0)).containsExactly(AgentProblem.Cause.MALFORMED);
  }

  @Test
  void aMarkerMayListActionsOnlyOnceTheClusterIsFinalized() {
    Release release = new Release("test", FormatChange.REPORTED_ACTIONS.format());
    release.run(
        () -> {
          world.runFor(TestCluster.WINDOW_MS);
          Marker plain = cluster.firstMarker(0, List.of());
          Marker listing =
              TestCluster.key(0)
                  .sign(TestCluster.MISSION, "d-0", plain.listing(ReportedActions.NONE));
          TestLink early = cluster.connect(0, 0);
          early.send(listing);
          expectRefusal(early, Refused.Cause.PROTOCOL);

          TestLink link = cluster.connect(0, 0);
          TestLink ofLastRelease =
              cluster.dial(
                  0,
                  binding ->
                      TestCluster.key(1)
                          .hello(TestCluster.MISSION, "d-1", 0, binding)
                          .offering(FromAgent.REPEATING_VERSION));
          cluster.await(ofLastRelease::isWelcome, 1000);
          assertThat(link.version).isEqualTo(FromAgent.REPEATING_VERSION);
          release.use(release.newestFormat());
          link.send(plain);
          ofLastRelease.send(cluster.firstMarker(1, List.of()));
          cluster.await(
              () -> !link.ackedWindows.isEmpty() && !ofLastRelease.ackedWindows.isEmpty(), 2000);
          assertThat(link.version).isEqualTo(FromAgent.VERSION);
          assertThat(ofLastRelease.version).isEqualTo(FromAgent.REPEATING_VERSION);

          // The same marker in the other form is no second account.
          TestLink other = cluster.connect(0, 1);
          other.send(listing);
          cluster.await(() -> !other.ackedWindows.isEmpty(), 2000);
          assertThat(other.rejects).isEmpty();
        });
  }

  @Test
  void futureInputIsNotAcknowledgedBeforeItIsDue() {
    TestLink link = cluster.connect(0, 0);
    Event early = cluster.emit(2, 100).stamped(2, world.wallMs() + 5000);
    EventBatch batch = new EventBatch(0, List.of(cluster.emit(1, 1), early));
    link.sendUrgent(batch);
    link.send(cluster.firstMarker(0, batch.events()));
    world.runFor(5000);
    assertThat(link.ackedEvents).hasToString("[1-1]");
    assertThat(link.ackedWindows.isEmpty()).isTrue();
    assertThat(link.rejectCauses()).hasSize(2).containsOnly(ToAgent.Reject.Cause.FUTURE_DATED);
    assertThat(cluster.problems(0, 0)).containsExactly(AgentProblem.Cause.FUTURE_DATED);

    link.sendUrgent(batch);
    cluster.await(() -> link.hasAck(batch), 50);
  }

  @Test
  void anotherAgentsMarkerIsNotStoredAndDoesNotBarTheRealOne() {
    world.runFor(TestCluster.WINDOW_MS);
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.firstMarker(1, TestCluster.positions(1, 1, 2).events()));
    world.runFor(200);
    assertThat(link.rejectCauses()).containsExactly(ToAgent.Reject.Cause.BAD_SIGNATURE);
    assertThat(link.ackedWindows.isEmpty()).isTrue();

    link.send(cluster.firstMarker(0, List.of()));
    cluster.await(() -> !link.ackedWindows.isEmpty(), 200);
  }

  @Test
  void sendingBeyondTheCreditEndsTheLink() {
    cluster.node(0).disk().holdSyncs(1000);
    TestLink link = cluster.connect(0, 0);
    for (int first = 1; first < 10_000; first += 1000) {
      link.send(TestCluster.positions(0, first, first + 999));
    }
    expectRefusal(link, Refused.Cause.PROTOCOL);
  }

  @Test
  void unreadableFramesEndTheLinkAndNothingElse() {
    for (int tag = 0; tag < 16; tag++) {
      TestLink link = cluster.connect(0, 0);
      link.sendFrame(new byte[] {(byte) tag, 1, 100, -1});
      expectRefusal(link, Refused.Cause.PROTOCOL);
    }
    assertThat(cluster.problems(0, 0)).containsExactly(AgentProblem.Cause.MALFORMED);
    cluster.store(0, cluster.emission(0, 1, 1));
  }

  @Test
  void aNodeThatIsCutOffDoesNotSitOnAReplay() {
    TestLink link = cluster.connect(0, 0);
    world.network().dropIf((from, to, topic, message) -> from == 0 || to == 0);
    link.replay(TestCluster.positions(0, 1, 10));
    world.runFor(1200);
    expectRefusal(link, Refused.Cause.BUSY);
  }

  @Test
  void aNodeWithoutPeersSendsItsAgentsAwayAndKeepsWhatItHas() {
    TestLink link = cluster.connect(0, 0);
    world.network().dropIf((from, to, topic, message) -> from == 0 || to == 0);
    link.sendUrgent(cluster.emission(0, 1, 100));
    world.runFor(4000);
    expectRefusal(link, Refused.Cause.BUSY);
    expectRefusal(cluster.dial(0, 0), Refused.Cause.BUSY);

    world.network().dropIf((from, to, topic, message) -> false);
    cluster.await(() -> cluster.shard.hasViolation(0), 1000);
  }

  @Test
  void anInquiryIsAnsweredWithWhatAnyReplicaHasAcknowledged() {
    cluster.store(1, TestCluster.positions(0, 1, 5));
    cluster.store(1, TestCluster.positions(0, 9, 12));
    TestLink link = cluster.connect(0, 0);
    link.sendFrame(new FromAgent.Inquiry().encode());
    cluster.await(() -> link.holdings != null, 3000);

    assertThat(Objects.requireNonNull(link.holdings).events()).hasToString("[1-5,9-12]");
  }
}
