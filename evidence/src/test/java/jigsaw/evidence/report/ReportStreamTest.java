package jigsaw.evidence.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.Release;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.OpenReports;
import jigsaw.host.Loop;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.rules.budget.SquadTotal;
import jigsaw.wire.Placement;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import jigsaw.wire.report.ToShard;
import org.junit.jupiter.api.Test;

/** One stripe's stream to a leader that acknowledges only when the test says so. */
class ReportStreamTest {
  private static final int BUDGET_RULE = 1;
  private static final int CREDIT = 128;

  private final World world = new World(1);
  private final Release finalized = new Release("test", Release.current().newestFormat());
  private final Rulebook rulebook = new Rulebook(Field.mission(Field.agent("a", 0)));
  private final List<ToShard.Numbered> numbered = new ArrayList<>();
  private final List<ToShard.Urgent> urgent = new ArrayList<>();
  private final Reports reports;
  private final ReportStream stream;

  ReportStreamTest() {
    finalized.use(finalized.newestFormat());
    world.runProgramsBy((_, code) -> finalized.run(code));
    SimHost host = world.addMachine().host();
    Loop loop = host.newLoop("stripe");
    for (String topic : List.of(ToShard.topic(0), ToShard.urgentTopic(0))) {
      host.peers().listen(topic, loop, (_, _, bytes) -> receive(ToShard.read(bytes)));
    }
    StripeContext stripe =
        new StripeContext(
            0,
            loop,
            host.clock(),
            host.peers(),
            _ -> {},
            new AtomicReference<>(rulebook),
            host.newRandom(),
            new Scheduler(loop),
            new Counters());
    List<Integer> self = List.of(0);
    Placement placement =
        new Placement(
            1,
            List.of(new Placement.Node("n", "", "", 0, 0, 0)),
            1,
            List.of(self),
            List.of(self),
            self,
            Collections.nCopies(rulebook.rules().size(), List.of(0, 0)));
    reports = new Reports(stripe, placement);
    stream = reports.streams().getFirst();
  }

  @Test
  void aBacklogLeavesOnCreditAndNewestWindowFirst() {
    add(5000, 20);
    add(2000, 0);
    run(reports::sendBatch);
    assertThat(sentFacts()).hasSizeBetween(1000, 1200);

    acknowledgeAll();
    assertThat(sentFacts()).hasSizeBetween(1100, 1400);

    drain();
    assertThat(sentFacts())
        .hasSize(7000)
        .extracting(fact -> rulebook.mission().windowOf(fact.throughMs()))
        .filteredOn(window -> window >= rulebook.mission().windowOf(world.wallMs()) - 1)
        .hasSize(2000);
    assertThat(numbered)
        .extracting(sent -> read(sent).facts().stream().mapToLong(Fact::throughMs).max().orElse(0))
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void anUrgentFactLeavesWithNoCreditAndAgainAheadOfItsCoverage() {
    add(5000, 0);
    run(reports::sendBatch);
    Fact piece = total(9999, 0);

    run(
        () -> {
          reports.beginFolding(true, world.wallMs());
          reports.fact(piece);
          reports.endFolding();
          reports.coverage(Coverage.initial(rulebook.mission(), 0));
        });

    assertThat(urgent).hasSize(1);
    assertThat(Report.read(rulebook, new ByteReader(urgent.getFirst().report())).facts())
        .containsExactly(piece);
    run(reports::sendBatch);
    drain();
    assertThat(read(numbered.getLast()).coverage()).hasSize(1);
    assertThat(sentFacts()).contains(piece);
  }

  @Test
  void liveFactsPassABacklogAndDoNotKeepItsCoverageWaiting() {
    add(3000, 20);
    reports.coverage(Coverage.initial(rulebook.mission(), 0));
    run(reports::sendBatch);

    for (int round = 0;
        numbered.stream().allMatch(one -> read(one).coverage().isEmpty());
        round++) {
      assertThat(round).isLessThan(100);
      int first = 10_000 + 2 * CREDIT * round;
      IntStream.range(first, first + 2 * CREDIT).forEach(squad -> reports.fact(total(squad, 0)));
      world.runFor(Timings.REPORT_BATCH_MS);
      run(reports::sendBatch);
      acknowledgeAll();
    }

    List<Fact> sent = sentFacts();
    long oldMs = world.wallMs() - 100_000;
    assertThat(sent).filteredOn(fact -> fact.throughMs() < oldMs).hasSize(3000);
    assertThat(sent.subList(0, 2000)).anyMatch(fact -> fact.throughMs() > oldMs);
  }

  @Test
  void anOldPiecePassesNewerTotals() {
    add(5000, 0);
    run(reports::sendBatch);
    Fact piece = largeTotal(9999, 20);
    reports.fact(piece);
    world.runFor(Timings.REPORT_BATCH_MS);
    run(reports::sendBatch);

    acknowledgeAll();

    assertThat(sentFacts()).contains(piece).hasSizeLessThan(1400);
  }

  @Test
  void totalsThatKeepRisingLeaveMostOfASlowShardToTheBacklog() {
    add(5000, 20);
    run(reports::sendBatch);

    for (int round = 0; round < 20; round++) {
      add(CREDIT, 0);
      world.runFor(Timings.REPORT_BATCH_MS);
      run(reports::sendBatch);
      acknowledgeAll();
    }

    long oldMs = world.wallMs() - 100_000;
    assertThat(sentFacts())
        .filteredOn(fact -> fact.throughMs() > oldMs)
        .hasSizeBetween(4 * CREDIT, 6 * CREDIT);
  }

  @Test
  void ofABacklogsUrgentBatchOnlyThePiecesGoAhead() {
    Fact piece = largeTotal(9999, 2);
    run(
        () -> {
          reports.beginFolding(true, piece.fromMs());
          add(100, 2);
          reports.fact(piece);
          reports.endFolding();
        });

    assertThat(urgent)
        .flatMap(sent -> Report.read(rulebook, new ByteReader(sent.report())).facts())
        .containsExactly(piece);
  }

  @Test
  void aSlowLeaderIsNotSentWhatItHolds() {
    add(1000, 0);
    run(reports::sendBatch);
    int sent = numbered.size();

    world.runFor(250);
    run(reports::tick);
    run(() -> stream.onAck(0, new FromShard.Ack(0, numbered.getFirst().stream(), 0, sent, CREDIT)));

    assertThat(numbered).hasSize(sent + 1);

    run(() -> stream.onAck(0, new FromShard.Ack(0, numbered.getFirst().stream(), 0, 2, CREDIT)));
    assertThat(numbered).as("what it lacks").hasSize(sent + 1 + sent - 2);
  }

  @Test
  void aSlowLeaderGetsUrgentFactsInFewMessages() {
    add(1, 0);
    run(reports::sendBatch);
    world.runFor(1000);

    for (int squad = 1; squad <= 100; squad++) {
      reports.beginFolding(true, world.wallMs());
      reports.fact(total(squad, 0));
      reports.endFolding();
      world.runFor(5);
    }
    world.runFor(200);
    run(reports::tick);

    assertThat(urgent).hasSizeLessThan(15);
    assertThat(urgent)
        .flatMap(sent -> Report.read(rulebook, new ByteReader(sent.report())).facts())
        .hasSize(100);
  }

  @Test
  void aTakeOverOfTwoPeersSquadsInheritsEachPeersReportsOnce() {
    List<OpenReports> peers = List.of(openWith(total(1, 0)), openWith(total(2, 0)));

    for (int squad = 0; squad < 10; squad++) {
      reports.inherit(peers.get(squad % 2));
      run(reports::sendBatch);
    }

    assertThat(sentFacts()).hasSize(2);
  }

  private static OpenReports openWith(Fact fact) {
    return OpenReports.of(
        List.of(new OpenReports.OfShard(List.of(), List.of(Report.of(List.of(fact))))));
  }

  /** Facts that do not merge, since each is of another squad. */
  private void add(int count, int windowsAgo) {
    IntStream.range(0, count).forEach(squad -> reports.fact(total(squad, windowsAgo)));
  }

  private Fact total(int squad, int windowsAgo) {
    long timeMs = world.wallMs() - windowsAgo * rulebook.mission().windowMs();
    return new SquadTotal(BUDGET_RULE, 0, squad, timeMs / 1000, 1, 0);
  }

  private Fact largeTotal(int squad, int windowsAgo) {
    return new SquadTotal(BUDGET_RULE, 0, squad, total(squad, windowsAgo).fromMs() / 1000, 9, 9);
  }

  private void run(Runnable step) {
    finalized.run(step);
    world.runFor(2);
  }

  private void acknowledgeAll() {
    ToShard.Numbered last = numbered.getLast();
    run(() -> stream.onAck(0, new FromShard.Ack(0, last.stream(), last.number(), 0, CREDIT)));
  }

  private void drain() {
    while (stream.uncommittedItems() > 0) {
      acknowledgeAll();
    }
  }

  private void receive(ToShard message) {
    if (message instanceof ToShard.Numbered sent) {
      numbered.add(sent);
    } else if (message instanceof ToShard.Urgent sent) {
      urgent.add(sent);
    }
  }

  private Report read(ToShard.Numbered sent) {
    return Report.read(rulebook, new ByteReader(sent.report()));
  }

  private List<Fact> sentFacts() {
    return numbered.stream().flatMap(sent -> read(sent).facts().stream()).toList();
  }
}
