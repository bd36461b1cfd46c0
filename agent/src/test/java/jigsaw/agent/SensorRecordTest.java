package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.KeptStamps;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The robot took one picture that is in its log, and another while its agent was dead. */
class SensorRecordTest {
  private final LineRig robot = new LineRig();
  private final List<Event> card = new ArrayList<>();

  @BeforeEach
  void fly() {
    robot.work(5);
    card.add(robot.picture(-400).event());
    robot.tell(robot.picture(0));
    robot.work(25);
    card.add(robot.picture(-5000).event());
    robot.reboot(10_000, 0);
    robot.work(25);
  }

  @Test
  void whatTheLogLacksIsAddedOnceAndItsTimeIsRecovered() {
    long untilMs = robot.world.wallMs() - 5000;
    assertThat(recover(untilMs)).isEqualTo(Receipt.of(1));
    assertThat(recover(untilMs)).isEqualTo(Receipt.of(0));

    assertThat(robot.squad.events.values())
        .map(LateRecord::unwrapped)
        .filteredOn(StandIns::isAction)
        .hasSize(2);
    assertThat(robot.squad.events.values()).map(RecoveredSpan::of).contains(span(untilMs));
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock or time zone is wrong", "past the log's end"})
  void aRecordThatDoesNotFitTheLogChangesNothing(String cause) {
    boolean elsewhere = cause.startsWith("clock");
    if (elsewhere) {
      card.add(
          Event.collect(
              robot.world.wallMs() - 9000, LineRig.LAT + 50_000, LineRig.LON, "imagery", ""));
    }

    assertThat(recover(robot.world.wallMs() + (elsewhere ? -5000 : 5000)).refusal())
        .contains(cause);
    assertThat(robot.stored(EventType.OTHER)).isEmpty();
  }

  @Test
  void aRecordThatLacksALoggedCollectIsRefused() {
    card.replaceAll(picture -> picture.stamped(0, picture.timeMs() - 3000));

    assertThat(recover(robot.world.wallMs() - 5000).refusal()).contains("it lacks the collect");
  }

  @Test
  void aCollectIsTheSameWithAnotherReceiversFix() {
    card.replaceAll(
        picture ->
            Event.collect(picture.timeMs(), picture.latE7() + 600, picture.lonE7(), "imagery", ""));

    assertThat(recover(robot.world.wallMs() - 5000)).isEqualTo(Receipt.of(1));
  }

  @Test
  void anImportedCollectThatItsSourceRecoversCountsOnce() {
    recover(robot.world.wallMs() - 5000);
    robot.reboot(1000, 0);
    robot.work(5);
    robot.tell(robot.picture(card.getLast().timeMs() - robot.world.wallMs()));
    robot.work(15);

    assertThat(robot.squad.events.values())
        .map(LateRecord::unwrapped)
        .filteredOn(StandIns::isAction)
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "3,0", "0,450", "3,-450"})
  void ofAQuickSeriesThePictureThatWasLostIsAdded(int lost, long cardAheadMs) {
    List<Event> log = new ArrayList<>(series(0));
    log.remove(lost);
    SensorRecord record =
        new SensorRecord(series(cardAheadMs), List.of(span(World.START_MS + 20_000)));

    assertThat(missing(record, log)).containsExactly(series(cardAheadMs).get(lost));
  }

  @Test
  void aCardsFirstPictureIsNotTakenForTheLoggedOneBeforeIt() {
    Event logged = series(0).getFirst();
    List<RecoveredSpan> since =
        List.of(new RecoveredSpan(logged.timeMs(), logged.timeMs() + 9000, Concerns.COLLECT));
    List<Event> further = series(0).subList(1, 2);

    assertThatThrownBy(() -> missing(new SensorRecord(further, since), List.of(logged)))
        .hasMessageContaining("may or may not");
    assertThatThrownBy(() -> missing(new SensorRecord(series(600), since), List.of(logged)))
        .hasMessageContaining("may or may not");
  }

  @Test
  void aClockThatNothingConfirmsNeedsItsUsersWordEvenWithinTheDoubt() {
    Event blind = Event.blind(World.START_MS + 15_000, 0, 0, World.START_MS + 19_000);
    List<RecoveredSpan> spans = List.of(span(World.START_MS + 20_000));

    assertThatThrownBy(() -> missing(new SensorRecord(series(6000), spans), List.of(blind)))
        .hasMessageContaining("--true-times");
    assertThat(missing(new SensorRecord(series(0), spans, true), List.of(blind))).hasSize(4);
    assertThatThrownBy(() -> missing(new SensorRecord(series(0), spans), List.of(blind)))
        .hasMessageContaining("--true-times");
  }

  @Test
  void noneOfManyImportedCollectsCountsTwice() {
    Event lost = card.getLast();
    IntStream.range(1, 1500).forEach(i -> card.add(lost.stamped(0, lost.timeMs() + 3L * i)));
    recover(robot.world.wallMs() - 5000);
    for (Event picture : card.subList(1, card.size())) {
      robot.tell(Line.of(picture));
    }
    robot.work(15);

    assertThat(
            robot.squad.events.values().stream()
                .map(LateRecord::unwrapped)
                .filter(StandIns::isAction)
                .count())
        .isEqualTo(card.size());
  }

  /** A picture every 0.6 s and 15 m. */
  private static List<Event> series(long aheadMs) {
    return IntStream.range(0, 4)
        .mapToObj(
            i ->
                Event.collect(0, LineRig.LAT + i * 1350, LineRig.LON, "imagery", "")
                    .stamped(i + 1L, World.START_MS + 10_001 + i * 600L + aheadMs))
        .toList();
  }

  private List<Event> missing(SensorRecord record, List<Event> log) {
    return record.missingFrom(log, robot.mission.rosterHistory(0), robot.mission);
  }

  @Test
  void aParkedRobotStaysParked() {
    SensorRecord record = new SensorRecord(card, List.of(span(robot.world.wallMs() - 5000)));
    robot.tell(robot.off(robot.rig.systemMs() + 3_600_000));
    robot.world.runFor(15_000);
    robot.restart(60_000, true);
    robot.world.runFor(3000);
    robot.rig.onLoop(() -> robot.rig.agent().recover(record, _ -> {}));
    robot.world.runFor(15_000);

    assertThat(robot.stored(EventType.OTHER)).hasSize(2);
    robot.assertParked();
  }

  @Test
  void aLogWithAHoleCannotTellWhatIsNew() {
    KeptStamps kept = new KeptStamps(5000, 9);
    kept.add(Event.position(0, 1, 1).stamped(7, 4000));
    kept.add(Event.position(0, 1, 1).stamped(9, 6000));
    assertThatThrownBy(kept::requireWhole).hasMessageContaining("no longer has");

    kept.add(Event.position(0, 1, 1).stamped(8, 5000));
    kept.requireWhole();
  }

  private Receipt recover(long untilMs) {
    List<Receipt> receipts = new ArrayList<>();
    SensorRecord record = new SensorRecord(card, List.of(span(untilMs)));
    robot.rig.onLoop(() -> robot.rig.agent().recover(record, receipts::add));
    robot.work(15);
    return receipts.getFirst();
  }

  private static RecoveredSpan span(long untilMs) {
    return new RecoveredSpan(World.START_MS, untilMs, Concerns.collect("imagery"));
  }
}
