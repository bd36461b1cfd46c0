package jigsaw.decide;

import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent whose unsealed fixes leave the reach of its last seal blocks every place. */
class StrayingTest {
  private final ScriptedShard shard = new ScriptedShard(Field.agent("a", 1000));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJumpWithinReachOutOfBoundsAgentsOnceASealMovesTheAnchorUp(boolean restart) {
    shard.record(0, fix(9, 1000));
    shard.record(0, fix(10, 950));
    if (restart) {
      shard.restart();
    }

    assertThat(secondWindowOnceTheFirstIsSealed()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aFixBeyondAGapOutOfBoundsAgentsOnceASealMovesTheAnchorUp() {
    shard.recordOnly(0, fix(9, 1000));
    shard.recordOnly(0, fix(10, 1000));
    shard.record(0, fix(11, 950));
    shard.deliver(0, 1);

    assertThat(secondWindowOnceTheFirstIsSealed()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andSoDoesOneInTheMiddleOfWhatCameBeyondTheGap(boolean jumps) {
    shard.recordOnly(0, fix(9, 1000));
    shard.recordOnly(0, fix(10, 1000));
    shard.record(0, fix(10, 1000));
    shard.record(0, fix(11, jumps ? 950 : 995));
    shard.record(0, fix(19, 1000));
    shard.deliver(0, 1);

    assertThat(secondWindowOnceTheFirstIsSealed()).isEqualTo(jumps ? Answer.UNKNOWN : Answer.CLEAR);
  }

  @Test
  void aLawfulStepAfterAJumpWithinReachCanLeaveIt() {
    shard.record(0, fix(9, 1000));
    shard.seal(10, 0);
    shard.record(0, fix(12, 1000));
    shard.record(0, fix(13, 956));
    shard.record(0, fix(14, 943));
    shard.decide(23);

    assertThat(shard.verdict(CELLS, 10).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"true, 960, CLEAR", "true, 90, UNKNOWN", "false, 960, CLEAR", "false, 90, UNKNOWN"})
  void anAgentThatIsSealedOutsideItsBoundsIsNotHeldByThem(
      boolean fenced, double eastM, Answer answer) {
    AgentSpec free = Field.agent("a", 1000);
    AgentSpec bounded =
        fenced
            ? new AgentSpec(
                "a", free.squad(), free.region(), free.start(), 10, free.kinds(), 50, 1000, 0, "")
            : free.withRangeLimit(new RangeLimit(Field.lat(0), Field.lon(1000), 50));
    Mission field = Field.mission(free);
    PlaceSpec yard = new PlaceSpec("yard", Field.square(950, -50, 100), 0);
    ScriptedShard flown =
        new ScriptedShard(
            new Mission(
                "m",
                1,
                field.startsMs(),
                Mission.NO_END,
                field.windowMs(),
                field.positionErrorM(),
                List.of(bounded),
                List.of(yard),
                field.rules()));
    flown.record(0, fix(99, eastM));
    flown.run(100, 100, 0);
    flown.decide(303);

    assertThat(flown.verdict(CELLS, 290).answer()).isEqualTo(answer);
  }

  @Test
  void aJumpThatStaysWithinReachBlocksNothingBeyondIt() {
    shard.record(0, fix(9, 1000));
    shard.record(0, fix(15, 1000));
    shard.record(0, fix(16, 950));

    assertThat(secondWindowOnceTheFirstIsSealed()).isEqualTo(Answer.CLEAR);
  }

  private Answer secondWindowOnceTheFirstIsSealed() {
    shard.sealLate(10, 0);
    shard.decide(23);
    return shard.verdict(CELLS, 10).answer();
  }

  private static Event fix(long seconds, double eastM) {
    return Event.position(at(seconds), Field.lat(0), Field.lon(eastM));
  }
}
