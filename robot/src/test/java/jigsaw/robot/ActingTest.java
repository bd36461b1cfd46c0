package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Marker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From an action's record until it is over, its source vouches for no later time. */
class ActingTest {
  private static final String FIRST = ",'records_first':true";

  private final SocketRobot robot = new SocketRobot();
  private final String id = robot.newId();
  private long beganMs;

  @BeforeEach
  void start() {
    var _ = robot.greet(id + FIRST);
    robot.watch(12, FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnOrAHangUpInTimeIsNoDoubt(boolean hangsUp) {
    act();
    robot.agent.world().runFor(150);
    if (hangsUp) {
      robot.cameraHangUp().run();
    } else {
      var _ = robot.cameraSays("'type':'alive'" + FIRST);
    }
    robot.fly(45);
    var _ = robot.greet(id + FIRST + ",'interrupted':" + hangsUp);
    robot.watch(10, FIRST);

    assertThat(robot.blindsOfPictures()).isEmpty();
    assertThat(markedThroughMs()).isGreaterThan(beganMs + 45_000);
  }

  @Test
  void aLateHangUpIsDoubtUntilThenAndNoMarkerPassesTheActionFirst() {
    act();
    robot.fly(12);
    assertThat(markedThroughMs()).isLessThanOrEqualTo(beganMs);
    robot.cameraHangUp().run();
    robot.fly(45);

    assertDoubtFor(11_500);
    assertThat(markedThroughMs()).isGreaterThan(beganMs + 45_000);
  }

  @Test
  void aHangUpBeforeTheReplyIsNoDoubtHoweverLate() {
    robot.agent.machine().disk().holdSyncs(3000);
    act();
    robot.fly(1);
    robot.cameraHangUp().run();
    robot.fly(45);

    assertThat(robot.blindsOfPictures()).isEmpty();
    assertThat(markedThroughMs()).isGreaterThan(beganMs + 35_000);
  }

  @Test
  void linesThatStillNameItShowTheOverrunAtOnce() {
    act();
    robot.watch(12, FIRST + ",'acting':" + beganMs);
    assertThat(robot.doubtsPictureAt(beganMs + 5000)).isTrue();
    robot.watch(15, FIRST);

    assertDoubtFor(10_500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"returned in time", "was interrupted", "has lost its file"})
  void ifTheAgentHasMissedTheEndTheNextGreetingTells(String program) {
    act();
    robot.agent.world().runFor(100);
    robot.killAgentFor(1000);
    robot.fly(40);
    assertThat(robot.doubtsPictureAt(beganMs + 5000)).as("its silence").isTrue();
    String identity = program.equals("has lost its file") ? robot.newId() : id;
    var _ = robot.greet(identity + FIRST + ",'interrupted':" + program.equals("was interrupted"));
    robot.watch(15, FIRST);

    if (program.equals("returned in time")) {
      assertThat(robot.doubtsPictureAt(beganMs + 300)).isFalse();
      assertThat(robot.doubtsPictureAt(beganMs + 39_000)).isFalse();
    } else {
      assertDoubtFor(40_000);
    }
  }

  @Test
  void theHangUpOfAnEarlierConnectionDoesNotEndTheNextAction() {
    act();
    Runnable earlier = robot.cameraHangUp();
    var _ = robot.greet(id + FIRST);
    act();
    earlier.run();
    robot.fly(6);
    robot.cameraHangUp().run();
    robot.fly(15);

    assertDoubtFor(5500);
  }

  private void act() {
    beganMs = robot.nowMs();
    var _ =
        robot.cameraRecords(
            "'type':'collect','kind':'imagery','lat':50,'lon':10,'acting':" + beganMs);
    robot.agent.world().runFor(30);
  }

  private void assertDoubtFor(long forMs) {
    assertThat(robot.doubtsPictureAt(beganMs - 1500)).isFalse();
    for (long ms = 100; ms <= forMs; ms += 100) {
      assertThat(robot.doubtsPictureAt(beganMs + ms)).as("%d ms into it", ms).isTrue();
    }
    assertThat(robot.doubtsPictureAt(beganMs + forMs + 2500)).isFalse();
  }

  private long markedThroughMs() {
    Marker last = robot.agent.checkedMarkers().getLast();
    return robot.agent.mission().endOf(last.window());
  }
}
