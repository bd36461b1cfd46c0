package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.feed.Selection;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On whole nodes: the last piece is written an hour behind its agent's own marker. */
class LatePieceTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3_600_000, Mission.NO_END);

  @ParameterizedTest
  @ValueSource(ints = {Posts.JIGSAW, Posts.BUDGET, Posts.CROWDING})
  void contradictsTheClearWithinPromiseFour(int rule) {
    List<ScriptedAgent> crew = cluster.crew(0);
    long thenMs = cluster.mission.startsMs() + 15_000;
    long then = cluster.mission.windowOf(thenMs);
    crew.subList(0, 3).forEach(agent -> sendPiece(agent, rule, thenMs));
    for (int window = 0; window < 2; window++) {
      cluster.agents.forEach(agent -> agent.mark(cluster.lastEndedWindow()));
      cluster.world.runFor(Posts.WINDOW_MS + 3000);
    }
    assertThat(cluster.verdict(rule, 0, then).answer()).isEqualTo(Answer.CLEAR);

    sendPiece(crew.getLast(), rule, thenMs);
    cluster.world.runFor(5000);

    assertThat(cluster.verdict(rule, 0, then).contradicted()).isTrue();
    assertThat(cluster.verdicts(Selection.ALL))
        .filteredOn(
            verdict -> verdict.contradicts().stream().anyMatch(clear -> clear.rule() == rule))
        .singleElement()
        .satisfies(
            blame -> {
              assertThat(blame.place()).isEqualTo(crew.getLast().index);
              assertThat(blame.events()).extracting(EventRange::agent).containsOnly(0, 1, 2, 3);
            });
  }

  private static void sendPiece(ScriptedAgent agent, int rule, long timeMs) {
    Event piece =
        switch (rule) {
          case Posts.JIGSAW -> agent.collectAt(0, timeMs);
          case Posts.BUDGET -> agent.emitAt(0, timeMs, 25);
          default -> agent.positionAt(0, timeMs);
        };
    agent
        .connect(0)
        .send(piece, agent.record(Event.position(timeMs + 1, Posts.outsideLatE7(0), Posts.LON_E7)));
  }
}
