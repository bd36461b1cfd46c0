package jigsaw.core.decide;

import static jigsaw.core.decide.ScriptedShard.CELLS;
import static jigsaw.core.decide.ScriptedShard.SITES;
import static jigsaw.core.decide.ScriptedShard.ZONES;
import static jigsaw.core.decide.ScriptedShard.at;
import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.Event;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that release 0.2.0 began goes on to give the right verdicts. */
class UpgradeTest {
  private static final int A = 0;
  private static final int B = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkedAgentLeavesItsCellWithItsService(boolean lost) {
    ScriptedShard shard = parkedUnderTheOldRelease(1);
    upgrade(shard, Decider.VERSION);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), lost));
    visitAndAssertAlone(shard);
  }

  /**
   * Release 0.4.0 wrote the snapshot, after a collect at 5 s. It goes through one of this release.
   */
  @ParameterizedTest
  @CsvSource({"10, 11, true", "10, 9, false", "20, 21, false"})
  void aFoldThatKeptNoSightingsIsNotCarriedOverAPastChangeWithinTheirLookback(
      long fromS, long nowS, boolean lacks) {
    Mission mission = Field.mission(agent("a", 0));
    byte[] old =
        Base64.getDecoder()
            .decode(
                "BAADAQAAAAABAQAAAQERkLr3xtxogPz9ggSr16YOAWEAAAAAAAAAAQKQuvfG3GiA/P2CBK"
                    + "vXpg6I3bujrjQBAAAAAAACAAAAAYC2u6OuNCAvvwD/Gx5AgLa7o640AQAAAAAAAAAAAAAA"
                    + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAGAtrujrjQgL78A/xseQAIAAAAA");
    ByteWriter upgraded = new ByteWriter();
    restored(mission, old).write(upgraded);
    Mission stated = mission.withAgents(List.of(Edits.harmless("a", 0)));
    Mission changed = Amendment.apply(mission, stated, at(fromS)).mission();

    assertThat(restored(changed, upgraded.toBytes()).lacksSightings(at(nowS))).isEqualTo(lacks);
  }

  private static SquadFold restored(Mission mission, byte[] snapshot) {
    SquadFold fold =
        new SquadFold(new Rulebook(mission), 0, new ScriptedShard(mission), new ReportOutbox());
    fold.restore(new ByteReader(snapshot));
    return fold;
  }

  @Test
  void anAgentThatWasRetiredBeforeTheUpgradeLeavesItsCell() {
    ScriptedShard shard = parkedUnderTheOldRelease(1);
    upgrade(shard, 3);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    shard.decide(23);
    upgrade(shard, Decider.VERSION);
    visitAndAssertAlone(shard);
  }

  @Test
  void aStayThatAnOldCheckpointReportsAfterTheUpgradeIsCutToo() {
    ScriptedShard shard = parkedUnderTheOldRelease(0);
    shard.decider().decideAs(Decider.VERSION);
    shard.decide(13);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    visitAndAssertAlone(shard);
  }

  @Test
  void aRobotThatIsEnrolledAgainDoesNotCrowdItself() {
    ScriptedShard shard = parkedUnderTheOldRelease(1);
    upgrade(shard, Decider.VERSION);
    Fix parked = new Fix(at(50), lat(0), lon(0));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", parked, at(50)));
    shard.record(2, Event.position(at(71), lat(0), lon(0)));
    shard.seal(90, B, 2);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aStayThatWasArchivedWholeIsCutWhenItIsRecalled() {
    ScriptedShard shard = oldRelease();
    shard.record(A, Event.off(at(1), lat(0), lon(0), at(200)));
    shard.seal(10, A, B);
    shard.decide(13);
    upgrade(shard, 3);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    shard.record(B, Event.position(at(41), lat(0), lon(100)));
    shard.recordOnly(B, Event.position(at(71), lat(0), lon(0)));
    shard.recordOnly(B, Event.position(at(85), lat(0), lon(100)));
    shard.record(B, Event.position(at(3001), lat(0), lon(0)));
    shard.decide(3003);
    upgrade(shard, Decider.VERSION);
    shard.deliver(B, 2);
    shard.deliver(B, 3);
    shard.sealLate(90, B);
    shard.decide(3013);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void whatEventsShowAfterTheServiceStillCounts() {
    ScriptedShard shard = oldRelease();
    shard.record(A, Event.position(at(1), lat(0), lon(0)));
    shard.record(A, Event.off(at(75), lat(0), lon(0), at(3600)));
    shard.seal(80, A);
    shard.decide(83);
    upgrade(shard, Decider.VERSION);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    shard.record(B, Event.position(at(71), lat(0), lon(0)));
    shard.seal(90, B);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 80).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenClearIsMarkedAndAForgottenViolationStays(boolean restart) {
    ScriptedShard shard = withForgottenVerdicts();
    shard.record(A, emit(12, 60));
    shard.record(A, emit(22, 60));
    if (restart) {
      shard.decideOnce(3013);
      shard.restart();
    }
    shard.decide(3013);

    assertThat(shard.verdict(ZONES, 10).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isFalse();
    assertThat(shard.feed())
        .filteredOn(one -> one.rule() == ZONES && one.place() == 0 && one.fromMs() <= at(20))
        .filteredOn(one -> one.toMs() > at(20))
        .extracting(Verdict::answer)
        .endsWith(Answer.VIOLATION)
        .doesNotContain(Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 0).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 40).isAllClear()).isTrue();
    assertThat(shard.verdict(SITES, 10).isAllClear()).isTrue();
  }

  @Test
  void aForgottenClearIsContradictedIfWhatIsLeftProvesIt() {
    ScriptedShard shard = withForgottenVerdicts();
    shard.record(A, emit(12, 100));
    shard.decide(3013);

    assertThat(shard.verdict(ZONES, 10).contradicted()).isTrue();
    assertThat(shard.feed()).anyMatch(one -> !one.contradicts().isEmpty() && one.place() == A);
  }

  /** The old release kept the last 64 runs of Clears, and here a hundred follow the first. */
  private static ScriptedShard withForgottenVerdicts() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.decider().decideAs(2);
    shard.record(B, emit(11, 60));
    for (long second = 20; second < 3000; second += 30) {
      shard.run(second, second, A, B);
      shard.record(B, emit(second + 1, 100));
      shard.run(second + 10, second + 20, A, B);
    }
    upgrade(shard, Decider.VERSION);
    return shard;
  }

  private static void visitAndAssertAlone(ScriptedShard shard) {
    shard.record(B, Event.position(at(41), lat(0), lon(0)));
    shard.seal(90, B);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  private static ScriptedShard parkedUnderTheOldRelease(int decisions) {
    ScriptedShard shard = oldRelease();
    shard.record(A, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.seal(10, A, B);
    if (decisions > 0) {
      shard.decide(13);
    }
    return shard;
  }

  private static ScriptedShard oldRelease() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    Rulebook rules = new Rulebook(shard.mission());
    shard.decider().decideAs(2);
    shard.reportAs(
        report -> {
          List<Fact> facts =
              report.facts().stream()
                  .map(fact -> fact.rule() == CELLS ? withPlainStays(rules, fact) : fact)
                  .toList();
          return new Report(
              facts, report.doubts(), report.breaches(), report.coverage(), report.outlines());
        });
    return shard;
  }

  private static void upgrade(ScriptedShard shard, int version) {
    shard.reportAs(report -> report);
    shard.restart();
    shard.decider().decideAs(version);
  }

  /** Release 0.2.0 wrote one length for a stay, whether events or promises proved it. */
  private static Fact withPlainStays(Rulebook rules, Fact presence) {
    ByteWriter present = new ByteWriter();
    presence.write(new Columns(), present);
    ByteReader in = new ByteReader(present.toBytes());
    ByteWriter out = new ByteWriter().varint(in.varint());
    int stays = in.count();
    out.varint(stays);
    for (int stay = 0; stay < stays; stay++) {
      out.varint(in.varint()).varint(in.varint());
      long lengthMs = in.varint();
      if (lengthMs == 0) {
        long promisedMs = in.varint();
        if (promisedMs == 0) {
          long _ = in.varint();
          promisedMs = in.varint() + in.varint();
        }
        lengthMs = promisedMs + in.varint();
      }
      out.varint(lengthMs).varint(in.varint());
    }
    return rules.readFact(CELLS, presence.place(), new Columns(), new ByteReader(out.toBytes()));
  }

  private static Event emit(long second, long amount) {
    return Event.emit(at(second), lat(0), lon(0), amount);
  }
}
