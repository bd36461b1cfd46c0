package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Selection;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.Plans;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.VerdictScan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change that waits outside the mission until its time, on whole nodes with real agents. */
@BeforeAndAfterFinalize
class PlannedChangeTest {
  private final Mission whole = Posts.mission(1, World.START_MS, Mission.NO_END);
  private final Mission first = whole.withRules(whole.rules().subList(0, 2));
  private final SimulatedOperations cluster = new SimulatedOperations(1, first);
  private final long fromMs = World.START_MS + 6 * Posts.WINDOW_MS;

  @Test
  void itIsInForceFromItsTimeWithNoFurtherOrder() {
    plan(whole);
    assertThat(known().mission().rules()).hasSize(2);

    runUntil(fromMs + 15_000);

    assertThat(known().plans()).isEmpty();
    assertThat(answerAt(Posts.CROWDING, fromMs)).isEqualTo(Answer.CLEAR);
    assertThat(known().audit())
        .extracting(entry -> entry.order().who())
        .containsExactly("a test", "the cluster");
  }

  @Test
  void noWindowFromItsTimeIsDecidedWhileTheControlGroupCannotTakeItIn() {
    plan(whole);
    cluster.world.runFor(1000);
    cluster.world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-control"));

    runUntil(fromMs + 25_000);
    assertThat(answerAt(Posts.JIGSAW, fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(Posts.JIGSAW, fromMs)).isEqualTo(Answer.UNKNOWN);

    cluster.world.network().dropIf((_, _, _, _) -> false);
    cluster.world.runFor(15_000);
    assertThat(answerAt(Posts.JIGSAW, fromMs)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(Posts.CROWDING, fromMs)).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @CsvSource({"false, UNKNOWN", "true, CLEAR"})
  void itsNewAgentIsAwaitedOnlyFromItsTimeAndNotIfItIsCancelled(boolean cancel, Answer then) {
    AgentSpec added =
        new AgentSpec(
            "new",
            "squad-0",
            "region",
            null,
            1,
            Posts.KINDS,
            0,
            5,
            AgentSpec.NO_AREA,
            Posts.key(9).publicBase64());
    plan(first.withAgents(Stream.concat(first.agents().stream(), Stream.of(added)).toList()));
    assertThat(known().mission().agents()).contains(added);
    if (cancel) {
      cluster.order(0, Plans.cancel(known().plans().getFirst().id()));
    }

    runUntil(fromMs + 15_000);

    assertThat(answerAt(Posts.JIGSAW, fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(Posts.JIGSAW, fromMs)).isEqualTo(then);
  }

  private void plan(Mission files) {
    cluster.order(0, new MissionApplication(_ -> files, new FilesBasis.Version(1), false, fromMs));
  }

  private void runUntil(long wallMs) {
    cluster.world.runFor(wallMs - cluster.world.wallMs());
  }

  private Answer answerAt(int rule, long timeMs) {
    Selection selection = new Selection(rule, Posts.place(0), timeMs, timeMs + 1);
    VerdictScan scan = cluster.node(0).missionTier().queries().verdicts(selection);
    return cluster.await(scan.next()).verdicts().getFirst().answer();
  }

  private Configuration known() {
    return cluster.node(0).control().current();
  }
}
