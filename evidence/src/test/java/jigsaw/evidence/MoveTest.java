package jigsaw.evidence;

import static jigsaw.evidence.TestCluster.SPARE;
import static jigsaw.evidence.TestCluster.positions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.host.sim.World;
import jigsaw.wire.Membership;
import org.junit.jupiter.api.Test;

/** The replicas' part in a move from node 0 to the spare. The tests take the steps by hand. */
class MoveTest {
  private final TestCluster cluster = new TestCluster(3);
  private final World world = cluster.world;

  @Test
  void aMoveWaitsForASurvivorWhoseDiskIsFull() {
    cluster.node(2).disk().leaveFree(100 << 20);
    world.runFor(3000);
    EventBatch log = positions(0, 1, 20_000);
    cluster.store(0, log);
    cluster.step(squad -> squad.begin(0, SPARE));
    world.runFor(5000);
    assertThat(cluster.isCaughtUp(2)).isFalse();

    wipe(1);
    cluster.node(2).disk().mend();
    cluster.finishMove();
    expectOnNewMembers(log);
  }

  @Test
  void aSurvivorThatMissesAnEpochDoesNotWaitForTheDeadLeaver() {
    EventBatch log = positions(0, 1, 1000);
    cluster.store(0, log);
    world.runFor(2000);
    cluster.node(0).crash();
    cluster.step(squad -> squad.begin(0, SPARE), List.of(1, 2, SPARE));
    cluster.awaitCaughtUp();

    cluster.step(Membership::advance, List.of(1, SPARE));
    cluster.step(Membership::retreat);

    cluster.finishMove();
    expectOnNewMembers(log);
  }

  @Test
  void theOldNodeStaysUntilBothSurvivorsHaveWhatItAcknowledgedLast() {
    cluster.step(squad -> squad.begin(0, SPARE));
    cluster.awaitCaughtUp();
    cut((from, to) -> to >= 2);
    EventBatch log = positions(0, 1, 1000);
    cluster.store(0, log);
    cluster.step(Membership::advance);
    world.runFor(3000);
    assertThat(cluster.isCaughtUp()).isFalse();

    wipe(1);
    cut((from, to) -> from == 0);
    world.runFor(3000);
    assertThat(cluster.isCaughtUp()).as("with only the old node holding the events").isFalse();

    cut((from, to) -> false);
    cluster.step(Membership::retreat);
    cluster.finishMove();
    wipe(2);
    expectOnNewMembers(log);
  }

  @Test
  void aSecondAccountIsNotAcknowledgedAcrossAMove() {
    cluster.step(squad -> squad.begin(0, SPARE));
    cluster.awaitCaughtUp();
    TestLink link = cluster.connect(0, 2);
    cut((from, to) -> (from >= 2) != (to >= 2));
    EventBatch first = cluster.emission(0, 1, 10);
    EventBatch second = cluster.emission(0, 1, 20);
    cluster.store(0, first);
    cluster.step(Membership::advance);
    link.sendUrgent(second);
    world.runFor(2000);
    assertThat(cluster.isCaughtUp()).isFalse();

    cut((from, to) -> false);
    cluster.finishMove();
    assertThat(link.hasAck(second)).isFalse();
    expectOnNewMembers(first);
    assertThat(cluster.problems(2, 0)).contains(AgentProblem.Cause.CONFLICT);
  }

  @Test
  void anOldNodeThatMissedTheFenceAcknowledgesNothing() {
    cluster.step(squad -> squad.begin(0, SPARE));
    cluster.awaitCaughtUp();
    TestLink link = cluster.connect(0, 0);
    cluster.step(Membership::advance, List.of(1, 2, SPARE));
    EventBatch batch = cluster.emission(0, 1, 10);
    link.sendUrgent(batch);
    world.runFor(3000);
    assertThat(link.hasAck(batch)).isFalse();
  }

  @Test
  void aLearnersCopyIsNoSecondCopy() {
    cluster.step(squad -> squad.begin(0, SPARE));
    cluster.awaitCaughtUp();
    TestLink link = cluster.connect(0, 2);
    cut((from, to) -> (from >= 2) != (to >= 2));
    EventBatch batch = cluster.emission(0, 1, 10);
    link.sendUrgent(batch);
    world.runFor(3000);
    assertThat(link.hasAck(batch)).isFalse();
  }

  @Test
  void aNodeThatMissedItsRemovalFillsBeforeItIsBack() {
    cluster.store(0, positions(0, 1, 10));
    world.runFor(1000);
    cut((from, to) -> from == 0 || to == 0);
    List<Integer> others = List.of(1, 2, SPARE);
    cluster.step(squad -> squad.begin(0, SPARE), others);
    for (int left = 2; left > 0; left--) {
      cluster.awaitCaughtUp();
      cluster.step(Membership::advance, others);
    }
    cluster.store(1, positions(0, 11, 5000));

    cluster.step(squad -> squad.begin(SPARE, 0));
    world.runFor(2000);
    assertThat(cluster.isCaughtUp(0)).isFalse();
    assertThat(cluster.status(0).squads()).noneMatch(SquadStatus::reconciled);

    cut((from, to) -> false);
    cluster.awaitCaughtUp();
    assertThat(cluster.counter(0, Counters.Name.EVENTS_DURABLE)).isEqualTo(5000);
  }

  @Test
  void aSurvivorThatRestartedNeedsTheOldNodeUnlessThatIsGivenUp() {
    EventBatch log = positions(0, 1, 1000);
    cluster.store(1, log);
    world.runFor(500);
    cut((from, to) -> from == 0 || to == 0);
    cluster.node(1).restart();
    cluster.step(squad -> squad.begin(0, SPARE));
    world.runFor(15_000);
    assertThat(cluster.isCaughtUp()).isFalse();

    cluster.step(Membership::giveUpLeaver);
    cluster.finishMove();
    expectOnNewMembers(log);
    assertThat(cluster.counter(0, Counters.Name.SQUADS_ERASED)).isZero();
  }

  @Test
  void theOldNodeDeletesTheEvidenceAndCanLearnItAgain() {
    EventBatch log = positions(0, 1, 20_000);
    cluster.store(0, log);
    cluster.move(0, SPARE);
    world.runFor(2000);
    assertThat(cluster.counter(0, Counters.Name.SQUADS_ERASED)).isEqualTo(1);
    assertThat(cluster.node(0).host().disk("stripe-0").list())
        .noneMatch(file -> file.startsWith("segment"));

    cluster.move(1, 0);
    assertThat(cluster.evidence(0, 0)).isEqualTo(log.events());
  }

  @Test
  void aNodeDeletesNothingUnderAPlacementThatIsOutOfDate() {
    cluster.store(0, positions(0, 1, 100));
    cluster.step(squad -> squad.begin(0, SPARE));
    cluster.awaitCaughtUp();
    cluster.step(Membership::advance);
    cluster.awaitCaughtUp();
    cluster.step(Membership::advance);
    cluster.step(squad -> squad.begin(1, 0), List.of(1, 2, SPARE));
    world.runFor(5000);
    assertThat(cluster.counter(0, Counters.Name.SQUADS_ERASED)).isZero();
  }

  private void expectOnNewMembers(EventBatch log) {
    world.runFor(3000);
    for (int node = 1; node <= SPARE; node++) {
      assertThat(cluster.evidence(node, 0)).isEqualTo(log.events());
    }
  }

  private void wipe(int node) {
    cluster.node(node).disk().wipe();
    cluster.node(node).restart();
  }

  private void cut(BiPredicate<Integer, Integer> link) {
    world
        .network()
        .dropIf((from, to, topic, _) -> topic.startsWith("squad-") && link.test(from, to));
  }
}
