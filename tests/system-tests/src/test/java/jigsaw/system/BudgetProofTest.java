package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.report.FromShard;
import org.junit.jupiter.api.Test;

class BudgetProofTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 20_000, Mission.NO_END);

  @Test
  void theLastEmissionOfAnAnticipatedBreachNeedsNoRequest() {
    List<ScriptedAgent> crew = cluster.crew(0);
    cluster.world.runFor(Posts.WINDOW_MS - cluster.world.wallMs() % Posts.WINDOW_MS + 1500);
    crew.subList(0, 3).forEach(this::emit);
    cluster.world.runFor(2000);
    cluster
        .world
        .network()
        .dropIf(
            (_, _, topic, message) ->
                topic.equals(FromShard.topic(0))
                    && FromShard.read(message) instanceof FromShard.Ask);
    emit(crew.getLast());
    cluster.world.runFor(300);

    Verdict verdict = cluster.verdict(Posts.BUDGET, 0, cluster.lastEndedWindow() + 1);
    assertThat(verdict.answer()).isEqualTo(Answer.VIOLATION);
    assertThat(verdict.events()).extracting(EventRange::agent).containsExactly(0, 1, 2, 3);
  }

  private void emit(ScriptedAgent agent) {
    agent.connect(0).send(agent.emitAt(0, cluster.world.wallMs(), 25));
  }
}
