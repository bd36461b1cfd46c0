package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.context.Counters;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is the primary of both squads, and node 1 comes second. */
class TakeoverTest {
  private static final int SHIPPED_MS = 6000;

  private final TestCluster cluster = new TestCluster(4);
  private final World world = cluster.world;
  private final StandInShard shard = cluster.shard;

  private long takeovers() {
    return IntStream.range(0, 3).mapToLong(n -> cluster.counter(n, Counters.Name.TAKEOVERS)).sum();
  }

  private void fail(String failure) {
    switch (failure) {
      case "crash" -> cluster.node(0).crash();
      case "pause" -> cluster.node(0).pause();
      case "isolated" -> world.network().isolate(0);
      case "disk" -> cluster.node(0).disk().holdSyncs(10_000);
      case "shard" -> world.network().cut(0, 4);
      default -> world.network().cut(0, 1);
    }
  }

  private void markFirstWindow(EventBatch ofFirstAgent) {
    for (int agent = 0; agent < TestCluster.AGENTS; agent++) {
      TestLink link = cluster.connect(agent, 1);
      List<Event> events = agent == 0 ? ofFirstAgent.events() : List.of();
      link.send(cluster.firstMarker(agent, events));
      cluster.await(() -> !link.ackedWindows.isEmpty(), 200);
    }
  }

  @Test
  void onlyThePrimaryReportsWhileNothingFails() {
    world.runFor(3000);
    cluster.connect(0, 1).sendUrgent(cluster.emission(0, 1, 10));
    cluster.connect(2, 2).send(cluster.emission(2, 1, 10));
    world.runFor(40_000);

    assertThat(shard.nodesThatSentFacts).containsExactly(0);
    assertThat(cluster.counter(1, Counters.Name.BYTES_TO_MISSION_TIER)).isZero();
    assertThat(takeovers()).isZero();
  }

  @Test
  void aShardThatIsSlowForAllMovesNoSquad() {
    TestLink link = cluster.connect(0, 0);
    world.runFor(SHIPPED_MS);
    for (int node = 0; node < 3; node++) {
      for (int member : TestCluster.SHARD_MEMBERS) {
        world.network().delay(node, member, 2500);
      }
    }
    for (int seq = 1; seq <= 30; seq++) {
      link.send(cluster.emission(0, seq, 1));
      world.runFor(500);
    }

    assertThat(takeovers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "isolated", "disk", "shard", "origin"})
  void aFailedPrimaryCostsAViolationAtMost300Ms(String failure) {
    TestLink link = cluster.connect(0, 1);
    link.send(cluster.emission(0, 1, 40));
    world.runFor(SHIPPED_MS);
    link.send(cluster.emission(0, 2, 30));
    world.runFor(100);
    fail(failure);
    link.sendUrgent(cluster.emission(0, 3, 30));

    cluster.await(() -> shard.hasViolation(0), 300);
    assertThat(shard.feed.getLast().events()).containsExactly(new EventRange(0, 1, 3));
    assertThat(cluster.counter(1, Counters.Name.EVENTS_REFOLDED)).isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "disk", "shard", "origin"})
  void aPieceThatIsNotUrgentGetsPastAFailedPrimary(String failure) {
    world.runFor(3000);
    TestLink link = cluster.connect(0, 1);
    fail(failure);
    link.send(cluster.emission(0, 1, 100));

    cluster.await(() -> shard.hasViolation(0), 500);
  }

  @Test
  void aPrimaryWhoseProcessHasDiedIsNotWaitedFor() {
    TestLink link = cluster.connect(0, 1);
    world.runFor(SHIPPED_MS);
    cluster.node(0).kill();
    link.sendUrgent(cluster.emission(0, 1, 100));

    cluster.await(() -> shard.hasViolation(0), 60);
  }

  @Test
  void aChangeFromThePresentWindowFoldsOnlyTheLatestEventsAgain() {
    for (int first = 1; first < 5000; first += 1000) {
      cluster.store(0, TestCluster.positions(0, first, first + 999));
    }
    world.runFor(120_000);
    Mission mission = cluster.rulebook.mission();
    long fromMs = mission.startOf(mission.windowOf(world.wallMs()));
    cluster.store(0, cluster.emission(0, 5001, 60));
    world.runFor(SHIPPED_MS);
    long refolded = cluster.counter(0, Counters.Name.EVENTS_REFOLDED);

    List<AgentSpec> agents = new ArrayList<>(mission.agents());
    AgentSpec was = agents.getLast();
    agents.set(
        agents.size() - 1,
        new AgentSpec(
            was.name(),
            was.squad(),
            was.region(),
            was.start(),
            25,
            List.of(),
            0,
            AgentSpec.UNLIMITED,
            AgentSpec.NO_AREA,
            was.key()));
    Mission stated =
        new Mission(
            mission.name(),
            1,
            mission.startsMs(),
            Mission.NO_END,
            mission.windowMs(),
            30,
            agents,
            List.of(),
            mission.rules());
    Rulebook changed = new Rulebook(Amendment.apply(mission, stated, fromMs).mission());
    cluster.tier(0).apply(changed, cluster.placement.withMemberships(Map.of()));
    world.runFor(1000);

    assertThat(cluster.counter(0, Counters.Name.EVENTS_REFOLDED) - refolded).isBetween(1L, 10L);
  }

  @Test
  void aFoldFromTheStartTakesEveryAgentsLatestEventsFirst() {
    Event forbidden = Event.collect(0, 0, 0, "a kind that nobody carries", "");
    cluster.store(0, new EventBatch(0, List.of(forbidden.stamped(1, World.START_MS))));
    for (int first = 2; first < 5000; first += 1000) {
      cluster.store(0, TestCluster.positions(0, first, first + 999));
      cluster.store(0, TestCluster.positions(1, first - 1, first + 998));
    }
    world.runFor(2 * TestCluster.WINDOW_MS);
    cluster.store(0, new EventBatch(1, List.of(forbidden.stamped(5001, world.wallMs()))));
    world.runFor(1000);

    cluster.shard.forgetEverything();
    world.runFor(5000);

    assertThat(cluster.shard.feed)
        .filteredOn(record -> record.broke() == Limit.KIND)
        .extracting(Verdict::place)
        .containsExactly(1, 0);
  }

  @Test
  void andThenAllThatALiveWindowLooksBackOn() {
    Event forbidden = Event.collect(0, 0, 0, "a kind that nobody carries", "");
    cluster.store(0, new EventBatch(0, List.of(forbidden.stamped(1, World.START_MS))));
    cluster.store(0, TestCluster.positions(0, 2, 5000));
    cluster.store(0, TestCluster.positions(1, 1, 5000));
    world.runFor(10 * TestCluster.WINDOW_MS);
    List<Event> recent = new ArrayList<>(List.of(forbidden));
    recent.addAll(TestCluster.positions(1, 1, 5000).events());
    for (int i = 0; i < recent.size(); i++) {
      recent.set(i, recent.get(i).stamped(5001 + i, world.wallMs()));
    }
    cluster.store(0, new EventBatch(1, recent));
    world.runFor(5 * TestCluster.WINDOW_MS);

    cluster.shard.forgetEverything();
    world.runFor(5000);

    assertThat(cluster.shard.feed)
        .filteredOn(record -> record.broke() == Limit.KIND)
        .extracting(Verdict::place)
        .containsExactly(1, 0);
  }

  /** After a backlog has just come in, a snapshot from before it can be used, and is far behind. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatIsDatedFarBackHoldsUpNoViolationOfALongBudget(boolean afterBacklog) {
    Rulebook hourly = cluster.addHourlyBudget(100, World.START_MS);
    IntStream.range(0, 3).forEach(node -> cluster.tier(node).apply(hourly, cluster.placement));
    world.runFor(afterBacklog ? 12 * TestCluster.WINDOW_MS : 0);
    cluster.store(0, TestCluster.positions(0, 1, 30_000));
    cluster.store(
        0, new EventBatch(0, List.of(cluster.emit(0, 60).stamped(30_001, World.START_MS))));
    cluster.store(0, TestCluster.positions(0, 30_002, 32_000));
    world.runFor(afterBacklog ? SHIPPED_MS : 12 * TestCluster.WINDOW_MS);
    TestLink link = cluster.connect(0, 0);
    long before = cluster.counter(0, Counters.Name.EVENTS_REFOLDED);

    Rulebook changed = cluster.addHourlyBudget(1000, World.START_MS);
    IntStream.range(0, 3).forEach(node -> cluster.tier(node).apply(changed, cluster.placement));
    link.sendUrgent(cluster.emission(0, 32_001, 60));
    cluster.await(() -> shard.hasViolation(1), 20_000);

    assertThat(cluster.counter(0, Counters.Name.EVENTS_REFOLDED) - before).isLessThan(10_000);
  }

  @Test
  void oneStandbyIsEnough() {
    world.runFor(SHIPPED_MS);
    cluster.node(0).crash();
    world.runFor(SHIPPED_MS);

    assertThat(cluster.counter(1, Counters.Name.TAKEOVERS)).isEqualTo(2);
    assertThat(cluster.counter(2, Counters.Name.TAKEOVERS)).isZero();
  }

  @Test
  void aShardThatAnswersNobodyCausesNoTakeover() {
    world.runFor(3000);
    cluster.node(4).pause();
    cluster.connect(0, 1).sendUrgent(cluster.emission(0, 1, 10));
    world.runFor(3000);
    cluster.node(4).resume();
    world.runFor(3000);

    assertThat(shard.nodesThatSentFacts).containsExactly(0);
    assertThat(takeovers()).isZero();
  }

  @Test
  void aPrimaryWithABacklogIsLeftToWorkItOff() {
    world.runFor(3000);
    EventBatch backlog = TestCluster.positions(0, 1, 200_000);
    TestLink link = cluster.connect(0, 1);
    link.replay(backlog);
    cluster.await(() -> link.hasAck(backlog), 5000);

    assertThat(takeovers()).isZero();
  }

  @Test
  void nodesThatAreAllHeldUpInTurnTakeNothingOver() {
    world.runFor(3000);
    for (int turn = 1; turn <= 30; turn++) {
      cluster.node(turn % 3).pause();
      world.runFor(250);
      cluster.node(turn % 3).resume();
      world.runFor(300);
    }

    assertThat(takeovers()).isZero();
  }

  @Test
  void aPrimaryThatStartsTwoSecondsAfterItsPeersKeepsItsSquads() {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).crash());
    IntStream.range(1, 3).forEach(node -> cluster.node(node).restart());
    world.runFor(2000);
    cluster.node(0).restart();
    world.runFor(3000);

    assertThat(takeovers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whereOneSideIsFarBehindAStallIsWaitedOutButNotADeath(boolean primaryIsBehind) {
    world.runFor(3000);
    List<TestLink> links =
        IntStream.range(0, 4)
            .mapToObj(agent -> cluster.connect(agent, primaryIsBehind ? 0 : 1 + agent % 2))
            .toList();
    for (int delayMs = 20; delayMs <= 200; delayMs += 20) {
      world.network().weather(new Network.Weather(delayMs * 1000, 0, 0, 0, 0));
      world.runFor(200);
    }
    for (int seq = 1; seq <= 10; seq++) {
      for (int agent = 0; agent < links.size(); agent++) {
        links.get(agent).send(cluster.emission(agent, seq, 0));
      }
      world.runFor(300);
      if (seq == 5) {
        cluster.node(0).pause();
      } else if (seq == 8) {
        cluster.node(0).resume();
      }
    }
    assertThat(takeovers()).isZero();

    cluster.node(0).crash();
    world.runFor(2500);
    assertThat(cluster.counter(1, Counters.Name.TAKEOVERS)).isPositive();
  }

  @Test
  void aStandbyThatIsFarBehindTakesNothingOverForOneSlowSync() {
    world.runFor(3000);
    List<TestLink> links =
        IntStream.range(0, 4).mapToObj(agent -> cluster.connect(agent, 1 + agent % 2)).toList();
    for (int delayMs = 20; delayMs <= 200; delayMs += 20) {
      world.network().weather(new Network.Weather(delayMs * 1000, 0, 0, 0, 0));
      world.runFor(200);
    }
    for (int seq = 1; seq <= 15; seq++) {
      if (seq == 5 || seq == 7) {
        // After the first, its syncs are made on a worker, and its loop goes on speaking.
        cluster.node(0).disk().holdSyncs(seq == 5 ? 350 : 1200);
      }
      for (int agent = 0; agent < links.size(); agent++) {
        links.get(agent).send(cluster.emission(agent, seq, 0));
      }
      world.runFor(300);
    }

    assertThat(takeovers()).isZero();
  }

  @Test
  void aPrimaryThatIsBehindAndThatItsShardCannotHearCostsUnderFiveSeconds() {
    world.runFor(3000);
    List<TestLink> links =
        IntStream.range(0, 4).mapToObj(agent -> cluster.connect(agent, 0)).toList();
    for (int delayMs = 20; delayMs <= 200; delayMs += 20) {
      world.network().weather(new Network.Weather(delayMs * 1000, 0, 0, 0, 0));
      world.runFor(200);
    }
    for (int seq = 1; seq < 5 + 16; seq++) {
      if (seq == 5) {
        fail("shard");
      }
      for (int agent = 0; agent < links.size(); agent++) {
        links.get(agent).send(cluster.emission(agent, seq, seq == 5 && agent == 0 ? 100 : 0));
      }
      world.runFor(300);
    }

    assertThat(cluster.counter(1, Counters.Name.TAKEOVERS)).isPositive();
  }

  @Test
  void aStandbyThatIsBehindTakesOverFromAPrimaryThatIsCutOffFromItsShard() {
    world.runFor(3000);
    List<TestLink> links =
        IntStream.range(0, 4).mapToObj(agent -> cluster.connect(agent, 1 + agent % 2)).toList();
    for (int delayMs = 20; delayMs <= 200; delayMs += 20) {
      world.network().weather(new Network.Weather(delayMs * 1000, 0, 0, 0, 0));
      world.runFor(200);
    }

    for (int seq = 1; seq < 5 + 16; seq++) {
      if (seq == 5) {
        TestCluster.SHARD_MEMBERS.forEach(member -> world.network().cut(0, member));
        TestCluster.SHARD_MEMBERS.forEach(member -> world.network().cut(member, 0));
      }
      for (int agent = 0; agent < links.size(); agent++) {
        links.get(agent).send(cluster.emission(agent, seq, seq == 5 && agent == 0 ? 100 : 0));
      }
      world.runFor(300);
    }

    assertThat(shard.hasViolation(0)).isTrue();
  }

  @Test
  void aStandbyThatIsBehindTakesOverFromAPrimaryThatHearsItsShardButIsNotHeard() {
    world.runFor(3000);
    List<TestLink> links =
        IntStream.range(0, 4).mapToObj(agent -> cluster.connect(agent, 1 + agent % 2)).toList();
    for (int delayMs = 20; delayMs <= 200; delayMs += 20) {
      world.network().weather(new Network.Weather(delayMs * 1000, 0, 0, 0, 0));
      world.runFor(200);
    }
    for (int seq = 1; seq < 5 + 16; seq++) {
      if (seq == 5) {
        TestCluster.SHARD_MEMBERS.forEach(member -> world.network().cut(0, member));
      }
      for (int agent = 0; agent < links.size(); agent++) {
        links.get(agent).send(cluster.emission(agent, seq, seq == 5 && agent == 0 ? 100 : 0));
      }
      world.runFor(300);
    }
    assertThat(shard.hasViolation(0)).isTrue();
  }

  /** Its acknowledgements keep their spacing, so it never seems to wait for one. */
  @Test
  void aPrimaryWhoseLinksSlowDownGraduallyIsTakenOver() {
    world.runFor(3000);
    TestLink link = cluster.connect(0, 1);
    int seq = 1;
    for (int delayMs = 1; delayMs <= 1200; delayMs += 2) {
      for (int other = 1; other <= 5; other++) {
        world.network().delay(0, other, delayMs);
        world.network().delay(other, 0, delayMs);
      }
      link.sendUrgent(cluster.emission(0, seq++, 1));
      world.runFor(25);
    }
    assertThat(shard.nodesThatSentFacts).contains(1);
  }

  @Test
  void aReplicaThatIsRefillingTakesNothingFromPeersThatAreSlowForAMoment() {
    cluster.store(0, TestCluster.positions(0, 1, 30_000));
    world.network().dropIf((_, to, topic, _) -> to == 2 && topic.startsWith("squad-bulk"));
    cluster.emptyDisks(2);
    world.runFor(SHIPPED_MS);
    TestLink link = cluster.connect(1, 0);
    cluster.node(0).disk().holdSyncs(300);
    cluster.node(1).disk().holdSyncs(300);
    link.sendUrgent(cluster.emission(1, 1, 1));
    world.runFor(3000);

    assertThat(cluster.counter(2, Counters.Name.TAKEOVERS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 10_000})
  void theLastPartnerIsLeftForAHungDiskAndNotForOneSlowSync(int heldMs) {
    cluster.node(2).crash();
    world.runFor(SHIPPED_MS);
    TestLink link = cluster.connect(0, 1);
    cluster.node(0).disk().holdSyncs(heldMs);
    link.sendUrgent(cluster.emission(0, 1, 1));
    world.runFor(4000);

    assertThat(cluster.counter(1, Counters.Name.TAKEOVERS) > 0).isEqualTo(heldMs > 1000);
  }

  @Test
  void nodesThatWereAllHeldUpSendNoAgentAway() {
    world.runFor(3000);
    TestLink replaying = cluster.connect(1, 0);
    IntStream.of(1, 2).forEach(node -> cluster.node(node).pause());
    replaying.sendFrame(
        new FromAgent.Events(Lane.REPLAY, false, cluster.emission(1, 1, 1)).encode());
    world.runFor(50);
    cluster.node(0).pause();
    world.runFor(1500);
    cluster.node(0).resume();
    cluster.dial(0, 0);
    world.runFor(200);
    IntStream.of(1, 2).forEach(node -> cluster.node(node).resume());
    world.runFor(500);

    assertThat(cluster.counter(0, Counters.Name.LINKS_REFUSED)).isZero();
  }

  @Test
  void aStandbyDoesNotTakeItsOwnPauseForThePrimarys() {
    world.runFor(3000);
    cluster.node(1).pause();
    world.runFor(2000);
    cluster.node(1).resume();
    world.runFor(2000);

    assertThat(takeovers()).isZero();
  }

  @Test
  void aStandbyHintsItsAgentsBeforeAndThroughATakeover() {
    TestLink link = cluster.connect(0, 2);
    link.send(cluster.emission(0, 1, 99));
    cluster.await(() -> link.hotRules == 1, 500);
    cluster.node(0).crash();

    TestLink later = cluster.connect(1, 2);
    later.send(cluster.emission(1, 1, 0));
    cluster.await(() -> later.hotRules == 1, 300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryThatReturnsGetsItsSquadBack(boolean restarts) {
    world.runFor(SHIPPED_MS);
    fail(restarts ? "crash" : "pause");
    TestLink link = cluster.connect(0, 1);
    link.send(cluster.emission(0, 1, 50));
    world.runFor(SHIPPED_MS);
    if (restarts) {
      cluster.node(0).restart();
    } else {
      cluster.node(0).resume();
    }
    world.runFor(3 * SHIPPED_MS);
    shard.nodesThatSentFacts.clear();
    link.sendUrgent(cluster.emission(0, 2, 50));

    cluster.await(() -> shard.hasViolation(0), 15);
    world.runFor(1000);
    assertThat(shard.nodesThatSentFacts).containsExactly(0);
  }

  @Test
  void aRestartedPrimaryThatKeepsStallingLeavesItsSquadsWhereTheyAre() {
    world.runFor(SHIPPED_MS);
    cluster.node(0).crash();
    world.runFor(1000);
    cluster.node(0).restart();
    cluster.await(() -> cluster.tier(0).ready(), 1000);
    shard.openers.clear();
    for (int stalls = 0; stalls < 10; stalls++) {
      cluster.node(0).pause();
      world.runFor(300);
      cluster.node(0).resume();
      world.runFor(1000);
    }

    assertThat(shard.openers).doesNotContain(0);
  }

  @Test
  void twoFoldsOfOneSquadNeverShareAStream() {
    for (int takeovers = 1; takeovers <= 2; takeovers++) {
      cluster.node(0).pause();
      world.runFor(1000);
      assertThat(cluster.counter(1, Counters.Name.TAKEOVERS)).isEqualTo(2L * takeovers);
      shard.openers.clear();
      cluster.node(0).resume();
      world.runFor(3 * SHIPPED_MS);
      cluster.connect(0, 1).send(cluster.emission(0, takeovers, 1));
      world.runFor(500);
    }
    cluster.node(0).pause();
    world.runFor(1000);

    assertThat(shard.openers).containsExactly(1, 1);
  }

  @Test
  void whatThePrimaryNeverGotCommittedComesWithItsSnapshotAndPrecedesCoverage() {
    world.network().isolate(4);
    EventBatch piece = cluster.emission(0, 1, 100);
    cluster.store(0, piece);
    world.runFor(TestCluster.WINDOW_MS);
    markFirstWindow(piece);
    world.runFor(SHIPPED_MS);
    cluster.node(0).crash();
    world.network().heal();
    world.checkAlways(() -> assertThat(shard.firstWindowAnswer()).isNotEqualTo(Answer.CLEAR));

    cluster.await(() -> shard.hasViolation(0), 2000);
    assertThat(cluster.counter(1, Counters.Name.EVENTS_REFOLDED)).isZero();
  }

  @Test
  void aSnapshotIsOfNoUseOnceTheShardHasLostWhatItsPrimaryCommitted() {
    EventBatch piece = cluster.emission(0, 1, 100);
    cluster.store(0, piece);
    world.runFor(TestCluster.WINDOW_MS);
    markFirstWindow(piece);
    world.runFor(SHIPPED_MS);
    cluster.node(0).crash();
    shard.forgetEverything();
    world.checkAlways(() -> assertThat(shard.firstWindowAnswer()).isNotEqualTo(Answer.CLEAR));

    cluster.await(() -> shard.hasViolation(0), 5000);
  }
}
