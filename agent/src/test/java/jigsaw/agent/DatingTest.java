package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Offset.offset;

import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A time is an interval. A wide one is doubt, and proves nothing. */
class DatingTest {
  /** 500 m, which takes the robot 25 s. */
  private static final int FAR_E7 = 45_000;

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void beforeALeapThatMayHaveBeenASleepAPictureIsKeptAsDoubt(boolean sleeps, boolean kernelTells) {
    robot.rig.tellsSleeps = kernelTells;
    robot.rig.robot.radio().jam();
    robot.reboot(0, sleeps ? 0 : -300_000);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    if (sleeps) {
      robot.sleep(300_000);
    } else {
      robot.rig.robot.stepClock(300_000);
    }
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.squad.blinds()).anyMatch(blind -> blind.extra().contains("\"imagery\""));
    robot.assertNoViolation();
  }

  @Test
  void aSleepBetweenTwoRunsIsDoubtEvenIfTheClockIsSetBackByAsMuch() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.work(1, robot::numbered);
    robot.sleep(300_000);
    robot.rig.robot.stepClock(-300_000);
    robot.restart(1000, true);
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
  }

  @Test
  void afterTheFirstPongAPauseThatTheKernelMissesMovesNothing() {
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().jam();
    robot.rig.robot.stepClock(5000);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.rig.unseenMs = 300_000;
    robot.sleep(300_000);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false",
    "true, false, true",
    "false, true, false",
    "false, true, true",
    "true, true, false"
  })
  void beforeTheFirstPongAPauseThatTheKernelMissesMovesNothing(
      boolean clockIsSet, boolean showsHostsClock, boolean restarts) {
    robot.rig.virtual = true;
    robot.rig.showsHostsClock = showsHostsClock;
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.rig.unseenMs = 300_000;
    robot.sleep(300_000);
    robot.rig.robot.stepClock(clockIsSet ? 0 : -300_000);
    if (restarts) {
      robot.restart(1000, true);
    }
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.doubtsPictureAt(robot.world.wallMs() - 10_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, 0, false", "true, 0, true", "false, 30000, false", "false, -30000, false"})
  void aVirtualMachineWithARightClockGetsClearAndARealOneWithAnyClock(
      boolean virtual, long errorMs, boolean showsHostsClock) {
    robot.rig.virtual = virtual;
    robot.rig.showsHostsClock = showsHostsClock;
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(5, robot::numbered);
    robot.tell(robot.numbered(robot.picture(0)));
    robot.restart(700, true);
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    robot.assertAllClear();
  }

  /** A wrong clock may hide a pause, and a hardware clock rules out only a long one. */
  @ParameterizedTest
  @CsvSource({"-30000, false", "30000, false", "-30000, true", "30000, true"})
  void withAWrongClockItLosesOnlyTheTimeBeforeItsFirstPong(long errorMs, boolean showsHostsClock) {
    robot.rig.virtual = true;
    robot.rig.showsHostsClock = showsHostsClock;
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.restart(700, true);
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().up();
    long linkedMs = robot.world.wallMs();
    robot.work(20, robot::numbered);
    robot.tell(robot.numbered(robot.picture(0)));
    robot.work(5, robot::numbered);

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.squad.blinds()).anyMatch(blind -> blind.extra().contains("\"imagery\""));
    assertThat(robot.squad.blinds()).allMatch(blind -> blind.value() < linkedMs + 2000);
    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    robot.assertNoViolation();
  }

  @Test
  void aSlowVirtualMachineIsInDoubtOnlyBetweenItsLogAndItsFirstPong() {
    robot.rig.virtual = true;
    robot.work(25, robot::numbered);
    long sealedMs = robot.world.wallMs() - 5000;
    robot.rig.robot.radio().jam();
    robot.reboot(0, -3_600_000);
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);
    long linkedMs = robot.world.wallMs();
    robot.rig.robot.radio().jam();
    robot.restart(500, true);
    robot.tell(robot.numbered(robot.picture(0)));
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertThat(robot.squad.blinds())
        .allMatch(blind -> blind.timeMs() > sealedMs && blind.value() < linkedMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowVirtualMachineDoesNotBreakItsOff(boolean hasUntil) {
    robot.rig.virtual = true;
    robot.work(5, robot::numbered);
    robot.tell(
        robot.numbered(robot.off(hasUntil ? robot.rig.systemMs() + 60_000 : Event.NO_UNTIL)));
    robot.world.runFor(15_000);
    robot.rig.robot.radio().jam();
    robot.reboot(50_000, -30_000);
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    robot.assertNoViolation();
  }

  @Test
  void theBlindOfAnActionThatCannotBeDatedQuotesIt() {
    robot.work(5, robot::numbered);
    long nowMs = robot.rig.systemMs();
    robot.tell(robot.numbered(Line.of(Event.emit(nowMs / 1000, LineRig.LAT, LineRig.LON, 150))));
    robot.work(15, robot::numbered);

    assertThat(robot.squad.blinds()).anyMatch(blind -> blind.extra().contains("\"amount\":150"));
  }

  @Test
  void betweenTwoSleepsThatTheClusterConfirmsAPictureKeepsItsTime() {
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().jam();
    robot.sleep(10_000);
    robot.work(5, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.sleep(300_000);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT))
        .singleElement()
        .satisfies(picture -> assertThat(picture.timeMs()).isCloseTo(actedMs, offset(100L)));
    robot.assertAllClear();
  }

  @Test
  void linesOfAnEarlierBootThatNeverHadTheTimeProveNoSpeed() {
    robot.work(5);
    robot.world.runFor(1000);
    robot.rig.robot.radio().jam();
    robot.reboot(30_000, -28_000);
    robot.tell(Line.of(Event.position(0, LAT + FAR_E7, LON)).onArrival());
    long actedMs = robot.world.wallMs();
    robot.tell(Line.of(Event.collect(0, LAT + FAR_E7, LON, "imagery", "")).onArrival());
    robot.world.runFor(1000);
    robot.reboot(1000, 28_000);
    robot.rig.robot.radio().up();
    robot.work(20, _ -> Line.of(Event.position(0, LAT + FAR_E7, LON)).onArrival());

    robot.assertNoViolation();
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.squad.blinds()).anyMatch(blind -> blind.extra().contains("\"imagery\""));
  }

  @Test
  void fixesThatWaitedTogetherProveNoSpeedAndHideNoActionOfASourceThatRecordsFirst() {
    robot.tell(robot.alive().recordingFirst());
    robot.work(5);
    long fromMs = robot.rig.steadyMs();
    robot.world.runFor(25_000);
    for (int step = 1; step <= 25; step++) {
      Line fix = Line.of(Event.position(0, LAT + FAR_E7 * step / 26, LON));
      assertThat(robot.tell(fix.writtenBetween(fromMs, fromMs + 25_000)).undated()).isTrue();
    }
    robot.work(15, _ -> Line.of(Event.position(0, LAT + FAR_E7, LON)).onArrival());

    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsOnly(Concerns.POSITION);
    robot.assertNoViolation();
    robot.assertAllClear();
  }

  @Test
  void anUndatedFixHoldsOnceTheRobotSaysThatItHasStayed() {
    robot.world.runFor(1000);
    long nowMs = robot.rig.steadyMs();
    robot.tell(robot.position(0).writtenBetween(nowMs - 5000, nowMs));
    for (int i = 0; i < 15; i++) {
      robot.tell(robot.alive());
      robot.world.runFor(999);
    }

    assertThat(robot.stored(EventType.POSITION)).hasSizeGreaterThan(13);
    robot.assertAllClear();
  }

  @Test
  void afterAStallOneSourceDoesNotOvertakeWhatAnotherWrote() {
    robot.tell(robot.alive().numbered("camera", 0));
    robot.work(11, robot::numbered);
    robot.rig.robot.pause();
    long actedMs = robot.world.wallMs();
    Line picture = robot.picture(0).numbered("camera", 1);
    robot.world.runFor(1800);
    robot.rig.robot.resume();
    robot.tell(robot.numbered(robot.position(0)));
    robot.world.runFor(50);
    robot.tell(picture);
    robot.work(5, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).extracting(Event::timeMs).containsExactly(actedMs);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 5", "false, 0"})
  void anActionThatIsDatedInSecondsIsDoubt(boolean outOfRange, int workedSeconds) {
    robot.world.runFor(3000);
    if (outOfRange) {
      robot.rig.robot.radio().jam();
      robot.reboot(0, 0);
    }
    robot.work(workedSeconds, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(actedMs - actedMs / 1000)));
    robot.work(3, robot::numbered);
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
  }

  @Test
  void aBacklogOfARobotWhoseClockIsADaySlowIsNotBeforeTheMission() {
    robot.reboot(0, -86_400_000);
    robot.work(15, robot::numbered);
    robot.rig.robot.radio().jam();
    robot.restart(75_000, false);
    long actedMs = robot.world.wallMs() - 70_000;
    assertThat(robot.tell(robot.numbered(robot.picture(70_000))).refusal()).isNull();
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT))
        .singleElement()
        .satisfies(picture -> assertThat(picture.timeMs()).isCloseTo(actedMs, offset(100L)));
  }

  @Test
  void aSleepThatUndoesASettingOfTheClockMovesNothing() {
    LineRig robot = new LineRig();
    robot.work(13);
    robot.world.runFor(350);
    robot.rig.robot.stepClock(-1500);
    robot.sleep(1500);
    long takenMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(45);

    assertThat(robot.stored(EventType.COLLECT))
        .singleElement()
        .matches(picture -> Math.abs(picture.timeMs() - takenMs) <= 250);
  }

  @Test
  void aDatedFixIsNotRepeatedIfAnUndatedOneMayBeNewer() {
    LineRig robot = new LineRig();
    robot.work(5);
    robot.world.runFor(10_000);
    long nowMs = robot.rig.steadyMs();
    robot.tell(Line.of(Event.position(0, LAT + FAR_E7, LON)).writtenBetween(nowMs - 9000, nowMs));
    robot.tell(robot.picture(8000));
    long toldMs = robot.world.wallMs();
    robot.work(15, _ -> Line.of(Line.Kind.ALIVE, robot.rig.systemMs()));

    assertThat(robot.stored(EventType.POSITION))
        .noneMatch(fix -> fix.timeMs() >= toldMs && fix.latE7() == LAT);
    robot.work(1);
    robot.work(10, _ -> robot.alive());
    assertThat(robot.stored(EventType.POSITION))
        .filteredOn(fix -> fix.timeMs() >= toldMs)
        .hasSizeGreaterThan(8);
  }

  @ParameterizedTest
  @CsvSource({"20000, false", "900, true"})
  void aPauseThatNoClockShowsLeavesThePictureAtItsTimeOrInDoubt(
      long pauseMs, boolean showsHostsClock) {
    robot.rig.showsHostsClock = showsHostsClock;
    assertThat(countsOrDoubtsAPictureBeforeAPause(pauseMs, 0)).isTrue();
  }

  @Test
  void alsoIfTheClockWasFastByMoreThanThePause() {
    assertThat(countsOrDoubtsAPictureBeforeAPause(20_000, 30_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-30_000, 30_000})
  void alsoIfThePauseIsTooShortForTheHardwareClock(long errorMs) {
    robot.rig.showsHostsClock = true;
    assertThat(countsOrDoubtsAPictureBeforeAPause(900, errorMs)).isTrue();
  }

  private boolean countsOrDoubtsAPictureBeforeAPause(long pauseMs, long errorMs) {
    robot.rig.virtual = true;
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(60, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.rig.unseenMs = pauseMs;
    robot.sleep(pauseMs);
    robot.rig.robot.stepClock(-pauseMs);
    robot.rig.robot.radio().up();
    robot.work(20, robot::numbered);
    robot.squad.assertSealed();

    boolean counted =
        robot.stored(EventType.COLLECT).stream()
            .anyMatch(picture -> Math.abs(picture.timeMs() - actedMs) <= 250);
    return counted || robot.doubtsPictureAt(actedMs);
  }
}
