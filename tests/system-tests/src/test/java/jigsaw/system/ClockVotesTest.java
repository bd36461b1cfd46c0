package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import jigsaw.control.placement.NodeChanges;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With four nodes, two slow clocks would set the time. One machine must not count as two. */
@BeforeAndAfterFinalize
class ClockVotesTest {
  private static final long HOUR_MS = 3_600_000;
  private static final int SPARE = 3;

  private final SimulatedOperations cluster = new SimulatedOperations(1);

  @Test
  void twoNodesOnOneHostHaveOneClock() {
    add(new Placement.Node("n3", "", SimulatedOperations.at(0).host(), 4, 5, 6));

    cluster.world.machine(0).stepClock(-HOUR_MS);
    cluster.world.machine(SPARE).stepClock(-HOUR_MS);

    assertRightOn(0, 1, 2, SPARE);
  }

  @Test
  void aDeadNodesClockCountsOnlyWhileTooFewOthersAreHeard() {
    add(SimulatedOperations.at(SPARE));
    cluster.world.machine(1).stepClock(-HOUR_MS);
    cluster.world.runFor(2000);
    cluster.world.machine(1).crash();
    cluster.world.runFor(5000);

    cluster.world.machine(0).stepClock(-HOUR_MS);
    assertRightOn(0, 2, SPARE);

    cluster.world.machine(SPARE).crash();
    cluster.world.runFor(5000);
    assertRightOn(0, 2);
  }

  @Test
  void hostsThatAreAddedAndDoNotRunLeaveTheTimeToTheFirstOne() {
    SimulatedOperations local =
        new SimulatedOperations(
            1,
            cluster.mission,
            node ->
                new Placement.Node(
                    "n" + node, "", "one", 10 * node + 1, 10 * node + 2, 10 * node + 3));
    // A restart right after the first start counts as one of all nodes, which waits for agents.
    local.world.runFor(5000);
    local.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    local.order(0, NodeChanges.add(SimulatedOperations.at(4)));
    local.world.machine(1).restart();
    local.world.runFor(3000);

    assertThat(local.nodes.values()).allSatisfy(node -> assertThat(node.awaited()).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"0, -60000", "0, 60000", "1, -60000", "1, 60000"})
  void aNodeThatRestartedBesideADeadOneFollowsNoStep(int stepped, long stepMs) {
    restartBesideADeadNode();
    cluster.world.machine(stepped).stepClock(stepMs);
    assertRightOn(0, 1);
  }

  @Test
  void norOneOfItsOwnClockOnceItIsAlone() {
    restartBesideADeadNode();
    cluster.world.machine(0).crash();
    cluster.world.runFor(1000);
    cluster.world.machine(1).stepClock(-3000);
    assertRightOn(1);
  }

  @ParameterizedTest
  @CsvSource({"1000", "-1000"})
  void aPartnerWithAWrongClockStillConfirmsARightOne(long stepMs) {
    cluster.world.machine(0).stepClock(stepMs);
    cluster.world.runFor(2000);
    restartBesideADeadNode();
    assertRightOn(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"1000", "-1000", "3600000", "-3600000"})
  void aNodeWhoseOwnClockIsWrongTakesThePartnersAgreedTime(long stepMs) {
    cluster.world.machine(1).stepClock(stepMs);
    restartBesideADeadNode();
    assertRightOn(0, 1);

    cluster.world.runFor(15_000);
    cluster.world.machine(0).restart();
    cluster.world.runFor(60_000);
    assertThat(cluster.world.machine(0).host().clock().isAgreed()).isTrue();
    assertRightOn(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"60", "90"})
  void itTakesThatTimeOverASlowLinkToo(long oneWayMs) {
    restartWithAWrongClockBehindALinkOf(oneWayMs);

    assertRightOn(0, 1);
  }

  @Test
  void aTimeThatWasTakenFromSlowAnswersIsPutRightByQuickOnes() {
    restartWithAWrongClockBehindALinkOf(300);
    assertThat(cluster.world.machine(1).host().clock().nowMs() - cluster.world.wallMs())
        .isBetween(-310L, 0L);

    delayLink(0);
    assertRightOn(0, 1);
  }

  private void restartWithAWrongClockBehindALinkOf(long oneWayMs) {
    cluster.world.runFor(1000);
    cluster.world.machine(2).crash();
    cluster.world.runFor(15_000);
    delayLink(oneWayMs);
    cluster.world.machine(1).stepClock(5000);
    cluster.world.machine(1).restart();
    cluster.world.runFor(5000);
    assertThat(cluster.world.machine(1).host().clock().isAgreed()).isTrue();
  }

  private void delayLink(long oneWayMs) {
    cluster.world.network().delay(0, 1, oneWayMs);
    cluster.world.network().delay(1, 0, oneWayMs);
  }

  private void restartBesideADeadNode() {
    cluster.world.runFor(1000);
    cluster.world.machine(2).crash();
    cluster.world.runFor(15_000);
    cluster.world.machine(1).restart();
    cluster.world.runFor(3000);
    assertThat(cluster.world.machine(1).host().clock().isAgreed()).isTrue();
  }

  private void add(Placement.Node node) {
    cluster.order(0, NodeChanges.add(node));
    cluster.boot(SPARE);
    cluster.world.runFor(3000);
  }

  private void assertRightOn(int... nodes) {
    cluster.world.runFor(2000);
    for (int node : nodes) {
      assertThat(cluster.world.machine(node).host().clock().nowMs())
          .as("node %d", node)
          .isCloseTo(cluster.world.wallMs(), within(100L));
    }
  }
}
