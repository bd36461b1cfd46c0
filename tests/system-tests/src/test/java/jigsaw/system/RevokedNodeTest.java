package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.Order;
import jigsaw.control.placement.NodeChanges;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.node.roles.RevocationGuard;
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
  void revokingOneOfAPairIsRefusedUntilTheThirdIsBack() {
    pairWithoutTheThird();
    assertThat(revokeSecond(false).exceptionNow())
        .hasMessageContainingAll("until n2 serves", "override-gate");

    cluster.world.machine(2).restart();
    cluster.world.runFor(5000);
    assertThat(revokeSecond(false)).isCompleted();
    cluster.world.machine(1).crash();
    assertThatTheOthersServe();
  }

  @Test
  void ifItsLossIsAcceptedTheOverrideKeepsTheRevocation() {
    pairWithoutTheThird();
    assertThat(revokeSecond(true)).isCompleted();
    cluster.world.machine(1).crash();
    cluster.world.machine(2).restart();
    cluster.world.runFor(5000);

    for (int node : List.of(0, 2)) {
      cluster.node(node).groups().forEach(group -> group.overrideGate(_ -> {}));
    }
    assertThatTheOthersServe();
  }

  private CompletableFuture<?> revokeSecond(boolean acceptLoss) {
    RevocationGuard guard = cluster.await(cluster.node(0).revocations().ask("n1"));
    CompletableFuture<?> order =
        cluster
            .node(0)
            .administration()
            .commit(
                new Order("at " + cluster.world.wallMs(), "a test", "revoke", "stolen"),
                guard.revocation(acceptLoss));
    cluster.await(order::isDone);
    return order;
  }

  private void assertThatTheOthersServe() {
    cluster.world.runFor(30_000);
    for (int node : List.of(0, 2)) {
      assertThat(cluster.node(node).awaited()).isEmpty();
      assertThat(cluster.node(node).control().current().placement().nodes().get(1).isRevoked())
          .isTrue();
      assertThat(cluster.await(cluster.node(node).squads().evidence(0, 1)))
          .isInstanceOf(EvidencePage.Events.class);
    }
  }

  @Test
  void oneOfAPairAnswersForEvidenceThoughTheThirdWasBackForAMoment() {
    pairWithoutTheThird();
    cluster.world.machine(1).crash();
    cluster.world.machine(2).restart();
    cluster.world.runFor(3000);
    cluster.world.machine(2).crash();

    assertThat(evidenceOnceTheSecondIsBack()).isInstanceOf(EvidencePage.Events.class);
  }

  @Test
  @ExpectedToFail(
      value = "replicas that have not reconciled since their first start never become a pair",
      withExceptions = MultipleFailuresError.class)
  void andThoughTheThirdDiedInTheClustersFirstSecond() {
    cluster.world.machine(2).crash();
    cluster.world.runFor(20_000);
    cluster.world.machine(1).crash();

    EvidencePage page = evidenceOnceTheSecondIsBack();
    assertSoftly(bug -> bug.assertThat(page).isInstanceOf(EvidencePage.Events.class));
  }

  private EvidencePage evidenceOnceTheSecondIsBack() {
    cluster.world.machine(1).restart();
    cluster.world.runFor(30_000);
    return cluster.await(cluster.node(1).squads().evidence(0, 1));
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
    cluster.world.runFor(2000);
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
