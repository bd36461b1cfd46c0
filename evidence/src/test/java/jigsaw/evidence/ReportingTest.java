package jigsaw.evidence;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.report.Reports;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.sim.World;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import jigsaw.wire.report.FromShard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportingTest {
  private final TestCluster cluster = new TestCluster(4);
  private final World world = cluster.world;
  private final StandInShard shard = cluster.shard;

  private void markFirstWindow(int agent, List<Event> events) {
    TestLink link = cluster.connect(agent, 1);
    link.send(cluster.firstMarker(agent, events));
    cluster.await(() -> !link.ackedWindows.isEmpty(), 200);
  }

  @Test
  void urgentPiecesOfTwoSquadsBecomeAViolationWithoutWaitingForATimer() {
    TestLink one = cluster.connect(0, 0);
    TestLink other = cluster.connect(2, 1);
    one.sendUrgent(cluster.emission(0, 1, 50));
    other.sendUrgent(cluster.emission(2, 1, 50));
    cluster.await(() -> shard.hasViolation(0), 15);
    assertThat(shard.feed.getFirst().events())
        .containsExactlyInAnyOrder(new EventRange(0, 1, 1), new EventRange(2, 1, 1));
  }

  @Test
  void aPieceThatIsNotUrgentLeavesWithinTheBound() {
    cluster.connect(0, 0).send(cluster.emission(0, 1, 100));
    cluster.await(() -> shard.hasViolation(0), 250);
  }

  /** It waits for a poll, for its receiver's round, and for the primary's batch. */
  @ParameterizedTest
  @ValueSource(ints = {25, 50, 75, 100})
  void soDoesOneOnAPolledLinkToANodeWhoseRoundsAreOutOfStep(int pauseMs) {
    for (int phaseMs = 0; phaseMs < Timings.STRIPE_ROUND_MS; phaseMs += 25) {
      TestCluster fresh = new TestCluster(4);
      TestLink link = fresh.connect(0, 2);
      link.sendFrame(new FromAgent.Polling(true).encode());
      fresh.node(2).pause();
      fresh.world.runFor(pauseMs);
      fresh.node(2).resume();
      fresh.world.runFor(1500 + phaseMs);

      link.send(fresh.emission(0, 1, 100));

      fresh.await(() -> fresh.shard.hasViolation(0), 250);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 35, 70})
  void aPieceThatAJamHeldUpDoesNotWaitForTheNextBatch(int phaseMs) {
    EventBatch piece = cluster.emission(0, 1, 100);
    world.runFor(5000 + phaseMs);
    cluster.connect(0, 0).replay(piece);
    cluster.await(() -> shard.hasViolation(0), 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120})
  void aPieceThatAShortJamHeldUpDoesNotWaitEither(int phaseMs) {
    EventBatch piece = cluster.emission(0, 1, 100);
    world.runFor(1500 + phaseMs);

    cluster.connect(0, 0).replay(piece);

    cluster.await(() -> shard.hasViolation(0), 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 16})
  void aBacklogsUrgentPieceWaitsForNoTick(int phaseMs) {
    EventBatch piece = cluster.emission(0, 1, 100);
    world.runFor(5000 + phaseMs);

    cluster.connect(0, 1).sendFrame(new FromAgent.Events(Lane.REPLAY, true, piece).encode());

    cluster.await(() -> shard.hasViolation(0), 15);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120})
  void aClearDoesNotWaitForTheNextBatch(int phaseMs) {
    world.runFor(TestCluster.WINDOW_MS + phaseMs);
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      markFirstWindow(agent, List.of());
    }
    cluster.await(() -> shard.firstWindowAnswer() == Answer.CLEAR, 30);
  }

  @Test
  void onlyAnAgentOnASlowLinkIsToldOfAFullPlace() {
    TestLink quick = cluster.connect(0, 0);
    TestLink slow = cluster.connect(1, 0);
    EventBatch delayed = cluster.emission(1, 1, 1);
    world.runFor(40);
    slow.sendUrgent(delayed);
    quick.sendUrgent(cluster.emission(0, 1, 1));
    world.runFor(200);
    shard.full = new HotPlaces(Set.of(HotPlaces.key(0, 0)));
    cluster.await(() -> slow.hotRules == 1, 200);
    assertThat(slow.hint.forLinks(false).isNone()).isTrue();
    world.runFor(600);
    assertThat(quick.hotRules).isZero();
  }

  /**
   * If a routine batch leaves between the urgent piece and the late one, that waits for its commit,
   * or for the next batch. So the test tries every phase, and counts those.
   */
  @Test
  void aPieceThatAJamHeldUpDoesNotWaitForUrgentReportsToEnd() {
    int behindABatch = 0;
    for (int phaseMs = 0; phaseMs < Timings.REPORT_BATCH_MS; phaseMs += 5) {
      TestCluster fresh = new TestCluster(4);
      EventBatch piece = fresh.emission(0, 1, 100);
      fresh.world.runFor(5000 + phaseMs);
      TestLink link = fresh.connect(0, 0);
      fresh.node(4).pause();
      fresh.connect(1, 0).sendUrgent(fresh.emission(1, 1, 1));
      fresh.world.runFor(5);
      link.replay(piece);
      fresh.world.runFor(50);
      if (fresh.counter(0, Counters.Name.FACTS_REPORTED) == 1) {
        behindABatch++;
        fresh.world.runFor(Timings.REPORT_BATCH_MS + Timings.STRIPE_TICK_MS - 50);
      }
      assertThat(fresh.counter(0, Counters.Name.FACTS_REPORTED)).as("at %d", phaseMs).isEqualTo(2);
    }
    assertThat(behindABatch).isLessThanOrEqualTo(2);
  }

  @Test
  void anAgentInAZoneNearItsBudgetIsTold() {
    TestLink link = cluster.connect(0, 0);
    link.send(cluster.emission(0, 1, 99));
    cluster.await(() -> link.hotRules == 1, 500);
  }

  @Test
  void anAgentThatIsBackOnIsNotReportedAsOverdueUntilItsMarkerIsDue() {
    long onMs = World.START_MS + 3 * TestCluster.WINDOW_MS;
    List<Event> off =
        List.of(
            Event.off(0, TestCluster.LAT_E7, TestCluster.LON_E7, onMs).stamped(1, World.START_MS));
    cluster.store(0, new EventBatch(0, off));
    world.runFor(TestCluster.WINDOW_MS);
    markFirstWindow(0, off);
    world.runFor(onMs - world.wallMs());

    Event back = Event.position(0, TestCluster.LAT_E7, TestCluster.LON_E7).stamped(2, onMs);
    cluster.store(0, new EventBatch(0, List.of(back)));
    world.runFor(TestCluster.WINDOW_MS / 2);
    assertThat(shard.decider.view().coverageOf(0).received().isEmpty()).isTrue();
    world.runFor(TestCluster.WINDOW_MS);
    assertThat(shard.decider.view().coverageOf(0).received().contains(2)).isTrue();
  }

  @Test
  void reportsFindANewLeader() {
    shard.elect(5);
    cluster.node(4).crash();
    cluster.store(0, cluster.emission(0, 1, 100));
    cluster.await(() -> shard.hasViolation(0), 500);
  }

  @Test
  void stateThatWasNeverCommittedSurvivesInTheCheckpointAndPrecedesCoverage() {
    world.network().isolate(4);
    EventBatch piece = cluster.emission(0, 1, 100);
    cluster.store(0, piece);
    world.runFor(TestCluster.WINDOW_MS);
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      markFirstWindow(agent, agent == 0 ? piece.events() : List.of());
    }
    world.runFor(6000);
    for (int node = 0; node < 3; node++) {
      cluster.node(node).restart();
    }
    world.network().heal();
    world.checkAlways(() -> assertThat(shard.firstWindowAnswer()).isNotEqualTo(Answer.CLEAR));

    cluster.await(() -> shard.hasViolation(0), 2000);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isZero();
  }

  @Test
  void aStreamThatTheShardHasForgottenIsReopenedWithAllCoverage() {
    world.runFor(TestCluster.WINDOW_MS);
    markFirstWindow(0, List.of());
    markFirstWindow(2, List.of());
    world.runFor(500);
    shard.forgetStreams();
    markFirstWindow(1, List.of());
    markFirstWindow(3, List.of());
    cluster.await(() -> shard.firstWindowAnswer() == Answer.CLEAR, 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatHasLostCommittedFactsGetsThemAgainBeforeAnyCoverage(boolean squadsRestart) {
    EventBatch piece = cluster.emission(0, 1, 100);
    cluster.store(0, piece);
    world.runFor(TestCluster.WINDOW_MS);
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      markFirstWindow(agent, agent == 0 ? piece.events() : List.of());
    }
    world.runFor(6000);
    shard.forgetEverything();
    for (int node = 0; squadsRestart && node < 3; node++) {
      cluster.node(node).restart();
    }
    world.checkAlways(() -> assertThat(shard.firstWindowAnswer()).isNotEqualTo(Answer.CLEAR));

    cluster.await(() -> shard.hasViolation(0), 5000);
    world.runFor(3000);
    assertThat(cluster.counter(0, Counters.Name.REFOLDS)).isEqualTo(2);
  }

  @Test
  void anOutboxThatOverflowsIsDroppedAndFoldedAgainWhenTheShardIsBack() {
    int seconds = Reports.MAX_WAITING_ITEMS + FromShard.Ack.FIXED_CREDIT + 1000;
    world.runFor(1000);
    for (int node = 0; node <= TestCluster.SPARE + 3; node++) {
      cluster.node(node).stepClock(seconds * 1000L);
    }
    world.network().isolate(4);
    List<Event> events = new ArrayList<>();
    for (int seq = 1; seq <= seconds; seq++) {
      events.add(
          Event.emit(0, TestCluster.LAT_E7, TestCluster.LON_E7, seq == seconds ? 100 : 1)
              .stamped(seq, World.START_MS + (seq - 1) * 1000L));
    }
    cluster.store(0, new EventBatch(0, events));
    world.runFor(11_000);

    shard.runAheadBy(seconds * 1000L);
    world.network().heal();
    cluster.await(() -> shard.hasViolation(0), 20_000);
    assertThat(cluster.counter(0, Counters.Name.REFOLDS)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"50, 1000", "125, 1500", "175, 2000"})
  void aBacklogOfReportsReachesADistantNewLeaderInAFewRounds(int oneWayMs, int limitMs) {
    int seconds = 150_000;
    world.runFor(1000);
    for (int node = 0; node <= TestCluster.SPARE + 3; node++) {
      cluster.node(node).stepClock(seconds * 1000L);
    }
    for (int node = 0; node <= TestCluster.SPARE; node++) {
      world.network().delay(node, 5, oneWayMs);
      world.network().delay(5, node, oneWayMs);
    }
    shard.runAheadBy(seconds * 1000L);
    world.network().isolate(4);
    List<Event> events = new ArrayList<>();
    for (int seq = 1; seq <= seconds; seq++) {
      events.add(
          Event.emit(0, TestCluster.LAT_E7, TestCluster.LON_E7, 1)
              .stamped(seq, World.START_MS + (seq - 1) * 1000L));
    }
    cluster.store(0, new EventBatch(0, events));
    world.runFor(500);

    shard.elect(5);
    world.network().heal();
    Event live = Event.emit(0, TestCluster.LAT_E7, TestCluster.LON_E7, 100);
    long nowMs = world.wallMs() + seconds * 1000L;
    cluster.connect(1, 0).sendUrgent(new EventBatch(1, List.of(live.stamped(1, nowMs))));
    cluster.await(() -> shard.hasViolation(0), limitMs);
  }

  @Test
  void aDurableBlockThatCannotBeFoldedIsNotDroppedAsABadMessage() {
    EventBatch batch = cluster.emission(0, 1, 77);
    EncodedBatch encoded = EncodedBatch.of(batch);
    String rows = new String(encoded.bytes(), 0, encoded.length(), ISO_8859_1);
    TestLink link = cluster.connect(0, 1);
    // The block is then settled by the message that tells of its sender's sync.
    cluster.node(1).disk().syncTime(20_000, 20_000);
    world
        .network()
        .dropIf(
            (_, to, _, message) -> {
              int at = new String(message, ISO_8859_1).indexOf(rows);
              if (to == 0 && at >= 0) {
                message[at + rows.length() - 1] |= (byte) 0x80;
              }
              return false;
            });

    link.sendUrgent(batch);

    assertThatThrownBy(() -> world.runFor(100))
        .hasRootCauseInstanceOf(MalformedException.class)
        .hasStackTraceContaining("cannot be folded");
  }

  @Test
  void aViolationBuriedInABacklogIsReportedBeforeTheRestIsStored() {
    EventBatch backlog = TestCluster.positions(0, 1, 200_000);
    TestLink link = cluster.connect(0, 0);
    link.replay(backlog);
    cluster.await(() -> link.ackedEvents.contains(10_000), 1000);
    EventBatch piece = cluster.emission(1, 5000, 100);
    cluster.connect(1, 0).sendFrame(new FromAgent.Events(Lane.REPLAY, true, piece).encode());
    cluster.await(() -> shard.hasViolation(0), 100);
    assertThat(link.hasAck(backlog)).isFalse();
  }

  @Test
  void aBacklogDoesNotHoldUpLiveEvidenceOfTheSameAgent() {
    EventBatch backlog = TestCluster.positions(0, 1, 200_000);
    TestLink link = cluster.connect(0, 0);
    link.replay(backlog);
    cluster.await(() -> link.ackedEvents.contains(10_000), 1000);
    link.sendUrgent(cluster.emission(0, 200_001, 100));
    cluster.await(() -> shard.hasViolation(0), 15);
    assertThat(link.hasAck(backlog)).isFalse();
    cluster.await(() -> link.hasAck(backlog), 2000);
  }
}
