package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No further window of such a place falls due, and the feed must still say whom it waits for. */
class EndedPlaceTest {
  private final Mission ending = Field.mission(agent("a", 0), agent("z", 0));

  @Test
  void aRemovedPlaceNamesOnlyThoseWhoHaveNotReturned() {
    Mission mission = ending.endingAt(Mission.NO_END);
    ScriptedShard shard = new ScriptedShard(mission);
    shard.run(10, 20);
    shard.follow(
        Amendment.apply(mission, mission.withRules(mission.rules().subList(0, CELLS)), at(30)));
    shard.run(30, 50);
    assertThat(blockers(shard, 20)).containsExactly(0, 1);

    shard.run(60, 60, 1);
    assertThat(blockers(shard, 20)).containsExactly(0);

    long records = recordsOfCells(shard);
    shard.restart();
    shard.run(70, 100, 1);
    assertThat(recordsOfCells(shard)).isEqualTo(records);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soDoesOneOfAMissionThatIsOver(int returning) {
    ScriptedShard shard = new ScriptedShard(ending);
    shard.run(10, 100);

    shard.seal(40, returning);
    shard.decide(110);
    shard.restart();
    decideWhatFallsDue(shard);

    assertThat(blockers(shard, 30)).containsExactly(1 - returning);
  }

  @Test
  void anAgentThatIsAddedForThePastAfterTheEndIsNamed() {
    ScriptedShard shard = new ScriptedShard(ending);
    shard.run(10, 100);
    List<AgentSpec> roster =
        Stream.concat(ending.agents().stream(), Stream.of(agent("new", 0).withKey("key"))).toList();

    shard.followByFoldingAnew(Amendment.apply(ending, ending.withAgents(roster), at(30)));
    shard.decide(110);
    decideWhatFallsDue(shard);

    assertThat(blockers(shard, 30)).containsExactly(0, 1, 2);
  }

  private static void decideWhatFallsDue(ScriptedShard shard) {
    assertThat(shard.decider().nextDueMs()).isLessThanOrEqualTo(at(112));
    shard.decide(112);
    assertThat(shard.decider().nextDueMs()).isEqualTo(Long.MAX_VALUE);
  }

  private static List<Integer> blockers(ScriptedShard shard, long seconds) {
    return shard.verdict(CELLS, seconds).missing().stream().map(Missing::agent).toList();
  }

  private static long recordsOfCells(ScriptedShard shard) {
    return shard.feed().stream().filter(record -> record.rule() == CELLS).count();
  }
}
