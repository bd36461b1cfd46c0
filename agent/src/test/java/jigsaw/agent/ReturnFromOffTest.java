package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.agent.clock.RobotClock;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReturnFromOffTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theEventThatEndsAnOffSurvivesAPowerCutOnceItIsAnswered(long seed) {
    LineRig robot = new LineRig(seed, 10_000, 2000);
    robot.work(5);
    robot.tell(Line.of(Event.off(robot.rig.systemMs(), LineRig.LAT, LineRig.LON, Event.NO_UNTIL)));
    robot.world.runFor(5000);

    List<Receipt> receipts = new ArrayList<>();
    robot.rig.submit(robot.picture(0), receipts);
    robot.world.runUntil(() -> !receipts.isEmpty(), 1000);
    assertThat(receipts.getFirst().refusal()).isNull();
    robot.reboot(1000, 0);
    robot.work(15);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
  }

  /** Each run, and each pong, converts the robot's time a little differently. */
  @ParameterizedTest
  @CsvSource({
    "1, position, false",
    "1, picture, true",
    "60, off, false",
    "300, position, true",
    "300, picture, false",
    "300, off, true"
  })
  void aReturnThatIsEarlyWithinTheToleranceBreaksNoLimit(long byMs, String type, boolean restarts) {
    LineRig robot = new LineRig();
    long returnsMs = comeBackEarly(robot, byMs, restarts);
    robot.tell(
        switch (type) {
          case "off" -> robot.off(returnsMs + 60_000);
          case "picture" -> robot.picture(0);
          default -> robot.position(0);
        });
    if (type.equals("off")) {
      robot.world.runFor(20_000);
      assertThat(robot.stored(EventType.OFF).getLast().value())
          .isEqualTo(returnsMs + 60_000 - 2 * robot.mission.tolerance().clockMs());
      robot.world.runFor(40_000);
    }
    robot.work(25);

    robot.assertNoViolation();
    assertThat(robot.verdicts().getLast().answer()).isEqualTo(Answer.CLEAR);
    assertThat(robot.squad.events.values().stream().map(LateRecord::unwrapped))
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .hasSize(type.equals("picture") ? 1 : 0)
        .allMatch(event -> Math.abs(event.timeMs() - returnsMs) <= RobotClock.SLACK_MS);
  }

  /** Stamped at the until, it would prove a stay for a time in which the robot had left. */
  @Test
  void suchAReturnKeepsItsOwnStamp() {
    LineRig robot = new LineRig();
    long returnsMs = comeBackEarly(robot, 400, false);
    robot.work(5);

    Event off = robot.stored(EventType.OFF).getLast();
    Event next = robot.squad.events.higherEntry(off.seq()).getValue();
    assertThat(LateRecord.heldBy(next)).isNull();
    assertThat(next.timeMs()).isBetween(off.value(), returnsMs + RobotClock.SLACK_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierOneDoes(boolean restarts) {
    LineRig robot = new LineRig();
    comeBackEarly(robot, 600, restarts);
    robot.work(25);

    assertThat(robot.verdicts()).anyMatch(record -> record.answer() == Answer.VIOLATION);
  }

  private static long comeBackEarly(LineRig robot, long byMs, boolean restarts) {
    robot.work(5);
    long untilMs = robot.mission.endOf(robot.mission.firstWindow() + 3);
    robot.tell(robot.off(untilMs));
    robot.world.runFor(12_000);
    if (restarts) {
      robot.restart(1000, true);
    }
    robot.world.runFor(untilMs - byMs - robot.world.wallMs());
    return robot.world.wallMs();
  }

  /** The library answers before the sync, so the cut comes at each moment from then until after. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 5, 10, 50, 250, 1500})
  void oneThatTheLibraryHasAnsweredIsStoredOrInDoubtAfterAPowerCut(long cutAfterMs) {
    LineRig robot = new LineRig(cutAfterMs, 10_000, 2000);
    robot.work(5);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.world.runFor(5000);

    long takenMs = robot.world.wallMs();
    assertThat(robot.tell(robot.picture(0)).refusal()).isNull();
    robot.world.runFor(cutAfterMs);
    robot.reboot(1000, 0);
    robot.work(15);

    if (cutAfterMs > 1000 || !robot.doubtsPictureAt(takenMs)) {
      assertThat(robot.stored(EventType.COLLECT))
          .extracting(Event::timeMs)
          .containsExactly(takenMs);
    }
    robot.squad.assertSealed();
  }

  @Test
  void aReturnThatASlowerFeedDatesEarlierEndsWhatTheOffExcuses() {
    LineRig robot = new LineRig();
    robot.tell(robot.alive().numbered("camera", 0).concerning(Concerns.COLLECT));
    robot.work(5, line -> robot.numbered(line).concerning(Concerns.POSITION));
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.world.runFor(10_000);
    long emittedMs = robot.world.wallMs() - 2000;
    robot.tell(robot.picture(0).numbered("camera", 1));
    robot.tell(robot.numbered(robot.position(4000)));
    robot.work(5, robot::numbered);
    robot.tell(robot.alive().numbered("camera", 1));
    robot.world.runFor(2000);

    assertThat(robot.squad.blinds())
        .filteredOn(blind -> Concerns.of(blind).emissions())
        .anyMatch(blind -> blind.timeMs() <= emittedMs && emittedMs < blind.value());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 40, 100})
  void anActionFromJustBeforeAnOffIsNoReturn(long beforeMs) {
    LineRig robot = new LineRig();
    robot.work(5);
    Line picture = robot.picture(beforeMs);
    robot.tell(robot.off(robot.rig.systemMs() + 60_000));
    robot.tell(picture);
    robot.world.runFor(61_000);
    robot.work(25);

    assertThat(robot.squad.events.values())
        .map(LateRecord::unwrapped)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .extracting(Event::timeMs)
        .containsExactly(picture.timeMs());
    robot.assertNoViolation();
  }

  @Test
  void aLostReturnEndsAnOffThatStillWaitsForAFeed() {
    LineRig robot = new LineRig();
    robot.tell(robot.alive().numbered("camera", 0).concerning(Concerns.COLLECT));
    robot.work(5);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.world.runFor(1000);
    robot.restart(10_000, false);
    robot.world.runFor(1000);
    for (int i = 0; i < 25; i++) {
      robot.tell(robot.alive());
      robot.tell(robot.alive().numbered("camera", 0));
      robot.world.runFor(1000);
    }

    long offSeq = robot.stored(EventType.OFF).getFirst().seq();
    assertThat(robot.squad.events.tailMap(offSeq).values()).anyMatch(Event::hidesPosition);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapBetweenRunsIsDoubtOnceANumberedSourceShowsThatTheRobotWasBack(boolean wasBack) {
    LineRig robot = new LineRig();
    robot.tell(robot.alive().concerning(Concerns.BUILT_IN_ACTIONS));
    robot.work(5, line -> robot.numbered(line).concerning(Concerns.POSITION));
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.restart(10_000, true);
    long takenMs = robot.world.wallMs() - 2000;
    robot.world.runFor(1000);
    robot.tell(robot.alive().concerning(Concerns.BUILT_IN_ACTIONS));
    robot.tell(robot.numbered(robot.position(wasBack ? 5000 : 0)));
    robot.work(15, robot::numbered);

    assertThat(robot.doubtsPictureAt(takenMs)).isEqualTo(wasBack);
  }

  @Test
  void anOffsUntilDoesNotPlaceARobotThatHasGoneOn() {
    assertAGapAfterARestartIsBlind(true);
  }

  @Test
  void aBlindsUntilDoesNotPlaceARobotThatHasGoneOn() {
    assertAGapAfterARestartIsBlind(false);
  }

  private static void assertAGapAfterARestartIsBlind(boolean off) {
    LineRig robot = new LineRig();
    robot.work(5, robot::numbered);
    long nowMs = robot.rig.systemMs();
    long untilMs = nowMs + 60_000;
    robot.tell(
        robot.numbered(off ? robot.off(untilMs) : Line.of(Event.blind(nowMs, 0, 0, untilMs))));
    robot.restart(1000, true);
    robot.work(2, robot::numbered);
    robot.world.runFor(10_000);
    long unseenMs = robot.world.wallMs() - 5000;
    robot.work(5, robot::numbered);

    assertThat(robot.squad.blinds())
        .filteredOn(blind -> blind.timeMs() > nowMs + 1000 && blind.hidesPosition())
        .anyMatch(blind -> blind.timeMs() <= unseenMs && unseenMs < blind.value());
  }
}
