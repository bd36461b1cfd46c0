package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's clock is wrong. Each node takes its turn, so one run has a wrong leader. */
class WrongClockTest {
  private static final long HOUR_MS = 3_600_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, HOUR_MS, Mission.NO_END);
  private final World world = cluster.world;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatIsBehindTakesEvidenceAtOnce(int node) {
    world.machine(node).stepClock(-HOUR_MS);
    world.runFor(1000);
    long nowMs = world.wallMs();
    for (ScriptedAgent agent : cluster.crew(0)) {
      agent.connect(node).send(agent.collectAt(0, nowMs));
    }
    world.runFor(100);

    assertThat(cluster.crew(0)).allMatch(agent -> agent.complaints().isEmpty());
    assertThat(cluster.verdict(Posts.JIGSAW, 0, cluster.mission.windowOf(nowMs)).answer())
        .isEqualTo(Answer.VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatIsAheadBringsNoClearEarly(int node) {
    world.machine(node).stepClock(3000);
    long window = cluster.mission.windowOf(world.wallMs()) + 1;
    long endMs = cluster.mission.endOf(window);
    world.runFor(endMs - 95 - world.wallMs());
    cluster.agents.forEach(agent -> agent.connect(node).mark(window));

    Answer answer;
    do {
      answer = cluster.verdict(Posts.CROWDING, 0, window).answer();
    } while (answer != Answer.CLEAR && world.wallMs() < endMs + 2000);
    assertThat(answer).isEqualTo(Answer.CLEAR);
    assertThat(world.wallMs()).isGreaterThanOrEqualTo(endMs);
  }
}
