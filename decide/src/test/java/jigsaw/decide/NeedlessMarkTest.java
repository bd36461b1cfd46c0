package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** An agent is lost from 20 s. Its spool is found, and shows it in the cell until just before. */
class NeedlessMarkTest {
  @Test
  void theWindowAfterItsServiceStaysClear() {
    assertThat(staysAllClear(false)).isTrue();
  }

  @Test
  void alsoIfTheSpoolHasALateFixFromBefore() {
    assertThat(staysAllClear(true)).isTrue();
  }

  @Test
  void aFixFromAfterItsServiceStillCounts() {
    ScriptedShard shard = clearWithoutIt();
    Event beside = Event.position(at(20), lat(0), lon(10.5));
    shard.record(
        0,
        Objects.requireNonNull(
            LateRecord.holding(beside, Event.position(at(25), lat(0), lon(60)))));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 20).missing())
        .anyMatch(gap -> gap.agent() == 0 && gap.cause() == Missing.Cause.TOO_CLOSE);
  }

  @Test
  void alsoBesideAnAgentWithNoFix() {
    ScriptedShard shard = lostFrom20();
    shard.record(1, Event.position(at(1), 0, 0));
    shard.run(10, 40, 1);
    assertThat(shard.verdict(CELLS, 20).isAllClear()).isTrue();

    assertThat(staysAllClear(shard, true)).isTrue();
  }

  @Test
  void alsoIfTheSpoolComesFirst() {
    ScriptedShard shard = lostFrom20();
    shard.record(1, Event.position(at(1), lat(0), lon(0)));
    shard.seal(40, 1);

    assertThat(staysAllClear(shard, false)).isTrue();
  }

  @Test
  void aCloseCallOfAnAgentThatFliesOnMarksTheClearThatCameFirst() {
    ScriptedShard shard = clearWithoutIt();
    shard.record(0, Event.position(at(21), lat(0), lon(35)));
    shard.record(0, Event.position(at(29), lat(0), lon(35)));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 20).missing()).anyMatch(gap -> gap.agent() == 0);
    assertThat(shard.verdict(CELLS, 10).contradicted()).isFalse();
  }

  @Test
  void aNewFoldDoesNotDoubtALateEmissionThatWasCountedBeforeItsSecondExpired() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.emit(at(2), lat(0), lon(0), 1));
    Event late = Event.emit(at(2), lat(0), lon(0), 1);
    for (int second = 10; second <= 200; second += 10) {
      Event emit = Event.emit(at(second - 1), lat(0), lon(0), 1);
      shard.record(
          0,
          second == 10
              ? Objects.requireNonNull(
                  LateRecord.holding(late, Event.position(at(9), lat(0), lon(0))))
              : emit);
      shard.run(second, second, 0);
    }
    Doubt again =
        new Doubt(
            ScriptedShard.ZONES,
            0,
            2,
            Missing.Cause.EXPIRED,
            at(2),
            at(2),
            new Fix(at(2), lat(0), lon(0)));

    shard.decider().accept(2, new Report(List.of(), List.of(again), List.of(), List.of()));
    shard.decide(204);

    assertThat(shard.verdict(ScriptedShard.ZONES, 2).isAllClear()).isTrue();
  }

  @Test
  void aMarkNamesEveryAgentOfTheCloseCall() {
    ScriptedShard shard = clearWithoutIt();
    Event beside = Event.position(at(20), lat(0), lon(10.5));
    shard.record(
        0,
        Objects.requireNonNull(
            LateRecord.holding(beside, Event.position(at(25), lat(0), lon(60)))));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 20).missing()).extracting(Missing::agent).containsExactly(0, 1);
  }

  @Test
  void aLateBlindThatIsRecoveredLeavesAMarkOnlyOnAClearThatCameBeforeIt() {
    assertThat(afterLateBlindAndRecovery(false)).matches(Verdict::isAllClear);

    // Readers have been shown the mark, and nothing that was shown goes back.
    Verdict clearFirst = afterLateBlindAndRecovery(true);
    assertThat(clearFirst.answer()).isEqualTo(Answer.CLEAR);
    assertThat(clearFirst.missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.BLIND);
  }

  private static Verdict afterLateBlindAndRecovery(boolean clearFirst) {
    ScriptedShard shard = new ScriptedShard(Edits.endless(agent("blind", 0)));
    shard.seal(10, 0);
    if (clearFirst) {
      shard.run(20, 20, 0);
    }
    Event fix = Event.position(at(25), lat(0), lon(0));
    Event blind = Event.blind(at(1), lat(0), lon(0), at(3), Concerns.COLLECT);
    shard.record(0, Objects.requireNonNull(LateRecord.holding(blind, fix)));
    shard.run(30, 30, 0);
    shard.record(
        0,
        new RecoveredSpan(at(0), at(30), Concerns.ALL).at(Event.position(at(35), lat(0), lon(0))));
    shard.run(40, 60, 0);
    return shard.verdict(ScriptedShard.SITES, 0);
  }

  private static ScriptedShard lostFrom20() {
    ScriptedShard shard =
        new ScriptedShard(
            Edits.endless(agent("lost", 0), agent("other", 0))
                .withTolerance(new Tolerance(1500, 1, 3_600_000)));
    shard.follow(Amendment.end(shard.mission(), "lost", at(20), true));
    return shard;
  }

  private static ScriptedShard clearWithoutIt() {
    ScriptedShard shard = lostFrom20();
    shard.record(1, Event.position(at(1), lat(0), lon(0)));
    shard.run(10, 40, 1);
    assertThat(shard.verdict(CELLS, 20).isAllClear()).isTrue();
    return shard;
  }

  private static boolean staysAllClear(boolean withLateFix) {
    return staysAllClear(clearWithoutIt(), withLateFix);
  }

  private static boolean staysAllClear(ScriptedShard shard, boolean withLateFix) {
    Event last = Event.position(at(20) - 100, lat(0), lon(0));
    shard.record(0, last);
    if (withLateFix) {
      Event late = Event.position(at(18), lat(0), lon(0));
      shard.record(0, Objects.requireNonNull(LateRecord.holding(late, last)));
    }
    shard.seal(20, 0);
    shard.decide(44);
    return shard.verdict(CELLS, 20).isAllClear();
  }
}
