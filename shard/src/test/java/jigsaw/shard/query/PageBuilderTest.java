package jigsaw.shard.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.host.Peers;
import jigsaw.host.sim.World;
import jigsaw.shard.PostedFleet;
import jigsaw.shard.answer.RangeAllowance;
import jigsaw.shard.answer.RollupSweep;
import jigsaw.shard.answer.ScanPage;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.ShardView;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageBuilderTest {
  private static final int WINDOWS = 30_000;

  private record View(Decider decider, Ledger ledger, long timeMs) implements ShardView {
    @Override
    public long revision() {
      return 1;
    }

    @Override
    public Selector selector() {
      throw new AssertionError("a page builder is given its selector");
    }
  }

  private final Mission mission = new PostedFleet(World.START_MS, WINDOWS).mission();
  private final View view =
      new View(
          new Decider(new Rulebook(mission), (rule, place) -> true),
          new Ledger(new World(1).addMachine().host().disk("ledger")),
          mission.endsMs());
  private long mostAllocated;
  private int pageCount;

  PageBuilderTest() {
    view.decider.decide(view.timeMs);
  }

  /** Release 0.4.0 stored all of a proof's events with each part that settled. */
  @ParameterizedTest
  @ValueSource(ints = {300, 3000})
  void aPageOfALongViolationTakesBoundedMemory(int windows) {
    for (int window = 0; window < windows; window++) {
      long first = window / 10 * 10_000L;
      List<EventRange> events =
          LongStream.range(0, 5000)
              .mapToObj(i -> new EventRange(0, first + 2 * i, first + 2 * i))
              .toList();
      view.ledger.append(
          List.of(
              Verdict.violation(about(window, window + 1), Evidence.COMPLETE, events, List.of())),
          0);
    }
    long toMs = about(0, windows).toMs();

    assertThat(scan(ShardQuery.Detail.FOR_STATUS, toMs).getFirst().subject())
        .isEqualTo(about(0, windows));
    long reachedMs = about(0, 1).fromMs();
    for (Verdict run : scan(ShardQuery.Detail.FULL, toMs)) {
      if (run.place() == 0) {
        long first = mission.windowOf(run.fromMs()) - mission.firstWindow();
        long last = mission.windowOf(run.toMs() - 1) - mission.firstWindow();
        assertThat(run.fromMs()).isEqualTo(reachedMs);
        assertThat(run.answer()).isEqualTo(Answer.VIOLATION);
        assertThat(run.events().size()).isEqualTo(5000 * (last / 10 - first / 10 + 1));
        reachedMs = run.toMs();
      }
    }
    assertThat(reachedMs).isEqualTo(toMs);
    assertThat(mostAllocated).isLessThan(256 << 20);
  }

  @Test
  void aLateRecordReplacesAnEarlyOneOnAnyPage() {
    Random random = new Random(1);
    List<Verdict> history = new ArrayList<>();
    for (int window = 0; window < WINDOWS; ) {
      int from = random.nextInt(200) == 0 ? random.nextInt(window + 1) : window++;
      List<Missing> missing =
          IntStream.range(random.nextInt(2), 40)
              .mapToObj(agent -> new Missing(agent, from, from, 0, Missing.Cause.BLIND))
              .toList();
      history.add(
          Verdict.unknown(about(from, from + 1 + random.nextInt(3)), Evidence.LOST, missing, true));
      view.ledger.append(List.of(history.getLast()), 0);
    }

    for (int again = 0; again < 2; again++) {
      assertThat(scan(ShardQuery.Detail.FULL, Mission.NO_END))
          .filteredOn(run -> run.place() == 0)
          .isEqualTo(Runs.covering(mission, about(0, WINDOWS), history));
    }
    assertThat(pageCount).isGreaterThan(10);
  }

  @Test
  void theStatusGetsOnlyTheLatestListOfLostAgents() {
    List<Missing> lost = new ArrayList<>();
    for (int window = 0; window < 500; window++) {
      lost.add(new Missing(window, 1, 1, 0, Missing.Cause.BLIND));
      view.ledger.append(
          List.of(
              Verdict.unknown(about(window, window + 1), Evidence.LOST, List.copyOf(lost), true)),
          0);
    }

    assertThat(scan(ShardQuery.Detail.FOR_STATUS, about(0, 500).toMs()))
        .filteredOn(run -> run.place() == 0)
        .containsExactly(
            Verdict.unknown(about(0, 499), Evidence.LOST, List.of(), true),
            Verdict.unknown(about(499, 500), Evidence.LOST, lost, true));
  }

  @Test
  void aRollUpThatWouldFillTheHeapIsRefused() {
    RollupSweep sweep = new RollupSweep(new RangeAllowance());
    List<EventRange> events = Collections.nCopies(100_000, new EventRange(0, 1, 1));
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100)
                    .forEach(
                        i ->
                            sweep.add(
                                Verdict.violation(
                                    about(i, i + 1), Evidence.COMPLETE, events, List.of()))))
        .hasMessageContaining("a shorter span");
  }

  @Test
  void pagesSplitALongHistoryWithoutLosingOrRepeatingARun() {
    List<Verdict> history = new ArrayList<>();
    for (int place = 0; place < PostedFleet.POSTS; place++) {
      for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
        Verdict.Subject about =
            new Verdict.Subject(0, place, mission.startOf(window), mission.endOf(window));
        history.add(
            window % 2 == 0
                ? Verdict.clear(about, false)
                : Verdict.violation(
                    about,
                    Evidence.COMPLETE,
                    List.of(new EventRange(0, window, window)),
                    List.of()));
        view.ledger.append(List.of(history.getLast()), 0);
      }
    }
    assertThat(scan(ShardQuery.Detail.FULL, Mission.NO_END)).isEqualTo(history);
    assertThat(pageCount).isGreaterThan(PostedFleet.POSTS);
  }

  /** Of the first place, by the windows' numbers in the mission. */
  private Verdict.Subject about(int from, int to) {
    long first = mission.firstWindow();
    return new Verdict.Subject(0, 0, mission.startOf(first + from), mission.startOf(first + to));
  }

  private List<Verdict> scan(ShardQuery.Detail detail, long toMs) {
    List<Integer> inShardZero = Collections.nCopies(PostedFleet.POSTS, 0);
    Selector selector =
        new Selector(
            mission,
            new Placement(
                1,
                List.of(),
                1,
                List.of(),
                List.of(List.of(0)),
                List.of(),
                List.of(inShardZero, inShardZero)));

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    RunJoiner joiner = new RunJoiner();
    List<Verdict> runs = new ArrayList<>();
    for (ScanPage.Resume from = ScanPage.Resume.START; from != null; pageCount++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      PageBuilder builder =
          new PageBuilder(
              new ShardQuery.Scan(0, new Selection(0, "", 0, toMs), detail, from), selector, 0);
      while (builder.copyNext(view)) {}
      ByteWriter out = new ByteWriter();
      builder.write(out, () -> {});
      mostAllocated = Math.max(mostAllocated, threads.getCurrentThreadAllocatedBytes() - before);
      assertThat(out.size()).isLessThan(Peers.MAX_MESSAGE_BYTES);
      ScanPage page = ScanPage.read(new ByteReader(out.toBytes()));
      runs.addAll(joiner.take(mission, page.verdicts(), page.next()));
      from = page.next();
    }
    return runs;
  }
}
