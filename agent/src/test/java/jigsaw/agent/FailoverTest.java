package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.agent.FakeSquad.Arrival;
import jigsaw.core.log.Event;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent does about replicas that are slow, and links that lose packets. */
class FailoverTest {
  private final Rig rig = new Rig(1);
  private final FakeSquad squad = rig.squad;

  @Test
  void replicasThatAreAllBehindGetFewerFramesAndNoRepeatsOrCalls() {
    rig.inCell = true;
    rig.work(6000);
    IntStream.range(0, 3).forEach(squad.withholding::add);
    squad.links.forEach(link -> link.send(new ToAgent.Pace(2000, false).encode()));
    int framesBefore = squad.arrivals.size();
    int hellosBefore = squad.hellos;
    Event first = rig.step();
    rig.work(3000);

    assertThat(squad.arrivals.size() - framesBefore).isLessThan(4);
    assertThat(squad.arrivalsOf(first.seq())).hasSize(1);
    assertThat(squad.hellos).isEqualTo(hellosBefore);
  }

  /** It cannot be told from a revoked node, against which {@link RevokedNodePosesTest} guards. */
  @Test
  void theOnlyNodeThatAnswersIsBelieved() {
    rig.world.machine(1).crash();
    rig.world.machine(2).crash();
    rig.work(6000);

    assertThat(rig.acknowledged.containsAll(1, 100)).isTrue();
  }

  @Test
  void aReplicaThatIsFarBehindIsLeftForOneThatKeepsUp() {
    rig.inCell = true;
    rig.work(6000);
    squad.withholding.add(0);
    Event waiting = rig.step();
    rig.idle(300);
    squad.links.getFirst().send(new ToAgent.Pace(500, false).encode());
    rig.idle(100);

    assertThat(squad.arrivalsOf(waiting.seq())).extracting(Arrival::node).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 600, 1100, 1600})
  void whatAReplicaOwesThatWasFarBehindAndThenStoppedGoesElsewhereAtOnce(long laterMs) {
    rig.work(6000);
    for (var standbyFirst : squad.links.reversed()) {
      standbyFirst.send(new ToAgent.Pace(2000, false).encode());
      rig.idle(100);
    }
    rig.idle(2000 + laterMs);
    squad.withholding.add(0);
    Event waiting = rig.step();
    rig.idle(2100);
    long sentMs = squad.arrivalOf(waiting.seq()).atMs();
    rig.idle(8000);

    assertThat(squad.arrivalsOf(waiting.seq()))
        .allMatch(arrival -> arrival.atMs() - sentMs < 4000)
        .extracting(Arrival::node)
        .containsExactly(0, 1);
  }

  @Test
  void aReplicaThatIsBarelyBehindKeepsAllButItsUrgentEvents() {
    rig.work(6000);
    squad.links.getFirst().send(new ToAgent.Pace(250, false).encode());
    rig.idle(100);
    Event urgent = rig.cross();
    rig.idle(100);
    Event routine = rig.step();
    rig.idle(500);

    assertThat(squad.arrivalsOf(urgent.seq())).hasSize(2);
    assertThat(squad.arrivalsOf(routine.seq())).extracting(Arrival::node).containsExactly(0);
  }

  @Test
  void onlyOnALongLinkDoesAnUrgentEventTakeBothLinksAtOnce() {
    rig.work(6000);
    Event near = rig.cross();
    rig.robot.radio().delay(40_000, 0);
    rig.work(22_000);
    Event far = rig.cross();
    rig.idle(100);

    assertThat(squad.arrivalsOf(near.seq())).hasSize(1);
    assertThat(squad.arrivalsOf(far.seq()))
        .hasSize(2)
        .allMatch(arrival -> arrival.atMs() - far.timeMs() < 50);
  }

  @Test
  void inACrowdOnALongLinkEachEventTakesEveryReplicaForAWhile() {
    rig.inCell = true;
    rig.robot.radio().delay(40_000, 0);
    rig.work(6000);
    squad.links.getFirst().send(new ToAgent.Hint(1).encode());
    rig.work(500);
    Event crowded = rig.step();
    squad.links.getFirst().send(new ToAgent.Hint(0).encode());
    rig.work(25_000);

    assertThat(squad.arrivalsOf(crowded.seq()))
        .hasSize(3)
        .allMatch(arrival -> arrival.atMs() - crowded.timeMs() < 50);
    assertThat(squad.links).hasSize(2);
  }

  @Test
  void whatADeadNodeOwedGoesWithTheNextFrameIfItProvesNothing() {
    long owed = killHomeWhileItOwes(rig::step);
    rig.idle(300);
    assertThat(squad.arrivalsOf(owed)).hasSize(1);

    long next = rig.cross().seq();
    rig.idle(20);
    assertThat(squad.arrivalsOf(owed).getLast()).isEqualTo(squad.arrivalOf(next));
  }

  @Test
  void withNoNextFrameItGoesWithinASecond() {
    long owed = killHomeWhileItOwes(rig::step);
    rig.idle(1100);

    assertThat(rig.acknowledged.contains(owed)).isTrue();
  }

  @Test
  void aStayThatNobodyHasAskedForGoesSoonAndIsNotUrgent() {
    rig.inCell = true;
    long owed = killHomeWhileItOwes(rig::step);
    rig.idle(50);

    assertThat(squad.arrivalsOf(owed))
        .map(arrival -> arrival.node() + " " + arrival.frame().urgent())
        .containsExactly("0 false", "1 false");
  }

  @Test
  void anUrgentEventThatADeadNodeOwedGoesAtOnce() {
    long owed = killHomeWhileItOwes(rig::cross);
    rig.idle(15);

    assertThat(squad.arrivalsOf(owed))
        .map(arrival -> arrival.node() + " " + arrival.frame().urgent())
        .containsExactly("0 true", "1 true");
  }

  private long killHomeWhileItOwes(Supplier<Event> record) {
    rig.work(4500);
    rig.idle(1200);
    squad.withholding.add(0);
    long seq = record.get().seq();
    rig.world.runUntil(() -> !squad.arrivalsOf(seq).isEmpty(), 1000);
    rig.world.machine(0).kill();
    return seq;
  }

  @Test
  void whenAllNodesReturnToAQueueOfHandshakesAnAgentMakesOne() {
    rig.work(6000);
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
    rig.work(10_000);
    squad.welcomeDelayMs = 9000;
    int hellosBefore = squad.hellos;
    rig.world.machine(0).restart();
    rig.idle(1600);
    IntStream.range(1, 3).forEach(node -> rig.world.machine(node).restart());
    rig.world.runUntil(() -> rig.agent().linkCount() > 0, 11_000);

    assertThat(rig.agent().linkCount()).isOne();
    assertThat(squad.hellos - hellosBefore).isOne();
  }

  @Test
  void whenAllNodesReturnTogetherAnAgentCallsItsOwnFirst() {
    rig.work(1000);
    for (int round = 0; round < 12; round++) {
      IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
      rig.idle(12_000);
      int arrivalsBefore = squad.arrivals.size();
      rig.cross();
      IntStream.range(0, 3).forEach(node -> rig.world.machine(node).restart());
      rig.idle(6000);

      assertThat(squad.arrivals.get(arrivalsBefore).node()).isZero();
    }
  }

  @Test
  void nodesThatHangAsTheyReturnDoNotKeepAnAgentFromTheOneThatWorks() {
    rig.work(6000);
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
    rig.work(10_000);
    squad.hanging.addAll(List.of(0, 1));
    IntStream.range(0, 2).forEach(node -> rig.world.machine(node).restart());
    rig.idle(1600);
    rig.world.machine(2).restart();
    rig.idle(14_000);

    assertThat(rig.agent().linkCount()).isOne();
  }

  @Test
  void aHomeThatRefusesIsCalledSeldomWhileTwoOthersAnswer() {
    squad.refusing.add(0);
    rig.work(6000);
    int hellosBefore = squad.hellos;
    rig.idle(30_000);
    assertThat(squad.hellos - hellosBefore).isBetween(2, 5);

    squad.refusing.clear();
    rig.work(21_000);
    assertThat(squad.arrivals.getLast().node()).isZero();
  }

  @Test
  void aDeadNodesAgentsSpreadTheirCallsForAStandbyOverTenSeconds() {
    long early = 0;
    for (int seed = 1; seed <= 12; seed++) {
      Rig own = new Rig(seed);
      own.idle(5000);
      own.world.machine(0).kill();
      own.idle(4500);
      early += own.agent().linkCount() - 1;
      own.idle(6000);
      assertThat(own.agent().linkCount()).isEqualTo(2);
    }
    assertThat(early).isBetween(1L, 8L);
  }

  @Test
  void aNodeThatEndsItsLinksIsNotCalledAgainAtOnce() {
    rig.work(6000);
    int hellosBefore = squad.hellos;
    squad
        .links
        .getFirst()
        .send(new ToAgent.Refused(ToAgent.Refused.Cause.BUSY, "cut off").encode());
    rig.work(1000);

    assertThat(squad.hellos).isEqualTo(hellosBefore);
    assertThat(rig.agent().linkCount()).isOne();
  }

  @Test
  void aQueueOfHandshakesThatOutlastsTheFirstCallsIsWaitedOut() {
    rig.work(1000);
    squad.welcomeDelayMs = 20_000;
    rig.robot.radio().reset();
    rig.idle(34_000);

    assertThat(rig.agent().linkCount()).isPositive();
  }

  @Test
  void urgentEventsGatherAtReplicasThatAreAllFarBehind() {
    rig.work(6000);
    squad.links.forEach(link -> link.send(new ToAgent.Pace(2000, false).encode()));
    rig.idle(100);
    rig.cross();
    rig.world.runFor(20);
    Event first = rig.cross();
    rig.world.runFor(100);
    Event second = rig.cross();
    rig.idle(200);

    assertThat(squad.arrivalOf(second.seq())).isEqualTo(squad.arrivalOf(first.seq()));
    assertThat(squad.arrivalOf(first.seq()).frame().urgent()).isTrue();
  }

  /** A node that has just started says for seconds that it is far behind, after one stall. */
  @Test
  void butOneThatComesAloneLeavesAtOnce() {
    rig.work(6000);
    squad.links.forEach(link -> link.send(new ToAgent.Pace(2000, false).encode()));
    rig.idle(100);
    Event alone = rig.cross();
    rig.idle(300);

    assertThat(squad.arrivalOf(alone.seq()).atMs() - alone.timeMs()).isLessThan(20);
  }

  @Test
  void handshakesThatNeverEndAreGivenUp() {
    rig.work(6000);
    rig.world.machine(2).kill();
    squad.hanging.addAll(List.of(0, 1));
    rig.robot.radio().reset();
    rig.idle(5000);
    squad.hanging.clear();
    rig.idle(8000);

    assertThat(rig.agent().linkCount()).isPositive();
  }

  @Test
  void aBacklogsNewestMarkerGoesBeforeTheOthers() {
    rig.robot.radio().jam();
    rig.work(66_000);
    rig.robot.radio().delay(20_000, 0);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(squad.markerArrivalsMs.get(squad.markers.lastKey()))
        .isLessThan(squad.markerArrivalsMs.get(squad.markers.firstKey()));
  }
}
