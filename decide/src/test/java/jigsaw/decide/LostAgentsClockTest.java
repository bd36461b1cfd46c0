package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What seed 1000000010 of the simulation with changes found. */
class LostAgentsClockTest {
  /** Its last collect counts in that window only if its clock was a second behind. */
  @ParameterizedTest
  @CsvSource({"100, CLEAR", "1500, UNKNOWN"})
  void aLostAgentStaysInDoubtForAsLongAsItsClockMayBeOff(int clockMs, Answer expected) {
    Mission field = Field.mission(agent("a", 0)).endingAt(Mission.NO_END);
    RuleSpec sites =
        new RuleSpec(
            "r",
            "collection",
            RuleSpec.Scope.REACH,
            field.rules().get(SITES).places(),
            8000,
            List.of("a", "b"));
    ScriptedShard shard =
        new ScriptedShard(
            field.withRules(List.of(sites)).withTolerance(new Tolerance(clockMs, 5, 3000)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), true));

    shard.decide(55);

    assertThat(shard.verdict(0, 30).answer()).isEqualTo(expected);
    assertThat(shard.verdict(0, 40).isAllClear()).isTrue();
  }
}
