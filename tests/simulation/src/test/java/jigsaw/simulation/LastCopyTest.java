package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.NodeChanges;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/**
 * Neither the cluster nor an order does without a node that it needs. The squads and the shard are
 * on nodes 3 to 5, which the control group does not need, and a node is replaced after a second.
 */
class LastCopyTest {
  private static final long PATIENCE_MS = 20_000;

  private final World world = new World(1);
  private final Stage stage =
      Stage.of(world, ChangeRun.lengthened(sixNodes(List.of(3, 4, 5)), new Random(1), 30_000));
  private final SimNodes cluster = new SimNodes(stage);

  @Test
  void aSilentNodeWithTheOnlyCopyIsAwaited() {
    leaveTheOnlyCopyOnNode3();
    world.runFor(10_000);

    cluster.machine(3).restart();

    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
    EvidenceQuery.readEveryReplica(stage, cluster, PATIENCE_MS);
  }

  @Test
  void aNodeWithTheOnlyCopyIsRevokedOnlyIfTheLossIsAccepted() {
    leaveTheOnlyCopyOnNode3();
    world.runFor(3000);

    assertThatThrownBy(() -> rehearse("n3", false)).hasMessageContaining("only copy");
    assertThat(rehearse("n3", true).changes()).anyMatch(line -> line.contains("only copy"));
  }

  @Test
  void aDeadNodeThatOthersStandInForIsRevoked() {
    awaitServing();
    // A node serves a moment before it has compared its disk with the others'.
    for (int other : List.of(4, 5)) {
      while (!await(node(other).checkCopies()).lacks().isEmpty() && world.nowMicros() < 5_000_000) {
        world.runFor(50);
      }
    }
    cluster.machine(3).crash();

    assertThat(rehearse("n3", false).changes()).containsExactly("- the certificates of n3");
  }

  @Test
  void aVoterIsNotRevokedBeforeTheSuccessorOfAnotherVotes() {
    awaitServing();
    world.network().dropIf((_, to, topic, _) -> to < 3 && topic.startsWith("raft-shard"));
    commit(NodeChanges.revoke("n3"));
    cluster.switchOff(3);
    world.runFor(8000);
    assertThat(cluster.placement().hasMoves()).isFalse();
    assertThat(cluster.placement().shardMembers().getFirst()).doesNotContain(3);

    assertThatThrownBy(() -> rehearse("n4", true)).hasMessageContaining("no quorum without n4");

    world.network().dropIf((_, _, _, _) -> false);
    awaitServing();
    assertThat(rehearse("n4", false).changes()).containsExactly("- the certificates of n4");
  }

  @Test
  void norWhileNoOtherMemberCanSayWhoVotes() {
    awaitServing();
    world.network().dropIf((_, to, topic, _) -> to < 3 && topic.startsWith("raft-shard"));
    commit(NodeChanges.revoke("n3"));
    cluster.switchOff(3);
    world.runFor(8000);
    cluster.machine(5).crash();

    assertThatThrownBy(() -> rehearse("n4", true)).hasMessageContaining("no other member");
  }

  @Test
  void aSpareThatIsStillFillingIsNoCopy() {
    awaitServing();
    world.network().dropIf((_, to, topic, _) -> to < 3 && topic.startsWith("squad-"));
    cluster.machine(3).crash();
    world.runFor(8000);

    int learner = cluster.placement().membership(0).learner();
    assertThat(await(node(learner).checkCopies()).lacks())
        .anyMatch(lack -> lack.contains("fetching"));
  }

  @Test
  void aVoterIsNotRevokedWhileAnotherIsDown() {
    awaitServing();
    // No spare is heard, so nothing moves.
    world.network().dropIf((_, _, topic, _) -> topic.equals("control"));
    cluster.machine(5).crash();

    assertThatThrownBy(() -> rehearse("n4", false)).hasMessageContaining("until n5 serves");
  }

  @Test
  void aMemberThatMissesItsShardsLogIsNotUpToDate() {
    awaitServing();
    world.runFor(1000);
    assertThat(await(node(5).checkCopies()).lacks()).isEmpty();

    world.network().dropIf((_, to, topic, _) -> to == 5 && topic.startsWith("raft-shard"));

    assertThat(await(node(5).checkCopies()).lacks()).singleElement().asString().contains("shard-0");
  }

  private void leaveTheOnlyCopyOnNode3() {
    List<SimRobot> robots =
        IntStream.range(0, stage.setup().agentCount())
            .mapToObj(i -> new SimRobot(stage, i))
            .toList();
    awaitServing();
    world.runFor(2000);
    world.network().dropIf((_, to, topic, _) -> to == 5 && topic.startsWith("squad-"));
    world.runFor(4000);
    robots.forEach(robot -> robot.machine().radio().jam());
    cluster.machine(3).crash();
    cluster.machine(4).disk().wipe();
    cluster.machine(4).restart();
    world.network().dropIf((_, _, _, _) -> false);
  }

  private Outcome rehearse(String name, boolean acceptLoss) {
    return await(node(0).revocations().ask(name))
        .revocation(acceptLoss)
        .applyTo(cluster.configuration(), world.wallMs());
  }

  private void commit(Administration.Change change) {
    await(node(0).administration().commit(new Order("1", "me", "test", "a test"), change));
  }

  private Node node(int index) {
    return Objects.requireNonNull(cluster.node(index));
  }

  private <T> T await(CompletableFuture<T> answer) {
    assertThat(world.runUntil(answer::isDone, 10_000)).isTrue();
    return answer.join();
  }

  private void awaitServing() {
    stage.await(Invariant.REDUNDANCY_RETURNS, PATIENCE_MS, cluster::awaited);
  }

  /** The control group is on nodes 0 to 2, and the shard on 3 to 5. */
  static Setup sixNodes(List<Integer> holders) {
    Setup four = FoundBugsTest.fourNodes();
    return new Setup(
        four.rulebook(),
        four.actions(),
        new Placement(
            1,
            IntStream.range(0, 6)
                .mapToObj(n -> new Placement.Node("n" + n, "s", "h", 1, 2, 3))
                .toList(),
            1,
            four.placement().squadReplicas().stream().map(_ -> holders).toList(),
            List.of(List.of(3, 4, 5)),
            List.of(0, 1, 2),
            four.placement().shardOfPlace()),
        four.control(),
        four.store(),
        four.severity());
  }
}
