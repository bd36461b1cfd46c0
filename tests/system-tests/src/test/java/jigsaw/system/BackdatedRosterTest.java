package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.feed.Selection;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.shard.answer.Rollup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One agent of each post is silent, so no place is decided and a change may be dated back. */
class BackdatedRosterTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 60_000, Mission.NO_END);
  private final Mission mission = cluster.mission;
  private final AgentSpec sealed = mission.agents().getFirst();

  @Test
  void aClearSquadThatGainsAnAgentStaysClearAndIsMarked() {
    sealTheFirstSquad();

    List<AgentSpec> added = List.of(like(sealed, sealed.squad(), 100), like(sealed, "new", 101));
    cluster.order(
        MissionChanges.apply(
            mission.withAgents(Stream.concat(mission.agents().stream(), added.stream()).toList()),
            mission.startsMs()));
    cluster.world.runFor(3000);

    assertThat(firstWindowOf(sealed.squad()))
        .returns(Answer.CLEAR, Rollup::answer)
        .returns(Evidence.LOST, Rollup::evidence);
    assertThat(firstWindowOf("new").answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aClearAgentThatIsEnrolledAgainStaysClearAndIsMarked() {
    sealTheFirstSquad();
    AgentSpec silent = mission.agents().get(1);

    for (AgentSpec agent : List.of(sealed, silent)) {
      String key = Posts.key(100 + mission.agents().indexOf(agent)).publicBase64();
      cluster.order(MissionChanges.enrolAgain(agent.name(), key, null, mission.startsMs()));
      cluster.world.runFor(3000);
    }

    assertThat(firstWindowOf(Rollup.Level.AGENT, sealed.name()))
        .returns(Answer.CLEAR, Rollup::answer)
        .returns(Evidence.LOST, Rollup::evidence);
    assertThat(firstWindowOf(Rollup.Level.AGENT, silent.name()).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClearSquadWhoseAgentsAreAllReplacedStaysClearAndIsMarked(boolean theyMove) {
    sealTheFirstSquad();
    List<AgentSpec> roster = new ArrayList<>(List.of(like(sealed, sealed.squad(), 100)));
    for (AgentSpec agent : mission.agents()) {
      if (!agent.squad().equals(sealed.squad())) {
        roster.add(agent);
      } else if (theyMove) {
        roster.add(agent.withGroups("elsewhere", agent.region()));
      }
    }

    cluster.order(MissionChanges.apply(mission.withAgents(roster), mission.startsMs()));
    cluster.world.runFor(3000);

    assertThat(firstWindowOf(sealed.squad()))
        .returns(Answer.CLEAR, Rollup::answer)
        .returns(Evidence.LOST, Rollup::evidence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClearSquadThatLosesAllItsAgentsStaysClear(boolean theyMove) {
    sealTheFirstSquad();
    List<AgentSpec> roster = new ArrayList<>();
    for (AgentSpec agent : mission.agents()) {
      if (!agent.squad().equals(sealed.squad())) {
        roster.add(agent);
      } else if (theyMove) {
        roster.add(agent.withGroups("elsewhere", agent.region()));
      }
    }

    cluster.order(MissionChanges.apply(mission.withAgents(roster), mission.startsMs()));
    cluster.world.runFor(3000);

    assertThat(
            List.of(
                firstWindowOf(sealed.squad()), firstWindowOf(Rollup.Level.AGENT, sealed.name())))
        .extracting(Rollup::answer, Rollup::evidence)
        .containsOnly(tuple(Answer.CLEAR, Evidence.COMPLETE));
  }

  @Test
  void oneThatRestsOnAStolenKeyStaysMarkedWhenItsAgentIsLost() {
    sealTheFirstSquad();
    cluster.order(
        KeyChanges.revoke(sealed.name(), Posts.key(100).publicBase64(), mission.startsMs()));
    cluster.order(MissionChanges.end(sealed.name(), mission.startsMs(), true));
    cluster.world.runFor(3000);

    Rollup own = firstWindowOf(Rollup.Level.AGENT, sealed.name());
    assertThat(own).returns(Answer.CLEAR, Rollup::answer).returns(Evidence.LOST, Rollup::evidence);
    assertThat(own.missing()).extracting(Missing::cause).containsExactly(Missing.Cause.REVOKED_KEY);
    assertThat(firstWindowOf(sealed.squad()))
        .returns(Evidence.COMPLETE, Rollup::evidence)
        .returns(List.of(), Rollup::missing);
  }

  private void sealTheFirstSquad() {
    cluster.agents.stream()
        .filter(agent -> mission.agents().get(agent.index).squad().equals(sealed.squad()))
        .forEach(agent -> agent.mark(cluster.lastEndedWindow()));
    cluster.world.runFor(3000);
    assertThat(firstWindowOf(sealed.squad()).answer()).isEqualTo(Answer.CLEAR);
  }

  private static AgentSpec like(AgentSpec other, String squad, int key) {
    return new AgentSpec(
        "added-" + key,
        squad,
        other.region(),
        other.start(),
        other.maxSpeedMps(),
        other.kinds(),
        other.sensorRangeM(),
        other.maxEmit(),
        other.area(),
        Posts.key(key).publicBase64());
  }

  private Rollup firstWindowOf(String squad) {
    return firstWindowOf(Rollup.Level.SQUAD, squad);
  }

  private Rollup firstWindowOf(Rollup.Level level, String name) {
    Selection first =
        new Selection(
            Selection.ALL.rule(), "", mission.startsMs(), mission.endOf(mission.firstWindow()));
    return cluster.await(cluster.queries(0).rollups(level, first)).stream()
        .filter(rollup -> rollup.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
