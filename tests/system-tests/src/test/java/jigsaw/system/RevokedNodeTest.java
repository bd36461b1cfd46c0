package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.concurrent.CompletableFuture;
import jigsaw.mission.control.NodeChanges;
import jigsaw.mission.control.Order;
import jigsaw.squad.query.EvidencePage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@BeforeAndAfterFinalize
class RevokedNodeTest {
  private final SimulatedOperations cluster = new SimulatedOperations(0);

  @Test
  void aNodeThatRestartsJustAfterAnotherIsRevokedServesAgain() {
    revokeOneAndCrashTheNext();
    cluster.world.machine(2).restart();

    cluster.order(2, NodeChanges.add(SimulatedOperations.at(3)));
    assertThat(cluster.statusAfterWindow(2).blockers()).isEmpty();
    assertThat(cluster.node(2).awaited()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "the other two wait for the revoked one of a pair",
      withExceptions = MultipleFailuresError.class)
  void revokingOneOfAPairIsRefusedOrLeavesTheOthersServing() {
    pairWithoutTheThird();
    CompletableFuture<?> order =
        cluster
            .node(0)
            .administration()
            .commit(new Order("1", "a test", "revoke", "stolen"), NodeChanges.revoke("n1"));
    cluster.await(order::isDone);
    if (!order.isCompletedExceptionally()) {
      cluster.world.machine(1).crash();
    }
    cluster.world.machine(2).restart();
    cluster.world.runFor(30_000);

    assertSoftly(bug -> bug.assertThat(cluster.node(0).awaited()).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "the third's return ends its absence, and is then awaited again",
      withExceptions = MultipleFailuresError.class)
  void oneOfAPairAnswersForEvidenceThoughTheThirdWasBackForAMoment() {
    pairWithoutTheThird();
    cluster.world.machine(1).crash();
    cluster.world.machine(2).restart();
    cluster.world.runFor(3000);
    cluster.world.machine(2).crash();
    cluster.world.machine(1).restart();
    cluster.world.runFor(30_000);

    EvidencePage page = cluster.await(cluster.node(1).squads().evidence(0, 1));
    assertSoftly(bug -> bug.assertThat(page).isInstanceOf(EvidencePage.Events.class));
  }

  @Test
  void aNodeWhoseControlMemberWaitsDoesNotSayThatItServes() {
    cluster
        .world
        .network()
        .dropIf((from, _, topic, _) -> from == 1 && topic.equals("raft-control"));
    cluster.world.machine(2).restart();
    cluster.world.runFor(5000);

    assertThat(cluster.node(2).awaited()).anyMatch(text -> text.contains("control waits"));
  }

  @Test
  void aControlGroupWithoutALeaderShowsInItsMembersState() {
    cluster.world.network().dropIf((_, _, topic, _) -> topic.equals("raft-control"));
    cluster.world.runFor(2000);

    assertThat(cluster.node(2).awaited()).anyMatch(text -> text.contains("elect a leader"));
  }

  @Test
  void aRevokedNodeThatIsCutOffCannotConfirmItsOldConfiguration() {
    cluster.world.network().isolate(1);
    cluster.order(2, NodeChanges.revoke("n1"));
    CompletableFuture<Long> atRevoked = cluster.node(1).administration().confirm(3000);
    cluster.await(cluster.node(0).administration().confirm(3000));

    assertThat(cluster.node(0).administration().current().audit()).hasSize(1);
    cluster.await(atRevoked::isDone);
    assertThat(atRevoked).isCompletedExceptionally();
  }

  private void pairWithoutTheThird() {
    cluster.world.machine(2).crash();
    cluster.world.runFor(20_000);
  }

  /** No group gets to remove the revoked node first. */
  private void revokeOneAndCrashTheNext() {
    cluster.order(2, NodeChanges.revoke("n1"));
    cluster.world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft"));
    cluster.world.runFor(100);
    cluster.world.machine(1).crash();
    cluster.world.machine(2).crash();
    cluster.world.network().dropIf((_, _, _, _) -> false);
  }
}
