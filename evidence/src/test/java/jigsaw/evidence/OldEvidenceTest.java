package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.EventBatch;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** Agent 0 has a long past in the segments. Agent 1 is of its squad, and sends live events. */
class OldEvidenceTest {
  private static final long READ_MS = 200;
  private static final int EVENTS = 5000;

  private final TestCluster cluster = new TestCluster(11);
  private final World world = cluster.world;
  private long liveSeq;

  @Test
  void aQueryHoldsUpNoLiveEvent() {
    storePast();
    slowDisks();
    List<CompletableFuture<EvidencePage>> pages = new ArrayList<>();
    world.after(50, () -> pages.add(cluster.tier(0).evidence(0, 1)));

    assertPromptUntil(() -> !pages.isEmpty() && pages.getFirst().isDone());
    assertThat(pages.getFirst().join()).isInstanceOf(EvidencePage.Events.class);
  }

  @Test
  void aRepeatHoldsUpNoLiveEvent() {
    EventBatch past = storePast();
    slowDisks();
    cluster.node(2).disk().readTime(READ_MS * 1000);
    TestLink link = cluster.connect(0, 0);
    link.replay(past.slice(2, 1000));

    assertPromptUntil(() -> link.hasAck(past.slice(2, 1000)));
  }

  @Test
  void norDoesOneThatBeginsALiveFrameHoldUpTheRestOfThatFrame() {
    EventBatch past = storePast();
    slowDisks();
    cluster.node(2).disk().readTime(READ_MS * 1000);
    EventBatch repeat = past.slice(past.lastSeq() - 9, past.lastSeq());
    EventBatch fresh = cluster.emission(0, past.lastSeq() + 1, 0);
    TestLink link = cluster.connect(0, 0);
    link.sendUrgent(
        new EventBatch(
            0, Stream.concat(repeat.events().stream(), fresh.events().stream()).toList()));

    cluster.await(() -> link.hasAck(fresh), READ_MS / 2);
    assertPromptUntil(() -> link.hasAck(repeat));
  }

  @Test
  void aLiveRepeatThatFindsTheReplayStreamFullGoesOnOnceThatHasRoom() {
    EventBatch repeat = storePast().slice(2, 11);
    TestLink link = cluster.connect(0, 0);
    IntStream.of(1, 2).forEach(node -> cluster.node(node).disk().holdSyncs(500));
    // Each link has credit for a twelfth of what the stream takes.
    for (long first = 1; first < 20 * 8000; first += 8000) {
      cluster.connect(1, 0).replay(TestCluster.positions(1, first, first + 7999));
      world.runFor(5);
    }

    link.send(repeat);

    cluster.await(() -> link.hasAck(repeat), 3000);
  }

  @Test
  void aPeersRepairHoldsUpNoLiveEvent() {
    storePast();
    cluster.node(2).crash();
    cluster.node(2).disk().wipe();
    slowDisks();
    cluster.node(2).restart();

    assertPromptUntil(() -> cluster.counter(2, Counters.Name.EVENTS_REPAIRED) >= EVENTS);
  }

  @Test
  void anAddedZonesLookbackHoldsUpNoLiveEvent() {
    storePast();
    slowDisks();
    Rulebook changed = cluster.addHourlyBudget(50, world.wallMs() + TestCluster.WINDOW_MS);
    IntStream.range(0, 3).forEach(node -> cluster.tier(node).apply(changed, cluster.placement));

    assertPromptUntil(() -> cluster.shard.hasViolation(1));
  }

  /** It took minutes when each range cost a subtraction of all ranges, and a whole index. */
  @Test
  void aLogOfFifteenThousandHolesIsRepairedAndFoldedAnewInSeconds() {
    TestLink link = cluster.connect(0, 0);
    int ranges = 15_000;
    for (long seq = 1; seq <= 2L * ranges; seq += 2) {
      link.replay(TestCluster.positions(0, seq, seq));
    }
    cluster.await(() -> link.ackedEvents.rangeCount() == ranges, 60_000);
    long startNanos = cpuNanos();

    for (int node = 0; node < 3; node++) {
      // The first start uses up the journal's notes of what is durable.
      cluster.node(node).restart();
      world.runFor(100);
      cluster.node(node).host().disk("folds-0").replace("checkpoint", new byte[1]);
      cluster.node(node).restart();
    }
    awaitReconciled(0);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isEqualTo(ranges);

    cluster.node(2).crash();
    cluster.node(2).disk().wipe();
    cluster.node(2).restart();
    awaitReconciled(2);
    assertThat(cluster.counter(2, Counters.Name.EVENTS_REPAIRED)).isEqualTo(ranges);

    cluster.shard.forgetEverything();
    world.runFor(5000);
    assertThat(cluster.counter(0, Counters.Name.EVENTS_REFOLDED)).isGreaterThanOrEqualTo(ranges);
    assertThat((cpuNanos() - startNanos) / 1e9).as("seconds of CPU").isLessThan(45);
  }

  private void awaitReconciled(int node) {
    int left = 60;
    do {
      world.runFor(1000);
    } while (--left > 0 && !cluster.status(node).squads().getFirst().reconciled());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** A restart leaves none of it in memory. */
  private EventBatch storePast() {
    cluster.store(0, cluster.emission(0, 1, 60));
    EventBatch past = TestCluster.positionsAt(world.wallMs(), 0, 2, EVENTS);
    cluster.store(0, past);
    world.runFor(10 * 60_000);
    IntStream.range(0, 3).forEach(node -> cluster.node(node).restart());
    world.runFor(15_000);
    return past;
  }

  private void slowDisks() {
    IntStream.range(0, 2).forEach(node -> cluster.node(node).disk().readTime(READ_MS * 1000));
  }

  private void assertPromptUntil(BooleanSupplier done) {
    TestLink link = cluster.connect(1, 0);
    long startMs = world.wallMs();
    while (!done.getAsBoolean()) {
      assertThat(world.wallMs() - startMs).isLessThan(30_000);
      EventBatch live = cluster.emission(1, ++liveSeq, 0);
      link.sendUrgent(live);
      cluster.await(() -> link.hasAck(live), READ_MS / 2);
      world.runFor(20);
    }
    assertThat(world.wallMs() - startMs).as("it read the disk").isGreaterThan(READ_MS);
  }
}
