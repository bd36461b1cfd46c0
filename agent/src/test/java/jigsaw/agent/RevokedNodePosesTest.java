package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A revoked node acknowledges events and keeps nothing. It can do no more harm than a jam. */
class RevokedNodePosesTest {
  /** Each takes 4 kB, so together they are more than the 64 MiB that every spool keeps. */
  private static final int EVENTS = 18_500;

  private static final String PADDING = "{\"pad\":\"" + "x".repeat(4000) + "\"}";

  @Test
  @Tag("slow")
  void whatOnlyThatNodeHasAcknowledgedIsKeptWhileTheSpoolHasRoom() {
    LineRig robot = robotWithSpoolOf(128 << 20);
    robot.squad.hanging.addAll(List.of(1, 2));
    fillAndForget(robot);
    robot.squad.hanging.clear();
    robot.squad.forgetSince(0);
    robot.work(30, robot::numbered);

    assertThat(robot.rig.troubles).isEmpty();
    assertThat(robot.squad.events.firstKey()).isEqualTo(1);
    assertThat(robot.squad.events).hasSizeGreaterThan(EVENTS);
    robot.squad.assertSealed();
  }

  @Test
  @Tag("slow")
  void whatTwoNodesHaveShownIsNotKeptBeyondTheUsualCopies() {
    LineRig robot = robotWithSpoolOf(128 << 20);
    fill(robot);
    robot.squad.forgetSince(0);
    robot.work(5, robot::numbered);

    assertThat(robot.rig.troubles).extracting(Trouble::kind).containsExactly(Trouble.Kind.GONE);
  }

  @Test
  void aSecondNodeIsAskedEvenIfNoLinkOpensOrEnds() {
    LineRig robot = new LineRig();
    robot.work(60, robot::numbered);
    robot.squad.events.clear();
    robot.work(260, robot::numbered);

    assertThat(robot.squad.events.firstKey()).isEqualTo(1);
    robot.squad.assertSealed();
  }

  private static LineRig robotWithSpoolOf(long bytes) {
    return new LineRig(1, 10_000, 2000, new AgentSettings(bytes, 3000, 8 << 20));
  }

  private static void fillAndForget(LineRig robot) {
    fill(robot);
    assertThat(robot.squad.arrivals).allMatch(arrival -> arrival.node() == 0);
    assertThat(robot.rig.acknowledged.containsAll(1, EVENTS)).isTrue();
    robot.squad.arrivals.clear();
  }

  private static void fill(LineRig robot) {
    for (int i = 0; i < EVENTS; i++) {
      Event padded =
          new Event(
              0,
              robot.rig.systemMs(),
              EventType.POSITION,
              LineRig.LAT,
              LineRig.LON,
              0,
              "",
              "",
              PADDING);
      assertThat(robot.tell(robot.numbered(Line.of(padded))).refusal()).isNull();
      robot.world.runFor(19);
    }
    robot.work(15, robot::numbered);
  }
}
