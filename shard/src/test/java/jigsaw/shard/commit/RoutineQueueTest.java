package jigsaw.shard.commit;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.Source;
import jigsaw.shard.state.StateCopy;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import org.junit.jupiter.api.Test;

/**
 * A leader's slices, applied at once. Windows last 10 s, and every agent blocks the near places.
 */
class RoutineQueueTest {
  @Test
  void afterAnOutageUnknownsBeyondTheirAllowanceWaitOnlyWhileTheFleetCallsIn() {
    Leader leader = new Leader(3000);
    leader.runAt(1000);
    leader.sliceNanos = 1_000_000_000;
    for (long ms = 13_000; ms < 19_000; ms += 1000) {
      leader.runAt(ms);
      assertThat(leader.records()).hasSize(1);
    }

    leader.runAt(19_000);

    assertThat(leader.records())
        .hasSize(3)
        .allMatch(one -> one.answer() == Answer.UNKNOWN)
        .allMatch(one -> one.fromMs() == START_MS && one.toMs() == START_MS + 10_000);
  }

  @Test
  void afterAnOutageALargeFleetHasItsUnknownsAtOnce() {
    Leader leader = new Leader(3000);
    leader.runAt(1000);
    leader.sliceNanos = 300_000_000;
    leader.runAt(13_000);
    assertThat(leader.records()).hasSize(3).allMatch(one -> one.answer() == Answer.UNKNOWN);

    leader.runAt(33_000);
    assertThat(leader.records()).as("after a second outage").hasSize(6);
  }

  @Test
  void aFleetThatCallsInFasterThanAWindowPassesHasItsUnknownsAtOnce() {
    Leader leader = new Leader(10);
    leader.runAt(1000);
    leader.runAt(13_000);

    assertThat(leader.records()).isNotEmpty().allMatch(one -> one.answer() == Answer.UNKNOWN);
  }

  @Test
  void theLatestWindowIsSettledOnceItsMarkersPause() {
    Leader leader = new Leader(1);
    leader.runAt(1000);
    leader.runAt(5000);
    leader.runAt(10_000);
    leader.seal(10_200, 10_000);
    leader.runAt(10_240);
    assertThat(leader.records()).isEmpty();

    leader.runAt(10_250);
    assertThat(leader.records()).isNotEmpty().allMatch(Verdict::isAllClear);
  }

  @Test
  void aBacklogIsSettledWhileMarkersStillArrive() {
    Leader leader = new Leader(1);
    leader.runAt(1000);
    leader.runAt(11_000);
    leader.runAt(20_000);
    leader.seal(20_200, 10_000);
    leader.runAt(20_240);

    assertThat(leader.records()).anyMatch(Verdict::isAllClear);
  }

  @Test
  void aFloodOfCostlyDoubtsIsTakenAFewAtATime() {
    Leader leader = new Leader(1);
    leader.runAt(1000);
    Doubt blind = new Doubt(0, 0, 1, Missing.Cause.BLIND, START_MS, START_MS + 500, null);
    Report report = new Report(List.of(), Collections.nCopies(16, blind), List.of(), List.of());
    for (int number = 1; number <= 100; number++) {
      leader.queue.add(
          new ReportSequencer.Waiting(
              new Entry.StreamReport(new Source(0, 0), 1, 0, StreamPosition.NONE, number, report),
              1),
          START_MS + 1000);
    }

    assertThat(leader.queue.take(START_MS + 1000, 0).reports()).hasSize(1);
    IntStream.range(0, 10).forEach(_ -> leader.state.pace().measuredDoubts(16, 16_000));
    IntStream.range(0, 10).forEach(_ -> leader.state.pace().measuredInput(1000, 1_000_000));
    assertThat(leader.queue.take(START_MS + 1000, 0).reports())
        .as("once they prove cheap")
        .hasSize(8);
  }

  private static final class Leader {
    final LeaderState state;
    final List<Verdict> decided = new ArrayList<>();
    final RoutineQueue queue;
    final Draft draft;
    long sliceNanos;
    private long nanos;

    Leader(int agents) {
      Mission mission =
          Field.mission(
                  IntStream.range(0, agents)
                      .mapToObj(agent -> Field.agent("a" + agent, 0))
                      .toArray(AgentSpec[]::new))
              .endingAt(Mission.NO_END);
      List<Integer> nodes = List.of(0, 1, 2);
      Placement placement =
          new Placement(
              1,
              nodes.stream().map(node -> new Placement.Node("n" + node, "", "", 0, 0, 0)).toList(),
              1,
              List.of(nodes),
              List.of(nodes),
              nodes,
              mission.rules().stream()
                  .map(rule -> Collections.nCopies(rule.places().size(), 0))
                  .toList());
      ShardConfig config = new ShardConfig(1, new Rulebook(mission), placement);
      Ledger ledger = new Ledger(new World(1).addMachine().host().disk("shard"));
      StateCopy lent = new ShardState(0, config, () -> config, ledger).lendDecider();
      Pace pace = new Pace();
      draft = new Draft(1, lent, pace, () -> nanos += sliceNanos);
      state = new LeaderState(draft, new ShardHead(lent.head()), pace, () -> false);
      queue = new RoutineQueue(state);
    }

    void seal(long atMs, long throughMs) {
      Coverage before = Coverage.initial(state.config().rules().mission(), 0);
      Coverage sealed =
          new Coverage(
              0,
              START_MS + throughMs,
              0,
              0,
              before.anchor(),
              before.received(),
              0,
              0,
              0,
              null,
              0,
              0,
              Disproof.NONE);
      Report report = new Report(List.of(), List.of(), List.of(), List.of(sealed));
      queue.add(
          new ReportSequencer.Waiting(
              new Entry.StreamReport(new Source(0, 0), 1, 0, StreamPosition.NONE, 1, report), 1),
          START_MS + atMs);
    }

    void runAt(long offsetMs) {
      long nowMs = START_MS + offsetMs;
      queue.noteLateness(offsetMs > 1000 ? nowMs : 0);
      queue.dueBy(0);
      while (nowMs >= queue.dueMs(nowMs)) {
        RoutineQueue.Slice slice = queue.take(nowMs, 0);
        decided.addAll(draft.decide(slice.toEntry(nowMs, List.of(), List.of())).records());
      }
    }

    /** Of the near places, which the agents block. */
    List<Verdict> records() {
      return decided.stream().filter(record -> record.place() == 0).toList();
    }
  }
}
