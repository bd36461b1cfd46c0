package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that are dated behind the log's end. */
class LateLinesTest {
  private final LineRig robot = new LineRig();

  @Test
  void aLatePictureKeepsItsTimeAndPlaceAndAHealthyRobotStaysClear() {
    robot.work(40);
    long takenMs = robot.world.wallMs() - 25_000;
    Receipt receipt =
        robot.tell(
            Line.of(
                Event.collect(robot.rig.systemMs() - 25_000, LAT + 50, LON, "imagery", "site")));
    robot.work(15);

    assertThat(receipt.refusal()).isNull();
    assertThat(late())
        .singleElement()
        .satisfies(
            held -> {
              assertThat(held.timeMs()).isBetween(takenMs - 100, takenMs + 100);
              assertThat(held.stamped(receipt.seq(), 0))
                  .isEqualTo(
                      Event.collect(0, LAT + 50, LON, "imagery", "site").stamped(held.seq(), 0));
            });
    assertThat(robot.squad.blinds()).noneMatch(blind -> blind.timeMs() > takenMs);
    robot.assertAllClear();
    robot.assertNoViolation();
  }

  @Test
  void anActionWithItsTimeInSecondsIsRefusedAndIsDoubtNow() {
    robot.work(20);
    long actedMs = robot.world.wallMs();
    Receipt receipt =
        robot.tell(Line.of(Event.collect(robot.rig.systemMs() / 1000, LAT, LON, "imagery", "")));
    robot.work(15);

    assertThat(receipt.refusal()).contains("before the mission");
    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
  }

  @Test
  void soIsAPositionOrABlind() {
    robot.work(20);
    long seconds = robot.rig.systemMs() / 1000;
    for (Event event :
        List.of(Event.position(seconds, LAT, LON), Event.blind(seconds, 0, 0, seconds + 20))) {
      long toldMs = robot.world.wallMs();
      Receipt receipt = robot.tell(Line.of(event));
      robot.work(15);

      assertThat(receipt.refusal()).contains("before the mission");
      assertThat(robot.squad.blinds())
          .anyMatch(blind -> Math.abs(blind.timeMs() - toldMs) < 1000 && blind.hidesPosition());
    }
  }

  @Test
  void aLateActionAfterAnOffBreaksNoLimit() {
    robot.work(20);
    robot.tell(robot.off(robot.rig.systemMs() + 30_000));
    robot.world.runFor(15_000);
    robot.tell(robot.picture(20_000));
    robot.world.runFor(16_000);
    robot.work(25);

    assertThat(late()).extracting(Event::type).contains(EventType.COLLECT);
    robot.assertNoViolation();
  }

  @Test
  void aBlindBehindTheLogKeepsItsOwnSpan() {
    robot.work(50);
    long nowMs = robot.rig.systemMs();
    long fromMs = robot.world.wallMs() - 25_000;
    robot.tell(Line.of(Event.blind(nowMs - 25_000, 0, 0, nowMs - 24_000, Concerns.COLLECT)));
    robot.work(15);

    assertThat(robot.verdicts())
        .anyMatch(record -> record.isAllClear() && record.toMs() <= fromMs + 100)
        .filteredOn(record -> record.fromMs() <= fromMs + 1000 && fromMs + 1000 < record.toMs())
        .singleElement()
        .matches(record -> record.answer() == Answer.CLEAR && record.evidence() == Evidence.LOST);
  }

  @Test
  void aLateFixThatIsTheNewestPutsThePositionInDoubtFromItsOwnTime() {
    robot.work(10, robot::numbered);
    for (int i = 0; i < 5; i++) {
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(1000);
    }
    robot.tell(
        robot.numbered(Line.of(Event.position(robot.rig.systemMs() - 4000, LAT + 2000, LON))));
    long toldSeq = robot.squad.events.lastKey() + 2;
    for (int i = 0; i < 25; i++) {
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(1000);
    }

    assertThat(late()).extracting(Event::type).containsExactly(EventType.BLIND, EventType.POSITION);
    assertThat(late()).allMatch(held -> held.latE7() == LAT + 2000);
    assertThat(late().getFirst().value() - late().getFirst().timeMs()).isGreaterThan(2500);
    assertThat(robot.squad.events.tailMap(toldSeq).values()).noneMatch(Event::hasFix);
    robot.assertNoViolation();
  }

  @Test
  void anOlderFixThatComesLateRaisesNoDoubt() {
    robot.work(20);
    robot.tell(Line.of(Event.position(robot.rig.systemMs() - 4500, LAT + 100, LON)));
    robot.work(15);

    assertThat(late()).extracting(Event::type).containsExactly(EventType.POSITION);
    assertThat(robot.stored(EventType.OTHER)).allMatch(Event::hasFix);
  }

  @Test
  void aParkedRobotKeepsItsPlaceAfterALatePictureAtAWindowsStart() {
    robot.work(10, robot::numbered);
    Line vouch = Line.of(Line.Kind.VOUCH, 0).onArrival();
    long markers = robot.squad.markers.size();
    while (robot.world.wallMs() % 10_000 < 9000) {
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(800);
    }
    robot.world.runFor(10_300 - robot.world.wallMs() % 10_000);
    robot.tell(robot.numbered(vouch));
    robot.world.runFor(900);
    assertThat(robot.squad.markers).hasSizeGreaterThan((int) markers);
    robot.tell(robot.numbered(robot.picture(3000)));
    for (int i = 0; i < 5; i++) {
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(1000);
    }

    assertThat(late()).extracting(Event::type).containsExactly(EventType.COLLECT);
    assertThat(robot.stored(EventType.OTHER)).noneMatch(Event::hasFix);
    assertThat(robot.squad.events.lastEntry().getValue().hasFix()).isTrue();
  }

  @Test
  void aLineThatIsLostAtItsOwnEarlierTimeMarksThatTime() {
    robot.work(50);
    long lostMs = robot.world.wallMs() - 25_000;
    robot.tell(Line.of(Line.Kind.LOST, robot.rig.systemMs() - 25_000));
    robot.work(15);

    assertThat(robot.verdicts())
        .filteredOn(record -> record.fromMs() <= lostMs + 1000 && lostMs + 1000 < record.toMs())
        .singleElement()
        .matches(record -> record.answer() == Answer.CLEAR && record.evidence() == Evidence.LOST);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void aBlindThatCannotBeDatedReachesNoFurtherAheadThanItDid(long aheadMs) {
    robot.work(70);
    robot.squad.refusing.addAll(List.of(0, 1, 2));
    robot.reboot(1000, 0);
    long nowMs = robot.rig.systemMs();
    robot.tell(Line.of(Event.blind(nowMs - 60_000, 0, 0, nowMs + aheadMs, Concerns.COLLECT)));
    robot.world.runFor(1000);
    robot.reboot(1000, 0);
    long startedMs = robot.world.wallMs();
    robot.squad.refusing.clear();
    robot.work(90);

    assertThat(robot.doubtsPictureAt(startedMs + aheadMs - 1000)).isTrue();
    assertThat(robot.doubtsPictureAt(startedMs + aheadMs + 5000)).isFalse();
  }

  private List<Event> late() {
    return robot.squad.events.values().stream()
        .map(LateRecord::heldBy)
        .filter(Objects::nonNull)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"idles", "moves"})
  void aLateOffHoldsFromNowUnlessTheRobotHasGoneOnSince(String since) {
    robot.work(7);
    long untilMs = robot.world.wallMs() + 3_600_000;
    Line off = robot.off(untilMs);
    robot.world.runFor(500);
    robot.work(4, line -> since.equals("idles") ? robot.alive() : line);
    robot.tell(off);
    robot.world.runFor(12_000);

    assertThat(robot.stored(EventType.OFF))
        .hasSize(since.equals("idles") ? 1 : 0)
        .allMatch(stored -> stored.value() == untilMs - 2 * robot.mission.tolerance().clockMs());
    if (since.equals("idles")) {
      assertThat(robot.squad.markers.lastEntry().getValue().lastSeq())
          .isEqualTo(robot.stored(EventType.OFF).getFirst().seq());
      robot.assertNoViolation();
    }
  }
}
