package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every line has one fate: it is stored, known as a repeat, or covered by doubt. */
class ResentLinesTest {
  private static final Line END = Line.of(Line.Kind.END, 0).onArrival();

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -1000, 1000})
  void aLineThatIsSentAgainAfterTheClockChangedCountsOnce(long stepMs) {
    robot.work(8, robot::numbered);
    Line picture = robot.numbered(robot.picture(0));
    robot.tell(picture);
    robot.world.runFor(1500);
    robot.reboot(2000, stepMs);

    assertThat(robot.tell(picture).repeat()).isTrue();
    robot.work(12, robot::numbered);
    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    robot.assertAllClear();
  }

  @Test
  void withAFastClockAndNoLinesKeptAnActionIsNotCountedAgain() {
    robot.reboot(0, 5000);
    keepNoLinesThrough(5);
    Line last = robot.picture(1000).numbered("main", 5);
    robot.rig.robot.radio().jam();
    robot.restart(1000, true);

    robot.tell(last);
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).isEmpty();
    assertThat(robot.stored(EventType.OTHER)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesThatWereNotKeptAreKnownAfterNewerOnesAndAnotherRestart(boolean fastClock) {
    robot.reboot(0, fastClock ? 5000 : 0);
    keepNoLinesThrough(5);
    Line fourth = robot.picture(1500).numbered("main", 4);
    Line fifth = robot.picture(1200).numbered("main", 5);
    if (fastClock) {
      robot.rig.robot.radio().jam();
    }
    robot.restart(1000, true);
    robot.tell(fourth);
    robot.rig.robot.radio().up();
    robot.world.runFor(3000);
    robot.tell(fifth);
    robot.work(2, robot::numbered);
    robot.restart(1000, false);
    robot.tell(fourth);
    robot.tell(fifth);
    robot.work(15, robot::numbered);

    assertThat(robot.squad.events.values())
        .map(LateRecord::unwrapped)
        .noneMatch(StandIns::isAction);
  }

  @Test
  void aLineThatWasSkippedIsStoredWhenItComesAfterARestart() {
    robot.number = 1;
    robot.work(5, _ -> robot.numbered(robot.alive()));
    Line skipped = robot.picture(4500).numbered("main", 1);
    robot.restart(1000, true);

    assertThat(robot.tell(skipped).repeat()).isFalse();
    robot.work(15, robot::numbered);
    assertThat(robot.squad.events.values()).map(LateRecord::unwrapped).anyMatch(StandIns::isAction);
  }

  @Test
  void aFeedKeepsItsNumberAndItsLinesAcrossItsEnd() {
    robot.work(8, robot::numbered);
    Line picture = robot.picture(0).numbered("camera", 1);
    robot.tell(picture);
    robot.tell(END.numbered("camera", 1));
    robot.tell(robot.numbered(robot.position(0)));
    robot.world.runFor(1500);
    robot.reboot(1000, 0);
    assertThat(robot.tell(picture).repeat()).isTrue();
    for (int i = 0; i < 12; i++) {
      robot.tell(robot.alive().numbered("camera", 1));
      robot.work(1, robot::numbered);
    }

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    robot.assertAllClear();
  }

  @Test
  void otherContentUnderAKnownNumberIsNoRepeat() {
    robot.work(8, robot::numbered);
    robot.tell(robot.numbered(robot.position(0)));

    assertThat(robot.tell(robot.picture(0).numbered("main", 1)).repeat()).isFalse();
    robot.work(5, robot::numbered);
    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
  }

  @Test
  void aLineThatCameWithNoTimeIsKnownWhenItComesWithOne() {
    robot.work(8, robot::numbered);
    Line picture = robot.numbered(robot.picture(0));
    robot.tell(picture.onArrival());

    assertThat(robot.tell(picture).repeat()).isTrue();
    assertThat(robot.tell(picture.onArrival()).refusal()).contains("an earlier line");
    robot.work(5, robot::numbered);
    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
  }

  @Test
  void aRefusedLineIsNoRepeat() {
    robot.work(15, robot::numbered);
    Line ahead = robot.numbered(robot.picture(-6000));
    assertThat(robot.tell(ahead).refusal()).isNotNull();

    assertThat(robot.tell(ahead).repeat()).isFalse();
  }

  @Test
  void aFeedMaySendItsWholeHistoryAgain() {
    List<Line> sent = new ArrayList<>();
    while (sent.size() < Staging.MOST_SEEN + 100) {
      sent.add(robot.numbered(robot.picture(0)));
      robot.tell(sent.getLast());
      robot.world.runFor(20);
    }
    robot.restart(1000, true);

    assertThat(sent).allMatch(line -> robot.tell(line).repeat());
  }

  @Test
  void aLateLineThatIsAnsweredWhileTheTimeIsUnknownIsDelivered() {
    robot.rig.robot.radio().jam();
    robot.reboot(0, 0);
    robot.work(15, robot::numbered);
    Line picture = robot.numbered(robot.picture(6500));
    assertThat(robot.tell(picture).refusal()).isNull();
    robot.rig.robot.radio().up();
    robot.work(15, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    robot.assertAllClear();
  }

  @Test
  void aJsonLineIsAnsweredOnlyOnceItIsSynced() {
    robot.work(5);
    robot.rig.robot.disk().holdSyncs(3000);
    List<Receipt> receipts = new ArrayList<>();
    robot.rig.submit(robot.picture(0), receipts);
    robot.world.runFor(2800);
    assertThat(receipts).isEmpty();

    robot.world.runFor(400);
    assertThat(receipts).extracting(Receipt::refusal).containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aLongHistoryThatIsOutOfOrderCountsOnce(int seed) {
    Random random = new Random(seed);
    robot.work(70, robot::numbered);
    List<Line> sent = new ArrayList<>();
    while (sent.size() < Staging.MOST_SEEN + 100) {
      sent.add(robot.numbered(robot.picture(random.nextInt(seed % 2 == 0 ? 300 : 60_000))));
      robot.tell(sent.getLast());
      robot.world.runFor(10);
    }
    robot.restart(1000, true);
    List<Receipt> answers = sent.stream().map(robot::tell).toList();
    robot.work(5, robot::numbered);

    assertThat(
            robot.squad.events.values().stream()
                .map(LateRecord::unwrapped)
                .filter(StandIns::isAction)
                .count())
        .isEqualTo(sent.size());
    if (seed % 2 == 0) {
      assertThat(answers).allMatch(Receipt::repeat);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLineWhoseSyncFailsOrHangsIsRefused(boolean hangs) {
    robot.work(5);
    robot.tell(robot.off(0));
    robot.world.runFor(3000);
    if (hangs) {
      robot.rig.robot.disk().holdSyncs(100_000);
    } else {
      robot.rig.robot.disk().failNextSync();
    }
    List<Receipt> receipts = new ArrayList<>();
    robot.rig.submit(robot.position(0), receipts);
    robot.world.runFor(31_000);

    assertThat(receipts).singleElement().extracting(Receipt::refusal).isNotNull();
  }

  /** Leaves what an upgraded spool of 0.4.0 has: the feed's last number and time. */
  private void keepNoLinesThrough(long number) {
    robot.number = number;
    robot.work(5, _ -> robot.numbered(robot.alive()));
    robot.rig.onLoop(() -> robot.rig.agent().log().staging().noteUnseen());
  }
}
