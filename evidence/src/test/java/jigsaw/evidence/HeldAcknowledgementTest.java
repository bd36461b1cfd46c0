package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.host.sim.World;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

class HeldAcknowledgementTest {
  private final TestCluster cluster = new TestCluster(5);
  private final World world = cluster.world;
  private long sent;

  private TestLink settled(int node) {
    TestLink link = cluster.connect(0, node);
    world.runFor(Timings.ACK_PROMPT_MS);
    return link;
  }

  private EventBatch sendNext(TestLink link) {
    EventBatch batch = cluster.emission(0, ++sent, 1);
    link.send(batch);
    world.runFor(300);
    return batch;
  }

  @Test
  void oneAcknowledgementCoversASecondOfFrames() {
    TestLink link = settled(0);
    for (int frame = 0; frame < 4; frame++) {
      sendNext(link);
    }
    assertThat(link.ackedEvents).hasToString("[1-4]");
    assertThat(link.acks).isOne();
    assertThat(link.nudges).isEmpty();
  }

  @Test
  void anUrgentFrameBringsOutWhatIsHeld() {
    TestLink link = settled(0);
    EventBatch held = sendNext(link);
    link.sendUrgent(cluster.emission(0, 2, 1));
    cluster.await(() -> link.hasAck(held), 50);
  }

  @Test
  void aPingBringsOutWhatIsHeldAndNothingIsHeldForAWhile() {
    TestLink link = settled(0);
    EventBatch held = sendNext(link);
    link.sendFrame(new FromAgent.Ping(ToAgent.Pong.NO_TIME).encode());
    cluster.await(() -> link.hasAck(held), 5);
    world.runFor(2000);
    assertThat(link.hasAck(sendNext(link))).isTrue();
    world.runFor(1000);
    assertThat(link.hasAck(sendNext(link))).isFalse();
  }

  @Test
  void aStandbyNamesAPeerThatFallsSilentOnce() {
    TestLink standby = settled(1);
    cluster.node(0).pause();
    cluster.await(() -> !standby.nudges.isEmpty(), 190);
    world.runFor(10_000);
    assertThat(standby.nudges).containsExactly(0);
  }

  @Test
  void aPeerWhoseProcessHasDiedIsNotNamedSinceItsAgentsKnow() {
    TestLink standby = settled(1);
    cluster.node(0).kill();
    world.runFor(2000);
    assertThat(standby.nudges).isEmpty();
  }

  @Test
  void aPeerThatStallsAsItReturnsIsNotNamedAgainUntilAgentsMayBeBack() {
    TestLink standby = settled(1);
    pauseFirstNode(3000);
    world.runFor(500);
    pauseFirstNode(300);
    assertThat(standby.nudges).containsExactly(0);
    world.runFor(8000);
    pauseFirstNode(300);
    assertThat(standby.nudges).containsExactly(0, 0);
  }

  private void pauseFirstNode(long forMs) {
    cluster.node(0).pause();
    world.runFor(forMs);
    cluster.node(0).resume();
  }

  @Test
  void aReplicaWithASlowDiskSaysThatItIsBehindAndLaterThatItIsNot() {
    TestLink link = settled(0);
    cluster.node(0).disk().holdSyncs(1000);
    sendNext(link);
    assertThat(link.paces)
        .containsExactly(new ToAgent.Pace(250, false), new ToAgent.Pace(500, false));
    world.runFor(5000);
    assertThat(link.paces.getLast()).isEqualTo(ToAgent.Pace.KEEPING_UP);
  }

  @Test
  void theLongerABacklogWaitsTheMoreLagItsReplicaReports() {
    TestLink link = settled(0);
    List.of(1, 2).forEach(node -> cluster.node(node).disk().holdSyncs(3000));
    link.replay(TestCluster.positions(0, 1, 100));
    world.runFor(2500);
    link.sendFrame(new FromAgent.Ping(ToAgent.Pong.NO_TIME).encode());
    world.runFor(50);

    assertThat(link.paces).extracting(ToAgent.Pace::lagMs).startsWith(500L).endsWith(2000L);
  }

  @Test
  void aReplicaThatItsPeersDoNotHearSaysThatItIsBehind() {
    TestLink link = settled(0);
    world.network().dropIf((from, to, topic, message) -> from == 0);
    sendNext(link);
    assertThat(link.paces)
        .containsExactly(new ToAgent.Pace(250, false), new ToAgent.Pace(500, false));
  }

  @Test
  void aReplicaThatHearsNoPeerSaysSoAndNamesNone() {
    TestLink link = settled(0);
    TestLink idle = settled(0);
    world.network().dropIf((from, to, topic, message) -> to == 0);
    sendNext(link);
    assertThat(link.paces.getLast().cutOff()).isTrue();
    assertThat(idle.nudges).isEmpty();
  }

  /** Its agents would else shun it as their standby until they next ping it. */
  @Test
  void aReplicaThatIsBackFromACutSaysSoWhileItIsStillBehind() {
    TestLink idle = settled(0);
    world.network().dropIf((_, to, _, _) -> to == 0);
    world.runFor(1000);
    idle.sendFrame(new FromAgent.Ping(ToAgent.Pong.NO_TIME).encode());
    world.runFor(50);
    assertThat(idle.paces.getLast().cutOff()).isTrue();

    cluster.node(0).pause();
    world.runFor(1000);
    cluster.node(0).resume();
    world.network().dropIf((_, _, _, _) -> false);
    world.runFor(300);

    assertThat(idle.paces.getLast().cutOff()).isFalse();
    assertThat(idle.paces.getLast().lagMs()).isPositive();
  }

  @Test
  void aReplicaThatIsBackFromACutNamesNoPeerThatItHasYetToHear() {
    TestLink idle = settled(0);
    world.network().dropIf((from, to, topic, message) -> to == 0);
    world.runFor(3000);
    world.network().dropIf((from, to, topic, message) -> to == 0 && from == 2);
    world.runFor(500);

    assertThat(idle.nudges).isEmpty();
  }
}
