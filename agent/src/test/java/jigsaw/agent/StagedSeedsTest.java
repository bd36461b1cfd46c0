package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What seeds of the simulation found in the agent. Their schedules shift with each change. */
class StagedSeedsTest {
  /** Seed 9000002249. */
  @Test
  void aRobotAsksAnotherNodeWhatTheClusterHoldsIfItsOwnCannotSay() {
    LineRig robot = new LineRig();
    robot.work(30, robot::numbered);
    Map<Long, Event> before = Map.copyOf(robot.squad.events);
    robot.squad.uninformed.add(robot.squad.arrivals.getLast().node());

    robot.squad.forgetSince(World.START_MS + 15_000);
    assertThat(robot.squad.events).hasSizeLessThan(before.size());
    robot.work(20, robot::numbered);

    assertThat(robot.squad.events).containsAllEntriesOf(before);
  }

  /** Seed 22000000083. */
  @Test
  void aHomeThatHangsJustAfterAnOutageHoldsUpNoAcknowledgement() {
    Rig rig = new Rig(1);
    rig.squad.refusing.addAll(List.of(0, 1, 2));
    rig.idle(100);
    long seq = rig.step().seq();
    rig.idle(3000);
    rig.squad.hanging.add(0);
    rig.idle(2000);
    assertThat(rig.acknowledged.contains(seq)).isFalse();

    rig.squad.refusing.clear();
    long servingMs = rig.world.wallMs();
    assertThat(rig.world.runUntil(() -> rig.acknowledged.contains(seq), 20_000)).isTrue();

    assertThat(rig.world.wallMs() - servingMs).isLessThan(5000);
  }

  @Test
  void norDoesOneThatHangsAfterTheOthersWereOutOfReach() {
    Rig rig = new Rig(1);
    rig.squad.refusing.addAll(List.of(0, 1, 2));
    rig.idle(100);
    long seq = rig.step().seq();
    rig.idle(3000);
    List.of(1, 2).forEach(node -> rig.world.machine(node).kill());
    rig.idle(8000);
    List.of(1, 2).forEach(node -> rig.world.network().cut(rig.robot.node(), node));
    List.of(1, 2).forEach(node -> rig.world.machine(node).restart());
    rig.idle(10_000);
    rig.squad.hanging.add(0);
    rig.idle(2000);

    rig.squad.refusing.clear();
    rig.world.network().heal();
    assertThat(rig.world.runUntil(() -> rig.acknowledged.contains(seq), 5000)).isTrue();
  }

  /** Seed 22000300066. */
  @Test
  void aHandshakeThatHangsHasNoTimeToItselfOnceAnotherReplicaHasLetTheAgentIn() {
    Rig rig = new Rig(1);
    rig.work(6000);
    List.of(0, 1, 2).forEach(node -> rig.world.machine(node).kill());
    rig.idle(3000);
    rig.squad.hanging.add(1);
    rig.world.machine(1).restart();
    assertThat(rig.world.runUntil(() -> rig.squad.links.size() > 2, 10_000)).isTrue();
    rig.world.machine(0).restart();
    assertThat(rig.world.runUntil(() -> rig.agent().linkCount() > 0, 2000)).isTrue();

    rig.world.machine(0).kill();
    rig.world.machine(2).restart();
    long seq = rig.cross().seq();

    assertThat(rig.world.runUntil(() -> rig.acknowledged.contains(seq), 5000)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "after a restart of all, the home's handshake has ten seconds to itself",
      withExceptions = MultipleFailuresError.class)
  void norDoesOneThatHangsJustAfterAllHaveRestarted() {
    Rig rig = new Rig(1);
    rig.work(6000);
    List.of(0, 1, 2).forEach(node -> rig.world.machine(node).kill());
    long seq = rig.step().seq();
    rig.idle(10_000);
    rig.squad.hanging.add(0);
    rig.world.machine(0).restart();
    rig.idle(1600);

    List.of(1, 2).forEach(node -> rig.world.machine(node).restart());
    long servingMs = rig.world.wallMs();
    assertThat(rig.world.runUntil(() -> rig.acknowledged.contains(seq), 20_000)).isTrue();

    assertSoftly(bug -> bug.assertThat(rig.world.wallMs() - servingMs).isLessThan(5000));
  }

  /** Seed 21000000158, with retention. */
  @Test
  void aMarkerBeyondTheMissionsEndHoldsUpNoLines() {
    LineRig robot = new LineRig(1, 10_000, 0, new AgentSettings(1 << 20, 3000, 16 << 10));
    robot.squad.marksThroughMs = World.START_MS;
    robot.work(11, robot::numbered);
    assertThat(robot.squad.markers).isEmpty();
    RandomGenerator random = new Random(1);
    for (int i = 0; i < 12; i++) {
      String note =
          random.ints(3000, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining());
      Event large =
          new Event(
              0,
              robot.rig.systemMs(),
              EventType.OTHER,
              LineRig.LAT,
              LineRig.LON,
              0,
              "note",
              "",
              "{\"n\":\"" + note + "\"}");
      robot.tell(robot.numbered(Line.of(large)));
      robot.world.runFor(400);
    }
    robot.work(3, robot::numbered);

    assertThat(robot.stored(EventType.OTHER)).hasSize(12);
  }
}
