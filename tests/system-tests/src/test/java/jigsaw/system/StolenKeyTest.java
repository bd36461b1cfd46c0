package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.Thefts;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;

/** Whatever a stolen key has signed, and whoever took it, no later Clear rests on it. */
class StolenKeyTest {
  private static final SigningKey NEW_KEY = Posts.key(100);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 60_000, Mission.NO_END);
  private final ScriptedAgent thief = cluster.agents.getFirst();
  private final long stolenMs = cluster.world.wallMs() - 30_000;

  @Test
  void anEmptiedNodeTakesNoLinkBeforeItHasHeardOfTheRevocation() {
    revoke();
    cluster.world.network().dropIf((_, _, topic, _) -> topic.contains("control"));
    for (int node = 0; node < 2; node++) {
      cluster.world.machine(node).disk().wipe();
      cluster.world.machine(node).restart();
    }
    for (int call = 0; call < 100; call++) {
      if (call == 50) {
        cluster.world.network().dropIf((_, _, _, _) -> false);
      }
      thief.connect(0).mark(cluster.lastEndedWindow());
      cluster.world.runFor(40);
    }

    assertThat(thief.ackedWindows().isEmpty()).isTrue();
  }

  @Test
  void evidenceFlowsWhileTheControlGroupIsDown() {
    cluster.world.network().dropIf((_, _, topic, _) -> topic.contains("control"));
    cluster.world.runFor(5000);
    assertThat(othersMarkNextWindow(thief).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aMarkerThatWasTakenBeforeTheRevocationSealsNothingAfterIt() {
    long window = cluster.lastEndedWindow();
    thief.mark(window);
    cluster.await(() -> thief.ackedWindows().contains(window));
    cluster.world.runFor(1000);
    revoke();
    othersMark(window);
    assertAwaitsNewKey(cluster.verdict(Posts.CROWDING, 0, window));

    cluster.world.machine(1).disk().wipe();
    cluster.world.machines().subList(0, 3).forEach(machine -> machine.restart());
    cluster.awaitServing();
    cluster.world.runFor(3000);
    assertAwaitsNewKey(cluster.verdict(Posts.CROWDING, 0, window));

    cluster.world.runFor(Posts.WINDOW_MS);
    thief.connect(1, NEW_KEY, cluster.mission.name());
    thief.send(
        NEW_KEY.sign(cluster.mission.name(), thief.name, thief.account(cluster.lastEndedWindow())));
    cluster.world.runFor(2000);
    assertThat(cluster.verdict(Posts.CROWDING, 0, window).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aBacklogThatWasSealedAfterTheTheftIsMarkedFromItsStart() {
    long window = cluster.mission.firstWindow();
    long theftMs = cluster.world.wallMs();
    othersMarkNextWindow(thief);
    assertThat(cluster.verdict(Posts.CROWDING, 0, window).isAllClear()).isTrue();
    assertThat(distrustedFromMs(cluster.world.wallMs() - 2000))
        .isGreaterThanOrEqualTo(theftMs - Posts.WINDOW_MS);

    revokeAsStolenAt(theftMs);

    assertThat(cluster.verdict(Posts.CROWDING, 0, window).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.REVOKED_KEY);
  }

  @Test
  void aReplacedLogThatTheThiefHasSealedIsMarked() {
    long window = replaceTheSilentLog();
    long theftMs = cluster.world.wallMs();
    thief.connect(0).mark(cluster.lastEndedWindow());
    cluster.world.runFor(3000);
    assertThat(cluster.verdict(Posts.CROWDING, 0, window).isAllClear()).isTrue();

    revokeAsStolenAt(theftMs);

    assertThat(cluster.verdict(Posts.CROWDING, 0, window).missing())
        .extracting(Missing::agent, Missing::cause)
        .containsExactly(tuple(thief.index, Missing.Cause.REVOKED_KEY));
    assertThat(cluster.verdict(Posts.CROWDING, 0, cluster.mission.firstWindow()).isAllClear())
        .isTrue();
  }

  @Test
  void aReplacedLogCannotBeSealedAfterTheRevocation() {
    long window = replaceTheSilentLog();
    revokeAsStolenAt(cluster.world.wallMs());

    thief.connect(0).mark(cluster.lastEndedWindow());
    cluster.world.runFor(3000);

    assertThat(cluster.verdict(Posts.CROWDING, 0, window).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aReplacedLogThatNobodySealedMarksNoClear() {
    SimulatedCluster old = new SimulatedCluster(1, 600_000, Mission.NO_END);
    ScriptedAgent lost = old.agents.getFirst();
    // It starts 20 m from its cell, and its last fix is over 3 km away.
    long fixMs = old.mission.startsMs() + 540_000;
    lost.send(lost.record(Event.position(fixMs, Posts.latE7(0) + 300_000, Posts.LON_E7)));
    lost.mark(old.mission.windowOf(fixMs));
    old.world.runFor(1000);
    old.order(MissionChanges.enrolAgain(lost.name, key(101), null, MissionChanges.SOON));
    old.world.runFor(3 * Posts.WINDOW_MS);
    old.agents.stream().skip(1).forEach(agent -> agent.connect(0).mark(old.lastEndedWindow()));
    old.world.runFor(3000);
    long window = old.mission.windowOf(fixMs) + 2;
    assertThat(old.verdict(Posts.CROWDING, 0, window).isAllClear()).isTrue();

    revokeAsStolenAt(old, old.world.wallMs());

    assertThat(old.verdict(Posts.CROWDING, 0, window).isAllClear()).isTrue();
  }

  @Test
  void aThiefsPromiseToStayOffExcusesNoWindowAfterTheRevocation() {
    long offMs = cluster.world.wallMs() - 20_000;
    thief.send(
        thief.record(Event.off(offMs, Posts.outsideLatE7(0), Posts.LON_E7, offMs + 3_600_000)));
    thief.mark(cluster.lastEndedWindow());
    assertThat(othersMarkNextWindow().answer()).isEqualTo(Answer.CLEAR);

    revoke();
    assertAwaitsNewKey(othersMarkNextWindow());
  }

  @Test
  void whatANodeTookWhileItWasCutOffSealsNothingWhenItSpreads() {
    cluster.world.runFor(1000);
    thief.connect(2);
    cluster.world.runFor(100);
    cluster.world.network().isolate(2);
    cluster.world.network().heal(2, 3);
    cluster.world.network().heal(3, 2);
    cluster.world.runFor(1000);
    revoke();
    long window = cluster.lastEndedWindow();
    thief.mark(window);
    cluster.world.runFor(500);
    cluster.world.network().heal();
    cluster.world.runFor(5000);

    othersMark(window);
    assertAwaitsNewKey(cluster.verdict(Posts.CROWDING, 0, window));
  }

  /** Returns a window that the old log owes. It has sealed the first. */
  private long replaceTheSilentLog() {
    thief.mark(cluster.mission.firstWindow());
    cluster.order(MissionChanges.enrolAgain(thief.name, key(101), null, MissionChanges.SOON));
    cluster.world.runFor(3 * Posts.WINDOW_MS);
    othersMark(cluster.lastEndedWindow());
    long window = cluster.mission.firstWindow() + 2;
    assertThat(cluster.verdict(Posts.CROWDING, 0, window).evidence()).isEqualTo(Evidence.LOST);
    return window;
  }

  private static String key(int seed) {
    return Posts.key(seed).publicBase64();
  }

  private void revokeAsStolenAt(long theftMs) {
    revokeAsStolenAt(cluster, theftMs);
  }

  private void revokeAsStolenAt(SimulatedCluster on, long theftMs) {
    CompletableFuture<KeyTheft> dated =
        Thefts.dated(on.latestMission(), on.queries(0), thief.name, theftMs);
    on.order(KeyChanges.revoke(thief.name, NEW_KEY.publicBase64(), theftMs, on.await(dated)));
    on.world.runFor(2000);
  }

  private void assertAwaitsNewKey(Verdict verdict) {
    assertThat(verdict.answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(verdict.missing())
        .isNotEmpty()
        .allMatch(gap -> gap.agent() == thief.index && gap.cause() == Missing.Cause.REVOKED_KEY);
  }

  private Verdict othersMarkNextWindow(ScriptedAgent... also) {
    cluster.world.runFor(Posts.WINDOW_MS);
    long window = cluster.lastEndedWindow();
    List.of(also).forEach(agent -> agent.connect(0).mark(window));
    othersMark(window);
    return cluster.verdict(Posts.CROWDING, 0, window);
  }

  private void othersMark(long window) {
    cluster.agents.stream().skip(1).forEach(agent -> agent.connect(0).mark(window));
    cluster.world.runFor(3000);
  }

  private void revoke() {
    cluster.order(KeyChanges.revoke(thief.name, NEW_KEY.publicBase64(), stolenMs));
    cluster.world.runFor(200);
  }

  private long distrustedFromMs(long theftMs) {
    return cluster
        .await(Thefts.dated(cluster.mission, cluster.queries(0), thief.name, theftMs))
        .fromMs()
        .getOrDefault(thief.index, theftMs);
  }
}
