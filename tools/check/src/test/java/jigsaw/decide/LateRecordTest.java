package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.check.Checker;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Late records come while their windows are in memory (40 s), and once they are archived. */
class LateRecordTest {
  private static final int LATE = 0;
  private static final int OTHER = 1;

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void aLateCollectContradictsItsSitesClearsWhereverTheAgentIsNow(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(OTHER, Event.collect(at(12), lat(0), lon(0), "a", "near"));
    shard.run(10, seconds, LATE, OTHER);

    tellLate(shard, Event.collect(at(15), lat(0), lon(0), "b", ""), seconds, 300);

    assertContradicted(shard, SITES, new EventRange(LATE, 1, 1), new EventRange(OTHER, 1, 1));
    assertThat(shard.verdict(SITES, 30).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {LATE, OTHER})
  void aBreachThatFollowsItsAgentsPiecesIsNotBlamedForThat(int jumper) {
    ScriptedShard shard = new ScriptedShard(agent("a", 20), agent("b", 20));
    shard.record(OTHER, Event.collect(at(12), lat(0), lon(20), "a", "near"));
    shard.run(10, 40, LATE, OTHER);

    shard.record(LATE, late(Event.collect(at(15), lat(0), lon(20), "b", "near"), 41, 20));
    shard.record(jumper, Event.position(at(42), lat(0), lon(2000)));
    shard.decide(43);

    assertContradicted(shard, SITES, new EventRange(LATE, 1, 1), new EventRange(OTHER, 1, 1));
    assertThat(shard.feed())
        .filteredOn(record -> record.rule() == Verdict.LIMITS)
        .singleElement()
        .satisfies(breach -> assertThat(breach.contradicts()).isEmpty());
  }

  @Test
  void norIsAnEarlierOneIfItsAgentsOnlyPieceIsTheLateRecord() {
    ScriptedShard shard = new ScriptedShard(agent("a", 20), agent("b", 20));
    shard.record(OTHER, Event.collect(at(12), lat(0), lon(20), "a", "near"));
    shard.run(10, 40, LATE, OTHER);

    shard.record(LATE, Event.position(at(41), lat(0), lon(2000)));
    shard.record(LATE, late(Event.collect(at(15), lat(0), lon(20), "b", "near"), 42, 2000));
    shard.decide(43);

    assertContradicted(shard, SITES, new EventRange(LATE, 2, 2), new EventRange(OTHER, 1, 1));
    assertThat(shard.feed()).allMatch(record -> record.contradicts().isEmpty());
  }

  @Test
  void soIsOneWhoseLateRecordsWereStampedInsideTheCell() {
    ScriptedShard shard = new ScriptedShard(agent("a", 3000), agent("b", 0));
    shard.record(OTHER, Event.position(at(1), lat(0), lon(0)));
    shard.run(10, 40, OTHER);

    shard.record(LATE, Event.position(at(11), lat(0), lon(100)));
    shard.record(LATE, late(Event.emit(at(1), lat(0), lon(3000), 1), 12, 0));
    shard.record(LATE, late(Event.emit(at(1), lat(0), lon(3000), 1), 13, 0));
    shard.decide(44);

    assertThat(shard.feed())
        .filteredOn(record -> !record.contradicts().isEmpty())
        .extracting(Verdict::place)
        .containsExactly(LATE);
  }

  @Test
  void butAnOffenderIsNamedThoughItOffendsAgainAndAPartnerHasALateFix() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 3000));
    shard.record(LATE, Event.emit(at(11), lat(0), lon(0), 30));
    shard.record(LATE, late(Event.position(at(11), lat(0), lon(0)), 12, 0));
    shard.record(LATE, Event.emit(at(13), lat(0), lon(0), 30));
    shard.run(20, 40, LATE);

    shard.record(OTHER, Event.emit(at(14), lat(0), lon(0), 50));
    shard.record(OTHER, Event.position(at(25), lat(0), lon(3000)));
    shard.decide(44);

    assertThat(shard.feed())
        .filteredOn(
            record -> record.contradicts().stream().anyMatch(clear -> clear.rule() == ZONES))
        .extracting(Verdict::place)
        .containsExactly(OTHER);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void lateEmissionsAddUpWithEachOtherAndWithTheTimelyOnes(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(OTHER, Event.emit(at(12), lat(0), lon(0), 40));
    shard.run(10, seconds - 10, LATE, OTHER);
    shard.record(OTHER, Event.emit(at(seconds - 9), lat(0), lon(0), 1));
    shard.run(seconds, seconds, LATE, OTHER);

    tellLate(shard, Event.emit(at(12), lat(0), lon(0), 30), seconds, 100);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();
    tellLate(shard, Event.emit(at(12), lat(0), lon(0), 30), seconds + 10, 100);

    assertContradicted(shard, ZONES, new EventRange(LATE, 1, 2), new EventRange(OTHER, 1, 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void aLateFixMeetsWhoeverWasInTheCell(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 20), agent("b", 0));
    shard.record(OTHER, Event.position(at(12), lat(0), lon(0)));
    shard.record(OTHER, Event.position(at(18), lat(0), lon(-20)));
    shard.run(10, seconds, LATE, OTHER);

    tellLate(shard, Event.position(at(15), lat(0), lon(0)), seconds, 20);

    assertContradicted(shard, CELLS, new EventRange(LATE, 1, 1), new EventRange(OTHER, 1, 2));
  }

  /** On time, the fix would have kept its agent inside until its next event. */
  @ParameterizedTest
  @ValueSource(longs = {0, 40, 900})
  void andMayHaveMetWhoeverCameNext(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 20), agent("b", 20));
    shard.record(OTHER, Event.position(at(16), lat(0), lon(0)));
    shard.record(OTHER, Event.position(at(18), lat(0), lon(-20)));
    shard.run(10, seconds, LATE, OTHER);
    shard.restart();

    shard.record(LATE, late(Event.position(at(15), lat(0), lon(0)), Math.max(19, seconds), 20));
    shard.run(seconds + 30, seconds + 30, LATE, OTHER);

    assertThat(shard.verdict(CELLS, 10))
        .returns(seconds == 0 ? Answer.UNKNOWN : Answer.CLEAR, Verdict::answer)
        .returns(Evidence.LOST, Verdict::evidence);
    assertThat(shard.verdict(CELLS, 10).missing())
        .extracting(Missing::agent, Missing::cause)
        .contains(tuple(LATE, Missing.Cause.TOO_CLOSE));
    assertThat(List.of(shard.verdict(CELLS, 0), shard.verdict(CELLS, 20)))
        .allMatch(Verdict::isAllClear);
  }

  /** One replica's report ends after the notice, and another's seals the window before the rest. */
  @Test
  void alsoIfItsWindowSettlesBetweenItsNoticeAndItsFacts() {
    ScriptedShard shard = new ScriptedShard(agent("a", 20), agent("b", 20));
    shard.record(OTHER, Event.position(at(16), lat(0), lon(0)));
    shard.record(OTHER, Event.position(at(18), lat(0), lon(-20)));
    shard.run(10, 20, LATE);
    List<Fact> facts = new ArrayList<>();
    shard.reportAs(
        report -> {
          facts.addAll(report.facts());
          return new Report(List.of(), report.doubts(), report.breaches(), List.of(), List.of());
        });
    shard.record(LATE, late(Event.position(at(15), lat(0), lon(0)), 23, 20));
    shard.decide(24);
    shard.reportAs(report -> report);
    shard.run(20, 20, OTHER);
    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
    shard.restart();

    shard.decider().accept(1, new Report(facts, List.of(), List.of(), List.of(), List.of()));
    shard.decide(25);

    assertThat(shard.verdict(CELLS, 10))
        .returns(Answer.CLEAR, Verdict::answer)
        .returns(Evidence.LOST, Verdict::evidence);
  }

  @Test
  void aLateFixInACellWithRoomLeavesItClear() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 20));
    shard.record(LATE, Event.position(at(1), lat(0), lon(0)));
    shard.run(10, 40, LATE, OTHER);

    tellLate(shard, Event.position(at(15), lat(0), lon(0)), 40, 0);

    assertThat(shard.feed()).allMatch(Verdict::isAllClear);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void lateDoubtMarksTheClearsOfItsOwnTimeAndKind(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.run(10, seconds, LATE, OTHER);

    tellLate(shard, Event.blind(at(11), 0, 0, at(13), Concerns.EMIT), seconds, 250);

    assertMarked(shard.verdict(ZONES, 10), Missing.Cause.BLIND);
    assertThat(List.of(shard.verdict(ZONES, 0), shard.verdict(ZONES, 20), shard.verdict(SITES, 10)))
        .allMatch(Verdict::isAllClear);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void aLateEmissionJustOutsideAZoneMakesItsClearTooClose(long seconds) {
    ScriptedShard shard =
        new ScriptedShard(
            Field.mission(agent("a", 0), agent("b", 0))
                .endingAt(Mission.NO_END)
                .withTolerance(Tolerance.DEFAULT));
    shard.run(10, seconds, LATE, OTHER);

    tellLate(shard, Event.emit(at(12), lat(0), lon(30), 100), seconds, 30);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();
    tellLate(shard, Event.emit(at(12), lat(0), lon(12), 100), seconds + 10, 30);

    assertMarked(shard.verdict(ZONES, 10), Missing.Cause.TOO_CLOSE);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 900})
  void aBlindWithinAnOffMarksTheClearsThatTheOffGave(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.record(LATE, Event.off(at(5), lat(0), lon(0), at(2000)));
    shard.seal(10, LATE);
    shard.run(10, seconds, OTHER);
    assertThat(shard.verdict(ZONES, 20).isAllClear()).isTrue();

    shard.record(LATE, Event.blind(at(21), 0, 0, at(23)));
    shard.decide(seconds + 4);

    assertMarked(shard.verdict(ZONES, 20), Missing.Cause.BLIND);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();
    assertThat(shard.feed()).noneMatch(record -> record.rule() == Verdict.LIMITS);
  }

  @Test
  void anActionFromBeforeARetirementBreaksNoLimitByItsStamp() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.run(10, 20, LATE, OTHER);
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.run(30, 40, OTHER);

    shard.record(LATE, late(Event.emit(at(12), lat(0), lon(0), 100), 40, 0));
    shard.decide(53);

    assertContradicted(shard, ZONES, new EventRange(LATE, 1, 1));
    assertThat(shard.feed()).noneMatch(record -> record.rule() == Verdict.LIMITS);
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 400})
  void aRevocationMarksTheClearsSinceTheTheftThatTheAgentCouldReach(long seconds) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.run(10, seconds, LATE, OTHER);

    shard.follow(new KeyTheft(LATE, at(25)).amend(shard.mission()));
    shard.restart();
    shard.decide(seconds + 4);

    for (int rule : List.of(SITES, ZONES, CELLS)) {
      assertThat(shard.verdict(rule, 10).isAllClear()).isTrue();
      assertMarked(shard.verdict(rule, 20), Missing.Cause.REVOKED_KEY);
      assertMarked(shard.verdict(rule, seconds - 10), Missing.Cause.REVOKED_KEY);
      assertThat(shard.verdict(rule, 1, seconds - 10).isAllClear()).isTrue();
    }
  }

  @Test
  void aSecondRevocationMarksOnlyTheClearsSinceItsOwnTheft() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.run(10, 30, LATE, OTHER);
    shard.follow(new KeyTheft(LATE, at(25)).amend(shard.mission()));
    shard.run(40, 100, LATE, OTHER);
    assertThat(shard.verdict(CELLS, 50).isAllClear()).isTrue();

    Mission second = new KeyTheft(LATE, at(85)).amend(shard.mission()).mission();
    shard.follow(new Amendment(MissionCodec.decode(MissionCodec.encode(second)), List.of()));
    shard.decide(104);

    assertMarked(shard.verdict(CELLS, 20), Missing.Cause.REVOKED_KEY);
    assertThat(shard.verdict(CELLS, 50).isAllClear()).isTrue();
    assertMarked(shard.verdict(CELLS, 80), Missing.Cause.REVOKED_KEY);
  }

  @Test
  void twoRevocationsThatAShardTakesAtOnceMarkTheClearsSinceTheFirstTheft() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.run(10, 100, LATE, OTHER);

    Mission first = new KeyTheft(LATE, at(25)).amend(shard.mission()).mission();
    shard.follow(new KeyTheft(LATE, at(85)).amend(first));
    shard.decide(104);

    assertMarked(shard.verdict(CELLS, 50), Missing.Cause.REVOKED_KEY);
  }

  @Test
  void checkCountsALateRecordThatIsStampedAfterTheMissionsEnd() {
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(Field.mission(agent("a", 0)), records::add);
    checker.accept(0, Event.emit(at(12), lat(0), lon(0), 60));
    checker.accept(0, Event.position(at(41), lat(0), lon(0)));
    checker.accept(0, late(Event.emit(at(13), lat(0), lon(0), 60), 41, 0));
    checker.finish();

    assertThat(records)
        .filteredOn(record -> record.rule() == ZONES && record.place() == 0)
        .extracting(Verdict::contradicted)
        .containsExactly(false, true, false);
  }

  @Test
  void aRecordThatCannotBeReadIsDoubt() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    String record = "{\"record\":{\"t\":" + at(11) + ",\"type\":\"emit\"}}";
    shard.record(
        LATE, new Event(0, at(12), EventType.OTHER, lat(0), lon(0), 0, "late", "", record));
    shard.run(20, 20, LATE);

    assertThat(shard.verdict(ZONES, 10).evidence()).isEqualTo(Evidence.LOST);
  }

  @ParameterizedTest
  @CsvSource({"collect, 1", "emit, 0"})
  void aRecordOfTwoActionsIsDoubtForTheSecond(String type, int doubtedRule) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.run(10, 30, LATE);
    String record =
        "{\"record\":{\"t\":%d,\"type\":\"%s\",\"lat\":54,\"lon\":-1.5,\"kind\":\"a\",\"amount\":1}}"
            .formatted(at(11), type);
    shard.record(
        LATE, new Event(0, at(32), EventType.OTHER, lat(0), lon(0), 0, "late", "", record));
    shard.run(40, 40, LATE);
    assertMarked(shard.verdict(doubtedRule, 10), Missing.Cause.UNKNOWN_ACTION);
    assertThat(shard.verdict(1 - doubtedRule, 10).isAllClear()).isTrue();
  }

  @Test
  void anEmissionKeepsTheSiteThatMakesItLookLikeACollection() {
    Event emit = new Event(0, at(11), EventType.EMIT, lat(0), lon(0), 1, "", "site", "");

    assertThat(LateRecord.unwrapped(late(emit, 32, 0))).isEqualTo(emit);
  }

  private static Event late(Event held, long seconds, double eastM) {
    return Objects.requireNonNull(
        LateRecord.holding(held, Event.position(at(seconds), lat(0), lon(eastM))));
  }

  /** It goes through saved state on both sides, and nothing changes when the squads fold anew. */
  private static void tellLate(ScriptedShard shard, Event held, long seconds, double eastM) {
    shard.restart();
    shard.record(LATE, late(held, seconds, eastM));
    shard.decideOnce(seconds + 4);
    shard.restart();
    shard.run(seconds + 10, seconds + 10, LATE, OTHER);
    int records = shard.feed().size();
    shard.refill();
    shard.decide(seconds + 13);
    assertThat(shard.feed()).hasSize(records).noneMatch(record -> record.rule() == Verdict.LIMITS);
  }

  private static void assertContradicted(ScriptedShard shard, int rule, EventRange... events) {
    Verdict record = shard.verdict(rule, 10);
    assertThat(record.answer()).isEqualTo(Answer.CLEAR);
    assertThat(record.contradicted()).isTrue();
    assertThat(record.events()).containsExactly(events);
    assertThat(shard.feed()).noneMatch(one -> one.contradicted() && one.events().isEmpty());
  }

  private static void assertMarked(Verdict record, Missing.Cause cause) {
    assertThat(record.answer()).isEqualTo(Answer.CLEAR);
    assertThat(record.evidence()).isEqualTo(Evidence.LOST);
    assertThat(record.missing())
        .singleElement()
        .returns(LATE, Missing::agent)
        .returns(cause, Missing::cause);
  }
}
