package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.api.feed.Selection;
import jigsaw.control.Control;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.node.roles.RestoredData;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups from before most of the nodes were replaced, in virtual time. Node n + 3 succeeds n. */
@Tag("slow")
@ParameterizedClass
@CsvSource({"1, true", "2, true", "1, false", "2, false"})
class RestoreOntoSuccessorsTest {
  /** No agent can reach it, so it waits for none of the events that were lost. */
  private static final int FAR = 1;

  private final SimulatedOperations cluster;
  private final Map<Integer, Drive.Image> backups = new TreeMap<>();
  private final List<String> said = new ArrayList<>();
  private long backedUpSeq;
  private Consumer<Host> beforeFitting = _ -> {};

  RestoreOntoSuccessorsTest(long seed, boolean finalized) {
    Mission both = Posts.mission(2, World.START_MS, Mission.NO_END);
    cluster =
        new SimulatedOperations(
            seed, finalized, both.withAgents(both.agents().subList(0, Posts.CREW)));
    cluster.world.runFor(15_000);
  }

  @Test
  void theLastNodeOfABackupFillsTheSuccessorsOfTheOtherTwo() {
    backUp(2);
    replace(0, 1);
    restore(Map.of(2, 2), 2, 3, 4);

    assertThat(said).containsExactly("What n0, n1, n2 held goes to n2, n3, n4.");
    assertServesTheBackupAndGoesOn(2, 3, 4);
    replace(2);
    assertThat(answerAt(5, World.START_MS)).isEqualTo(Answer.CLEAR);
  }

  @Test
  void backupsOfRevokedNodesAndOfDifferentAgesGoToTheirSuccessors() {
    backUp(0);
    cluster.world.runFor(3000);
    backUp(1);
    replace(0, 1, 2);
    restore(Map.of(3, 0, 5, 1), 3, 4, 5);

    assertServesTheBackupAndGoesOn(3, 4, 5);
  }

  @Test
  void aBackupWhoseLogsHaveChangesOfMembersIsRestoredToo() {
    replace(0);
    backUp(1, 3);
    replace(1, 2);
    restore(Map.of(3, 3, 4, 1), 3, 4, 5);

    assertServesTheBackupAndGoesOn(3, 4, 5);
  }

  @Test
  void ordersThatOnlyTheBackupsLogHadYetAreKept() {
    for (String name : List.of("first", "second")) {
      cluster.order(2, (now, _) -> new Outcome(now.withSetting(name, ""), List.of()));
    }
    cluster.world.runFor(1000);
    backUp(2);
    replace(0, 1);
    beforeFitting =
        host -> host.disk(ControlSettings.GROUP_NAME).replace("configuration", new byte[0]);
    restore(Map.of(2, 2), 2, 3, 4);

    assertThat(known(3).settings()).containsKeys("first", "second");
    assertServesTheBackupAndGoesOn(2, 3, 4);
  }

  @Test
  void aBackupFromTheMiddleOfAMoveIsRestoredToo() {
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(3)));
    cluster.boot(3);
    cluster.world.network().dropIf((_, to, topic, _) -> to == 3 && topic.startsWith("squad"));
    cluster.order(0, NodeChanges.drain("n0"));
    cluster.world.runFor(3000);
    assertThat(known(2).placement().hasMoves()).isTrue();
    backUp(2, 3);
    cluster.world.network().dropIf((_, _, _, _) -> false);
    revokeOnceMoved(0);
    replace(1);
    restore(Map.of(2, 2, 3, 3), 2, 3, 4);

    assertServesTheBackupAndGoesOn(2, 3, 4);
  }

  @Test
  void aRevokedNodeWhoseSuccessorTheFolderHasNotHeardOfIsReplacedAfterwards() {
    backUp(2);
    replace(0);
    cluster.order(2, NodeChanges.add(SimulatedOperations.at(4)));
    cluster.world.machine(1).crash();
    cluster.order(2, NodeChanges.revoke("n1"));
    Placement atTheOrder = known(2).placement();
    assertThat(atTheOrder.controlMembers()).contains(1);
    cluster.boot(4);
    restore(atTheOrder, Map.of(2, 2), 2, 3, 4);

    cluster.await(() -> !known(2).placement().holdsAnything(1));
    cluster.world.runFor(3000);
    assertServesTheBackupAndGoesOn(2, 3, 4);
  }

  @Test
  void aSuccessorThatSurvivedStillBringsBackTheOrdersThatItKnows() {
    backUp(2);
    replace(0, 1);
    List<AuditEntry> given = known(3).audit();
    cluster.world.machine(3).restart();
    restore(Map.of(2, 2), 2, 4);

    assertThat(known(2).audit()).containsAll(given);
    assertServesTheBackupAndGoesOn(2, 3, 4);
  }

  @Test
  void aSquadThatHasLeftTheRestoredNodeGetsWhatOnlyTheBackupHolds() {
    backUp(2);
    for (int old = 1; old <= 2; old++) {
      int leaver = old;
      cluster.order(0, NodeChanges.add(SimulatedOperations.at(old + 2)));
      cluster.boot(old + 2);
      cluster.order(
          0,
          (now, _) ->
              new Outcome(
                  now.withPlacement(
                      now.placement()
                          .withMemberships(
                              Map.of(0, now.placement().membership(0).begin(leaver, leaver + 2)))),
                  List.of()));
      cluster.await(() -> known(0).placement().membership(0).releases(leaver));
    }
    cluster.world.runFor(5000);

    cluster.world.machine(1).restart();
    restore(Map.of(2, 2), 0, 2, 3, 4);

    cluster.await(() -> known(0).placement().membership(0).releases(2));
    assertThat(cluster.await(cluster.node(2).checkCopies()).lacks()).isEmpty();
    assertThat(List.of(0, 3, 4))
        .allMatch(node -> cluster.stored(node, 0).containsAll(1, backedUpSeq));
  }

  @Test
  void suchABackupBesideTwoNodesThatRanOnChangesNothing() {
    backUp(2);
    replace(0, 1);
    Configuration before = known(3);
    restore(Map.of(2, 2), 2);

    assertThat(List.of(known(2), known(3)))
        .allSatisfy(now -> assertThat(now.audit()).isEqualTo(before.audit()));
    cluster.world.machine(3).crash();
    assertThat(answerAt(2, afterAWindow())).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aRevokedNodesBackupIsRefusedByANodeThatWouldEraseIt() {
    backUp(0);
    replace(0, 1);
    cluster.order(2, NodeChanges.add(SimulatedOperations.at(5)));

    assertThatThrownBy(() -> restore(Map.of(5, 0), 2, 5))
        .rootCause()
        .hasMessageContaining("restore it to one of n2, n3, n4");
  }

  @Test
  void aBackupThatTheNodeCouldNotStartFromIsRefused() {
    backUp(0);
    replace(0);

    assertThatThrownBy(() -> restore(Map.of(3, 0), 2, 3))
        .rootCause()
        .hasMessageContaining("cannot take the backup of n0");
  }

  private void backUp(int... nodes) {
    backedUpSeq = cluster.stored(nodes[0], 0).max();
    assertThat(backedUpSeq).isGreaterThan(50);
    IntStream.of(nodes)
        .forEach(node -> backups.put(node, cluster.world.machine(node).disk().image()));
  }

  private void replace(int... nodes) {
    for (int old : nodes) {
      int successor = old + 3;
      String name = SimulatedOperations.at(old).name();
      cluster.order(old, NodeChanges.add(SimulatedOperations.at(successor)));
      cluster.boot(successor);
      cluster.order(old, NodeChanges.drain(name));
      revokeOnceMoved(old);
    }
  }

  private void revokeOnceMoved(int old) {
    cluster.await(() -> !known(old).placement().holdsAnything(old));
    cluster.world.runFor(2000);
    cluster.order(old + 3, NodeChanges.revoke(SimulatedOperations.at(old).name()));
    cluster.world.machine(old).crash();
    cluster.world.runFor(2000);
  }

  /**
   * The agents are jammed, so that all evidence is the backup's. Nodes with no backup start empty.
   */
  private void restore(Map<Integer, Integer> backupOf, int... nodes) {
    restore(known(nodes[0]).placement(), backupOf, nodes);
  }

  private void restore(Placement latest, Map<Integer, Integer> backupOf, int... nodes) {
    cluster.robots.radio().jam();
    IntStream.of(nodes).forEach(node -> cluster.world.machine(node).crash());
    for (int node : nodes) {
      Machine machine = cluster.world.machine(node);
      machine.disk().wipe();
      if (backupOf.containsKey(node)) {
        machine.disk().restore(Objects.requireNonNull(backups.get(backupOf.get(node))));
        machine.boot(
            host -> {
              // A real backup has no witness.
              Disk witness = host.disk(Control.WITNESS_FOLDER);
              witness.list().forEach(witness::delete);
              witness.syncFolder();
              beforeFitting.accept(host);
              said.addAll(new RestoredData(host::disk, 1, cluster.first).fitTo(latest, "n" + node));
              RestoreMark.put(host.disk(RestoreMark.FOLDER), 2L * node + 1);
            });
        machine.restart();
        machine.kill();
      }
      cluster.boot(node);
      machine.restart();
    }
    cluster.await(() -> IntStream.of(nodes).allMatch(n -> cluster.node(n).awaited().isEmpty()));
    cluster.world.runFor(3000);
  }

  private void assertServesTheBackupAndGoesOn(int... nodes) {
    for (int node : nodes) {
      assertThat(cluster.stored(node, 0).containsAll(1, backedUpSeq)).isTrue();
      assertThat(cluster.node(node).groupStatuses())
          .allSatisfy(group -> assertThat(group.voters()).containsExactly(box(nodes)));
    }
    assertThat(answerAt(nodes[0], World.START_MS)).isEqualTo(Answer.CLEAR);
    long doubtedMs = afterAWindow();
    assertThat(answerAt(nodes[0], doubtedMs)).isEqualTo(Answer.UNKNOWN);

    cluster.order(nodes[0], Restores.resume());
    cluster.world.runFor(3000);
    assertThat(answerAt(nodes[0], doubtedMs)).isEqualTo(Answer.CLEAR);
  }

  /** Lets the agents deliver until the present window can be decided, and returns a time in it. */
  private long afterAWindow() {
    long nowMs = cluster.world.wallMs();
    long acknowledged = cluster.acknowledgedOf(0).max();
    cluster.robots.radio().up();
    cluster.world.runFor(15_000);
    assertThat(cluster.acknowledgedOf(0).max()).isGreaterThan(acknowledged + 50);
    return nowMs;
  }

  private static Integer[] box(int... nodes) {
    return IntStream.of(nodes).boxed().toArray(Integer[]::new);
  }

  private Configuration known(int node) {
    return cluster.node(node).control().current();
  }

  private Answer answerAt(int node, long timeMs) {
    VerdictScan scan =
        cluster
            .node(node)
            .missionTier()
            .queries()
            .verdicts(new Selection(Posts.CROWDING, Posts.place(FAR), timeMs, timeMs + 1));
    List<Verdict> verdicts = new ArrayList<>();
    VerdictScan.Page page;
    do {
      page = cluster.await(scan.next());
      verdicts.addAll(page.verdicts());
    } while (!page.last());
    return verdicts.getFirst().answer();
  }
}
