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
import jigsaw.core.change.Amendment;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Event;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Near;
import jigsaw.core.report.Report;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fact stops proving Violations once what it rested on is known not to hold. */
class WithdrawnFactTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlyReturnEndsTheStayThatTheOffPromised(boolean tolerant) {
    Mission mission = Edits.endless(agent("a", 0), agent("b", 100));
    ScriptedShard shard =
        new ScriptedShard(tolerant ? mission.withTolerance(new Tolerance(250, 1, 3000)) : mission);
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.record(1, Event.off(at(1), lat(0), lon(100), at(11)));
    shard.run(10, 10, 0, 1);
    shard.record(1, Event.off(at(21), lat(0), lon(0), at(3600)));
    shard.run(30, 30, 1);
    shard.decide(36);
    shard.record(0, Event.off(at(37), lat(0), lon(200), at(3600)));
    shard.decide(38);
    shard.run(40, 60, 0, 1);

    assertThat(shard.verdict(CELLS, 30).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnBeyondAGapLeavesTheStayInDoubtUntilTheGapCloses(boolean staysInside) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.record(1, Event.position(at(0), lat(0), lon(50)));
    shard.run(10, 10, 0, 1);
    shard.recordOnly(0, Event.position(at(15), lat(0), lon(staysInside ? 0 : 50)));
    shard.record(0, Event.position(at(45), lat(0), lon(50)));
    shard.seal(50, 0);
    shard.decide(53);
    shard.record(1, Event.position(at(31), lat(0), lon(0)));
    shard.run(50, 50, 1);
    assertThat(shard.verdict(CELLS, 30).answer()).isEqualTo(Answer.UNKNOWN);

    shard.deliver(0, 2);
    shard.run(60, 60, 0, 1);
    assertThat(shard.verdict(CELLS, 30).answer())
        .isEqualTo(staysInside ? Answer.VIOLATION : Answer.CLEAR);
  }

  @Test
  void aRevokedKeysOffExemptionsNobodyAfterTheTheft() {
    ScriptedShard shard = new ScriptedShard(agent("a", 100), agent("b", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(100), at(3600)));
    shard.run(10, 10, 0, 1);
    shard.follow(new KeyTheft(0, at(25)).amend(shard.mission()));
    shard.run(20, 600, 1);

    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
    assertThat(shard.verdict(CELLS, 590).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void norInTheViewOfAReplicaThatDiedBeforeTheRevocation() {
    ScriptedShard shard = new ScriptedShard(agent("a", 100), agent("b", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(100), at(3600)));
    shard.record(1, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.run(10, 10, 0, 1);
    shard.takeOver();
    shard.follow(new KeyTheft(0, at(25)).amend(shard.mission()));
    shard.decide(603);
    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
    assertThat(shard.verdict(CELLS, 590).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 1, 100).isAllClear()).isTrue();
  }

  @Test
  void aReplicaThatFoldsAnewDoesNotBringThatStayBack() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.run(10, 10, 0, 1);
    shard.record(0, Event.position(at(15), lat(0), lon(50)));
    shard.run(20, 300, 0, 1);
    shard.record(1, Event.position(at(301), lat(0), lon(0)));
    shard.run(310, 310, 0, 1);
    shard.refoldOnly(0, 1);
    shard.decide(323);

    assertThat(shard.verdict(CELLS, 300).isAllClear()).isTrue();
    assertThat(shard.feed())
        .noneMatch(record -> record.rule() == CELLS && record.answer() == Answer.VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedKeysMarkersProveNoStayAfterTheTheft(boolean onTheirWay) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.seal(10, 0);
    shard.seal(40, 0);
    if (!onTheirWay) {
      shard.decide(43);
    }
    shard.follow(new KeyTheft(0, at(25)).amend(shard.mission()));
    shard.record(1, Event.off(at(15), lat(0), lon(0), at(3600)));
    shard.run(50, 50, 1);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.VIOLATION);
    for (int second = 20; second <= 40; second += 10) {
      assertThat(shard.verdict(CELLS, second).answer()).isEqualTo(Answer.UNKNOWN);
    }

    // Its new key says the same.
    shard.run(60, 70, 0, 1);
    assertThat(shard.verdict(CELLS, 20).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 60).answer()).isEqualTo(Answer.VIOLATION);
  }

  /**
   * The leader sifts a repeat before the change, which is ahead of it in the log, takes the first
   * back.
   */
  @Test
  void whereTheRosterHasASayNoRepeatIsDropped() {
    Mission plain = Field.mission(agent("a", 0).withTags(List.of("drone")));
    ScriptedShard shard =
        new ScriptedShard(
            plain.withRules(
                plain.rules().stream()
                    .map(
                        rule ->
                            rule.with(Settings.AGENTS, new SettingValue.Kinds(List.of("drone"))))
                    .toList()));
    shard.record(0, Event.emit(at(1), lat(0), lon(0), 1));
    shard.run(10, 10, 0);
    List<Fact> logged = new ArrayList<>();
    shard.reportAs(
        report -> {
          logged.addAll(shard.decider().view().withoutKnown(report).facts());
          return report;
        });
    shard.refill();
    shard.decide(19);

    assertThat(logged)
        .filteredOn(fact -> !(fact instanceof Near))
        .map(Fact::rule)
        .contains(ZONES, CELLS);
  }

  @Test
  void aSightingIsNotDroppedForALaterOneThatAChangeMayTakeBack() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.reportAs(report -> shard.decider().view().withoutKnown(report));
    shard.record(0, Event.collect(at(14), lat(0), lon(0), "a", "depot"));
    shard.record(0, Event.collect(at(21), lat(0), lon(0), "a", "depot"));
    shard.decide(29);
    List<Fact> logged = new ArrayList<>();
    shard.reportAs(
        report -> {
          Report news = shard.decider().view().withoutKnown(report);
          logged.addAll(news.facts());
          return news;
        });
    shard.record(1, Event.collect(at(17), lat(0), lon(0), "a", "depot"));
    shard.seal(20, 1);
    shard.decide(29);
    assertThat(logged).filteredOn(fact -> fact.rule() == SITES).hasSize(1);

    shard.refill();
    shard.decide(29);
    assertThat(logged).filteredOn(fact -> fact.rule() == SITES).hasSize(1);
  }

  /** How the collect at 45 s comes to be stood for by those at 5 and 65 s. */
  enum Thinning {
    IN_THE_OUTBOX,
    IN_THE_ARCHIVE,
    AS_KNOWN
  }

  @ParameterizedTest
  @EnumSource
  void aSightingThatWasThinnedOutCountsAgainWhenALaterOneIsTakenBack(Thinning thinning) {
    ScriptedShard shard = withLastSightingTakenBack(thinning, Tolerance.NONE, 20);
    shard.carryOver(1);
    shard.record(2, Event.collect(at(630), lat(0), lon(-20), "b", "near"));
    shard.run(1430, 1430, 0, 1, 2);

    assertThat(shard.verdict(SITES, 630).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(SITES, 650).isAllClear()).isTrue();
  }

  @Test
  void soDoesOneThatIsOnlyNearlyInRange() {
    ScriptedShard shard =
        withLastSightingTakenBack(Thinning.IN_THE_ARCHIVE, new Tolerance(0, 5, 3_600_000), 62);
    shard.carryOver(1);
    shard.record(2, Event.collect(at(630), lat(0), lon(-20), "b", "near"));
    shard.run(1430, 1430, 0, 1, 2);

    assertThat(shard.verdict(SITES, 630).missing())
        .extracting(Missing::cause)
        .containsOnly(Missing.Cause.TOO_CLOSE);
    assertThat(shard.verdict(SITES, 650).isAllClear()).isTrue();
  }

  @Test
  void andTheSiteWaitsForItsSquadThoughThatIsOff() {
    ScriptedShard shard = withLastSightingTakenBack(Thinning.IN_THE_ARCHIVE, Tolerance.NONE, 20);
    shard.record(2, Event.collect(at(630), lat(0), lon(-20), "b", "near"));
    shard.run(1430, 1430, 0, 2);
    assertThat(shard.verdict(SITES, 50).isAllClear()).isTrue();
    assertThat(shard.decider().view().open(SITES, 0, at(640)).getLast().missing())
        .extracting(Missing::agent, Missing::cause)
        .containsExactly(tuple(1, Missing.Cause.FOLDING));

    shard.carryOver(1);
    shard.decide(1434);
    assertThat(shard.verdict(SITES, 630).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(SITES, 650).isAllClear()).isTrue();
  }

  /**
   * A silent agent keeps all windows open until the sightings have left memory. A change then takes
   * back the one at 65 s. The squad that made the one at 45 s has no reason to fold anew, and has
   * not yet heard of the change.
   */
  private static ScriptedShard withLastSightingTakenBack(
      Thinning thinning, Tolerance tolerance, double eastM) {
    Mission before =
        Edits.withRule(
            Edits.endless(agent("a", eastM), Edits.inSquad("t", agent("b", eastM)), agent("c", 0)),
            SITES,
            rule -> Edits.ofFleet(Edits.within(rule, 600_000)));
    before = Edits.withRule(Edits.withRule(before, ZONES, Edits::ofFleet), CELLS, Edits::ofFleet);
    ScriptedShard shard = new ScriptedShard(before.withTolerance(tolerance));
    Runnable between =
        () -> {
          shard.record(1, Event.collect(at(45), lat(0), lon(eastM), "a", ""));
          shard.record(1, Event.off(at(46), lat(0), lon(eastM), at(3600)));
          shard.seal(50, 1);
        };
    shard.record(0, Event.collect(at(5), lat(0), lon(eastM), "a", ""));
    if (thinning == Thinning.IN_THE_ARCHIVE) {
      shard.decide(6);
      between.run();
      shard.decide(53);
    } else if (thinning == Thinning.IN_THE_OUTBOX) {
      between.run();
    }
    shard.record(0, Event.collect(at(65), lat(0), lon(eastM), "a", "later"));
    shard.run(70, 1400, 0);
    shard.record(0, Event.collect(at(1401), lat(0), lon(eastM), "a", ""));
    shard.run(1410, 1420, 0);
    if (thinning == Thinning.AS_KNOWN) {
      between.run();
      shard.decide(1424);
    }
    assertThat(shard.decider().view().undecidedFromMs()).isEqualTo(at(0));
    Mission after =
        Edits.withRule(
            shard.mission(),
            SITES,
            rule ->
                rule.withPlaces(
                    List.of(rule.places().get(0), rule.places().get(1), Edits.site("later", 40))));
    shard.followByFoldingAnew(Amendment.apply(shard.mission(), after, at(60)), 0);
    return shard;
  }

  /** After 200 windows the sighting is in the archive. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 2000})
  void aChangeThatIsDatedEarlierTakesBackASightingByNearness(int heardAt) {
    Mission before =
        Edits.withRule(
            Edits.endless(agent("a", 20), agent("b", 0)),
            SITES,
            rule -> rule.withPlaces(List.of(Edits.site("depot", 0))));
    ScriptedShard shard = new ScriptedShard(before);
    shard.run(10, 10, 0, 1);
    shard.record(0, Event.collect(at(21), lat(0), lon(20), "a", "quay"));
    for (int second = 30; second <= heardAt; second += 10) {
      shard.record(0, Event.collect(at(second - 1), lat(0), lon(20), "a", "quay"));
      shard.run(second, second, 0);
    }
    shard.followByFoldingAnew(
        Amendment.apply(
            before,
            Edits.withRule(
                before,
                SITES,
                rule -> rule.withPlaces(List.of(Edits.site("depot", 0), Edits.site("quay", 40)))),
            at(20)));
    shard.record(1, Event.collect(at(22), lat(0), lon(0), "b", "depot"));
    shard.run(heardAt + 40, heardAt + 40, 0, 1);

    assertThat(shard.verdict(SITES, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andABreachOfTheLimitsThatItReplaces(boolean onItsWay) {
    ScriptedShard shard = new ScriptedShard(Edits.harmless("a", 0));
    shard.run(10, 10, 0);
    shard.decider().fence(at(20));
    shard.record(0, Event.emit(at(15), lat(0), lon(0), 1));
    shard.record(0, Event.emit(at(21), lat(0), lon(0), 1));
    if (!onItsWay) {
      shard.decide(23);
    }
    shard.followByFoldingAnew(
        Amendment.apply(
            shard.mission(), shard.mission().withAgents(List.of(agent("a", 0))), at(20)));
    shard.run(30, 30, 0);

    assertThat(shard.feed())
        .filteredOn(record -> record.broke() != null)
        .extracting(Verdict::fromMs)
        .containsExactly(at(10));
  }
}
