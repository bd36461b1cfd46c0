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
import jigsaw.core.change.Amendment;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pieces come long after their windows were settled, with and without expiry in between. */
class LateEvidenceTest {
  private static final int LATE = 0;
  private static final int OTHER = 1;

  @Test
  void aClearIsContradictedHoweverManyViolationsAndLossesFollowedIt() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.record(OTHER, emit(11, 60));
    for (long second = 20; second < 3000; second += 30) {
      shard.run(second, second, LATE, OTHER);
      shard.record(OTHER, emit(second + 1, 100));
      shard.run(second + 10, second + 10, LATE, OTHER);
      shard.record(OTHER, Event.emit(at(second + 11), 0, 0, 1));
      shard.record(OTHER, position(second + 12, 0));
      shard.run(second + 20, second + 20, LATE, OTHER);
    }

    shard.record(LATE, emit(12, 60));
    shard.record(LATE, emit(22, 60));
    shard.record(LATE, emit(32, 99));
    shard.decide(3100);

    assertContradicted(shard, ZONES, 10);
    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(ZONES, 30).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.feed())
        .filteredOn(one -> one.rule() == ZONES && one.contradicted())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCollectCountsForTheSiteThatItNamesWhereverItWas(boolean hasFix) {
    ScriptedShard shard = new ScriptedShard(agent("a", 30), agent("b", 0));
    shard.record(OTHER, Event.collect(at(12), lat(0), lon(0), "a", "near"));
    shard.run(20, 600, LATE, OTHER);

    shard.record(
        LATE, Event.collect(at(15), hasFix ? lat(0) : 0, hasFix ? lon(300) : 0, "b", "near"));
    shard.decide(613);

    assertContradicted(shard, SITES, 10);
  }

  @Test
  void aLostAgentThatStrayedCompletesAnotherSquadsTotal() {
    ScriptedShard shard = new ScriptedShard(agent("a", 3000), inOwnSquad(agent("b", 0)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.record(OTHER, emit(11, 60));
    shard.run(20, 600, OTHER);

    shard.record(LATE, emit(11, 60));
    shard.seal(20, LATE);
    shard.decide(613);

    assertContradicted(shard, ZONES, 10);
  }

  @Test
  void aRevocationMarksEveryWindowThatTheLossHadHeld() {
    Mission mission = Edits.endless(agent("a", 0), inOwnSquad(agent("b", 0)));
    ScriptedShard shard =
        new ScriptedShard(
            Edits.withRule(mission, ZONES, rule -> Edits.within(rule, 10_000))
                .withTolerance(new Tolerance(250, 1, 600_000)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.run(10, 60, OTHER);
    assertThat(shard.verdict(ZONES, 30).isAllClear()).isFalse();
    shard.seal(20, LATE);
    shard.decide(64);
    assertThat(shard.verdict(ZONES, 30).isAllClear()).isTrue();

    shard.follow(new KeyTheft(LATE, at(0)).amend(shard.mission()));
    shard.decide(65);

    assertThat(shard.verdict(ZONES, 30).isAllClear()).isFalse();
    assertThat(shard.verdict(ZONES, 40).isAllClear()).isTrue();
  }

  /** By the cluster's time both may lie in the 10 s from 20 s on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostAgentsLastEmissionIsTooCloseToALaterOneWheneverItIsFound(boolean late) {
    Mission mission =
        Edits.withRule(
            Edits.endless(agent("a", 0), inOwnSquad(agent("b", 0))),
            ZONES,
            rule -> Edits.within(rule, 10_000));
    ScriptedShard shard = new ScriptedShard(mission.withTolerance(new Tolerance(250, 1, 600_000)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    Runnable found =
        () -> {
          shard.record(LATE, Event.emit(at(20) - 100, lat(0), lon(0), 60));
          shard.seal(20, LATE);
        };
    if (!late) {
      found.run();
    }
    shard.run(10, 30, OTHER);
    shard.record(OTHER, Event.emit(at(30) + 100, lat(0), lon(0), 60));
    shard.run(40, 60, OTHER);
    if (late) {
      found.run();
      shard.decide(64);
    }

    assertThat(shard.verdict(ZONES, 20).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 30).missing())
        .extracting(Missing::cause)
        .containsOnly(Missing.Cause.TOO_CLOSE);
    assertThat(shard.verdict(ZONES, 40).isAllClear()).isTrue();
  }

  @Test
  void aRevocationMarksEveryWindowThatTheLostAgentsSealHadCleared() {
    Mission mission =
        Edits.withRule(Edits.endless(agent("a", 0)), ZONES, rule -> Edits.within(rule, 10_000));
    ScriptedShard shard = new ScriptedShard(mission.withTolerance(new Tolerance(250, 1, 600_000)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.decide(63);
    shard.seal(20, LATE);
    shard.decide(64);
    assertThat(shard.verdict(ZONES, 30).isAllClear()).isTrue();

    shard.follow(new KeyTheft(LATE, at(0)).amend(shard.mission()));
    shard.decide(65);

    assertThat(shard.verdict(ZONES, 30).isAllClear()).isFalse();
    assertThat(shard.verdict(ZONES, 40).isAllClear()).isTrue();
  }

  @Test
  void theLastOfThousandsOfBackdatedEventsCountsToo() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), inOwnSquad(agent("b", 0)));
    shard.record(OTHER, emit(11, 60));
    shard.run(20, 600, LATE, OTHER);

    for (int event = 0; event < 2000; event++) {
      shard.record(LATE, position(11, 30));
    }
    shard.record(LATE, emit(11, 60));
    shard.decide(613);

    assertContradicted(shard, ZONES, 10);
  }

  @Test
  void aRetiredAgentsLongStayMeetsAVisitThatHasExpired() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.record(LATE, position(1, 0));
    shard.run(10, 20, LATE, OTHER);
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.run(30, 100, OTHER);
    shard.record(OTHER, position(101, 0));
    shard.record(OTHER, position(105, 30));
    shard.run(110, 300, OTHER);
    shard.record(OTHER, position(301, 30));
    shard.run(310, 600, OTHER);
    shard.expire();
    assertThat(shard.expired(OTHER).contains(1)).isTrue();

    shard.record(LATE, position(601, 0));
    shard.decide(613);

    assertContradicted(shard, CELLS, 100);
  }

  @Test
  void aTotalProvesAContradictionOnceItsEventsHaveExpired() {
    ScriptedShard shard = afterAnEmissionHasExpired(inOwnSquad(agent("b", 0)));

    shard.record(LATE, emit(11, 60));
    shard.decide(1213);

    assertThat(shard.verdict(ZONES, 10).contradicted()).isTrue();
    assertThat(shard.decider().eventRequests()).isEmpty();
    assertThat(shard.decider().view().needs().fromMs()).isGreaterThan(at(1000));
  }

  @Test
  void aClearSaysSoIfTheTotalThatAPieceAddsToCannotBeCountedAgain() {
    ScriptedShard shard = afterAnEmissionHasExpired(agent("b", 0));

    shard.record(LATE, emit(11, 60));
    shard.decide(1213);

    Verdict clear = shard.verdict(ZONES, 10);
    assertThat(clear.answer()).isEqualTo(Answer.CLEAR);
    assertThat(clear.evidence()).isEqualTo(Evidence.LOST);
    assertThat(clear.missing())
        .containsExactly(new Missing(LATE, 1, 1, at(11), Missing.Cause.EXPIRED));
    assertThat(shard.verdict(ZONES, 20).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {39, 40})
  void aRefilledSquadAddsALostAgentsSpoolToTheEventsThatWereKept(long amount) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));
    shard.record(OTHER, emit(11, 60));
    for (long second = 20; second <= 600; second += 10) {
      shard.record(OTHER, position(second - 5, 30));
      shard.run(second, second, OTHER);
    }
    shard.expire();
    assertThat(shard.expired(OTHER).nextPresent(1)).isBetween(2L, 60L);
    shard.refill();
    shard.run(610, 620, OTHER);

    shard.record(LATE, emit(11, amount));
    shard.seal(20, LATE);
    shard.decide(633);

    assertThat(shard.verdict(ZONES, 10).answer())
        .isEqualTo(amount == 40 ? Answer.VIOLATION : Answer.CLEAR);
    assertThat(shard.verdict(ZONES, 10).evidence()).isEqualTo(Evidence.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 140, 200, 260, 320, 450})
  void aRetiredAgentsStayIsKeptWhileItsNextEventMayProlongIt(long back) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 30));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    for (long second = 10; second <= back; second += 10) {
      if (second <= 50) {
        shard.record(LATE, position(second - 5, 0));
      }
      shard.record(OTHER, position(second - 5, 30));
      shard.run(second, second, LATE, OTHER);
      shard.expire();
    }

    shard.record(LATE, position(back + 5, 0));
    shard.record(OTHER, position(back + 5, 0));
    shard.decide(back + 6);

    assertThat(shard.verdict(CELLS, back).events())
        .hasSize(2)
        .noneMatch(named -> shard.expired(named.agent()).intersects(named.first(), named.last()));
  }

  /** After the longer silence the stay has left memory by the time that the agent is given up. */
  @ParameterizedTest
  @ValueSource(longs = {130, 2000})
  void allOfAStayIsKeptForALostAgentsSpoolAlsoOnceItsCellIsRemoved(long givenUp) {
    ScriptedShard shard = new ScriptedShard(agent("a", 30), agent("b", 0));
    for (long second = 10; second <= 2500; second += 10) {
      shard.record(OTHER, position(second - 5, second <= 600 ? 0 : 30));
      shard.run(second, second, second <= 100 ? new int[] {LATE, OTHER} : new int[] {OTHER});
      if (second == givenUp) {
        shard.follow(Amendment.end(shard.mission(), "a", at(120), true));
      } else if (second == Math.max(590, givenUp + 20)) {
        Mission now = shard.mission();
        Mission stated = withRules(now, CELLS);
        shard.follow(Amendment.apply(now, stated, at(second + 10)));
      }
      shard.expire();
    }

    shard.record(LATE, position(111, 0));
    shard.seal(120, LATE);
    shard.decide(2513);

    assertThat(shard.verdict(CELLS, 110).events()).contains(new EventRange(OTHER, 1, 61));
    assertThat(shard.expired(OTHER).nextPresent(1)).isBetween(62L, 70L);
  }

  /** Seed 2000000176 of the simulation with retention found this. */
  @Test
  void aRemovedZoneIsArchivedWhenNoAgentIsAwaitedAnyMore() {
    Mission first = Field.mission(agent("a", 30)).endingAt(Mission.NO_END);
    ScriptedShard shard = new ScriptedShard(first.withTolerance(new Tolerance(250, 5, 3000)));
    shard.follow(Amendment.apply(shard.mission(), withRules(shard.mission(), ZONES), at(20)));
    shard.follow(Amendment.end(shard.mission(), "a", at(30), false));

    shard.run(10, 200, LATE);

    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();
    assertThat(shard.verdict(SITES, 190).isAllClear()).isTrue();
  }

  @Test
  void aWindowThatAwaitsASpoolDoesNotJoinARunThatIsLostForGood() {
    Verdict awaiting = lostFor(10, Missing.Cause.DECLARED_LOST);

    assertThat(awaiting.isContinuedBy(lostFor(20, Missing.Cause.TOO_CLOSE))).isFalse();
    assertThat(awaiting.isContinuedBy(lostFor(20, Missing.Cause.DECLARED_LOST))).isTrue();
  }

  private static Verdict lostFor(long second, Missing.Cause cause) {
    Verdict.Subject about = new Verdict.Subject(ZONES, 0, at(second), at(second + 10));
    return Verdict.unknown(
        about, Evidence.LOST, List.of(new Missing(LATE, 1, 1, at(0), cause)), true);
  }

  /** The mission with only so many of its rules. */
  private static Mission withRules(Mission now, int count) {
    return new Mission(
            now.name(),
            1,
            now.startsMs(),
            now.endsMs(),
            now.windowMs(),
            now.positionErrorM(),
            now.agents(),
            now.areas(),
            now.rules().subList(0, count))
        .withTolerance(now.tolerance());
  }

  private static ScriptedShard afterAnEmissionHasExpired(AgentSpec other) {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), other);
    shard.record(OTHER, emit(11, 60));
    shard.record(OTHER, position(15, 30));
    shard.run(20, 600, LATE, OTHER);
    shard.record(OTHER, emit(601, 1));
    shard.run(610, 1200, LATE, OTHER);
    shard.expire();
    assertThat(shard.expired(OTHER).contains(1)).isTrue();
    return shard;
  }

  private static void assertContradicted(ScriptedShard shard, int rule, long second) {
    Verdict clear = shard.verdict(rule, second);
    assertThat(clear.contradicted()).isTrue();
    assertThat(shard.feed())
        .filteredOn(record -> record.contradicts().contains(clear.subject()))
        .singleElement()
        .satisfies(
            blame -> {
              assertThat(blame.place()).isEqualTo(LATE);
              assertThat(blame.events()).extracting(EventRange::agent).containsOnly(LATE, OTHER);
            });
  }

  private static Event emit(long second, long amount) {
    return Event.emit(at(second), lat(0), lon(0), amount);
  }

  private static Event position(long second, int eastM) {
    return Event.position(at(second), lat(0), lon(eastM));
  }

  private static AgentSpec inOwnSquad(AgentSpec agent) {
    return new AgentSpec(
        agent.name(), "own", "r", agent.start(), 10, agent.kinds(), 50, 1000, agent.area(), "");
  }
}
