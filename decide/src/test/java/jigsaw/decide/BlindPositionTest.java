package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a rule that takes only presence, a blind hides nothing but where its agent was. */
class BlindPositionTest {
  private static Mission mission(double secondEastM) {
    return Field.mission(agent("a", 0), agent("b", secondEastM))
        .endingAt(Mission.NO_END)
        .withTolerance(Tolerance.DEFAULT);
  }

  /** The first agent restarts from second 12 to 16. Otherwise both give a fix each second. */
  private static ScriptedShard restarting(Mission mission, double secondEastM) {
    ScriptedShard shard = new ScriptedShard(mission);
    for (int second = 0; second < 40; second++) {
      if (second == 12) {
        shard.record(0, Event.blind(at(12), lat(0), lon(0), at(16)));
      } else if (second < 12 || second >= 16) {
        shard.record(0, Event.position(at(second), lat(0), lon(0)));
      }
      shard.record(1, Event.position(at(second), lat(0), lon(secondEastM)));
      if (second % 10 == 9) {
        shard.run(second + 1, second + 1, 0, 1);
      }
    }
    return shard;
  }

  /** By second 30 the log shows 26 s inside, and the restart may hide 4 s more. */
  @ParameterizedTest
  @CsvSource({"3000, CLEAR", "29, UNKNOWN"})
  void aRestartLeavesABudgetOfSecondsClearIfThereIsRoomForIt(long under, Answer expected) {
    RuleSpec seconds =
        mission(900)
            .rules()
            .get(ZONES)
            .with("sum", new SettingValue.Word("seconds"))
            .with(Settings.WITHIN, new SettingValue.Length(86_400_000))
            .withEachPlace(place -> place.withLimit(under));

    ScriptedShard shard = restarting(mission(900).withRules(List.of(seconds)), 900);

    assertThat(shard.verdict(0, 20).answer()).isEqualTo(expected);
  }

  @Test
  void aCellWithRoomStaysClearThoughAZoneOfEmissionsDoesNot() {
    ScriptedShard shard = restarting(mission(900), 900);

    assertThat(shard.verdict(CELLS, 10).isAllClear()).isTrue();
    assertThat(shard.verdict(ZONES, 10).evidence()).isEqualTo(Evidence.LOST);
  }

  @Test
  void aFullCellBesideTheRestartIsUnknown() {
    ScriptedShard shard = new ScriptedShard(mission(30));
    for (int second = 0; second < 20; second++) {
      shard.record(0, Event.position(at(second), lat(0), lon(0)));
      if (second == 12) {
        shard.record(1, Event.blind(at(12), lat(0), lon(30), at(19)));
      } else if (second < 12 || second == 19) {
        shard.record(1, Event.position(at(second), lat(0), lon(30)));
      }
    }
    shard.sealLate(10, 0);
    shard.sealLate(10, 1);
    shard.run(20, 20, 0, 1);

    assertThat(shard.verdict(CELLS, 0).isAllClear()).isTrue();
    assertThat(shard.verdict(CELLS, 10).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.BLIND);
  }

  @Test
  void anAgentThatIsNotHeardStillBlocksACellWithRoom() {
    ScriptedShard shard = new ScriptedShard(mission(900));
    shard.record(0, Event.blind(at(2), lat(0), lon(0), at(6)));
    shard.run(10, 10, 1);

    assertThat(shard.verdict(CELLS, 0).evidence()).isEqualTo(Evidence.INCOMPLETE);
  }

  @Test
  void withNoToleranceNothingIsWeighed() {
    ScriptedShard shard = restarting(mission(900).withTolerance(Tolerance.NONE), 900);

    assertThat(shard.verdict(CELLS, 10).evidence()).isEqualTo(Evidence.LOST);
  }
}
