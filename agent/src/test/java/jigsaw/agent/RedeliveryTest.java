package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent gives a cluster the acknowledged events that it has lost. */
class RedeliveryTest {
  private static final long BACKUP_MS = World.START_MS + 25_000;

  private final LineRig robot = new LineRig(1, 10_000, 2000, new AgentSettings(16 << 10, 3000));

  /** The lost events fill the spool several times. */
  @ParameterizedTest
  @ValueSource(strings = {"runs on", "stopped", "loses power", "loses power meanwhile"})
  void allThatWasAcknowledgedComesBackWhileNewEventsFindRoom(String agent) {
    work(600);
    robot.tell(robot.numbered(robot.picture(0)));
    work(5);
    Map<Long, Event> before = Map.copyOf(robot.squad.events);
    switch (agent) {
      case "stopped" -> robot.restart(100, true);
      case "loses power" -> robot.reboot(100, 0);
      default -> {}
    }
    robot.squad.restore(BACKUP_MS, robot.mission);
    if (agent.endsWith("meanwhile")) {
      robot.world.runUntil(() -> robot.squad.events.size() >= before.size() / 3, 10_000);
      assertThat(robot.squad.events).hasSizeLessThan(before.size());
      robot.reboot(100, 0);
    }
    work(30);

    assertThat(robot.squad.events).containsAllEntriesOf(before);
    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertThat(robot.rig.troubles).isEmpty();
    robot.squad.assertSealed();
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesWhenTheSquadLosesItsDisksAndNoRestoreIsAnnounced(boolean stoppedMeanwhile) {
    work(60);
    Map<Long, Event> before = Map.copyOf(robot.squad.events);
    if (stoppedMeanwhile) {
      robot.restart(100, true);
    }

    robot.squad.forgetSince(BACKUP_MS);
    work(15);

    assertThat(robot.squad.events).containsAllEntriesOf(before);
    assertThat(robot.rig.troubles).isEmpty();
    robot.squad.assertSealed();
  }

  /** A revoked node does this, to an agent that reaches no other. */
  @Test
  void soItDoesOnceItReachesMoreThanANodeThatAcknowledgedAndKeptNothing() {
    robot.squad.hanging.addAll(List.of(1, 2));
    work(60);
    Map<Long, Event> before = Map.copyOf(robot.squad.events);
    assertThat(robot.squad.arrivals).allMatch(arrival -> arrival.node() == 0);
    assertThat(robot.rig.acknowledged.contains(1)).isTrue();
    robot.squad.events.clear();
    robot.squad.markers.clear();

    robot.squad.hanging.clear();
    work(30);

    assertThat(robot.squad.events).containsAllEntriesOf(before);
    robot.squad.assertSealed();
  }

  /** The stop's snapshot has the open window's acknowledged events, and the next log its marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesAfterAKillThatFollowsASnapshotInMidWindow(boolean losesPower) {
    robot.work(35, robot::numbered);
    robot.restart(100, true);
    robot.work(12, robot::numbered);
    if (losesPower) {
      robot.reboot(100, 0);
    } else {
      robot.restart(100, false);
    }
    work(15);
    Map<Long, Event> before = Map.copyOf(robot.squad.events);

    robot.squad.restore(BACKUP_MS, robot.mission);
    work(30);

    assertThat(robot.rig.troubles).isEmpty();
    assertThat(robot.squad.events).containsAllEntriesOf(before);
    robot.squad.assertSealed();
  }

  @Test
  void aLinkThatIsOnlyLostRepeatsNothingThatWasAcknowledged() {
    work(60);
    robot.world.runFor(3000);
    long last = robot.squad.events.lastKey();

    robot.squad.forgetSince(Long.MAX_VALUE);
    work(15);

    assertThat(robot.squad.arrivalsOf(1)).hasSize(1);
    assertThat(robot.squad.arrivalsOf(last)).hasSize(1);
    robot.squad.assertSealed();
  }

  @Test
  void aRobotThatIsOffSendsItsLastMarkerAgainAndNothingThatTheBackupHad() {
    work(40);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 3_600_000)));
    robot.world.runFor(15_000);
    long marked = robot.squad.markers.lastKey();
    robot.squad.restore(BACKUP_MS, robot.mission);
    long kept = robot.squad.events.lastKey();
    robot.world.runFor(10_000);

    assertThat(robot.squad.markers.lastKey()).isEqualTo(marked);
    assertThat(robot.squad.arrivalsOf(kept)).hasSize(1);
    robot.squad.assertSealed();
  }

  @Test
  void eventsThatItNoLongerHasAreNamed() {
    work(40);
    robot.restart(100, true);
    robot.rig.robot.disk().flipBit("spool-delivered", "delivered-1", 40);
    robot.squad.restore(BACKUP_MS, robot.mission);
    work(15);

    assertThat(robot.rig.troubles).extracting(Trouble::kind).containsExactly(Trouble.Kind.GONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesOfTheLostHistoryAreReplaced(boolean otherChange) {
    long laterMs = World.START_MS + 600_000;
    robot.squad.follow(Amendment.end(robot.mission, "robot", laterMs, false).mission());
    work(10);
    assertThat(robot.rig.agent().mission().service(0).leavesMs()).isEqualTo(laterMs);
    Mission then =
        otherChange
            ? Amendment.end(robot.mission, "robot", laterMs + 60_000, false).mission()
            : robot.mission;
    robot.squad.restore(BACKUP_MS, then);
    work(10);

    Mission known = robot.rig.agent().mission();
    assertThat(List.of(known.version(), known.service(0), known.rules()))
        .isEqualTo(List.of(then.version(), then.service(0), then.rules()));
  }

  @Test
  void theLastMarkerGoesAgainOnceALostOrderHasPutOffTheEndAgain() {
    work(45);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 3_600_000)));
    robot.world.runFor(15_000);
    long marked = robot.squad.markers.lastKey();
    robot.squad.restore(BACKUP_MS, robot.mission);
    robot.squad.endsMs = World.START_MS + 30_000;
    robot.world.runFor(10_000);
    robot.squad.endsMs = Mission.NO_END;
    robot.squad.follow(robot.mission);
    robot.world.runFor(10_000);

    assertThat(robot.squad.markers.lastKey()).isEqualTo(marked);
    robot.squad.assertSealed();
  }

  @Test
  void aRunThatHasJustBegunOwesWhatTheClusterMayHaveLost() {
    work(60);
    robot.world.runFor(2000);
    robot.restart(100, true);
    robot.rig.robot.radio().jam();
    robot.world.runFor(1000);
    assertThat(robot.rig.agent().unacknowledgedEvents()).isPositive();

    robot.world.runFor(12_000);
    assertThat(robot.rig.agent().unacknowledgedEvents()).as("out of range").isZero();
  }

  private void work(int seconds) {
    for (int i = 0; i < 20 * seconds; i++) {
      assertThat(robot.tell(robot.numbered(robot.position(0))).refusal()).isNull();
      robot.world.runFor(49);
    }
  }
}
