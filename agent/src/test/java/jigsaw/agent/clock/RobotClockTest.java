package jigsaw.agent.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.assertj.core.data.Offset.offset;

import java.util.stream.IntStream;
import jigsaw.agent.Line;
import jigsaw.agent.LineRig;
import jigsaw.agent.Rig;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.Answer;
import jigsaw.host.sim.World;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Whatever a robot's system clock shows, its events get the cluster's time. */
class RobotClockTest {
  private static final long HOUR = 3_600_000;
  private static final long ROLLOVER = 1024L * 7 * 24 * HOUR;

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(longs = {-World.START_MS, -ROLLOVER, -HOUR, -1500, 1500, HOUR, ROLLOVER})
  void aRobotThatBootsOutOfRangeWithAWrongClockIsDatedWhenItActed(long errorMs) {
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(15);
    long actedMs = robot.world.wallMs();
    assertThat(robot.tell(robot.picture(0)).refusal()).isNull();
    robot.work(10);
    robot.rig.robot.stepClock(-errorMs);
    robot.work(10);
    robot.rig.robot.radio().up();
    robot.work(15);

    assertPictureAt(actedMs);
    assertThat(robot.verdicts()).allMatch(record -> record.answer() == Answer.CLEAR);
    assertThat(robot.squad.futureRejections).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-World.START_MS, -HOUR, -400, 400, HOUR, ROLLOVER})
  void aLeapThereAndBackMovesNothingAndStopsNothing(long leapMs) {
    robot.work(5);
    robot.rig.robot.stepClock(leapMs);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(3);
    assertPictureAt(actedMs);
    robot.rig.robot.stepClock(-leapMs);
    robot.work(20);

    assertThat(robot.squad.blinds()).isEmpty();
    assertThat(robot.squad.markers).hasSize(2);
    assertThat(robot.squad.futureRejections).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, -1500, 1500, HOUR})
  void aWrongClockThatIsNotSetOutOfRangeMovesNothing(long errorMs) {
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(15);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(10);
    robot.rig.robot.radio().up();
    robot.work(15);

    assertPictureAt(actedMs);
    assertThat(robot.verdicts()).allMatch(record -> record.answer() == Answer.CLEAR);
  }

  @Test
  void whatARunDidWithoutEverLearningTheTimeIsInDoubt() {
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().jam();
    robot.reboot(1000, -5 * HOUR);
    robot.work(10, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.work(2, robot::numbered);
    robot.reboot(1000, 5 * HOUR);
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.squad.blinds())
        .anyMatch(
            blind ->
                blind.timeMs() <= actedMs
                    && actedMs < blind.value()
                    && Concerns.of(blind).collectionOf("imagery"));
    robot.squad.assertSealed();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1500, HOUR})
  void whatAnEarlierRunRecordedOutOfRangeIsDelivered(long errorMs) {
    robot.rig.robot.radio().jam();
    robot.reboot(0, errorMs);
    robot.work(5);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(2);
    robot.rig.robot.stepClock(-errorMs);
    robot.restart(1000, false);
    robot.rig.robot.radio().up();
    robot.world.runFor(2000);

    assertPictureAt(actedMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {-200, 200})
  void aDifferenceWithinTheToleranceIsMadeUpWithNoDoubt(long driftMs) {
    robot.work(5);
    stepCluster(driftMs);
    robot.work(30);
    long actedMs = robot.world.wallMs() + driftMs;
    robot.tell(robot.picture(0));
    robot.work(2);

    assertPictureAt(actedMs);
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(ints = {-45, 45})
  void driftInALongJamMovesNoStampBeyondTheTolerance(int partsPerMillion) {
    robot.work(5);
    robot.rig.robot.radio().jam();
    IntStream.range(0, 3).forEach(node -> robot.world.machine(node).driftClock(partsPerMillion));
    long jammedMs = robot.world.wallMs();
    robot.work(4 * 3600);
    long actedMs =
        robot.world.wallMs() + (robot.world.wallMs() - jammedMs) * partsPerMillion / 1_000_000;
    robot.tell(robot.picture(0));
    robot.work(600);
    robot.rig.robot.radio().up();
    robot.work(30);

    assertPictureAt(actedMs);
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Test
  void whatWaitedInALongJamSurvivesARebootWithAWrongClock() {
    robot.work(5);
    robot.rig.robot.radio().jam();
    robot.work(2 * 3600);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(5);
    robot.reboot(1000, -5 * HOUR);
    robot.rig.robot.radio().up();
    robot.work(30);

    assertPictureAt(actedMs);
  }

  @ParameterizedTest
  @CsvSource({"300, 700, false", "0, 0, true"})
  void aLinkTooSlowToHoldTheStampsGivesDoubt(long answerMs, long errorMs, boolean inDoubt) {
    robot.squad.pongDelayMs = answerMs;
    robot.squad.welcomeDelayMs = answerMs;
    if (inDoubt) {
      robot.rig.robot.radio().delay(450_000, 0);
    }
    robot.reboot(0, errorMs);
    robot.work(40);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(5);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertThat(
            robot.squad.blinds().stream()
                .anyMatch(blind -> blind.timeMs() <= actedMs && actedMs < blind.value()))
        .isEqualTo(inDoubt);
  }

  @ParameterizedTest
  @CsvSource({"3000, 1000", "3000, 0", "3000, -1000", "900, 700"})
  void aLinkTooSlowToHoldTheStampsStoresNoPictureAtAWrongTime(long roundTripMs, long errorMs) {
    robot.squad.pongDelayMs = roundTripMs;
    robot.squad.welcomeDelayMs = roundTripMs;
    robot.reboot(0, errorMs);
    robot.work(60);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(15);

    assertThat(robot.stored(EventType.COLLECT))
        .allMatch(picture -> Math.abs(picture.timeMs() - actedMs) <= 250);
    assertThat(robot.rig.troubles).singleElement().matches(one -> one.message().contains("clock"));

    robot.squad.pongDelayMs = 0;
    robot.work(20);
    assertPictureAt(actedMs);
    robot.assertAllClear();
  }

  /** Every packet is as with a right clock on an even link, whose Violations must be shown. */
  @Test
  @ExpectedToFail(
      value = "the link's asymmetry hides the clock's error",
      withExceptions = MultipleFailuresError.class)
  void aClockThatIsWrongByASlowLinksAsymmetryStoresNoPictureAtAWrongTime() {
    robot.squad.pongDelayMs = 2000;
    robot.squad.welcomeDelayMs = 2000;
    robot.reboot(0, 1000);
    robot.work(30, robot::numbered);
    long takenMs = robot.world.wallMs();
    robot.tell(robot.numbered(robot.picture(0)));
    robot.work(30, robot::numbered);
    assertThat(robot.doubtsPictureAt(takenMs)).isTrue();

    assertSoftly(
        bug ->
            bug.assertThat(robot.stored(EventType.COLLECT))
                .allMatch(picture -> Math.abs(picture.timeMs() - takenMs) <= 250));
  }

  @Test
  void onASlowLinkWhatWaitedIsStoredOnceTheRobotsClockIsSet() {
    robot.rig.robot.radio().delay(450_000, 0);
    robot.reboot(0, -HOUR);
    robot.work(30);
    long actedMs = robot.world.wallMs();
    robot.tell(robot.picture(0));
    robot.work(5);
    robot.rig.robot.stepClock(HOUR);
    robot.work(20);

    assertPictureAt(actedMs);
  }

  @ParameterizedTest
  @CsvSource({"-83, 0, false", "83, 0, false", "-83, 9, false", "83, 9, false", "-83, 0, true"})
  void aClockThatIsSlewedOutOfRangeMovesNothing(long msASecond, int lateSeconds, boolean restarts) {
    robot.work(5, robot::numbered);
    robot.rig.robot.radio().jam();
    if (restarts) {
      robot.restart(100, true);
    }
    Line picture = robot.picture(0);
    long actedMs = 0;
    for (int second = 0; second < 48; second++) {
      robot.rig.slew(msASecond);
      if (second == 24) {
        picture = robot.picture(0);
        actedMs = robot.world.wallMs();
      }
      if (second == 24 + lateSeconds) {
        robot.tell(robot.numbered(picture));
      }
      robot.work(1, robot::numbered);
    }
    if (restarts) {
      robot.restart(100, true);
    }
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.squad.events.values())
        .map(LateRecord::unwrapped)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .singleElement()
        .extracting(Event::timeMs, InstanceOfAssertFactories.LONG)
        .isCloseTo(actedMs, offset(100L));
    robot.assertAllClear();
  }

  @Test
  void aBriefLeapOfTheClustersTimeIsNotFollowed() {
    robot.work(5);
    stepCluster(HOUR);
    robot.work(3);
    stepCluster(-HOUR);
    robot.work(20);

    assertThat(robot.squad.events.lastEntry().getValue().timeMs())
        .isCloseTo(robot.world.wallMs(), offset(2500L));
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Test
  void aLastingLeapOfTheClustersTimeIsFollowedWithDoubtAndFewMarkers() {
    robot.work(5);
    stepCluster(ROLLOVER);
    robot.work(30);

    assertThat(robot.squad.events.lastEntry().getValue().timeMs())
        .isCloseTo(robot.world.wallMs() + ROLLOVER, offset(2500L));
    assertThat(robot.squad.blinds()).anyMatch(blind -> blind.value() - blind.timeMs() > HOUR);
    assertThat(robot.squad.markers).hasSizeBetween(2, 6);
    robot.squad.assertSealed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anAgentThatOneNodeTurnsAwayTriesAnother(int node) {
    Rig rig = new Rig(1);
    rig.world.machine(node).stepClock(-HOUR);
    rig.work(5000);
    Event urgent = rig.cross();
    rig.work(1000);

    assertThat(rig.squad.events).containsKey(urgent.seq());
  }

  @Test
  void aLineThatWaitsForTheTimeIsToldTheNumberThatItWillGet() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    long seq = robot.tell(robot.numbered(robot.picture(0))).seq();
    robot.rig.robot.radio().up();
    robot.work(5, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).extracting(Event::seq).containsExactly(seq);
  }

  private void stepCluster(long byMs) {
    for (int node = 0; node < 3; node++) {
      robot.world.machine(node).stepClock(byMs);
    }
  }

  private void assertPictureAt(long timeMs) {
    assertThat(robot.stored(EventType.COLLECT))
        .singleElement()
        .satisfies(picture -> assertThat(picture.timeMs()).isCloseTo(timeMs, offset(50L)));
  }
}
