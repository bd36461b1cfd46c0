package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.consensus.GroupStatus;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.ShardGrowth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Disk;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@BeforeAndAfterFinalize
class NodeReplacementTest {
  @Test
  void agentsFollowTheirSquadsUntilNoFirstNodeIsLeft() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 2); seed++) {
      SimulatedOperations cluster = new SimulatedOperations(seed);
      for (int added = 3; added < 6; added++) {
        cluster.order(0, NodeChanges.add(SimulatedOperations.at(added)));
        cluster.boot(added);
      }
      for (int drained = 0; drained < 3; drained++) {
        cluster.order(2, NodeChanges.drain("n" + drained));
      }
      cluster.await(() -> IntStream.range(3, 6).allMatch(node -> hasTakenOver(cluster, node)));
      IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).crash());

      MissionStatus status = cluster.statusAfterWindow(3);
      assertThat(status.blockers()).as("seed %d", seed).isEmpty();
      assertThat(status.rules()).allMatch(rule -> rule.answer() == Answer.CLEAR);
      for (int agent = 0; agent < Posts.CREW; agent++) {
        RangeSet acknowledged = cluster.acknowledgedOf(agent).copy();
        assertThat(acknowledged.size()).isGreaterThan(50);
        assertThat(acknowledged.minus(cluster.stored(5, agent))).isEqualTo(new RangeSet());
      }

      // Their enrolment names only nodes that are gone.
      cluster.restartAgentsWith(Posts::key);
      long before = cluster.acknowledgedOf(0).max();
      cluster.await(() -> cluster.acknowledgedOf(0).max() > before + 20);
    }
  }

  @Test
  void agentsThatAreJammedWhileAllTheirReplicasAreReplacedAskTheOtherNodes() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    for (int added = 3; added < 6; added++) {
      cluster.order(0, NodeChanges.add(SimulatedOperations.at(added)));
      cluster.boot(added);
    }
    cluster.world.runFor(3000);
    cluster.robots.radio().jam();
    for (int drained = 0; drained < 3; drained++) {
      cluster.order(2, NodeChanges.drain("n" + drained));
    }
    cluster.await(() -> IntStream.range(3, 6).allMatch(node -> hasTakenOver(cluster, node)));
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).crash());
    // They must also remember the added nodes, which their enrolment does not name.
    cluster.restartAgentsWith(Posts::key);
    cluster.robots.radio().up();

    for (int agent = 0; agent < Posts.CREW; agent++) {
      RangeSet acknowledged = cluster.acknowledgedOf(agent);
      long before = acknowledged.max();
      cluster.await(() -> acknowledged.max() > before + 20 && acknowledged.rangeCount() == 1);
    }
  }

  /** It never gets the entry that removed it, and so takes itself for a voter. */
  @Test
  void aNodeThatWasReplacedWhileItHungLacksNothingWhenItReturns() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((from, to, _, _) -> from == 2 || to == 2);
    cluster.order(0, NodeChanges.drain("n2"));
    cluster.await(
        () ->
            !cluster.node(0).control().current().placement().hasMoves()
                && cluster.node(0).groupStatuses().stream()
                    .allMatch(group -> group.voters().equals(List.of(0, 1, 3))));

    cluster.world.network().dropIf((_, _, _, _) -> false);
    cluster.world.runFor(5000);

    assertThat(cluster.await(cluster.node(2).checkCopies()).lacks()).isEmpty();
  }

  @Test
  void rebalancingGivesAnAddedNodeItsShareAndLosesNothing() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.order(0, NodeChanges.rebalance());
    Supplier<Configuration> known = cluster.node(0).control()::current;
    cluster.await(
        () -> known.get().audit().getLast().order().action().equals(NodeChanges.REBALANCED));

    assertThat(known.get().audit().getLast().changes()).hasSize(4).contains("n3: 2 agents");
    cluster.world.machine(0).crash();
    assertThat(cluster.statusAfterWindow(3).blockers()).isEmpty();
    List<List<Integer>> squads = cluster.node(3).control().current().placement().squadReplicas();
    for (int agent = 0; agent < Posts.CREW; agent++) {
      RangeSet acknowledged = cluster.acknowledgedOf(agent).copy();
      assertThat(acknowledged.size()).isGreaterThan(10);
      assertThat(acknowledged.minus(cluster.stored(Collections.max(squads.get(agent % 2)), agent)))
          .isEqualTo(new RangeSet());
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 60", "3, 110", "2, 0"})
  void anAddedShardStartsThoughANodeDies(int victim, int afterMs) {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.order(0, new ShardGrowth(true).addShards(List.of("n0", "n1", "n3"), _ -> 2));
    cluster.world.runFor(afterMs);
    cluster.world.machine(victim).crash();

    cluster.await(() -> cluster.node(0).missionTier().servedShards().size() == 2);
    cluster.await(() -> cluster.node(1).awaited().isEmpty());
    cluster.order(0, new ShardGrowth(true).movePlaces((_, _) -> 1));
    assertThat(cluster.statusAfterWindow(0).blockers()).isEmpty();
  }

  @Test
  void aSquadThatIsAddedWhileANodeIsDownCanBeReadAndMoved() {
    Mission whole = Posts.mission(1, World.START_MS, Mission.NO_END);
    SimulatedOperations cluster =
        new SimulatedOperations(0, whole.withAgents(whole.agents().subList(0, 1)));
    cluster.world.runFor(3000);
    cluster.world.machine(0).crash();
    cluster.order(1, MissionChanges.apply(whole, MissionChanges.SOON));
    cluster.world.runFor(3000);

    assertThat(cluster.await(cluster.node(1).squads().evidence(1, 1)))
        .isInstanceOf(EvidencePage.Events.class);
    cluster.order(1, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.await(() -> !cluster.node(1).control().current().placement().holdsAnything(0));
  }

  @Test
  void aNodeThatFirstSeesANewSquadWhileItMovesDoesNotWaitForTheDeadLeaver() {
    Mission whole = Posts.mission(1, World.START_MS, Mission.NO_END);
    SimulatedOperations cluster =
        new SimulatedOperations(0, whole.withAgents(whole.agents().subList(0, 1)));
    cluster.order(1, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((_, to, topic, _) -> to == 2 && topic.contains("control"));
    cluster.order(1, MissionChanges.apply(whole, MissionChanges.SOON));
    Supplier<Configuration> known = cluster.node(1).control()::current;
    assertThat(known.get().placement().squadReplicas().get(1)).contains(0, 2);
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.await(() -> known.get().placement().membership(1).isMoving());
    cluster.world.machine(0).crash();
    // Gossip brings only the latest configuration, where the group's log would bring each.
    cluster
        .world
        .network()
        .dropIf(
            (_, to, topic, _) -> to == 2 && topic.contains("control") && !topic.contains("gossip"));
    cluster.await(() -> cluster.node(2).control().current().placement().hasMoves());
    cluster.world.network().dropIf((_, _, _, _) -> false);

    cluster.await(() -> !known.get().placement().holdsAnything(0));
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSpareWhoseDiskHangsGivesWayToAnother(boolean beforeTheMove) {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    Supplier<Configuration> known = cluster.node(1).control()::current;
    Runnable hang = () -> cluster.world.machine(3).disk().syncTime(2_000_000_000, 2_000_000_000);
    if (beforeTheMove) {
      hang.run();
    }
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.await(() -> known.get().placement().hasMoves());
    if (!beforeTheMove) {
      cluster.world.runFor(20);
      hang.run();
    }
    cluster.order(1, NodeChanges.add(SimulatedOperations.at(4)));
    cluster.boot(4);

    cluster.world.runUntil(() -> !known.get().placement().holdsAnything(0), 120_000);

    assertThat(known.get().placement().squadReplicas())
        .allSatisfy(members -> assertThat(members).containsExactlyInAnyOrder(1, 2, 4));
    assertThat(cluster.statusAfterWindow(1).blockers()).isEmpty();
  }

  @Test
  void aNodeWhoseDiskHangsSaysSoAndIsReplaced() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.world.machine(2).disk().holdSyncs(1_000_000);
    cluster.world.runFor(15_000);
    assertThat(cluster.node(2).awaited()).anyMatch(cause -> cause.contains("disk"));

    Supplier<Configuration> known = cluster.node(1).control()::current;
    assertThat(cluster.world.runUntil(() -> !known.get().placement().holdsAnything(2), 70_000))
        .isTrue();
    assertThat(cluster.statusAfterWindow(1).blockers()).isEmpty();
  }

  enum Trouble {
    FULL_FROM_THE_START,
    FILLS_WITH_THE_COPY,
    HANGS_AS_IT_STARTS
  }

  @ParameterizedTest
  @EnumSource(Trouble.class)
  @Tag("slow")
  void aSpareThatCannotTakeTheCopyGivesWayToAnother(Trouble trouble) {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    Drive disk = cluster.world.machine(3).disk();
    if (trouble == Trouble.HANGS_AS_IT_STARTS) {
      cluster.boot(3, host -> withHangingStores(host, cluster.world, disk, 1_000_000));
    } else {
      cluster.boot(3);
    }
    cluster.world.runFor(3000);
    long roomBytes = trouble == Trouble.FULL_FROM_THE_START ? -1 : 10 << 20;
    disk.leaveFree(TierStatus.RESERVE_BYTES + roomBytes);
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((_, to, topic, _) -> to == 3 && topic.startsWith("squad"));
    Supplier<Configuration> known = cluster.node(1).control()::current;
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.await(() -> known.get().placement().hasMoves());
    if (trouble == Trouble.FILLS_WITH_THE_COPY) {
      cluster.world.runFor(3000);
      disk.leaveFree(TierStatus.RESERVE_BYTES - 1);
      cluster.world.runFor(3000);
    }
    cluster.world.network().dropIf((_, _, _, _) -> false);
    if (trouble == Trouble.FILLS_WITH_THE_COPY) {
      cluster.await(() -> !known.get().placement().hasMoves());
      // As when the partial copy is erased.
      disk.leaveFree(TierStatus.RESERVE_BYTES + roomBytes);
      cluster.world.runFor(20_000);
    }
    cluster.order(1, NodeChanges.add(SimulatedOperations.at(4)));
    cluster.boot(4);
    cluster.world.runUntil(() -> !known.get().placement().holdsAnything(0), 120_000);

    assertThat(known.get().placement().squadReplicas())
        .allSatisfy(members -> assertThat(members).containsExactlyInAnyOrder(1, 2, 4));
    assertThat(cluster.statusAfterWindow(1).blockers()).isEmpty();
    // Or its Raft members would keep the cluster from being ready, and so the drain from ending.
    assertThat(cluster.world.runUntil(() -> !known.get().placement().holdsAnything(3), 60_000))
        .isTrue();
    cluster.await(
        () ->
            cluster.node(1).groupStatuses().stream()
                .allMatch(group -> group.voters().equals(List.of(1, 2, 4))));
  }

  @Test
  void aSpareThatFilledWhileItWasIdleIsPassedOver() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    for (int added = 3; added < 5; added++) {
      cluster.order(0, NodeChanges.add(SimulatedOperations.at(added)));
      cluster.boot(added);
    }
    cluster.world.machine(3).disk().leaveFree(TierStatus.RESERVE_BYTES / 2);
    cluster.world.runFor(15_000);

    cluster.order(1, NodeChanges.drain("n0"));
    cluster.world.runFor(5000);

    assertThat(cluster.node(1).control().current().placement().sets())
        .allSatisfy(members -> assertThat(members).containsExactlyInAnyOrder(1, 2, 4));
  }

  @Test
  void aStartThatReadsForLongSaysSoAndKeepsItsWork() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.runFor(3000);
    Placement before = cluster.node(1).control().current().placement();
    Drive disk = cluster.world.machine(2).disk();

    cluster.world.machine(2).crash();
    cluster.boot(2, host -> withHangingStores(host, cluster.world, disk, 30_000));
    cluster.world.machine(2).restart();
    cluster.world.runFor(20_000);
    assertThat(cluster.node(2).awaited()).contains("the squad tier is reading its disk");
    cluster.world.runFor(70_000);

    assertThat(cluster.node(2).awaited()).isEmpty();
    Placement after = cluster.node(1).control().current().placement();
    assertThat(after.sets()).containsExactlyElementsOf(before.sets().toList());
    assertThat(cluster.node(1).control().current().audit())
        .extracting(entry -> entry.order().action())
        .containsExactly("change", "node-absent", "node-back");
  }

  private static Host withHangingStores(Host host, World world, Drive disk, long forMs) {
    return new Forwarding.ToHost(host) {
      @Override
      public Disk disk(String folder) {
        if (folder.contains("stripe")) {
          disk.holdSyncs(forMs);
          // Only this call hangs.
          world.after(0, disk::mend);
          super.disk(folder).syncFolder();
        }
        return super.disk(folder);
      }
    };
  }

  @Test
  void aFullSpareIsUsedOnceItHasRoom() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.world.machine(3).disk().leaveFree(TierStatus.RESERVE_BYTES / 2);
    cluster.boot(3);
    cluster.world.runFor(3000);
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.world.runFor(20_000);
    cluster.world.machine(3).disk().mend();

    cluster.await(() -> !cluster.node(1).control().current().placement().holdsAnything(0));
  }

  @Test
  void emptiedFoundersDoNotStartAGroupAgainBehindTheirSuccessor() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    cluster.order(1, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    // Nodes that have not yet compared disks with the leaver would rightly wait for it.
    cluster.world.runFor(3000);
    cluster.world.machine(0).crash();
    cluster.order(1, NodeChanges.drain("n0"));
    cluster.await(() -> !cluster.node(3).control().current().placement().holdsAnything(0));
    cluster.world.runFor(10_000);

    cluster.world.network().dropIf((from, to, _, _) -> (from == 3) != (to == 3));
    IntStream.of(1, 2).forEach(node -> cluster.world.machine(node).crash());
    IntStream.of(1, 2).forEach(node -> cluster.world.machine(node).disk().wipe());
    IntStream.of(0, 1, 2).forEach(node -> cluster.world.machine(node).restart());
    cluster.world.runFor(5000);
    assertThat(cluster.node(1).groupStatuses()).isNotEmpty().noneMatch(GroupStatus::serving);

    cluster.world.network().dropIf((_, _, _, _) -> false);
    cluster.await(
        () -> IntStream.of(1, 2).allMatch(node -> cluster.node(node).awaited().isEmpty()));
    assertThat(cluster.statusAfterWindow(1).blockers()).isEmpty();
  }

  @Test
  void ordersThatWouldLeaveTooFewNodesOrReuseANameAreRefused() {
    SimulatedOperations cluster = new SimulatedOperations(0);
    assertThatThrownBy(() -> cluster.order(0, NodeChanges.drain("n1")))
        .hasMessageContaining("fewer than three");
    assertThatThrownBy(() -> cluster.order(0, NodeChanges.drain("n9")))
        .hasMessageContaining("no node named n9");
    assertThatThrownBy(() -> cluster.order(0, NodeChanges.add(SimulatedOperations.at(1))))
        .hasMessageContaining("has been used");
    cluster.order(0, NodeChanges.revoke("n1"));
    assertThatThrownBy(() -> cluster.order(0, NodeChanges.revoke("n2")))
        .hasMessageContaining("one copy would be left");
  }

  private static boolean hasTakenOver(SimulatedOperations cluster, int node) {
    if (!cluster.nodes.containsKey(node)) {
      return false;
    }
    Configuration known = cluster.node(node).control().current();
    List<GroupStatus> groups = cluster.node(node).groupStatuses();
    return IntStream.range(0, 3).noneMatch(known.placement()::holdsAnything)
        && !known.placement().hasMoves()
        && groups.size() == 2
        && groups.stream().allMatch(group -> Set.copyOf(group.voters()).equals(Set.of(3, 4, 5)));
  }
}
