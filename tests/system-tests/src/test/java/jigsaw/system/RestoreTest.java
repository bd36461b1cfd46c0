package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.Histories;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.keys.RevokedKeys;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole nodes that start from backups, in virtual time. No agent of the first roster can reach the
 * far post, so only the order that adds its crew keeps that from being Clear.
 */
@Tag("slow")
@ParameterizedClass
@CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
class RestoreTest {
  private static final int NEAR = 0;
  private static final int FAR = 1;
  private static final int SPARE = 3;
  private static final Mission BOTH_CREWS = Posts.mission(2, World.START_MS, Mission.NO_END);
  private static final Administration.Change NOTE = (now, _) -> new Outcome(now, List.of());

  private final SimulatedOperations cluster;
  private final Map<Integer, Drive.Image> backups = new TreeMap<>();

  RestoreTest(long seed, boolean finalized) {
    cluster =
        new SimulatedOperations(
            seed, finalized, BOTH_CREWS.withAgents(BOTH_CREWS.agents().subList(0, Posts.CREW)));
    cluster.world.runFor(15_000);
  }

  @Test
  void nothingSinceTheBackupIsClearUntilTheLostOrdersAreGivenAgain() {
    backUp(0, 1, 2);
    long backupMs = cluster.world.wallMs();
    long fromMs = addTheFarCrew();
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);

    restoreAndStart(0, 1, 2);
    assertThat(List.of(backupMs, fromMs)).map(this::answerAt).containsOnly(Answer.UNKNOWN);
    assertThat(answerAt(World.START_MS)).isEqualTo(Answer.CLEAR);
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).restart());
    awaitServing(0, 1, 2);
    assertThat(answerAt(backupMs)).isEqualTo(Answer.UNKNOWN);

    cluster.order(0, MissionChanges.apply(BOTH_CREWS, fromMs));
    cluster.order(1, Restores.resume());
    cluster.world.runFor(3000);
    assertThat(answerAt(backupMs)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
    assertThat(actions()).containsOnlyOnce("restore");
  }

  @Test
  void aNodeThatRanOnCutOffDoesNotDecideTheLostTime() {
    backUp(1, 2);
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((from, to, _, _) -> (from == 0) != (to == 0));
    long fromMs = addTheFarCrew();
    IntStream.of(1, 2).forEach(node -> cluster.world.machine(node).crash());
    cluster.world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-control"));

    restore(1, 2);
    for (int tries = 0; tries < 20 && !shardAt(0).leading(); tries++) {
      IntStream.of(1, 2).forEach(node -> shardAt(node).handOver());
      cluster.world.runFor(1000);
    }
    assertThat(shardAt(0).leading()).isTrue();
    cluster.world.runFor(3000);
    cluster.world.network().dropIf((_, _, _, _) -> false);
    awaitServing(0, 1, 2);

    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
    cluster.order(0, MissionChanges.apply(BOTH_CREWS, fromMs));
    cluster.order(1, Restores.resume());
    cluster.world.runFor(3000);
    assertThat(answerAt(fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
  }

  enum Loss {
    WHOLE_DISK,
    EMPTIED_DATA,
    OLDER_DATA
  }

  @ParameterizedTest
  @EnumSource(Loss.class)
  void ordersThatAreLostWithTwoDisksRaiseTheDoubt(Loss loss) {
    backUp(1, 2);
    cluster.world.network().dropIf((from, to, _, _) -> (from == 0) != (to == 0));
    long fromMs = addTheFarCrew();
    lose(loss, 1, 2);
    cluster.world.network().dropIf((_, _, _, _) -> false);
    awaitServing(0, 1, 2);
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);

    cluster.order(0, MissionChanges.apply(BOTH_CREWS, fromMs));
    cluster.order(1, Restores.resume());
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).restart());
    awaitServing(0, 1, 2);
    assertThat(answerAt(fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
    assertThat(actions()).containsOnlyOnce("restore");
  }

  @Test
  void anOrderThatIsLostWithEveryNodesDataRaisesTheDoubtHoweverSoon() {
    cluster.order(0, NOTE);
    lose(Loss.EMPTIED_DATA, 0, 1, 2);
    awaitServing(0, 1, 2);
    assertThat(Restores.doubtSinceMs(known(0))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgentTellsMachinesThatWentBackToSnapshotsOfTheOrdersThatTheyLost(boolean restarts) {
    backUp(0, 1, 2);
    long fromMs = addTheFarCrew();
    rollBack();
    if (restarts) {
      cluster.restartAgentsWith(Posts::key);
    }
    awaitServing(0, 1, 2);

    assertThat(Restores.doubtSinceMs(known(0))).isPresent();
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
    cluster.order(0, MissionChanges.apply(BOTH_CREWS, fromMs));
    cluster.order(1, Restores.resume());
    cluster.world.runFor(10_000);
    assertThat(answerAt(fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(actions()).containsOnlyOnce("restore");
  }

  @Test
  void aLostOrderIsKnownEvenOnceItsRevisionHasBeenGivenOutAgain() {
    cluster.robots.crash();
    backUp(0, 1, 2);
    cluster.order(0, (now, _) -> new Outcome(now.withSetting("given", "first"), List.of()));
    HistoryStamp kept = histories().stamp();
    cluster.world.runFor(1000);
    rollBack();
    awaitServing(0, 1, 2);
    IntStream.range(0, 3).forEach(_ -> cluster.order(0, NOTE));
    assertThat(actions()).containsExactly("change", "change", "change");

    assertThat(histories().accountsFor(kept)).isFalse();
    cluster.world.runFor(3000);

    assertThat(Restores.doubtSinceMs(known(0))).isPresent();
    assertThat(histories().accountsFor(kept)).isTrue();
  }

  @Test
  void clearsThatWereGivenBeforeAnybodyToldOfALostOrderAreMarked() {
    cluster.robots.crash();
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).restart());
    awaitServing(0, 1, 2);
    long honestMs = cluster.world.wallMs() - 12_000;
    backUp(0, 1, 2);
    long fromMs = addTheFarCrew();
    HistoryStamp kept = histories().stamp();
    rollBack();
    awaitServing(0, 1, 2);
    cluster.order(0, NOTE);
    assertThat(verdictAt(fromMs).isAllClear()).isTrue();

    assertThat(histories().accountsFor(kept)).isFalse();
    cluster.world.runFor(3000);
    assertThat(verdictAt(fromMs).answer()).isEqualTo(Answer.CLEAR);
    assertThat(verdictAt(fromMs).isAllClear()).isFalse();
    assertThat(verdictAt(honestMs).isAllClear()).isTrue();
    assertThat(Restores.doubtSinceMs(known(0)).orElseThrow()).isLessThan(honestMs);

    cluster.order(0, Restores.resume());
    cluster.world.runFor(30_000);
    assertThat(verdictAt(fromMs).isAllClear()).isFalse();
    assertThat(verdictAt(cluster.world.wallMs() - 15_000).isAllClear()).isTrue();
  }

  @Test
  void aReaderMissesNothingAfterARollbackThatLostNoOrder() {
    backUp(0, 1, 2);
    Cursor atBackup = cluster.await(cluster.node(0).missionTier().queries().now());
    cluster.world.runFor(30_000);
    Cursor lost = cluster.await(cluster.node(0).missionTier().queries().now());
    rollBack();
    awaitServing(0, 1, 2);
    MissionQueries queries = cluster.node(0).missionTier().queries();
    Cursor end = cluster.await(queries.now());
    List<Verdict> sinceBackup = feed(atBackup, end);
    cluster.world.runFor(3000);
    assertThat(actions()).isEmpty();

    assertThat(feed(lost, end)).isNotEmpty().isEqualTo(sinceBackup);
    cluster.world.runFor(3000);
    assertThat(actions()).isEmpty();
  }

  @Test
  void aMadeUpCursorHaltsNoVerdictAndMarksNoClear() {
    long outageMs = cluster.world.wallMs();
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).restart());
    awaitServing(0, 1, 2);
    Cursor end = cluster.await(cluster.node(0).missionTier().queries().now());
    Cursor madeUp = end.with(0, end.positions().getFirst() / 2);

    assertThat(feed(madeUp, end)).isNotEmpty();
    cluster.world.runFor(30_000);

    assertThat(Restores.doubtSinceMs(known(0))).isEmpty();
    assertThat(verdictAt(outageMs).isAllClear()).isTrue();
    assertThat(verdictAt(cluster.world.wallMs() - 15_000).isAllClear()).isTrue();
  }

  @Test
  void theAgentsOwnClearsSinceARollbackAreMarkedToo() {
    HistoryStamp kept = loseAnOrderWithTheRobotsCutOff();
    // Their old links may still hold the stamp, and would tell before any Clear is given.
    cluster.restartAgentsWith(Posts::key);
    cluster.world.network().heal();
    long lostMs = cluster.world.wallMs();
    cluster.world.runFor(20_000);
    assertThat(actions()).isEmpty();
    assertThat(histories().accountsFor(kept)).isFalse();
    cluster.world.runFor(3000);

    Selection limits = new Selection(Verdict.LIMITS, "a0", World.START_MS, lostMs + 1);
    assertThat(
            cluster.await(
                cluster.node(0).missionTier().queries().rollups(Rollup.Level.AGENT, limits)))
        .filteredOn(rollup -> rollup.name().equals("a0"))
        .extracting(Rollup::evidence)
        .containsExactly(Evidence.COMPLETE, Evidence.LOST);
  }

  /** The far post's Clears keep a lost order from being given again for those windows. */
  @Test
  void soAreClearsOfThatTimeThatComeOnlyAfterTheResume() {
    HistoryStamp kept = loseAnOrderWithTheRobotsCutOff();
    long lostMs = cluster.world.wallMs();
    cluster.world.runFor(20_000);
    assertThat(histories().accountsFor(kept)).isFalse();
    cluster.world.runFor(3000);
    assertThat(verdictAt(NEAR, lostMs).answer()).isEqualTo(Answer.UNKNOWN);

    cluster.order(0, Restores.resume());
    cluster.world.network().heal();
    cluster.world.runFor(30_000);
    assertThat(verdictAt(NEAR, lostMs).answer()).isEqualTo(Answer.CLEAR);
    assertThat(verdictAt(NEAR, lostMs).isAllClear()).isFalse();
    assertThat(verdictAt(NEAR, cluster.world.wallMs() - 15_000).isAllClear()).isTrue();
  }

  @Test
  void aStampThatNoNodeHasSealedRaisesNoDoubt() {
    cluster.order(0, (now, _) -> new Outcome(now.withSetting("given", "first"), List.of()));
    HistoryStamp real = histories().stamp();

    assertThat(histories().accountsFor(new HistoryStamp(0, 9, real.second(), real.seal())))
        .isTrue();
    cluster.world.runFor(5000);

    assertThat(actions()).containsExactly("change");
  }

  @Test
  void lostDisksThatCostNoOrderRaiseNoDoubt() {
    backUp(1, 2);
    for (Loss loss : Loss.values()) {
      cluster.order(0, NOTE);
      cluster.world.runFor(100);
      lose(loss, loss == Loss.WHOLE_DISK ? new int[] {1} : new int[] {1, 2});
      cluster.world.machine(0).restart();
      awaitServing(0, 1, 2);
    }
    assertThat(actions()).containsExactly("change", "change", "change");
    assertThat(answerAt(cluster.world.wallMs() - 15_000)).isEqualTo(Answer.CLEAR);
  }

  @Test
  void oneBackupIsEnoughToRaiseTheDoubtAndResumingEndsIt() {
    backUp(2);
    cluster.world.runFor(20_000);
    long laterMs = cluster.world.wallMs();
    restoreAndStart(0, 1, 2);
    assertThat(answerAt(laterMs)).isEqualTo(Answer.UNKNOWN);

    cluster.order(0, Restores.resume());
    cluster.world.runFor(20_000);
    assertThat(answerAt(laterMs)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(cluster.world.wallMs() - 15_000)).isEqualTo(Answer.CLEAR);
  }

  @Test
  void backupsOfDifferentAgesKeepTheOrdersOfTheNewest() {
    backUp(0);
    long fromMs = addTheFarCrew();
    backUp(1);
    cluster.order(0, (now, _) -> new Outcome(now.withSetting("given", "later"), List.of()));
    cluster.world.runFor(10_000);
    restoreAndStart(0, 1, 2);

    cluster.order(2, Restores.resume());
    cluster.world.runFor(3000);
    assertThat(known(0).mission().agents()).hasSameSizeAs(BOTH_CREWS.agents());
    assertThat(known(0).settings()).doesNotContainKey("given");
    assertThat(answerAt(fromMs - 1)).isEqualTo(Answer.CLEAR);
    assertThat(answerAt(fromMs)).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void oneRestoredNodeBesideTwoThatRanOnRaisesNoDoubt() {
    backUp(1);
    cluster.order(0, NOTE);
    restoreAndStart(1);
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).restart());
    awaitServing(0, 1, 2);

    assertThat(actions()).containsExactly("change");
    assertThat(answerAt(cluster.world.wallMs() - 15_000)).isEqualTo(Answer.CLEAR);
  }

  @Test
  void whicheverMemberLeadsSkipsThePositionsThatABackupMayHaveLost() {
    backUp(1);
    long restoredMs = cluster.world.wallMs();
    restoreAndStart(1);

    Cursor now = cluster.await(cluster.node(0).missionTier().queries().now());
    assertThat(now.positions().getFirst()).isGreaterThan(restoredMs * 1000);
  }

  @Test
  void aShardWhoseNodesWereAllEmptiedGivesOutNoPositionAgain() {
    Cursor lost = cluster.await(cluster.node(0).missionTier().queries().now());
    long lostMs = cluster.world.wallMs();
    lose(Loss.EMPTIED_DATA, 0, 1, 2);
    awaitServing(0, 1, 2);

    Cursor end = cluster.await(cluster.node(0).missionTier().queries().now());
    assertThat(end.positions().getFirst()).isGreaterThan(lostMs * 1000);
    assertThat(feed(lost, end)).anyMatch(verdict -> verdict.fromMs() == World.START_MS);
    assertThat(actions()).isEmpty();
  }

  @Test
  void aLateNodeWithAHigherRevisionUndoesNoOrder() {
    addTheSpare();
    backUp(0, 1, 2);
    IntStream.range(0, 5).forEach(_ -> cluster.order(0, NOTE));
    cluster.world.runFor(2000);
    cluster.world.machine(SPARE).crash();
    restoreAndStart(0, 1, 2);
    cluster.order(0, (now, _) -> new Outcome(now.withSetting("given", "again"), List.of()));

    cluster.world.machine(SPARE).restart();
    awaitServing(SPARE);
    assertThat(List.of(0, SPARE)).allMatch(node -> known(node).settings().containsKey("given"));
  }

  @Test
  void aNodeThatSurvivedBringsBackTheOrdersThatItKnows() {
    addTheSpare();
    backUp(0, 1, 2);
    addTheFarCrew();
    restoreAndStart(0, 1, 2);

    assertThat(known(0).mission().agents()).hasSameSizeAs(BOTH_CREWS.agents());
    assertThat(Restores.doubtSinceMs(known(SPARE))).isPresent();
  }

  @Test
  void aLateNodeWithALostMissionDoesNotJoin() {
    addTheSpare();
    backUp(0, 1, 2);
    addTheFarCrew();
    cluster.world.machine(SPARE).crash();
    restoreAndStart(0, 1, 2);

    cluster.world.machine(SPARE).restart();
    assertThat(cluster.await(cluster.node(SPARE).control().misfit())).contains("restored without");
    cluster.world.runFor(3000);
    assertThat(cluster.node(SPARE).control().confirmed()).isFalse();
    assertThat(known(0).mission().agents()).hasSize(Posts.CREW);
  }

  @Test
  void aKeyThatWasRevokedSinceIsRevokedAgainAndItsSuccessorWorks() {
    backUp(0, 1, 2);
    String successor = Posts.key(9).publicBase64();
    cluster.order(0, KeyChanges.revoke("a0", successor, cluster.world.wallMs() - 5000));
    Configuration lost = known(0);
    RevokedKeys kept = RevokedKeys.decode(RevokedKeys.in(lost.mission(), lost.keys()).encode());
    restoreAndStart(0, 1, 2);

    cluster.order(0, KeyChanges.revokeAgain(kept));
    assertThat(known(0).keys()).isEqualTo(lost.keys());
    assertThat(known(0).mission().history().revocations()).containsOnlyKeys(0);
    assertThat(kept.unknownTo(known(0).mission(), known(0).keys())).isEmpty();
  }

  @Test
  void aKeyIsRevokedAgainFromItsTheftAndNotFromAnEarlierRotation() {
    cluster.order(0, KeyChanges.rotate(Map.of("a0", Posts.key(8).publicBase64()), 0));
    cluster.world.runFor(20_000);
    Configuration backedUp = known(0);
    long stolenMs = cluster.world.wallMs() - 5000;
    cluster.order(0, KeyChanges.revoke("a0", Posts.key(9).publicBase64(), stolenMs));
    RevokedKeys kept = RevokedKeys.in(known(0).mission(), known(0).keys());

    Configuration again = KeyChanges.revokeAgain(kept).applyTo(backedUp, stolenMs + 9000).next();

    assertThat(again.keys()).isEqualTo(known(0).keys());
    assertThat(again.mission().history()).isEqualTo(known(0).mission().history());
  }

  @Test
  void noAgentIsClearOfItsLimitsDuringTheDoubt() {
    backUp(0, 1, 2);
    restoreAndStart(0, 1, 2);
    long atMs = cluster.world.wallMs() - 12_000;
    Selection limits = new Selection(Verdict.LIMITS, "a0", atMs, atMs + 1);
    MissionQueries queries = cluster.node(0).missionTier().queries();
    assertThat(cluster.await(queries.rollups(Rollup.Level.AGENT, limits)))
        .extracting(Rollup::answer)
        .containsOnly(Answer.UNKNOWN);

    cluster.order(0, Restores.resume());
    cluster.world.runFor(3000);
    assertThat(cluster.await(queries.rollups(Rollup.Level.AGENT, limits)))
        .extracting(Rollup::answer)
        .containsOnly(Answer.CLEAR);
  }

  @Test
  void aCursorFromTheLostTimeResumesWithAllThatFollowsTheRestore() {
    backUp(0, 1, 2);
    Cursor atBackup = cluster.await(cluster.node(0).missionTier().queries().now());
    cluster.world.runFor(60_000);
    Cursor lost = cluster.await(cluster.node(0).missionTier().queries().now());
    restoreAndStart(0, 1, 2);
    cluster.order(0, Restores.resume());
    cluster.world.runFor(120_000);

    Cursor end = cluster.await(cluster.node(0).missionTier().queries().now());
    assertThat(feed(lost, end)).isNotEmpty().isEqualTo(feed(atBackup, end));
  }

  @Test
  void aReaderWhoFollowedOneRestoreLearnsWhatANewerBackupBringsBack() {
    backUp(0, 1, 2);
    Map<Integer, Drive.Image> older = Map.copyOf(backups);
    long betweenMs = cluster.world.wallMs() + 10_000;
    cluster.world.runFor(30_000);
    backUp(0, 1, 2);
    Map<Integer, Drive.Image> newer = Map.copyOf(backups);
    backups.putAll(older);
    restoreAndStart(0, 1, 2);
    Cursor followed = cluster.await(cluster.node(0).missionTier().queries().now());
    backups.putAll(newer);
    restoreAndStart(0, 1, 2);
    cluster.order(0, Restores.resume());
    cluster.world.runFor(20_000);

    Cursor end = cluster.await(cluster.node(0).missionTier().queries().now());
    assertThat(feed(followed, end))
        .anyMatch(
            record ->
                record.settled() && record.fromMs() <= betweenMs && betweenMs < record.toMs());
  }

  private List<Verdict> feed(Cursor after, Cursor end) {
    Feed feed = cluster.node(0).missionTier().queries().feed(after);
    List<Verdict> records = new ArrayList<>();
    for (Cursor at = after; !at.covers(end); ) {
      Feed.Page page = cluster.await(feed.next());
      page.items().stream()
          .filter(item -> end.covers(item.cursor()))
          .forEach(item -> records.add(item.verdict()));
      at = page.cursor();
    }
    return records;
  }

  private void addTheSpare() {
    cluster.order(0, NodeChanges.add(SimulatedOperations.at(SPARE)));
    cluster.boot(SPARE);
    awaitServing(SPARE);
  }

  /** Returns from when it applies, once that window has ended. */
  private long addTheFarCrew() {
    cluster.world.runFor(10_000);
    cluster.order(1, MissionChanges.apply(BOTH_CREWS, MissionChanges.SOON));
    cluster.world.runFor(35_000);
    return known(1).mission().history().latestFromMs();
  }

  /** Whole machines go back, so nothing on them shows it. */
  private void rollBack() {
    backups.forEach((node, image) -> cluster.world.machine(node).disk().restore(image));
    backups.keySet().forEach(node -> cluster.world.machine(node).restart());
  }

  private HistoryStamp loseAnOrderWithTheRobotsCutOff() {
    cluster.world.network().isolate(cluster.robots.node());
    backUp(0, 1, 2);
    cluster.order(0, (now, _) -> new Outcome(now.withSetting("given", "first"), List.of()));
    HistoryStamp kept = histories().stamp();
    cluster.world.runFor(1000);
    rollBack();
    return kept;
  }

  private Histories histories() {
    return cluster.node(0).administration().histories();
  }

  private void backUp(int... nodes) {
    IntStream.of(nodes)
        .forEach(node -> backups.put(node, cluster.world.machine(node).disk().image()));
  }

  private Group shardAt(int node) {
    return cluster.node(node).missionTier().groups().getFirst();
  }

  private void restoreAndStart(int... nodes) {
    restore(nodes);
    awaitServing(nodes);
  }

  /** Those without a backup start empty. */
  private void restore(int... nodes) {
    IntStream.of(nodes).forEach(node -> cluster.world.machine(node).crash());
    cluster.world.runFor(1000);
    for (int node : nodes) {
      Machine machine = cluster.world.machine(node);
      Drive.Image backup = backups.get(node);
      machine.disk().wipe();
      if (backup != null) {
        machine.disk().restore(backup);
        machine.boot(host -> RestoreMark.put(host.disk(RestoreMark.FOLDER), 2L * node + 1));
        machine.restart();
        machine.kill();
      }
      cluster.boot(node);
      machine.restart();
    }
  }

  private void lose(Loss loss, int... nodes) {
    for (int node : nodes) {
      Drive disk = cluster.world.machine(node).disk();
      switch (loss) {
        case WHOLE_DISK -> disk.wipe();
        case EMPTIED_DATA -> disk.wipeBeside(Control.WITNESS_FOLDER);
        case OLDER_DATA ->
            disk.restoreBeside(Control.WITNESS_FOLDER, Objects.requireNonNull(backups.get(node)));
      }
    }
    IntStream.of(nodes).forEach(node -> cluster.world.machine(node).restart());
  }

  private void awaitServing(int... nodes) {
    cluster.await(
        () -> IntStream.of(nodes).allMatch(node -> cluster.node(node).awaited().isEmpty()));
    cluster.world.runFor(15_000);
  }

  private Configuration known(int node) {
    return cluster.node(node).control().current();
  }

  private List<String> actions() {
    return known(0).audit().stream().map(entry -> entry.order().action()).toList();
  }

  private Answer answerAt(long timeMs) {
    return verdictAt(timeMs).answer();
  }

  private Verdict verdictAt(long timeMs) {
    return verdictAt(FAR, timeMs);
  }

  private Verdict verdictAt(int post, long timeMs) {
    VerdictScan scan =
        cluster
            .node(0)
            .missionTier()
            .queries()
            .verdicts(new Selection(Posts.CROWDING, Posts.place(post), timeMs, timeMs + 1));
    List<Verdict> verdicts = new ArrayList<>();
    VerdictScan.Page page;
    do {
      page = cluster.await(scan.next());
      verdicts.addAll(page.verdicts());
    } while (!page.last());
    return verdicts.getFirst();
  }
}
