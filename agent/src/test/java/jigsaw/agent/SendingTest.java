package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.agent.FakeSquad.Arrival;
import jigsaw.agent.marker.MarkerSigner;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Roster;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When and where events travel. All times are simulated. */
class SendingTest {
  private final Rig rig = new Rig(1);
  private final FakeSquad squad = rig.squad;

  @Test
  void eachUrgencyKeepsItsDeadline() {
    rig.work(3000);
    Event later = rig.step();
    rig.idle(1500);
    Event earlier = rig.step();
    Event urgent = rig.cross();
    rig.idle(1500);
    Event soon = rig.step();
    rig.idle(1500);

    assertThat(waitMs(later)).isLessThan(1000);
    assertThat(waitMs(urgent)).isLessThan(5);
    assertThat(squad.arrivalOf(earlier.seq())).isEqualTo(squad.arrivalOf(urgent.seq()));
    assertThat(squad.arrivalOf(urgent.seq()).frame().urgent()).isTrue();
    assertThat(waitMs(soon)).isBetween(100L, 250L);
    assertThat(squad.arrivals).hasSizeLessThan(10);
  }

  @Test
  void anEventThatIsSyncedJustAsItsLinkClosesIsNotForgotten() {
    rig.work(3000);
    rig.robot.disk().holdSyncs(50);
    Event urgent = rig.cross();
    // The pause queues the sync's end behind the closes, and ahead of the review that they ask for.
    rig.robot.pause();
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
    rig.world.runFor(100);
    rig.robot.resume();
    rig.idle(3000);
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).restart());
    rig.idle(8000);

    assertThat(rig.acknowledged.contains(urgent.seq())).isTrue();
  }

  @Test
  void aHintMakesStayingUrgent() {
    rig.work(1000);
    rig.cross();
    rig.idle(500);
    Event waiting = rig.step();
    squad.links.forEach(link -> link.send(new ToAgent.Hint(1).encode()));
    rig.idle(100);
    Event next = rig.step();
    rig.idle(100);

    assertThat(List.of(waitMs(waiting), waitMs(next))).allMatch(waitMs -> waitMs < 10);
  }

  @Test
  void aRobotOfALargeFleetSpreadsItsMarkersAsItsNodeSays() {
    rig.work(25_000);
    long narrowMs = lastMarkersDelayMs() - Timings.MARKER_LEAST_DELAY_MS;
    squad.links.forEach(link -> link.send(new ToAgent.Spread(1000).encode()));
    rig.work(20_000);

    assertThat(narrowMs).isGreaterThan(100);
    assertThat(lastMarkersDelayMs() - Timings.MARKER_LEAST_DELAY_MS)
        .isBetween(2 * narrowMs - 60, 2 * narrowMs);
  }

  private long lastMarkersDelayMs() {
    long window = squad.markers.lastKey();
    return squad.markerArrivalsMs.getOrDefault(window, 0L) - Rig.MISSION.endOf(window);
  }

  @Test
  void aMarkerThatMayProveACrowdDoesNotWaitForTheSpread() {
    rig.inCell = true;
    rig.work(9000);
    squad.links.forEach(link -> link.send(new ToAgent.Hint(1).encode()));
    rig.work(2000);

    long window = squad.markers.firstKey();
    assertThat(squad.markerArrivalsMs)
        .hasEntrySatisfying(
            window, atMs -> assertThat(atMs - Rig.MISSION.endOf(window)).isLessThan(60));
  }

  @Test
  void andItLeavesAsSoonAsTheRobotHasSpokenPastTheWindowsEnd() {
    rig.inCell = true;
    rig.work(5000);
    squad.links.forEach(link -> link.send(new ToAgent.Hint(1).encode()));
    long window = Rig.MISSION.windowOf(rig.world.wallMs());
    long endMs = Rig.MISSION.endOf(window);
    rig.work(endMs - rig.world.wallMs() - 200);
    rig.world.runFor(endMs + 5 - rig.world.wallMs());
    rig.idle(100);

    assertThat(squad.markerArrivalsMs)
        .hasEntrySatisfying(window, atMs -> assertThat(atMs - endMs).isLessThan(30));
  }

  @Test
  void andItDoesNotWaitForTheSigningThread() {
    rig.robot.radio().jam();
    rig.work(12_000);
    for (boolean inCrowd : List.of(false, true)) {
      RangeSet signed = new RangeSet();
      new MarkerSigner(
              Runnable::run, _ -> {}, () -> inCrowd, rig.agent().log(), m -> m, signed::addAll)
          .sign();
      assertThat(signed.size()).isEqualTo(inCrowd ? 1 : 0);
    }
  }

  @Test
  void anUrgentEventGoesToTheStandbyWhenItsReplicaIsPaused() {
    rig.work(3000);
    rig.world.machine(0).pause();
    Event urgent = rig.cross();
    rig.idle(200);

    assertThat(waitMs(urgent)).isBetween(90L, 120L);
    assertThat(rig.acknowledged.contains(urgent.seq())).isTrue();
  }

  @Test
  void aPausedReplicaIsLeftWithoutUrgentEventsAndGetsItsAgentBackLater() {
    rig.work(3000);
    rig.world.machine(0).pause();
    rig.inCell = false;
    Event first = rig.step();
    rig.idle(200);
    squad.links.getLast().send(new ToAgent.Nudge(0).encode());
    rig.work(8000);
    assertThat(waitMs(first)).isLessThan(1400);
    assertThat(rig.agent().linkCount()).isEqualTo(2);

    rig.world.machine(0).resume();
    rig.work(30_000);
    assertThat(squad.arrivals.getLast().node()).isZero();
    assertThat(squad.links).hasSize(2);
  }

  @Test
  void aPausedReplicaThatNobodyNamesIsLeftOnceItsAcknowledgementCannotBeHeld() {
    rig.work(3000);
    rig.world.machine(0).pause();
    Event first = rig.step();
    rig.work(8000);

    assertThat(waitMs(first)).isLessThan(1400 + Timings.ACK_HOLD_MS);
    assertThat(rig.agent().linkCount()).isEqualTo(2);
  }

  @Test
  void anAcknowledgementMayBeHeldForASecondAndNoLonger() {
    Event soon = pieceLeftUnansweredByAReplicaThatHolds();
    rig.idle(1500);
    assertThat(squad.arrivalsOf(soon.seq())).extracting(Arrival::node).containsExactly(0, 1);
    assertThat(squad.arrivalsOf(soon.seq()).getLast().atMs() - squad.arrivalOf(soon.seq()).atMs())
        .isBetween(1350L, 1400L);
  }

  @Test
  void aNudgeAboutItsReplicaEndsTheAgentsPatience() {
    Event soon = pieceLeftUnansweredByAReplicaThatHolds();
    Event next = rig.step();
    squad.links.getLast().send(new ToAgent.Nudge(2).encode());
    rig.idle(400);
    assertThat(squad.arrivalsOf(soon.seq())).hasSize(1);
    squad.links.getLast().send(new ToAgent.Nudge(0).encode());
    rig.idle(200);
    assertThat(rig.acknowledged.contains(soon.seq())).isTrue();
    assertThat(squad.arrivalsOf(soon.seq()).getLast())
        .isEqualTo(squad.arrivalsOf(next.seq()).getLast());
  }

  private Event pieceLeftUnansweredByAReplicaThatHolds() {
    rig.inCell = true;
    rig.work(5000);
    rig.idle(300);
    squad.withholding.add(0);
    Event soon = rig.step();
    rig.idle(300);
    return soon;
  }

  @Test
  void aReplicaThatAnswersPingsButAcknowledgesNothingIsLeftEvenForReplay() {
    squad.withholding.add(0);
    rig.robot.radio().jam();
    rig.work(5000);
    rig.idle(3000);
    rig.robot.radio().up();
    rig.idle(9000);

    assertThat(rig.acknowledged).isEqualTo(RangeSet.of(1, rig.recorded.getLast().seq()));
  }

  @Test
  void aPieceThatIsLateOnTheOnlyLinkGoesToANewStandbyAtOnce() {
    rig.inCell = true;
    rig.work(500);
    squad.withholding.add(0);
    assertThat(rig.agent().linkCount()).isOne();
    Event soon = rig.step();
    rig.idle(700);

    assertThat(rig.acknowledged.contains(soon.seq())).isTrue();
  }

  @Test
  void aStandbyIsNotHurriedWhileHandshakesAreSlow() {
    IntStream.range(0, 3).forEach(squad.withholding::add);
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    rig.idle(100);
    squad.welcomeDelayMs = 800;
    rig.robot.radio().up();
    rig.world.runUntil(() -> rig.agent().linkCount() > 0, 2000);
    rig.cross();
    rig.idle(800);

    assertThat(squad.links).hasSize(1);
  }

  @Test
  void aBacklogIsNotSentAgainToReplicasThatAreOnlyBehind() {
    rig.robot.radio().jam();
    rig.work(35_000);
    squad.queueingReplay = true;
    rig.robot.radio().up();
    rig.work(30_000);

    assertThat(squad.queuedReplay).filteredOn(sent -> sent.batch().firstSeq() == 1).hasSize(1);
  }

  @Test
  void afterAJamLiveEventsAndTheBacklogsUrgentOnesGoFirst() {
    rig.work(1000);
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    rig.work(200_000);
    Event buried = rig.cross();
    rig.work(20_000);
    rig.robot.radio().delay(20_000, 0);
    rig.robot.radio().up();
    long upMs = rig.world.wallMs();
    rig.world.runUntil(() -> rig.agent().linkCount() > 0, 1000);
    assertThat(rig.world.wallMs() - upMs).isLessThan(400);
    Event live = rig.cross();
    rig.idle(3000);

    Arrival proof = squad.arrivalOf(buried.seq());
    Arrival ordinary = squad.arrivalOf(buried.seq() / 2);
    assertThat(proof.frame().lane()).isEqualTo(Lane.REPLAY);
    assertThat(proof.frame().batch().events())
        .extracting(Event::seq)
        .containsExactly(buried.seq() - 1, buried.seq(), buried.seq() + 1);
    assertThat(squad.arrivalOf(live.seq()).frame().lane()).isEqualTo(Lane.LIVE);
    assertThat(waitMs(live)).isLessThan(30);
    assertThat(proof.atMs()).isLessThan(ordinary.atMs());
    assertThat(rig.agent().allAnswered()).isTrue();
    squad.assertSealed();
  }

  @Test
  void aShortBacklogGoesWholeOnTheLiveLaneAndIsUrgentIfItHoldsAStay() {
    rig.inCell = true;
    rig.work(3000);
    rig.idle(2000);
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    Event first = rig.step();
    rig.work(9000);
    Event last = rig.step();
    rig.idle(1000);
    rig.robot.radio().up();
    rig.idle(3000);

    FromAgent.Events frame = squad.arrivalOf(first.seq()).frame();
    assertThat(frame.lane()).isEqualTo(Lane.LIVE);
    assertThat(frame.urgent()).isTrue();
    assertThat(frame.batch().lastSeq()).isEqualTo(last.seq());
    assertThat(rig.agent().allAnswered()).isTrue();
  }

  /** Seed 22000300068. */
  @Test
  void aShortBacklogDoesNotStayWithAReplicaThatIsLateWithIt() {
    rig.work(3000);
    rig.idle(2000);
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    long seq = rig.step().seq();
    rig.idle(8000);
    squad.withholding.add(0);
    rig.robot.radio().up();
    rig.idle(10_000);

    List<Arrival> arrivals = squad.arrivalsOf(seq);
    assertThat(arrivals).extracting(Arrival::node).containsExactly(0, 1);
    assertThat(arrivals.getLast().atMs() - arrivals.getFirst().atMs()).isLessThan(2500);
  }

  @Test
  void whatLiveWindowsLookBackOnGoesBeforeTheOlderBacklog() {
    rig.robot.radio().jam();
    rig.work(100_000);
    Event old = rig.step();
    rig.work(20_000);
    Event recent = rig.step();
    rig.work(15_000);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(squad.arrivals)
        .containsSubsequence(
            squad.arrivalOf(recent.seq()), squad.arrivalOf(10), squad.arrivalOf(old.seq()));
    squad.assertSealed();
  }

  @Test
  void anOldStayInACellGoesBeforeTheOlderEventsThatProveNothing() {
    rig.robot.radio().jam();
    rig.work(30_000);
    rig.cross();
    rig.work(5000);
    Event staying = rig.step();
    rig.work(5000);
    rig.cross();
    rig.work(40_000);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(squad.arrivals)
        .containsSubsequence(squad.arrivalOf(staying.seq()), squad.arrivalOf(10));
    squad.assertSealed();
  }

  @Test
  void theMiddleOfAStayIsUrgentInABacklog() {
    rig.robot.radio().jam();
    rig.cross();
    rig.work(5000);
    Event staying = rig.step();
    rig.work(5000);
    rig.cross();
    rig.work(5000);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(squad.arrivalOf(staying.seq()).frame().urgent()).isTrue();
    squad.assertSealed();
  }

  @Test
  void aBacklogThatIsMostlyPiecesGoesInOrder() {
    rig.robot.radio().jam();
    rig.work(10_000);
    rig.cross();
    rig.work(10_000);
    Event staying = rig.step();
    rig.work(70_000);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(squad.arrivals)
        .containsSubsequence(squad.arrivalOf(10), squad.arrivalOf(staying.seq()));
    squad.assertSealed();
  }

  @Test
  void slowPongsAloneDoNotShrinkTheBursts() {
    rig.work(1000);
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    rig.work(200_000);
    rig.robot.radio().up();
    rig.world.runUntil(() -> rig.acknowledged.max() > 100, 1000);
    rig.robot.radio().delay(75_000, 0);
    rig.idle(2000);
    assertThat(rig.agent().unacknowledgedEvents()).isZero();
  }

  @Test
  void anAgentGetsThroughAQueueOfHandshakesThatOutlastsItsFirstPatience() {
    rig.work(1000);
    squad.welcomeDelayMs = 12_000;
    rig.robot.radio().reset();
    Event waiting = rig.cross();
    rig.idle(25_000);
    assertThat(rig.acknowledged.contains(waiting.seq())).isTrue();
  }

  @Test
  void aBacklogStopsMovingBetweenReplicasWhosePongsAreSlow() {
    rig.robot.radio().jam();
    rig.work(5000);
    squad.queueingReplay = true;
    squad.pongDelayMs = 1500;
    rig.robot.radio().up();
    rig.work(30_000);
    assertThat(squad.queuedReplay)
        .filteredOn(sent -> sent.batch().firstSeq() == 1)
        .hasSizeLessThan(4);
  }

  @Test
  void afterLosingAllReplicasAnAgentGoesHomeWithoutWaitingForItToWarmUp() {
    rig.work(5000);
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
    rig.work(20_000);
    rig.world.machine(1).restart();
    rig.work(1000);
    rig.world.machine(0).restart();
    rig.work(5000);
    assertThat(squad.arrivals.getLast().node()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900})
  void anAgentWithAnUrgentEventIsAmongTheFirstToCallANodeThatIsBack(int laterMs) {
    rig.work(5000);
    IntStream.range(0, 3).forEach(node -> rig.world.machine(node).kill());
    rig.work(5000);
    Event urgent = rig.cross();
    rig.work(5000 + laterMs);
    rig.world.machine(0).restart();
    long backMs = rig.world.wallMs();
    rig.work(2000);
    assertThat(squad.arrivalOf(urgent.seq()).atMs() - backMs).isLessThan(400);
  }

  @Test
  void aStandbyIsPingedEveryTwentySecondsEvenIfItsNodeKeepsTalking() {
    rig.work(10_000);
    int before = squad.pings;
    for (int second = 0; second < 100; second++) {
      rig.work(1000);
      squad.links.forEach(link -> link.send(new ToAgent.Hint(0).encode()));
    }
    assertThat(squad.pings - before).isBetween(4, 6);
  }

  @Test
  void aDeafAgentsEventsStillArrive() {
    rig.work(1000);
    rig.robot.radio().deafen();
    rig.work(30_000);
    Event last = rig.cross();
    rig.idle(100);

    assertThat(squad.events).hasSize((int) last.seq());
    assertThat(rig.acknowledged.max()).isLessThan(25);
  }

  @Test
  void aBacklogDrainsWithinTinyCredit() {
    squad.creditBytes = 100;
    rig.robot.radio().jam();
    rig.work(60_000);
    rig.robot.radio().up();
    rig.idle(3000);

    assertThat(rig.agent().allAnswered()).isTrue();
    squad.assertSealed();
  }

  @Test
  void whatIsDatedAheadWaitsUntilItIsDue() {
    rig.work(1000);
    rig.robot.stepClock(60_000);
    rig.work(20_000);
    Event last = rig.recorded.getLast();
    rig.idle(62_000);

    assertThat(waitMs(last)).isBetween(-100L, 200L);
    assertThat(squad.futureRejections).isBetween(1, 150);
  }

  @Test
  void aConflictIsReportedAndNeitherResentNorAcknowledged() {
    rig.work(2000);
    rig.idle(1000);
    squad.conflicting = true;
    Event rejected = rig.cross();
    rig.idle(100);
    squad.conflicting = false;
    rig.idle(20_000);

    assertThat(rig.troubles).extracting(Trouble::kind).containsExactly(Trouble.Kind.REJECTED);
    assertThat(squad.arrivalsOf(rejected.seq())).isEmpty();
    assertThat(rig.agent().unacknowledgedEvents()).isOne();
  }

  @Test
  void aSquadPrefersItsPrimaryAndSpreadsEvenlyOverSecondChoices() {
    Roster roster =
        new Roster(
            Rig.MISSION.withAgents(Collections.nCopies(36, Rig.MISSION.agents().getFirst())));
    Map<List<Integer>, Long> orders =
        IntStream.range(0, 36)
            .mapToObj(agent -> Rig.PLACEMENT.forAgent(roster, agent).squadReplicas().getFirst())
            .collect(Collectors.groupingBy(order -> order, Collectors.counting()));

    assertThat(orders).isEqualTo(Map.of(List.of(0, 1, 2), 18L, List.of(0, 2, 1), 18L));
  }

  private long waitMs(Event event) {
    return squad.arrivalOf(event.seq()).atMs() - event.timeMs();
  }
}
