package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.migration.FormerDecider;
import jigsaw.migration.FormerFold;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard that an earlier release began goes on to give the right verdicts. Each fixture is what
 * that release's way of deciding made of the steps before {@link #upgrade}, which are played here
 * for the squads' sake.
 */
class MigratedStateTest {
  private static final int A = 0;
  private static final int B = 1;

  private final Mission ending = Field.mission(agent("a", 0), agent("z", 0));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkedAgentLeavesItsCellWithItsService(boolean lost) {
    ScriptedShard shard = parked();
    upgrade(shard, "0.2.0-parked");
    shard.follow(Amendment.end(shard.mission(), "a", at(50), lost));
    visitAndAssertAlone(shard);
  }

  @Test
  void aRobotThatIsEnrolledAgainDoesNotCrowdItself() {
    ScriptedShard shard = parked();
    upgrade(shard, "0.2.0-parked");
    Fix parked = new Fix(at(50), lat(0), lon(0));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", parked, at(50)));
    shard.record(2, Event.position(at(71), lat(0), lon(0)));
    shard.seal(90, B, 2);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void anAgentThatWasRetiredBeforeTheUpgradeLeavesItsCell() {
    ScriptedShard shard = parked();
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    shard.decide(23);
    upgrade(shard, "0.3.0-retired");
    visitAndAssertAlone(shard);
  }

  @Test
  void aStayThatWasArchivedWholeIsCutWhenItIsReadBack() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(A, Event.off(at(1), lat(0), lon(0), at(200)));
    shard.seal(10, A, B);
    shard.decide(13);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));
    shard.record(B, Event.position(at(41), lat(0), lon(100)));
    shard.recordOnly(B, Event.position(at(71), lat(0), lon(0)));
    shard.recordOnly(B, Event.position(at(85), lat(0), lon(100)));
    shard.record(B, Event.position(at(3001), lat(0), lon(0)));
    shard.decide(3003);
    upgrade(shard, "0.3.0-archived-stay");
    shard.deliver(B, 2);
    shard.deliver(B, 3);
    shard.sealLate(90, B);
    shard.decide(3013);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void whatEventsShowAfterTheServiceStillCounts() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(A, Event.position(at(1), lat(0), lon(0)));
    shard.record(A, Event.off(at(75), lat(0), lon(0), at(3600)));
    shard.seal(80, A);
    shard.decide(83);
    upgrade(shard, "0.2.0-stay-after-service");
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

  @Test
  void aClearOfAnEarlierReleaseSaysSoIfALatePieceMayBreakIt() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), Edits.inSquad("own", agent("b", 0)));
    shard.record(B, emit(11, 60));
    shard.run(20, 600, A, B);
    upgrade(shard, "0.2.0-clears");

    shard.record(A, emit(11, 60));
    shard.decide(613);

    assertThat(shard.verdict(ZONES, 10).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isFalse();
  }

  /** The agent has flown on since the upgrade, and its last fix is not sealed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinedBlindsEndWithTheService(boolean sealed) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(2)));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(86_400)));
    if (sealed) {
      shard.seal(10, 0);
    }
    shard.decide(13);
    upgrade(shard, sealed ? "0.4.0-sealed-blinds" : "0.4.0-unsealed-blinds");
    shard.seal(20, 0);
    shard.record(0, Event.position(at(21), lat(0), lon(0)));
    shard.decide(33);
    shard.decide(34);
    shard.follow(Amendment.end(shard.mission(), "a", at(30), true));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void alsoIfTheAgentWasLostBeforeTheUpgrade() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(2)));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(86_400)));
    shard.run(10, 10, 0);
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.decide(53);
    upgrade(shard, "0.4.0-blinds-of-lost-agent");
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void andIfItsEndIsDatedBeforeItsLastMarker() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(20)));
    shard.record(0, Event.blind(at(10), 0, 0, at(86_400)));
    shard.run(20, 40, 0);
    upgrade(shard, "0.4.0-blinds-before-markers");
    shard.follow(Amendment.end(shard.mission(), "a", at(30), true));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aBlindThatBeganAfterTheServiceKeepsItsOwnEnd() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(86_400)));
    shard.record(0, Event.blind(at(15), lat(0), lon(0), at(100)));
    shard.run(20, 20, 0);
    upgrade(shard, "0.4.0-blind-after-service");
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 90).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aMissionThatHadEndedRepeatsItsLastRecordWhenItsBlockersChange() {
    ScriptedShard shard = new ScriptedShard(ending);
    shard.run(10, 100);
    upgrade(shard, "0.4.0-ended");

    shard.seal(40, 1);
    shard.decide(110);
    assertThat(shard.decider().nextDueMs()).isLessThanOrEqualTo(at(112));
    shard.decide(112);

    assertThat(shard.verdict(CELLS, 30).missing()).extracting(Missing::agent).containsExactly(0);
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
    restored(mission, FormerFold.migrate(mission, 0, old)).write(upgraded);
    Mission stated = mission.withAgents(List.of(Edits.harmless("a", 0)));
    Mission changed = Amendment.apply(mission, stated, at(fromS)).mission();

    assertThat(restored(changed, upgraded.toBytes()).lacksSightings(at(nowS))).isEqualTo(lacks);
    assertThat(FormerFold.migrate(changed, 0, old)).isEqualTo(FormerFold.migrate(mission, 0, old));
    Mission retired = Amendment.end(mission, "a", at(fromS), false).mission();
    assertThat(FormerFold.migrate(retired, 0, old)).isEqualTo(FormerFold.migrate(mission, 0, old));
  }

  private static SquadFold restored(Mission mission, byte[] snapshot) {
    SquadFold fold =
        new SquadFold(new Rulebook(mission), 0, new ScriptedShard(mission), new ReportOutbox());
    fold.restore(new ByteReader(snapshot));
    return fold;
  }

  /** The old release kept the last 64 runs of Clears, and here a hundred follow the first. */
  private static ScriptedShard withForgottenVerdicts() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(B, emit(11, 60));
    for (long second = 20; second < 3000; second += 30) {
      shard.run(second, second, A, B);
      shard.record(B, emit(second + 1, 100));
      shard.run(second + 10, second + 20, A, B);
    }
    upgrade(shard, "0.2.0-forgotten");
    return shard;
  }

  private static void visitAndAssertAlone(ScriptedShard shard) {
    shard.record(B, Event.position(at(41), lat(0), lon(0)));
    shard.seal(90, B);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  private static Event emit(long second, long amount) {
    return Event.emit(at(second), lat(0), lon(0), amount);
  }

  private static ScriptedShard parked() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(A, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.seal(10, A, B);
    shard.decide(13);
    return shard;
  }

  private static void upgrade(ScriptedShard shard, String fixture) {
    try {
      ByteReader in =
          new ByteReader(Files.readAllBytes(Path.of("src/test/releases", fixture + ".bin")));
      shard.continueFrom(
          FormerDecider.migrate(shard.mission(), in.blob()),
          in.list(ByteReader::blob),
          in.list(Verdict::read));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
