package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.core.change.StandDownChanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.Height;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that reach a shard and its squads while they run. */
class StandDownTest {
  private static final int FAR = 1;

  @Test
  void aParkedRobotLeavesItsCellAndBlocksNothing() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(500)));
    shard.record(1, Event.position(at(1), lat(0), lon(0)));
    shard.run(10, 10, 0, 1);
    standDown(shard, 20);
    shard.seal(20, 0);
    shard.run(20, 1000, 1);
    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.feed())
        .filteredOn(record -> record.fromMs() >= at(20))
        .isNotEmpty()
        .allMatch(Verdict::isAllClear);
  }

  @Test
  void itsReachThenGrowsFromTheRadiusAroundItsNewBase() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(5000)));
    shard.run(10, 10, 0);
    standDown(shard, 20);
    shard.decide(33);
    resume(shard, 40, 5670, 500);
    shard.restart();
    shard.decide(73);
    assertThat(shard.verdict(CELLS, FAR, 40).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(CELLS, FAR, 50).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 60).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @CsvSource({"41, 5400,", "41, 5600, RESUME_RADIUS", "99, 5690,", "99, 5720, RANGE"})
  void itsRangeMovesWithItsBase(int second, int eastM, @Nullable Limit broken) {
    ScriptedShard shard =
        new ScriptedShard(agent("a", 0).withRangeLimit(new RangeLimit(lat(0), lon(0), 200)));
    shard.run(10, 10, 0);
    standDown(shard, 20);
    shard.run(20, 20, 0);
    shard.record(0, Event.position(at(25), lat(0), lon(90_000)));
    resume(shard, 40, 5000, 500);
    shard.record(0, Event.position(at(second), lat(0), lon(eastM)));
    shard.run(100, 100, 0);
    assertThat(brokenLimits(shard)).isEqualTo(Stream.ofNullable(broken).toList());
  }

  @Test
  void anActionMeanwhileCountsBreaksLimitsAndMarksTheClear() {
    ScriptedShard shard = new ScriptedShard(agent("a", 3000));
    standDown(shard, 10);
    shard.run(10, 10, 0);
    shard.decide(603);
    assertThat(shard.verdict(ZONES, 30).isAllClear()).isTrue();
    shard.record(0, Event.emit(at(31), lat(0), lon(0), 100));
    shard.decide(604);
    assertThat(shard.verdict(ZONES, 30).contradicted()).isTrue();
    assertThat(brokenLimits(shard)).containsOnly(Limit.STOOD_DOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsFixesMeanwhileCountInACellAndMarkAClearIfTheyComeLate(boolean late) {
    ScriptedShard shard = withOneStoodDownAndOneInTheCell(true);
    if (late) {
      shard.run(20, 600, 1);
    }
    shard.record(0, Event.position(at(15), lat(0), lon(0)));
    shard.run(20, 20, 1);
    shard.restart();
    shard.decide(604);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(late ? Answer.CLEAR : Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 10).contradicted()).isEqualTo(late);
    assertThat(shard.verdict(CELLS, 10).events()).extracting(EventRange::agent).contains(0, 1);
    assertThat(brokenLimits(shard)).isEmpty();
  }

  @Test
  void oneJustOutsideAFullCellPutsItsClearInQuestion() {
    ScriptedShard shard = withOneStoodDownAndOneInTheCell(true);
    shard.run(20, 30, 1);
    shard.record(0, Event.position(at(15), lat(0), lon(13)));
    shard.decide(34);

    assertThat(shard.verdict(CELLS, 10).evidence()).isEqualTo(Evidence.LOST);
    assertThat(shard.verdict(CELLS, 20).isAllClear()).isTrue();
  }

  /** It is in the cell at 19 s, and next heard so much later. Only then could it fill the next. */
  @ParameterizedTest
  @CsvSource({"3, true, true", "3, false, true", "12, true, false", "12, false, false"})
  void theyProveAStayOnlyUpToAPromptNextEvent(int gapS, boolean tolerant, boolean stayed) {
    ScriptedShard shard = withOneStoodDownAndOneInTheCell(tolerant);
    shard.record(0, Event.off(at(19), lat(0), lon(0), at(500)));
    shard.seal(20, 0);
    if (!stayed) {
      shard.seal(30, 0);
    }
    shard.record(0, Event.position(at(19 + gapS), lat(0), lon(2000)));
    shard.run(20, 40, 1);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 20).answer())
        .isEqualTo(stayed ? Answer.VIOLATION : Answer.CLEAR);
    assertThat(shard.verdict(CELLS, 30).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, false,", "5, false,", "6, false, STOOD_DOWN", "1, true,", "80, true, STOOD_DOWN"})
  void aRideInAVanBreaksNoLimitAndAFlightDoes(int aglM, boolean late, @Nullable Limit broken) {
    ScriptedShard shard =
        new ScriptedShard(
            Edits.endless(agent("a", 100).withRangeLimit(new RangeLimit(lat(0), lon(100), 200)))
                .withTolerance(Tolerance.DEFAULT));
    shard.record(0, Event.off(at(0), lat(0), lon(100), at(10)));
    standDown(shard, 10);
    shard.run(10, 10, 0);
    for (int second = 10; second < 50; second++) {
      // It is far faster than the robot, soon out of its range, and climbs a hill.
      Event fix =
          Event.position(at(second), lat(500), lon(40 * second)).at(new Height(aglM, 20 * second));
      Event nowhere = Event.position(at(second) + 500, 0, 0);
      shard.record(0, late ? Objects.requireNonNull(LateRecord.holding(fix, nowhere)) : fix);
    }
    shard.run(50, 50, 0);

    assertThat(brokenLimits(shard).stream().distinct())
        .containsExactlyElementsOf(Stream.ofNullable(broken).toList());
    assertThat(shard.feed())
        .filteredOn(record -> record.rule() != Verdict.LIMITS)
        .allMatch(Verdict::isAllClear);
  }

  private static ScriptedShard withOneStoodDownAndOneInTheCell(boolean tolerant) {
    Mission mission = Edits.endless(agent("a", 3000), agent("b", 0));
    ScriptedShard shard =
        new ScriptedShard(tolerant ? mission.withTolerance(Tolerance.DEFAULT) : mission);
    shard.record(1, Event.off(at(0), lat(0), lon(0), at(3600)));
    standDown(shard, 10);
    shard.run(10, 10, 0, 1);
    shard.seal(40, 1);
    return shard;
  }

  @Test
  void whatItOwesFromBeforeIsAwaitedAndHoldsUpNoLaterWindow() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.run(10, 10, 0);
    standDown(shard, 30);
    shard.run(20, 600);
    shard.restart();
    assertThat(List.of(shard.verdict(CELLS, 20), shard.verdict(SITES, 30)))
        .allMatch(
            record ->
                record.answer() == Answer.UNKNOWN && record.shownEvidence() == Evidence.INCOMPLETE);
    assertThat(List.of(shard.verdict(CELLS, 30), shard.verdict(SITES, 40)))
        .allMatch(Verdict::isAllClear);
    shard.record(0, Event.emit(at(21), lat(0), lon(0), 100));
    shard.seal(30, 0);
    shard.decide(604);
    assertThat(List.of(shard.verdict(CELLS, 20), shard.verdict(SITES, 30)))
        .allMatch(Verdict::isAllClear);
    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(brokenLimits(shard)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void aBlindThatOutlastsItGoesOnFromTheNewBase(int rule) {
    ScriptedShard shard =
        new ScriptedShard(agent("a", 0).withRangeLimit(new RangeLimit(lat(0), lon(0), 200)));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(100)));
    shard.run(10, 10, 0);
    standDown(shard, 20);
    shard.run(20, 50, 0);
    resume(shard, 60, 5000, 0);
    shard.run(60, 80, 0);
    assertThat(shard.verdict(rule, 10).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(rule, 40).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(rule, FAR, 50).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(rule, FAR, 60).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aStoredRobotHoldsBackNoExpiry() {
    ScriptedShard shard =
        new ScriptedShard(
            Edits.endless(agent("a", 0), agent("b", 100)).withStored(agent -> agent == 0));
    for (int second = 10; second <= 600; second += 10) {
      shard.record(1, Event.position(at(second - 1), lat(0), lon(100)));
      shard.run(second, second, 1);
    }
    shard.expire();
    assertThat(shard.expired(1).size()).isGreaterThan(40);
  }

  @Test
  void aResumeThatHasNotComeCanBeTakenBack() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    standDown(shard, 10);
    shard.run(10, 10, 0);
    shard.follow(
        new StandDownChanges(shard.mission(), at(20), at(100))
            .resume(List.of(0), _ -> null)
            .orElseThrow());
    assertThatThrownBy(() -> resume(shard, 30, 0, 0)).hasMessageContaining("stand it down first");
    standDown(shard, 30);
    shard.decide(203);
    assertThat(shard.feed()).allMatch(Verdict::isAllClear);
    assertThat(MissionCodec.decode(MissionCodec.encode(shard.mission())))
        .isEqualTo(shard.mission());
  }

  private static List<Limit> brokenLimits(ScriptedShard shard) {
    return shard.feed().stream().flatMap(record -> Stream.ofNullable(record.broke())).toList();
  }

  private static void standDown(ScriptedShard shard, int second) {
    shard.follow(
        new StandDownChanges(shard.mission(), at(second), 0).standDown(List.of(0)).orElseThrow());
  }

  private static void resume(ScriptedShard shard, int second, int eastM, int radiusM) {
    shard.follow(
        new StandDownChanges(shard.mission(), at(second), 0)
            .resume(List.of(0), _ -> new Fix(0, lat(0), lon(eastM), radiusM))
            .orElseThrow());
  }
}
