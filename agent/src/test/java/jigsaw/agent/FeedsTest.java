package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delay is not loss, and loss is never Clear. */
class FeedsTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");

  private final LineRig robot = new LineRig();

  @Test
  void markersWaitThroughANumberedFeedsPauseAfterWhichOnlyThePositionIsInDoubt() {
    robot.work(8, robot::numbered);
    robot.world.runFor(30_000);
    assertThat(robot.squad.markers).isEmpty();
    robot.work(5, robot::numbered);

    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsExactly(Concerns.POSITION);
    assertNothingLost(robot);
  }

  @Test
  void aSilenceAfterAFeedWithoutNumbersHungUpIsLossHoweverShort() {
    robot.work(8);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival());
    robot.work(10);

    assertSomethingLost();
  }

  @Test
  void aFeedThatCatchesUpKeepsItsOwnTimesAndLeavesNoDoubt() {
    robot.work(8);
    robot.world.runFor(6000);
    for (long agoMs = 6000; agoMs > 3000; agoMs -= 1000) {
      robot.tell(robot.position(agoMs));
    }
    Line picture = robot.picture(3000);
    robot.tell(picture);
    robot.tell(robot.position(1000));
    robot.work(5);

    assertThat(robot.stored(EventType.COLLECT))
        .extracting(Event::timeMs)
        .containsExactly(picture.timeMs());
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Test
  void anActionThatIsDatedAheadIsRefusedAndBecomesDoubt() {
    robot.work(15);
    assertThat(robot.tell(robot.picture(-6000)).refusal()).contains("it is dated");
    robot.work(10);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsExactly(CAMERA);
    assertThat(robot.verdicts().getLast().missing())
        .extracting(Missing::untilMs)
        .containsExactly(World.START_MS + 6 * 3_600_000 + 20_000);
    assertSomethingLost();
  }

  @Test
  void anActionWithNoTimeThatWaitedOutTheAgentsOwnStallIsDoubtForAllOfIt() {
    robot.work(8);
    robot.rig.robot.pause();
    long pausedMs = robot.world.wallMs();
    List<Receipt> receipts = new ArrayList<>();
    long fromMs = robot.rig.steadyMs();
    robot.world.runFor(6000);
    robot.rig.post(robot.position(0).writtenBetween(fromMs, fromMs + 6000), receipts);
    robot.rig.post(robot.picture(0).writtenBetween(fromMs, fromMs + 6000), receipts);
    robot.rig.robot.resume();
    robot.work(10);

    assertThat(receipts.getLast().refusal()).contains("it has no time");
    assertThat(robot.squad.blinds())
        .anyMatch(
            blind ->
                Concerns.of(blind).equals(CAMERA)
                    && blind.timeMs() <= pausedMs
                    && blind.value() >= pausedMs + 6000);
  }

  @Test
  void aCallOfTheLibraryThatWaitedOutSuchAStallKeepsItsTrueTime() {
    robot.work(8);
    robot.rig.robot.pause();
    long pausedMs = robot.world.wallMs();
    List<Receipt> receipts = new ArrayList<>();
    robot.rig.post(robot.position(0).onArrival(), receipts);
    robot.rig.post(robot.picture(0).onArrival(), receipts);
    robot.world.runFor(6000);
    robot.rig.robot.resume();
    robot.work(10);

    assertThat(receipts).hasSize(2).allMatch(receipt -> receipt.refusal() == null);
    assertThat(robot.stored(EventType.COLLECT)).extracting(Event::timeMs).containsExactly(pausedMs);
  }

  @Test
  void aliveRepeatsTheFixSoThatNoToleranceFindsASilence() {
    robot.work(1);
    for (int i = 0; i < 15; i++) {
      assertThat(robot.tell(robot.alive())).isEqualTo(Receipt.NOTED);
      robot.world.runFor(999);
    }

    assertThat(robot.squad.events.values())
        .hasSizeGreaterThan(13)
        .allMatch(event -> event.type() == EventType.POSITION && event.latE7() == LAT);
  }

  @Test
  void aRestartOrALateStartWithoutNumbersIsLoss() {
    robot.reboot(15_000, 0);
    robot.work(12);
    robot.reboot(5000, 0);
    robot.work(12);

    assertThat(robot.squad.blinds())
        .extracting(Concerns::of)
        .containsExactly(Concerns.ALL, Concerns.ALL);
  }

  @Test
  void numbersShowThatALateStartAndARestartLostNothing() {
    robot.reboot(15_000, 0);
    robot.work(12, robot::numbered);
    Line last = robot.numbered(robot.picture(0));
    robot.tell(last);
    robot.world.runFor(1500);
    robot.reboot(5000, 0);
    robot.world.runFor(1000);
    assertThat(robot.tell(last).repeat()).isTrue();
    robot.work(12, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertNothingLost(robot);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 13})
  void aSkippedNumberOrACounterThatStartsAgainIsLoss(long lastNumber) {
    robot.work(12, robot::numbered);
    robot.number = lastNumber;
    assertThat(robot.tell(robot.numbered(robot.picture(0))).repeat()).isFalse();
    robot.work(12, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertSomethingLost();
  }

  @Test
  void theLogWaitsForASlowFeedEvenAcrossARestart() {
    robot.work(1, robot::numbered);
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    robot.work(15, robot::numbered);
    Line picture = robot.picture(9000).numbered("camera", 1);
    assertThat(robot.squad.markers).isEmpty();
    robot.reboot(500, 0);
    robot.work(1, robot::numbered);
    robot.tell(picture);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("camera", 1));
    robot.work(5, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT))
        .extracting(Event::timeMs)
        .containsExactly(picture.timeMs());
    assertThat(robot.stored(EventType.POSITION)).hasSizeGreaterThan(20);
    assertNothingLost(robot);
  }

  @Test
  void aStuckFeedIsBlindForWhatItConcernsAndTheOthersGoOn() {
    robot.work(3, robot::numbered);
    long lastWordMs = robot.world.wallMs();
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    robot.work(60, robot::numbered);

    long coveredMs = lastWordMs;
    for (Event blind : robot.squad.blinds()) {
      assertThat(Concerns.of(blind)).isEqualTo(CAMERA);
      assertThat(blind.timeMs()).isLessThanOrEqualTo(coveredMs);
      coveredMs = blind.value();
    }
    assertThat(coveredMs).isGreaterThan(robot.world.wallMs() - 3000);
    assertSomethingLost();
  }

  @Test
  void anOffWithNoUntilCoversACleanStop() {
    robot.work(8);
    robot.tell(Line.of(Event.off(0, LAT, LON, Event.NO_UNTIL)).onArrival());
    robot.world.runFor(100);
    robot.restart(600_000, true);
    robot.work(12);

    assertThat(robot.squad.blinds()).isEmpty();
    assertNothingLost(robot);
  }

  @Test
  void anOffDoesNotCoverWhatAFailedDiskRefused() {
    robot.work(8);
    robot.tell(Line.of(Event.off(0, LAT, LON, Event.NO_UNTIL)).onArrival());
    robot.world.runFor(5000);
    robot.rig.robot.disk().failNextSync();
    robot.work(2);
    assertThat(robot.tell(robot.picture(0))).isEqualTo(Receipt.FULL);
    robot.reboot(1000, 0);
    robot.work(12);

    assertSomethingLost();
  }

  /** The feed keeps its last lines, and sends them again after each boot. */
  @Test
  @Tag("slow")
  void aDayOfPausesRebootsAndBatterySwapsLosesNothing() {
    LineRig day = new LineRig(Long.getLong("seed", 1), 120_000, -60_000);
    RandomGenerator random = day.world.random();
    long endMs = day.world.wallMs() + 24 * 3_600_000;
    int rounds = 0;
    for (; day.world.wallMs() < endMs; rounds++) {
      day.work(random.nextInt(20, 60), day::numbered);
      day.world.runFor(random.nextLong(4000, 60_000));
      List<Line> unsynced = List.of(day.numbered(day.picture(0)), day.numbered(day.position(0)));
      unsynced.forEach(day::tell);
      day.reboot(random.nextLong(5000, 90_000), 0);
      unsynced.forEach(day::tell);
      day.work(random.nextInt(20, 60), day::numbered);
      day.tell(day.numbered(Line.of(Event.off(0, LAT, LON, Event.NO_UNTIL)).onArrival()));
      day.world.runFor(500);
      day.reboot(random.nextLong(300_000, 3_600_000), 0);
    }
    day.work(10, day::numbered);

    assertThat(day.stored(EventType.COLLECT)).hasSize(rounds);
    assertNothingLost(day);
  }

  private static void assertNothingLost(LineRig robot) {
    assertThat(robot.verdicts()).isNotEmpty().allMatch(record -> record.answer() == Answer.CLEAR);
  }

  private void assertSomethingLost() {
    assertThat(robot.verdicts().getLast().evidence()).isEqualTo(Evidence.LOST);
  }
}
