package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.retention.ExpiryTerms;
import jigsaw.evidence.store.DiskStore;
import jigsaw.host.sim.World;
import jigsaw.summary.SquadFold;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Agent 0 emits 60 of the budget's 100 in the first window, and has a fix in the second. */
class SquadExpiryTest {
  private static final long KEEP_MS = 20_000;

  /** A round for which a peer withholds its consent asks for 5 s. */
  private static final int UNANSWERED_MS = 6000;

  private final TestCluster cluster = new TestCluster(3);
  private final World world = cluster.world;
  private final EventBatch first = cluster.emission(0, 1, 60);
  private final List<Marker> markers = new ArrayList<>();

  @BeforeEach
  void sealTwoWindows() {
    world.runFor(TestCluster.WINDOW_MS);
    EventBatch second = cluster.emission(0, 2, 0);
    world.runFor(4 * TestCluster.WINDOW_MS);
    DigestChain chain = new DigestChain(TestCluster.WINDOW_MS);
    for (EventBatch batch : List.of(first, second)) {
      cluster.store(0, batch);
      chain.add(batch.first());
      long window = batch.first().timeMs() / TestCluster.WINDOW_MS;
      markers.add(signed(window, batch.lastSeq(), chain.close()));
      cluster.connect(0, 0).send(markers.getLast());
    }
    world.runFor(2000);
  }

  @Test
  void ageIsCountedFromArrivalAndNotFromTheDate() {
    round(new NeededEvidence());
    world.runFor(KEEP_MS - 5000);
    round(new NeededEvidence());
    assertThat(cluster.evidence(0, 0)).hasSize(2);

    world.runFor(5000);
    round(new NeededEvidence());
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.page(node, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
    }
  }

  @Test
  void aRetransmitOfAnExpiredEventCountsOnceAlsoOnAnEmptiedReplica() {
    expire(new NeededEvidence());
    cluster.node(1).crash();
    cluster.node(1).disk().wipe();
    cluster.node(1).restart();
    world.runFor(3000);

    for (int node = 1; node < 3; node++) {
      TestLink link = cluster.connect(0, node);
      link.replay(first);
      world.runFor(1000);
      assertThat(link.expired).containsExactly(firstHasExpired());
    }

    assertThat(cluster.page(1, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
    assertThat(cluster.shard.hasViolation(0)).isFalse();
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isFalse();
  }

  @Test
  void aStandbyThatTakesOverDoesNotWaitForMarkersBeforeTheBase() {
    expire(new NeededEvidence());
    cluster.node(0).crash();

    cluster.await(() -> cluster.shard.coveredBy.getOrDefault(0, 0) == 1, 300);
  }

  @Test
  void damageThatTheTruncatorMeetsIsRepairedAndThenExpires() {
    round(new NeededEvidence());
    world.runFor(KEEP_MS);
    // Past the segment's header, and so in the block of the agent's events.
    cluster.node(0).host().disk("stripe-0").list().stream()
        .filter(name -> name.startsWith("segment-"))
        .forEach(name -> cluster.node(0).disk().flipBit("stripe-0", name, 30));
    round(new NeededEvidence());
    assertThat(cluster.counter(0, Counters.Name.EVENTS_REPAIRED)).isPositive();

    expire(new NeededEvidence());
    assertThat(cluster.page(0, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
  }

  @Test
  void aCounterThatRestartsIsRefusedThoughItsNumbersHaveExpired() {
    expire(new NeededEvidence());

    TestLink rebooted = cluster.connect(0, 1);
    rebooted.sendUrgent(cluster.emission(0, 1, 5));
    world.runFor(500);

    assertThat(rebooted.ackedEvents.isEmpty()).isTrue();
    assertThat(rebooted.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isTrue();
  }

  @Test
  void anotherAccountOfAnExpiredEventIsNotAcknowledged() {
    expire(new NeededEvidence());
    TestLink link = cluster.connect(0, 1);
    link.sendUrgent(new EventBatch(0, List.of(otherFirstEvent())));
    world.runFor(2000);

    assertThat(link.ackedEvents.isEmpty()).isTrue();
    assertThat(link.expired).containsExactly(firstHasExpired());
  }

  @Test
  void anotherAccountOfAnExpiredEventIsFoundOutByItsMarker() {
    expire(new NeededEvidence());
    Event other = otherFirstEvent();
    DigestChain chain = new DigestChain(TestCluster.WINDOW_MS);
    chain.add(other);
    TestLink link = cluster.connect(0, 1);
    link.sendUrgent(new EventBatch(0, List.of(other)));
    link.send(signed(markers.getFirst().window(), 1, chain.close()));
    world.runFor(2000);

    assertThat(link.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isTrue();
  }

  @Test
  void aMarkerThatComesAfterItsWindowHasExpiredIsAConflictOnlyIfItAddsEvents() {
    Marker last = markers.getLast();
    cluster.connect(0, 0).send(signed(last.window() + 3, 2, last.digest()));
    world.runFor(2000);
    expire(new NeededEvidence());

    TestLink late = cluster.connect(0, 1);
    late.send(signed(last.window() + 1, 2, last.digest()));
    late.send(signed(last.window() + 2, 3, last.digest()));
    world.runFor(2000);

    RangeSet empty = RangeSet.of(last.window() + 1, last.window() + 1);
    assertThat(late.ackedWindows.isEmpty()).isTrue();
    assertThat(late.expired).extracting(ToAgent.Expired::windows).containsExactly(empty);
    assertThat(late.rejectCauses()).containsExactly(ToAgent.Reject.Cause.CONFLICT);
  }

  @Test
  void aRoundThatAChangeOfTheMissionOvertakesLetsNothingExpire() {
    NeededEvidence needs = new NeededEvidence();
    needs.limitTo(0);
    round(needs);
    world.runFor(KEEP_MS);
    Rulebook changed =
        new Rulebook(
            Amendment.end(cluster.rulebook.mission(), TestCluster.name(1), world.wallMs(), false)
                .mission());

    CompletableFuture<?> done =
        cluster.tier(0).expire(new ExpiryTerms(world.wallMs(), KEEP_MS, needs, Set.of(0, 1)));
    cluster.tier(0).apply(changed, cluster.placement.withMemberships(Map.of()));
    cluster.await(done::isDone, 1000);
    assertThat(cluster.page(0, 0, 1)).isInstanceOf(EvidencePage.Events.class);

    expire(new NeededEvidence());
    assertThat(cluster.page(0, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
  }

  @Test
  void anEarlierEpochsBaseIsTakenOnlyByThoseWhoLackItsEvents() {
    TestCluster successor = new TestCluster(3);
    LogBase base = LogBase.bare(markers.getFirst());

    for (TestCluster taker : List.of(cluster, successor)) {
      var _ = taker.tier(0).takeIn(base);
      taker.world.runFor(5000);
    }

    assertThat(cluster.evidence(1, 0)).startsWith(first.first());
    assertThat(successor.page(1, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
  }

  @Test
  void aNamedEventStaysAndReachesANewReplica() {
    NeededEvidence needs = new NeededEvidence();
    needs.keep(new EventRange(0, 1, 1));
    expire(needs);

    cluster.move(2, TestCluster.SPARE);
    world.runFor(3000);

    assertThat(cluster.status(TestCluster.SPARE).counters()).containsEntry("bases_adopted", 1L);
    assertThat(cluster.evidence(TestCluster.SPARE, 0)).startsWith(first.first());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void anAddedZonesViolationNamesNoEventsThatARoundUnderWayLetsExpire(
      boolean counterRestarts, boolean alone) {
    round(new NeededEvidence());
    world.runFor(KEEP_MS);
    Rulebook changed = cluster.addHourlyBudget(50, world.wallMs());
    world.network().cut(0, 1);
    world.network().cut(1, 0);
    if (alone) {
      world.network().cut(2, 1);
      world.network().cut(1, 2);
    }
    cluster.tier(1).apply(changed, cluster.placement);
    world.runFor(2 * TestCluster.WINDOW_MS);

    round(new NeededEvidence(), alone ? 1000 : UNANSWERED_MS);
    if (counterRestarts) {
      cluster.restartKnowing(1, changed);
    }
    world.network().heal();
    Stream.of(0, 2).forEach(node -> cluster.tier(node).apply(changed, cluster.placement));
    world.runFor(5000);

    assertThat(cluster.shard.hasViolation(1)).isTrue();
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.evidence(node, 0)).as("node %d", node).startsWith(first.first());
    }
  }

  @Test
  void whatAnAddedZoneCountsKeepsTwoCopiesDuringACut() {
    round(new NeededEvidence());
    world.runFor(KEEP_MS);
    Rulebook changed = cluster.addHourlyBudget(50, world.wallMs());
    world.network().cut(0, 1);
    world.network().cut(1, 0);
    cluster.tier(1).apply(changed, cluster.placement);
    world.runFor(2 * TestCluster.WINDOW_MS);
    round(new NeededEvidence(), UNANSWERED_MS);

    assertThat(cluster.shard.hasViolation(1)).isTrue();
    List<CompletableFuture<Optional<LogBase>>> bases =
        Stream.of(0, 1, 2).map(node -> cluster.tier(node).base(0)).toList();
    world.runFor(100);
    long copies = bases.stream().filter(base -> base.join().isEmpty()).count();
    assertThat(copies).isGreaterThan(1);
  }

  /** The standby hears of the zone before it is asked, after it has agreed, or after the base. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 30, 50, 70, 90, 150})
  void whatAnAddedZoneCountsNeverExpiresOnAReplicaThatIsInTouch(int heardAfterMs) {
    round(new NeededEvidence());
    world.network().delay(0, 1, 20);
    world.network().delay(1, 0, 20);
    world.runFor(KEEP_MS);
    Rulebook changed = cluster.addHourlyBudget(50, world.wallMs());

    var _ =
        cluster
            .tier(0)
            .expire(new ExpiryTerms(world.wallMs(), KEEP_MS, new NeededEvidence(), Set.of(0)));
    world.runFor(heardAfterMs);
    cluster.tier(1).apply(changed, cluster.placement);
    world.runFor(1200);
    CompletableFuture<Optional<LogBase>> base = cluster.tier(0).base(0);
    Stream.of(0, 2).forEach(node -> cluster.tier(node).apply(changed, cluster.placement));
    world.runFor(2 * TestCluster.WINDOW_MS);

    assertThat(cluster.shard.hasViolation(1)).isEqualTo(base.join().isEmpty());
  }

  @Test
  void aNearlyFullDiskRefusesEvidenceAndStillLetsItExpire() {
    cluster.node(0).disk().leaveFree(TierStatus.RESERVE_BYTES / 2);
    expire(new NeededEvidence());

    TestLink link = cluster.dial(0, 0);
    world.runFor(500);

    assertThat(link.refusal).isEqualTo(ToAgent.Refused.Cause.BUSY);
    assertThat(cluster.page(0, 0, 1)).isEqualTo(new EvidencePage.Expired(1, 1));
    assertThat(cluster.page(0, 0, 2)).isInstanceOf(EvidencePage.Events.class);
  }

  @Test
  void aShardThatHearsOnlyOfTheBaseGivesNoClearForWhatWasSkipped() {
    expire(new NeededEvidence());
    CompletableFuture<Optional<LogBase>> base = cluster.tier(0).base(0);
    cluster.await(base::isDone, 1000);
    long window = cluster.rulebook.mission().firstWindow();
    ReportOutbox outbox = new ReportOutbox();
    EventSource empty =
        DiskStore.open(cluster.node(3).host(), cluster.node(3).host().newLoop("empty"), "empty");
    List<SquadFold> folds =
        List.of(
            new SquadFold(cluster.rulebook, 0, empty, outbox),
            new SquadFold(cluster.rulebook, 1, empty, outbox));

    folds.getFirst().skipTo(base.join().orElseThrow());
    for (int agent = 1; agent < TestCluster.AGENTS; agent++) {
      folds.get(agent / 2).fold(cluster.firstMarker(agent, List.of()));
    }
    Decider shard = new Decider(cluster.rulebook, (_, _) -> true);
    shard.accept(1, outbox.take(Integer.MAX_VALUE));

    Verdict verdict = shard.decide(cluster.rulebook.mission().endOf(window)).getFirst();
    assertThat(verdict.evidence()).isEqualTo(Evidence.LOST);
    assertThat(verdict.missing())
        .containsExactly(new Missing(0, 1, 2, World.START_MS, Missing.Cause.EXPIRED));
  }

  private ToAgent.Expired firstHasExpired() {
    return new ToAgent.Expired(RangeSet.of(1, 1), new RangeSet(), markers.getLast().window());
  }

  private Event otherFirstEvent() {
    Event told = first.first();
    return Event.emit(told.timeMs(), told.latE7(), told.lonE7(), 61).stamped(1, told.timeMs());
  }

  private static Marker signed(long window, long lastSeq, byte[] digest) {
    Marker account = new Marker(0, window, lastSeq, digest, true, new byte[0]);
    return TestCluster.key(0).sign(TestCluster.MISSION, TestCluster.name(0), account);
  }

  private void expire(NeededEvidence needs) {
    round(needs);
    world.runFor(KEEP_MS);
    round(needs);
  }

  private void round(NeededEvidence needs) {
    round(needs, 1000);
  }

  private void round(NeededEvidence needs, int withinMs) {
    CompletableFuture<?> done =
        cluster.tier(0).expire(new ExpiryTerms(world.wallMs(), KEEP_MS, needs, Set.of(0, 1)));
    cluster.await(done::isDone, withinMs);
    world.runFor(2500);
  }
}
