package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an Unknown or a contradiction says of its causes is true. */
class ExplanationTest {
  private static final Tolerance TOLERANCE = new Tolerance(250, 5, 3000);

  @Test
  void aContradictionIsLaidToTheAgentWhoseBreachHidItsPiece() {
    ScriptedShard shard = new ScriptedShard(agent("cheat", 3000), agent("other", 0));
    shard.record(1, Event.position(at(1), lat(0), lon(0)));
    shard.run(10, 20, 1);
    shard.record(1, Event.emit(at(25), lat(0), lon(0), 1001));
    shard.run(30, 30, 1);
    shard.record(0, Event.position(at(5), lat(0), lon(0)));
    shard.decide(34);

    assertThat(shard.feed())
        .filteredOn(record -> !record.contradicts().isEmpty())
        .extracting(Verdict::place)
        .containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void andNotToALateRecordThatHasNoPartInIt(int lateAgent) {
    ScriptedShard shard = new ScriptedShard(agent("cheat", 3000), agent("other", 0));
    shard.record(1, Event.emit(at(1), lat(0), lon(0), 60));
    shard.run(10, 10, 1);
    shard.record(0, Event.emit(at(2), lat(0), lon(0), 60));
    shard.decideOnce(14);
    Event nowhere = Event.position(at(14), 0, 0);
    shard.record(
        lateAgent,
        Objects.requireNonNull(LateRecord.holding(Event.position(at(13), 0, 0), nowhere)));
    shard.decide(15);

    assertThat(shard.feed())
        .filteredOn(
            record -> record.contradicts().stream().anyMatch(clear -> clear.rule() == ZONES))
        .extracting(Verdict::place)
        .containsOnly(0);
  }

  @Test
  void oneThatARetiredAgentsOwnBlindProvesNamesItsEvents() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.record(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(1, Event.position(at(15), lat(0), lon(0)));
    shard.seal(10, 0);
    shard.run(20, 20, 1);
    shard.record(0, Event.blind(at(18), 0, 0, at(25)));
    shard.decide(26);

    assertThat(shard.verdict(CELLS, 10).contradicted()).isTrue();
    assertThat(shard.verdict(CELLS, 10).events()).hasSize(2);
    assertThat(shard.feed()).noneMatch(record -> record.rule() == Verdict.LIMITS);
  }

  @Test
  void evenIfThatBreachIsDatedAfterTheMission() {
    ScriptedShard shard = new ScriptedShard(Field.mission(agent("a", 0), agent("b", 0)));
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.record(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(1, Event.position(at(15), lat(0), lon(0)));
    shard.seal(10, 0);
    shard.run(20, 40, 1);
    shard.record(0, Event.position(at(41), lat(0), lon(0)));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 20).contradicted()).isTrue();
    assertThat(shard.feed())
        .filteredOn(record -> !record.contradicts().isEmpty())
        .extracting(Verdict::broke)
        .containsOnly(Limit.RETIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIsAFixFromBeforeTheMissionThatTheRosterDenies(boolean provedByMarker) {
    ScriptedShard shard = new ScriptedShard(agent("a", 3000), agent("b", 0));
    shard.record(1, Event.position(at(0), lat(0), lon(0)));
    shard.run(10, 10, 1);
    shard.record(0, Event.position(at(-3600), lat(0), lon(0)));
    if (provedByMarker) {
      shard.seal(10, 0);
    } else {
      shard.record(0, Event.position(at(1), lat(0), lon(3000)));
    }
    shard.decide(14);
    assertThat(shard.verdict(CELLS, 0).contradicted()).isTrue();
    assertThat(shard.feed())
        .filteredOn(record -> record.rule() == Verdict.LIMITS)
        .singleElement()
        .returns(0, Verdict::place)
        .returns(at(0), Verdict::fromMs)
        .returns(List.of(shard.verdict(CELLS, 0).subject()), Verdict::contradicts);
  }

  @Test
  void anAgentThatIsDrivenToItsStartBreaksNoLimit() {
    ScriptedShard shard = new ScriptedShard(agent("a", 3000));
    shard.record(0, Event.position(at(-60), lat(0), lon(0)));
    shard.record(0, Event.position(at(1), lat(0), lon(3000)));
    shard.run(10, 20, 0);
    assertThat(shard.feed()).allMatch(Verdict::isAllClear);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlindEndsWithItsAgentsService(boolean heardFirst) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(86_400)));
    shard.seal(20, 0);
    if (heardFirst) {
      shard.decide(23);
    }
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.decide(1003);

    assertThat(shard.verdict(SITES, 20).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(SITES, 30).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(SITES, 1, 900).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 30})
  void aZoneIsAtRiskIfItsBlockerCouldMakeItTooCloseToCall(int eastM) {
    AgentSpec jammed =
        new AgentSpec(
            "b", "s", "r", agent("b", 0).start(), 1, List.of(), 50, 20, AgentSpec.NO_AREA, "");
    ScriptedShard shard =
        new ScriptedShard(Edits.endless(agent("a", eastM), jammed).withTolerance(TOLERANCE));
    shard.record(0, Event.emit(at(1), lat(0), lon(eastM), 90));
    shard.run(10, 10, 0);

    assertThat(shard.verdict(ZONES, 0).atRisk()).isEqualTo(eastM == 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {62, 80})
  void andSoIsASite(int eastM) {
    AgentSpec jammed =
        new AgentSpec(
            "b", "s", "r", agent("b", 0).start(), 1, List.of("b"), 50, 0, AgentSpec.NO_AREA, "");
    ScriptedShard shard =
        new ScriptedShard(Edits.endless(agent("a", eastM), jammed).withTolerance(TOLERANCE));
    shard.record(0, Event.collect(at(1), lat(0), lon(eastM), "a", ""));
    shard.run(10, 10, 0);

    assertThat(shard.verdict(SITES, 0).atRisk()).isEqualTo(eastM == 62);
  }

  /** Were it jammed, its geofence would excuse it, so its events must leave the cell Clear too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGeofenceThatExemptionsAnAgentAlsoKeepsItFromBeingTooClose(boolean fenced) {
    AgentSpec hovering =
        new AgentSpec(
            "a",
            "s",
            "r",
            agent("a", 40).start(),
            30,
            List.of(),
            0,
            0,
            fenced ? 0 : AgentSpec.NO_AREA,
            "");
    Mission field = Field.mission(hovering);
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "crowding",
                "occupancy",
                RuleSpec.Scope.REACH,
                List.of(Edits.site("cell", 0)),
                0,
                List.of()));
    ScriptedShard shard =
        new ScriptedShard(
            new Mission(
                    "m",
                    1,
                    field.startsMs(),
                    field.endsMs(),
                    field.windowMs(),
                    5,
                    field.agents(),
                    List.of(Edits.site("yard", 49)),
                    rules)
                .withTolerance(TOLERANCE));
    for (int second = 0; second < 10; second += 2) {
      shard.record(0, Event.position(at(second), lat(0), lon(40)));
    }
    shard.run(10, 10, 0);

    assertThat(shard.verdict(0, 0).answer()).isEqualTo(fenced ? Answer.CLEAR : Answer.UNKNOWN);
  }

  @Test
  void aLostAgentIsNamedByWhatItSealedWhileASquadMateIsAwaited() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0), agent("c", 5000));
    shard.record(0, Event.position(at(599), lat(0), lon(0)));
    shard.run(600, 600, 0, 1, 2);
    shard.follow(Amendment.end(shard.mission(), "a", at(620), true));
    shard.decide(623);
    assertThat(shard.decider().view().open(CELLS, 0, at(620)).getFirst().missing())
        .contains(new Missing(0, 2, Missing.OPEN, at(600), Missing.Cause.DECLARED_LOST));
    assertThat(shard.decider().view().open(CELLS, 1, at(620)).getFirst().missing())
        .extracting(Missing::agent)
        .containsExactly(1, 2);
  }

  @Test
  void noEventThatHasArrivedIsCalledMissing() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    for (int pair = 0; pair < 40; pair++) {
      shard.recordOnly(0, Event.position(at(1), lat(0), lon(0)));
      shard.record(0, Event.position(at(1), lat(0), lon(0)));
    }
    shard.seal(10, 0);
    shard.foldOf(0).reportAllCoverage();
    shard.decide(13);

    assertThat(shard.verdict(CELLS, 0).missing()).hasSize(40);
  }

  @Test
  void gapsThatAreNamedAsOneSaySo() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    for (int pair = 0; pair < 200; pair++) {
      shard.recordOnly(0, Event.position(at(1), lat(0), lon(0)));
      shard.record(0, Event.position(at(1), lat(0), lon(0)));
    }
    shard.seal(10, 0);
    shard.foldOf(0).reportAllCoverage();
    shard.decide(13);

    List<Missing> missing = shard.verdict(CELLS, 0).missing();
    assertThat(missing)
        .filteredOn(gap -> gap.first() != gap.last())
        .singleElement()
        .matches(Missing::inPart);
    assertThat(missing)
        .filteredOn(Missing::inPart)
        .singleElement()
        .matches(gap -> gap.last() == 399);
  }

  @Test
  void aTotalWhoseEventsAreAwaitedNamesItsSquad() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.emit(at(1), lat(0), lon(0), 100));
    shard.seal(30, 0);
    shard.decideOnce(33);

    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(ZONES, 20).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.FOLDING);
  }

  @Test
  void anUnknownThatNoAgentBlocksSaysWhatItAwaits() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(100)));
    shard.run(10, 10, 0);
    assertThat(shard.decider().view().open(CELLS, 0).getLast().awaits())
        .isEqualTo(Awaited.WINDOW_END);

    shard.decider().fence(at(20));
    shard.decide(33);
    ByteWriter stored = new ByteWriter();
    shard.verdict(CELLS, 20).write(stored);
    assertThat(Verdict.read(new ByteReader(stored.toBytes())).awaits()).isEqualTo(Awaited.ORDER);
  }

  @Test
  void aWindowBehindAFenceIsAtRisk() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().fence(at(10));
    shard.run(10, 20, 0);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 10).atRisk()).isTrue();
  }

  @Test
  void anAgentIsNotClearInAWindowWhoseBreachAFenceHoldsBack() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.decider().fence(at(10));
    shard.record(0, Event.emit(at(25), lat(0), lon(0), 1001));
    shard.run(30, 30, 0);

    assertThat(shard.decider().view().sealed(0).throughMs()).isEqualTo(at(20));
  }

  @Test
  void aBreachMarksOnlyTheWindowsInWhichItsAgentHadBeenClear() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.record(0, Event.emit(at(1), lat(0), lon(0), 1001));
    shard.record(0, Event.off(at(2), lat(0), lon(0), at(3600)));
    shard.run(10, 10, 0);
    shard.decide(33);
    shard.record(0, Event.position(at(25), lat(0), lon(0)));
    shard.record(0, Event.position(at(32), lat(0), lon(0)));
    shard.decide(34);
    shard.restart();

    long window = shard.mission().windowOf(at(25));
    assertThat(shard.decider().view().overturned(0)).isEqualTo(RangeSet.of(window, window));
  }

  @Test
  void andThoseThatHadEndedSinceItWasRetired() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0));
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.run(10, 10, 0);
    shard.decide(33);
    shard.record(0, Event.position(at(25), lat(0), lon(0)));
    shard.record(0, Event.position(at(32), lat(0), lon(0)));
    shard.decide(34);

    long window = shard.mission().windowOf(at(25));
    assertThat(shard.decider().view().overturned(0)).isEqualTo(RangeSet.of(window, window));
  }
}
