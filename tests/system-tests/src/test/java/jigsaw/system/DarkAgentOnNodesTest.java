package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On whole nodes: a spool comes for windows whose state the shard has moved to its ledger. */
class DarkAgentOnNodesTest {
  enum Fault {
    NONE,
    RESTART,
    EMPTY_DISK,
    DAMAGED_LEDGER
  }

  private final SimulatedCluster cluster = new SimulatedCluster(1, 3_600_000, Mission.NO_END);

  @ParameterizedTest
  @EnumSource
  void itsPiecesMeetTheArchivedOnes(Fault fault) {
    ScriptedAgent dark = cluster.crew(0).getLast();
    List<ScriptedAgent> heard = cluster.agents.stream().filter(agent -> agent != dark).toList();
    long thenMs = cluster.mission.startsMs() + 15_000;
    long then = cluster.mission.windowOf(thenMs);
    for (ScriptedAgent agent : cluster.crew(0).subList(0, 3)) {
      for (long atMs = thenMs; atMs < thenMs + 3_000_000; atMs += 100_000) {
        recordPieces(agent, atMs);
      }
      agent.replay();
    }
    heard.forEach(agent -> agent.mark(cluster.lastEndedWindow()));
    cluster.world.runFor(Posts.WINDOW_MS + 3000);
    inflict(fault);

    recordPieces(dark, thenMs);
    dark.connect(0).replay();
    dark.mark(cluster.lastEndedWindow());
    cluster.world.runFor(5000);

    for (int rule : List.of(Posts.JIGSAW, Posts.BUDGET, Posts.CROWDING)) {
      Verdict broken = cluster.verdict(rule, 0, then);
      assertThat(broken.answer()).isEqualTo(Answer.VIOLATION);
      assertThat(broken.evidence()).isEqualTo(Evidence.COMPLETE);
      assertThat(broken.events()).extracting(EventRange::agent).containsOnly(0, 1, 2, 3);
      assertThat(cluster.verdict(rule, 0, then + 10).isAllClear()).isTrue();
    }
  }

  private void inflict(Fault fault) {
    List<Machine> nodes = cluster.world.machines().subList(0, 3);
    switch (fault) {
      case NONE -> {}
      case RESTART -> nodes.forEach(Machine::restart);
      case EMPTY_DISK -> {
        nodes.getLast().crash();
        nodes.getLast().disk().wipe();
        nodes.getLast().restart();
      }
      case DAMAGED_LEDGER -> {
        Machine leader = nodes.get(cluster.shardLeader());
        for (int offset = 0; offset < 2000; offset += 16) {
          leader.disk().flipBit("ledger-0", "verdicts.ledger", offset);
        }
      }
    }
    cluster.awaitServing();
  }

  private static void recordPieces(ScriptedAgent agent, long timeMs) {
    agent.collectAt(0, timeMs);
    agent.emitAt(0, timeMs + 1, 25);
    agent.record(Event.position(timeMs + 2, Posts.outsideLatE7(0), Posts.LON_E7));
  }
}
