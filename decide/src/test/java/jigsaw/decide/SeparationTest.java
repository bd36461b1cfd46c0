package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;

/** Two agents in a cell of 1 km. The first stays in the middle, and the second is east of it. */
class SeparationTest {
  private static Mission keeping(double metres) {
    Envelope square = new Envelope(lon(-500), lon(500), lat(-500), lat(500));
    PlaceSpec cell = new PlaceSpec("cell", new GeometryFactory().toGeometry(square), 0);
    RuleSpec rule =
        new RuleSpec("apart", "separation", RuleSpec.Scope.REACH, List.of(cell), Settings.NONE, 0)
            .with("at_least", new SettingValue.Metres(metres));
    return Field.mission(agent("a", 0), agent("b", 90))
        .endingAt(Mission.NO_END)
        .withTolerance(Tolerance.DEFAULT)
        .withRules(List.of(rule));
  }

  /** Both give a fix each second of the window, and seal it. */
  private static void fly(ScriptedShard shard, int fromSecond, IntToDoubleFunction eastM) {
    for (int second = fromSecond; second < fromSecond + 10; second++) {
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
      shard.record(1, Event.position(at(second), lat(0), lon(eastM.applyAsDouble(second))));
    }
    shard.seal(fromSecond + 10, 0, 1);
  }

  /** It comes to 18 m in second 8, and goes away again. */
  private static double passing(int second) {
    return 18 + 9 * Math.abs(second - 8);
  }

  @Test
  void agentsThatAreFarApartAreClearWithNoFixRead() {
    ScriptedShard shard = new ScriptedShard(keeping(20));
    fly(shard, 0, _ -> 90);
    shard.decideUnanswered(13);

    assertThat(shard.verdict(0, 0).isAllClear()).isTrue();
    assertThat(shard.decider().eventRequests()).isEmpty();
  }

  @Test
  void aPairThatIsNearIsNeverClearWhileItsFixesAreAwaited() {
    ScriptedShard shard = new ScriptedShard(keeping(20));
    fly(shard, 0, SeparationTest::passing);
    shard.decideUnanswered(13);
    assertThat(shard.feed()).noneMatch(record -> record.answer() == Answer.CLEAR);

    shard.restart();
    shard.decide(14);
    assertThat(shard.verdict(0, 0).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(0, 0).events()).extracting(EventRange::agent).containsExactly(0, 1);
  }

  @Test
  void whatHasExpiredLeavesTheProofAndASquadCanStartAgainFromIt() {
    ScriptedShard shard = new ScriptedShard(keeping(20));
    for (int second = 0; second < 400; second += 10) {
      fly(shard, second, at -> Math.min(90, passing(at)));
      shard.decide(second + 13);
    }
    List<Verdict> before = List.copyOf(shard.feed());
    shard.expire();
    shard.takeOver();
    shard.refill();
    shard.decide(403);

    assertThat(shard.feed()).isEqualTo(before);
    assertThat(shard.expired(1).isEmpty()).isFalse();
    assertThat(shard.verdict(0, 0).events())
        .isNotEmpty()
        .noneMatch(events -> shard.expired(events.agent()).contains(events.first()));
    fly(shard, 400, _ -> 90);
    shard.decide(413);
    assertThat(shard.verdict(0, 400).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"400, CLEAR", "90, UNKNOWN"})
  void aRestartMattersOnlyWithinReachOfAnother(double eastM, Answer expected) {
    Mission mission = keeping(20).withAgents(List.of(agent("a", 0), agent("b", eastM)));
    ScriptedShard shard = new ScriptedShard(mission);
    fly(shard, 0, _ -> eastM);
    for (int second = 10; second < 20; second++) {
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
      if (second == 11) {
        shard.record(1, Event.blind(at(11), lat(0), lon(eastM), at(18)));
      } else if (second < 11 || second >= 18) {
        shard.record(1, Event.position(at(second), lat(0), lon(eastM)));
      }
    }
    shard.run(20, 20, 0, 1);

    assertThat(shard.verdict(0, 10).answer()).isEqualTo(expected);
  }

  @Test
  void aNewDistanceHoldsFromItsChange() {
    ScriptedShard shard = new ScriptedShard(keeping(20));
    fly(shard, 0, _ -> 90);
    shard.decide(13);
    shard.follow(Amendment.apply(shard.mission(), keeping(100), at(20)));
    fly(shard, 10, _ -> 90);
    fly(shard, 20, _ -> 90);
    shard.decide(33);

    assertThat(shard.feed())
        .filteredOn(record -> record.answer() == Answer.VIOLATION)
        .isNotEmpty()
        .allMatch(record -> record.fromMs() == at(20));
    assertThat(shard.verdict(0, 10).isAllClear()).isTrue();
  }
}
