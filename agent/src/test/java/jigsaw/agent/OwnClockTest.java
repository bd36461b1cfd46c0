package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lines that the robot's own clock has let through count only if a pong shows that it was right.
 */
class OwnClockTest {
  private static final long MOST_ERROR_MS = 2000;

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @CsvSource({"-5000, false", "-5000, true", "5000, false", "5000, true"})
  void aWrongClockLeavesNoClearEvenForAMoment(long errorMs, boolean restarts) {
    RangeSet jammed = workInAJam(errorMs);
    if (restarts) {
      robot.restart(300, false);
    }
    RangeSet clear = clearWindowsAfterTheJam();

    assertThat(clear.sharedWith(jammed).isEmpty()).isTrue();
    assertThat(robot.doubtsPictureAt(robot.world.wallMs() - 10_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1500, true"})
  void aRightClockPaysNothing(long errorMs, boolean restarts) {
    RangeSet jammed = workInAJam(errorMs);
    if (restarts) {
      robot.restart(300, false);
    }

    assertThat(clearWindowsAfterTheJam().sharedWith(jammed)).isEqualTo(jammed);
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Test
  void afterARebootNoPongCanShowThat() {
    RangeSet jammed = workInAJam(0);
    robot.reboot(300, 0);

    assertThat(clearWindowsAfterTheJam().sharedWith(jammed).isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void aPongThatCameJustBeforeDecidesAtOnce(long errorMs) {
    robot.reboot(0, errorMs);
    robot.work(5, robot::numbered);
    robot.rig.onLoop(() -> robot.rig.agent().relyOnOwnClock(MOST_ERROR_MS));
    robot.work(5, robot::numbered);

    assertThat(robot.squad.blinds()).hasSize(errorMs == 0 ? 0 : 1);
  }

  /** Returns the windows that have passed. */
  private RangeSet workInAJam(long clockErrorMs) {
    robot.rig.robot.radio().jam();
    robot.reboot(0, clockErrorMs);
    robot.rig.onLoop(() -> robot.rig.agent().relyOnOwnClock(MOST_ERROR_MS));
    robot.work(35, robot::numbered);
    robot.world.runFor(300);
    return RangeSet.of(
        robot.mission.firstWindow(), robot.mission.windowOf(robot.world.wallMs()) - 1);
  }

  private RangeSet clearWindowsAfterTheJam() {
    robot.rig.robot.radio().up();
    robot.work(30, robot::numbered);
    robot.squad.assertSealed();
    return new SquadVerdicts(robot.squad, robot.mission).takeAll().clearWindows(0);
  }
}
