package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.function.UnaryOperator;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturnFromOffTest {
  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @CsvSource({"false,false,0", "false,false,1", "false,true,0", "true,false,0", "true,true,1"})
  void aPictureThatEndsAnOffIsLoggedOrBlindThoughThePowerGoesAtOnce(
      boolean hasUntil, boolean numbered, long cutAfterMs) {
    UnaryOperator<Line> feed = numbered ? robot::numbered : line -> line;
    robot.work(5, feed);
    robot.tell(feed.apply(off(hasUntil ? robot.rig.systemMs() + 4000 : Event.NO_UNTIL)));
    robot.world.runFor(5000);

    long takenMs = takeAPictureAndLosePower(feed, cutAfterMs);
    robot.work(15, feed);

    assertAccountedFor(takenMs);
  }

  @Test
  void aCleanStopWhileOffLosesNothing() {
    goOff(Event.NO_UNTIL);
    robot.shutDown(600_000);
    robot.world.runFor(5000);
    robot.shutDown(600_000);
    robot.work(12);

    assertNothingLost();
  }

  @Test
  void aCleanStopProvesNothingOfALaterRun() {
    goOff(Event.NO_UNTIL);
    robot.shutDown(60_000);
    robot.world.runFor(5000);
    long takenMs = takeAPictureAndLosePower(line -> line, 0);
    robot.work(15);

    assertAccountedFor(takenMs);
  }

  @Test
  void aCleanStopProvesNothingOfAnEarlierRun() {
    goOff(Event.NO_UNTIL);
    long takenMs = takeAPictureAndLosePower(line -> line, 0);
    robot.world.runFor(5000);
    robot.shutDown(60_000);
    robot.work(15);

    assertAccountedFor(takenMs);
  }

  @Test
  void aNumberedFeedLosesNothingInAPowerCutWhileOff() {
    robot.work(5, robot::numbered);
    robot.tell(robot.numbered(off(Event.NO_UNTIL)));
    robot.world.runFor(100);
    robot.reboot(600_000, 0);
    robot.work(12, robot::numbered);

    assertNothingLost();
  }

  @Test
  void aPowerCutThatEndsBeforeTheUntilLosesNothingThoughTheRobotIsLate() {
    goOff(robot.rig.systemMs() + 120_000);
    robot.reboot(60_000, 0);
    robot.world.runFor(100_000);
    robot.work(12);

    assertNothingLost();
  }

  private Line off(long untilMs) {
    return Line.of(Event.off(robot.rig.systemMs(), LineRig.LAT, LineRig.LON, untilMs));
  }

  private void goOff(long untilMs) {
    robot.work(5);
    robot.tell(off(untilMs));
    robot.world.runFor(5000);
  }

  private long takeAPictureAndLosePower(UnaryOperator<Line> feed, long cutAfterMs) {
    long takenMs = robot.world.wallMs();
    robot.rig.post(feed.apply(robot.picture(0)), new ArrayList<>());
    robot.world.runFor(cutAfterMs);
    robot.reboot(1000, 0);
    return takenMs;
  }

  private void assertAccountedFor(long takenMs) {
    long clockMs = robot.mission.tolerance().clockMs();
    assertThat(robot.squad.events.values())
        .filteredOn(event -> Concerns.of(event).collectionOf("imagery"))
        .anyMatch(
            event ->
                event.timeMs() - clockMs <= takenMs
                    && takenMs <= Math.max(event.timeMs(), event.value()) + clockMs);
  }

  private void assertNothingLost() {
    assertThat(robot.squad.blinds()).isEmpty();
    assertThat(robot.verdicts()).isNotEmpty().allMatch(record -> record.answer() == Answer.CLEAR);
  }
}
