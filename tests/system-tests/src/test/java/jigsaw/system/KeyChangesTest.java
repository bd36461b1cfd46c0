package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import jigsaw.control.orders.KeyChanges;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.proof.DependentClears;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.agent.ToAgent;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@BeforeAndAfterFinalize
class KeyChangesTest {
  private static final SigningKey NEW_KEY = Posts.key(100);

  @Test
  void markersSignedBeforeARotationCountAfterItAndLaterOnesDoNot() {
    SimulatedCluster cluster = new SimulatedCluster(1, 60_000, Mission.NO_END);
    ScriptedAgent agent = cluster.agents.getFirst();
    long before = cluster.lastEndedWindow();
    cluster.order(KeyChanges.rotate(Map.of(agent.name, NEW_KEY.publicBase64()), 5000));
    cluster.world.runFor(3000);
    assertThat(agent.isLinked()).as("during the grace").isTrue();
    cluster.await(() -> !agent.isLinked());
    cluster.world.runFor(25_000);

    agent.connect(1, NEW_KEY, cluster.mission.name());
    long after = cluster.lastEndedWindow();
    agent.mark(before);
    agent.mark(after);
    cluster.world.runFor(2000);
    assertThat(agent.ackedWindows()).isEqualTo(RangeSet.of(before, before));
    assertThat(agent.complaints()).contains(ToAgent.Reject.Cause.BAD_SIGNATURE);

    agent.send(NEW_KEY.sign(cluster.mission.name(), agent.name, agent.account(after)));
    cluster.await(() -> agent.ackedWindows().contains(after));
  }

  @Test
  void aRevokedKeyIsShutOutAndTheAgentCarriesOnWithItsNewOne() {
    SimulatedOperations cluster = new SimulatedOperations(2);
    cluster.world.runFor(3000);
    long nowMs = cluster.world.wallMs();
    assertThatThrownBy(
            () -> cluster.order(0, KeyChanges.revoke("a0", Posts.key(1).publicBase64(), nowMs)))
        .hasMessageContaining("has been used");
    cluster.order(0, KeyChanges.revoke("a0", NEW_KEY.publicBase64(), nowMs));
    cluster.world.runFor(500);
    long acknowledged = cluster.acknowledgedOf(0).size();
    cluster.world.machine(1).crash();
    cluster.world.machine(1).restart();
    assertThat(cluster.statusAfterWindow(0).blockers())
        .extracting(MissionStatus.Blocker::agent)
        .containsExactly(0);
    assertThat(cluster.acknowledgedOf(0).size()).isEqualTo(acknowledged);

    cluster.restartAgentsWith(agent -> agent == 0 ? NEW_KEY : Posts.key(agent));
    assertThat(cluster.statusAfterWindow(0).blockers()).isEmpty();
  }

  @Test
  void aClearRestsOnTheAgentsThatCouldHaveBeenThere() {
    Mission mission = Posts.mission(2, 0, Mission.NO_END);
    Verdict run = Verdict.clear(new Verdict.Subject(Posts.CROWDING, 0, 0, 60_000), false);
    assertThat(new DependentClears(mission, 0, 25_000).of(run))
        .contains(run.over(20_000, 60_000, List.of()));
    assertThat(new DependentClears(mission, 0, 60_000).of(run)).isEmpty();
    assertThat(new DependentClears(mission, Posts.CREW, 25_000).of(run)).isEmpty();
  }

  @Test
  void aClearDoesNotRestOnAFarAgentThatHasLeft() {
    Mission before = Posts.mission(2, 0, Mission.NO_END);
    String far = before.agents().get(Posts.CREW).name();
    Mission mission = Amendment.end(before, far, 50_000, false).mission();
    Verdict run = Verdict.clear(new Verdict.Subject(Posts.CROWDING, 0, 0, 60_000), false);

    assertThat(new DependentClears(mission, Posts.CREW, 25_000).of(run)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itRestsOnANearOneOnlyUntilThatHasLeft(boolean lost) {
    Mission mission =
        Amendment.end(Posts.mission(2, 0, Mission.NO_END), "a0", 50_000, lost).mission();
    Verdict run = Verdict.clear(new Verdict.Subject(Posts.CROWDING, 0, 0, 90_000), false);

    assertThat(new DependentClears(mission, 0, 25_000).of(run))
        .contains(run.over(20_000, 50_000, List.of()));
    assertThat(new DependentClears(mission, 0, 55_000).of(run)).isEmpty();
  }

  @Test
  void andOnALogThatWasReplacedAfterTheTheft() {
    Mission mission =
        Amendment.enrolAgain(
                Posts.mission(2, 0, Mission.NO_END), "a0", NEW_KEY.publicBase64(), null, 50_000)
            .mission();
    Verdict run = Verdict.clear(new Verdict.Subject(Posts.CROWDING, 0, 0, 90_000), false);

    assertThat(new DependentClears(mission, 0, 25_000).of(run))
        .contains(run.over(20_000, 50_000, List.of()));
  }
}
