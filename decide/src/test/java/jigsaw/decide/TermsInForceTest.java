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
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence is judged by the limits and the service of its own time, whenever it arrives. */
class TermsInForceTest {
  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, CELLS})
  void aBlindGapReachesAsFarAsTheSpeedOfItsTime(int rule) {
    AgentSpec fast = agent("a", 300);
    AgentSpec slow =
        new AgentSpec("a", "s", "r", fast.start(), 1, fast.kinds(), 50, 1000, fast.area(), "");
    ScriptedShard shard = new ScriptedShard(fast, agent("b", 0));
    Mission slowed = shard.mission().withAgents(List.of(slow, agent("b", 0)));
    shard.follow(Amendment.apply(shard.mission(), slowed, at(100)));

    shard.record(0, Event.position(at(1), lat(0), lon(300)));
    shard.record(0, Event.blind(at(2), 0, 0, at(90)));
    shard.record(0, Event.position(at(90), lat(0), lon(300)));
    shard.seal(120, 0, 1);
    shard.decide(123);

    assertThat(shard.verdict(rule, 40).answer()).isEqualTo(Answer.UNKNOWN);
  }

  /** The site moves from 0 m to 400 m east at 20 s. */
  @ParameterizedTest
  @CsvSource({"15, 0, false", "15, 400, true", "25, 0, true", "25, 400, false"})
  void aNamedSiteMustBeInRangeWhereItThenLay(int second, int eastM, boolean breach) {
    ScriptedShard shard = new ScriptedShard(agent("a", eastM));
    Mission moved =
        Edits.withRule(
            shard.mission(), SITES, rule -> rule.withPlaces(List.of(Edits.site("near", 400))));
    shard.follow(Amendment.apply(shard.mission(), moved, at(20)));

    shard.record(0, Event.collect(at(second), lat(0), lon(eastM), "a", "near"));
    shard.run(10, 30, 0);

    assertThat(shard.feed()).isNotEmpty();
    assertThat(shard.feed().stream().anyMatch(record -> record.rule() == Verdict.LIMITS))
        .isEqualTo(breach);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkedAgentLeavesItsCellWithItsService(boolean lost) {
    ScriptedShard shard = withParkedAgent();
    shard.follow(Amendment.end(shard.mission(), "a", at(50), lost));

    shard.record(1, Event.position(at(41), lat(0), lon(0)));
    shard.seal(90, 1);
    shard.decide(93);
    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);

    shard.run(100, 100, 0);
    assertThat(shard.verdict(CELLS, 40).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aRobotThatIsEnrolledAgainDoesNotCrowdItself() {
    ScriptedShard shard = withParkedAgent();
    Fix parked = new Fix(at(50), lat(0), lon(0));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", parked, at(50)));

    shard.record(2, Event.position(at(71), lat(0), lon(0)));
    shard.seal(90, 1, 2);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aCrowdThatWasProvedAheadOfItsWindowGoesWithTheAgent() {
    ScriptedShard shard = withParkedAgent();
    shard.record(1, Event.off(at(41), lat(0), lon(0), at(3600)));
    // Their clocks run ahead.
    shard.seal(70, 0, 1);
    shard.decide(57);

    shard.follow(Amendment.end(shard.mission(), "a", at(60), false));
    shard.decide(73);

    assertThat(shard.verdict(CELLS, 50).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 60).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void whatEventsShowAfterTheServiceStillCounts() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(0, Event.off(at(75), lat(0), lon(0), at(3600)));
    shard.seal(80, 0);
    shard.decide(83);
    shard.follow(Amendment.end(shard.mission(), "a", at(50), false));

    shard.record(1, Event.position(at(71), lat(0), lon(0)));
    shard.seal(90, 1);
    shard.decide(93);

    assertThat(shard.verdict(CELLS, 70).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(CELLS, 80).answer()).isEqualTo(Answer.CLEAR);
  }

  private static ScriptedShard withParkedAgent() {
    ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 100));
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(3600)));
    shard.seal(10, 0, 1);
    shard.decide(13);
    return shard;
  }
}
