package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An off excuses what the agent can tell that it covers, and no more. */
class OffPromiseTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");
  private static final long TEN_MINUTES = 600_000;

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anUncleanStopMayHaveLostTheReturnAlsoIfACleanOneFollows(int restarts) {
    robot.work(8);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.world.runFor(3000);
    long actedMs = robot.world.wallMs();
    robot.rig.robot.radio().jam();
    robot.reboot(1000, 0);
    if (restarts == 2) {
      robot.restart(1000, true);
    }
    robot.rig.robot.radio().up();
    robot.work(15);

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    robot.assertNoViolation();
  }

  @Test
  void numbersCoverAPowerCut() {
    robot.work(8, robot::numbered);
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.world.runFor(100);
    robot.reboot(TEN_MINUTES, 0);
    robot.work(15, robot::numbered);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @Test
  void recordingFirstCoversAPowerCutWithNoNumbers() {
    robot.tell(robot.alive().recordingFirst());
    robot.work(8);
    robot.tell(robot.off(robot.rig.systemMs() + 60_000));
    robot.world.runFor(5000);
    robot.reboot(20_000, 0);
    robot.tell(robot.alive().recordingFirst());
    robot.world.runFor(45_000);
    robot.work(15);

    robot.assertAllClear();
  }

  @Test
  void aCleanStopCoversTheTimeWithNoAgent() {
    robot.work(8);
    robot.tell(robot.off(robot.rig.systemMs() + 60_000));
    robot.world.runFor(5000);
    robot.restart(20_000, true);
    robot.world.runFor(45_000);
    robot.work(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @ParameterizedTest
  @CsvSource({"20000, false", "70000, false", "20000, true", "70000, true"})
  void onlyNumbersShowThatTheRobotKeptItsOffWhileTheAgentWasDead(long downMs, boolean numbered) {
    UnaryOperator<Line> feed = numbered ? robot::numbered : UnaryOperator.identity();
    robot.work(8, feed);
    robot.tell(feed.apply(robot.off(robot.rig.systemMs() + 60_000)));
    robot.world.runFor(5000);
    long actedMs = robot.world.wallMs() + 10_000;
    robot.reboot(downMs, 0);
    robot.world.runFor(45_000);
    robot.work(15, feed);

    assertThat(robot.doubtsPictureAt(actedMs)).isEqualTo(!numbered);
    robot.assertNoViolation();
  }

  @Test
  void anAgentThatRunsThroughoutNeedsNoClientMeanwhile() {
    robot.work(8);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.tell(Line.of(Line.Kind.END, 0).onArrival());
    robot.world.runFor(TEN_MINUTES);
    robot.work(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @Test
  void anEarlyReturnOutOfRangeSurvivesARestart() {
    robot.work(8);
    robot.tell(robot.off(robot.rig.systemMs() + TEN_MINUTES));
    robot.world.runFor(5000);
    robot.rig.robot.radio().jam();
    robot.restart(1000, true);
    robot.work(1);
    robot.tell(robot.picture(0));
    robot.restart(1000, true);
    robot.rig.robot.radio().up();
    robot.work(20);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertThat(robot.verdicts()).extracting(Verdict::answer).contains(Answer.VIOLATION);
  }

  @Test
  void aReturnThatStillWaitsForAFeedHasEndedTheOff() {
    robot.tell(robot.alive().numbered("radio", 0).concerning(Concerns.EMIT));
    robot.work(3);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.tell(robot.alive().numbered("radio", 0));
    robot.restart(1000, true);
    robot.work(5);
    long downMs = robot.world.wallMs();
    robot.restart(8000, false);
    robot.work(1);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("radio", 0));
    robot.work(5);

    assertThat(robot.doubtsPictureAt(downMs + 4000)).isTrue();
  }

  @Test
  void aReturnThatOvertookTheOffHasEndedIt() {
    robot.tell(robot.alive().numbered("pilot", 0).concerning(Concerns.POSITION));
    robot.work(3);
    Line off = robot.off(Event.NO_UNTIL).numbered("pilot", 1);
    robot.world.runFor(1000);
    robot.tell(robot.picture(0));
    robot.tell(off);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("pilot", 1));
    long downMs = robot.world.wallMs();
    robot.restart(8000, true);
    robot.work(5);

    assertThat(robot.doubtsPictureAt(downMs + 4000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void aSignOfLifeBreaksAnOffOnlyFromAnotherPlace(int movedE7) {
    robot.work(5);
    robot.tell(robot.off(robot.rig.systemMs() + 20_000));
    robot.world.runFor(10_500);
    Event fix = Event.position(0, LineRig.LAT + movedE7, LineRig.LON);
    for (int i = 0; i < 25; i++) {
      robot.tell(Line.of(Line.Kind.FIX, fix).onArrival());
      robot.world.runFor(1000);
    }

    assertThat(robot.verdicts()).isNotEmpty();
    assertThat(robot.squad.markers.values().stream().allMatch(Marker::withinLimits))
        .isEqualTo(movedE7 == 0);
    assertThat(robot.stored(EventType.POSITION).getLast().timeMs())
        .isGreaterThan(robot.world.wallMs() - 4000);
  }

  @Test
  void anOffBehindADeadFeedHoldsUpNothingThatFollows() {
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    robot.world.runFor(2500);
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.restart(2000, true);
    robot.tell(robot.numbered(robot.picture(0)));
    robot.work(35, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertThat(robot.doubtsPictureAt(robot.world.wallMs() - 3000)).isTrue();
  }

  @Test
  void aFeedMayPowerDownDuringAnOff() {
    robot.work(3, robot::numbered);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 100_000)));
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    for (int i = 0; i < 100; i++) {
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(1000);
    }
    for (int i = 0; i < 15; i++) {
      robot.work(1, robot::numbered);
      robot.tell(robot.alive().numbered("camera", 0));
    }

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertNoViolation();
  }

  @Test
  void theAgentsOwnBlindBreaksNoOff() {
    robot.work(3, robot::numbered);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 30_000)));
    robot.world.runFor(10_000);
    robot.tell(robot.alive().numbered("camera", 1).concerning(CAMERA));
    robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("camera", 1));
    robot.tell(robot.numbered(robot.alive()));
    robot.world.runFor(21_000);
    robot.work(15, robot::numbered);

    assertThat(robot.squad.blinds()).isNotEmpty();
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(longs = {60, -5000})
  void aSleepDuringAnOffIsNoDoubtHoweverWrongTheSystemClockIs(long errorMs) {
    robot.reboot(0, errorMs);
    robot.work(8);
    robot.tell(robot.off(robot.rig.systemMs() + TEN_MINUTES));
    robot.world.runFor(5000);
    robot.sleep(60_000);
    robot.world.runFor(TEN_MINUTES - 60_000);
    robot.work(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertNoViolation();
  }

  @Test
  void aReturnThatAFullSpoolRefusesOutOfRangeIsDoubt() {
    LineRig full = new LineRig(1, 2000, 2000, new AgentSettings(16 << 10, 3000));
    full.work(5);
    full.rig.robot.radio().jam();
    assertThat(full.tell(full.off(Event.NO_UNTIL)).refusal()).isNull();
    for (int second = 0; second < 200; second++) {
      full.tell(full.alive());
      full.world.runFor(999);
    }
    full.restart(5000, true);
    full.world.runFor(1000);
    long actedMs = full.world.wallMs();
    assertThat(full.tell(full.picture(0))).isEqualTo(Receipt.FULL);
    full.restart(5000, true);
    full.rig.robot.radio().up();
    full.world.runFor(6000);
    full.work(10);

    assertThat(full.doubtsPictureAt(actedMs)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffWaitsForAClosedSourceNoLongerThanAnyEventAndCostsNoClear(boolean recordsFirst) {
    Line alive = robot.alive().numbered("camera", 0).concerning(CAMERA);
    UnaryOperator<Line> both =
        fix -> {
          robot.tell(recordsFirst ? alive.recordingFirst() : alive);
          return robot.numbered(fix);
        };
    robot.work(5, both);
    robot.tell(recordsFirst ? alive.recordingFirst() : alive);
    robot.world.runFor(500);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 60_000)));
    robot.world.runFor(recordsFirst ? 5000 : 32_000);
    assertThat(robot.stored(EventType.OFF)).hasSize(1);

    robot.restart(5000, true);
    robot.tell(recordsFirst ? alive.recordingFirst() : alive);
    robot.tell(robot.numbered(robot.alive()));
    robot.world.runFor(60_000);
    assertThat(robot.squad.events.lastEntry().getValue().type()).isEqualTo(EventType.OFF);
    robot.work(15, both);
    robot.assertAllClear();
  }
}
