package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** What the log and its markers say, through faults of the robot. All times are simulated. */
class RecordingTest {
  private static final long FIRST_WINDOW = Rig.MISSION.firstWindow();

  private final Rig rig = new Rig(1);
  private final FakeSquad squad = rig.squad;

  @Test
  void everyWindowIsMarkedSoonAfterItsEndBusyOrIdle() {
    rig.work(25_000);
    rig.idle(26_000);

    assertThat(squad.markers).hasSize(5);
    squad.markerArrivalsMs.forEach(
        (window, atMs) -> assertThat(atMs - Rig.MISSION.endOf(window)).isBetween(0L, 650L));
    assertThat(squad.blinds()).allMatch(blind -> blind.value() < World.START_MS + 10);
    squad.assertSealed();
  }

  @Test
  void aTraceGetsNoOffThatItDoesNotHave() {
    rig.work(2000);
    long nowMs = rig.world.wallMs();
    rig.onLoop(() -> rig.agent().record(Event.off(nowMs, 1, 1, Event.NO_UNTIL)));
    rig.onLoop(() -> rig.agent().record(Event.emit(nowMs - 1000, 1, 1, 1)));

    assertThat(rig.agent().log().last().label()).isEqualTo("late");
  }

  @Test
  void nothingLeavesWhileItsSyncIsHeldBack() {
    rig.work(9000);
    rig.idle(900);
    rig.robot.disk().holdSyncs(3000);
    Event urgent = rig.cross();
    rig.idle(2800);
    assertThat(squad.events).doesNotContainKey(urgent.seq());
    assertThat(squad.markers).isEmpty();

    rig.idle(400);
    assertThat(squad.events).containsKey(urgent.seq());
    assertThat(squad.markers).hasSize(1);
  }

  @Test
  void afterAFailedSyncNothingIsSentOrMarked() {
    rig.work(2000);
    rig.robot.disk().failNextSync();
    Event doubtful = rig.cross();
    rig.work(15_000);

    assertThat(squad.events).doesNotContainKey(doubtful.seq());
    assertThat(squad.markers).isEmpty();
    assertThat(rig.refusals).isPositive();
    assertThat(rig.troubles).extracting(Trouble::kind).contains(Trouble.Kind.FAILED);
  }

  @Test
  void aSilentFeedIsBlindFromItsLastWordBeforeAnyMarker() {
    rig.work(9000);
    Event last = rig.recorded.getLast();
    rig.world.runFor(2500);
    assertThat(squad.markers).isEmpty();
    rig.world.runFor(20_000);
    Event resumed = rig.step();
    rig.idle(10_000);

    assertBlindBetween(last, resumed);
    assertThat(squad.markers).hasSize(4);
    squad.assertSealed();
  }

  @Test
  void aFullSpoolRefusesEvictsNothingAndThenDeclaresTheGap() {
    Rig small = new Rig(1, new AgentSettings(AgentSettings.MIN_SPOOL_BYTES, 3000));
    small.robot.radio().jam();
    small.work(200_000);
    Event last = small.recorded.getLast();
    assertThat(small.refusals).isPositive();
    assertThat(small.troubles).extracting(Trouble::kind).containsExactly(Trouble.Kind.SPOOL_FULL);
    small.robot.radio().up();
    small.work(12_000);
    small.idle(2000);

    assertThat(small.squad.events.values()).containsAll(small.recorded);
    assertThat(small.squad.blinds())
        .anyMatch(
            blind -> blind.timeMs() == last.timeMs() && blind.value() >= World.START_MS + 200_000);
    small.squad.assertSealed();
  }

  @Test
  void aClockThatStepsBackWritesNothingBehindAMarkerEvenAfterARestart() {
    rig.work(9000);
    rig.idle(2000);
    rig.robot.stepClock(-5000);
    rig.robot.restart();
    rig.world.runFor(100);

    assertThat(rig.step().timeMs()).isEqualTo(Rig.MISSION.endOf(FIRST_WINDOW));
    rig.idle(16_000);
    squad.assertSealed();
  }

  @Test
  void aSealedOffNeedsNoMarkersAndCoversARestart() {
    rig.work(5000);
    rig.off(World.START_MS + 100_000);
    rig.world.runFor(6000);
    rig.onLoop(() -> rig.group().close(() -> {}));
    rig.world.runFor(80_000);
    rig.robot.restart();
    rig.idle(20_000);

    assertThat(squad.markers).containsOnlyKeys(FIRST_WINDOW, FIRST_WINDOW + 10);
    assertThat(squad.blinds()).allMatch(blind -> blind.value() < World.START_MS + 10);
    squad.assertSealed();
  }

  @Test
  void aRestartAtTheVeryEndOfAnOffMayHaveLostTheReturn() {
    rig.work(1000);
    long untilMs = rig.world.wallMs() + 2000;
    rig.off(untilMs);
    rig.world.runFor(untilMs - rig.world.wallMs());
    rig.robot.restart();
    rig.idle(2000);

    assertThat(squad.blinds())
        .anyMatch(blind -> blind.timeMs() <= untilMs && untilMs <= blind.value());
  }

  @Test
  void acknowledgedEventsGiveTheirSpaceBack() {
    rig.robot.radio().jam();
    rig.work(2_400_000);
    long jammedBytes = rig.robot.disk().usedBytes();
    rig.robot.radio().up();
    rig.work(10_000);

    assertThat(rig.robot.disk().usedBytes()).isLessThan(jammedBytes / 2);
  }

  @Test
  void damageToTheLastBlockIsNotTakenForATornWrite() {
    rig.work(1000);
    Event sent = rig.cross();
    rig.world.runFor(100);
    assertThat(squad.events).containsKey(sent.seq());
    byte[] log = Objects.requireNonNull(rig.robot.host().disk("spool").readAll("log-1"));
    rig.robot.kill();
    int lastBlock = new String(log, StandardCharsets.ISO_8859_1).lastIndexOf("JSP1");
    rig.robot.disk().flipBit("spool", "log-1", lastBlock + 14);

    assertThatThrownBy(rig.robot::restart)
        .hasStackTraceContaining("log-1 is damaged at byte " + lastBlock);
  }

  @Test
  void norOnARobotIfTheStampAfterItIsLostToo() {
    LineRig robot = new LineRig();
    robot.work(5);
    byte[] log = Objects.requireNonNull(robot.rig.robot.host().disk("spool").readAll("log-1"));
    robot.rig.robot.kill();
    String text = new String(log, StandardCharsets.ISO_8859_1);
    robot.rig.robot.disk().flipBit("spool", "log-1", text.lastIndexOf("JSP1") + 14);
    robot.rig.robot.disk().flipBit("spool", "log-1", text.lastIndexOf("JSP-synced") + 5);

    assertThatThrownBy(robot.rig.robot::restart)
        .hasStackTraceContaining("log-1 is damaged at byte " + text.lastIndexOf("JSP1"));
  }

  @Test
  void norIsARobotsMissingLogTakenForACleanStop() {
    LineRig robot = new LineRig();
    robot.work(5);
    robot.rig.robot.host().disk("spool").delete("log-1");
    robot.rig.robot.kill();

    assertThatThrownBy(robot.rig.robot::restart).hasStackTraceContaining("log-1 is damaged");
  }

  @Test
  void damageBeforeTheTailIsRefusedRatherThanNumbersReused() {
    rig.work(5000);
    rig.robot.crash();
    rig.robot.disk().flipBit("spool", "log-1", 20);

    assertThatThrownBy(rig.robot::restart).hasStackTraceContaining("log-1 is damaged at byte 0");
  }

  @Test
  void crashesAtAnyMomentLeaveOneAccountThatOwnsUpToEveryLostEvent() {
    for (long seed = 0; seed < Long.getLong("seeds", 20); seed++) {
      Rig crashing = new Rig(seed);
      boolean stepsBack = seed % 2 == 0;
      crashing.work(100);
      RandomGenerator random = crashing.world.random();
      for (int round = 0; round < 8; round++) {
        // The long stretches fill the log until it is compacted.
        crashing.work(random.nextInt(8) == 0 ? 250_000 : 3000);
        switch (random.nextInt(6)) {
          case 0 -> crashing.robot.radio().jam();
          case 1 -> crashing.robot.radio().deafen();
          case 2 -> crashing.robot.stepClock(random.nextLong(stepsBack ? -3000 : 0, 3000));
          case 3 -> crashing.world.machine(random.nextInt(3)).restart();
          default -> crashing.robot.radio().up();
        }
        crashing.robot.disk().crashAtOperation(1 + random.nextInt(30));
        for (int i = 0; i < 60 && crashing.robot.up(); i++) {
          crashing.cross();
          crashing.work(50L * random.nextInt(4));
        }
        crashing.robot.disk().mend();
        if (random.nextBoolean()) {
          crashing.robot.kill();
        }
        crashing.world.runFor(random.nextLong(12_000));
        crashing.robot.restart();
        crashing.world.runFor(20);
      }
      crashing.robot.radio().up();
      crashing.idle(40_000);

      FakeSquad stored = crashing.squad;
      stored.assertSealed();
      List<Event> blinds = stored.blinds();
      // After a step back, the blind span is there but its times are not the lost events'.
      Stream<Event> unaccounted =
          crashing.recorded.stream()
              .filter(event -> !event.equals(stored.events.get(event.seq())))
              .filter(lost -> stepsBack ? blinds.size() < 8 : !covered(lost, blinds));
      assertThat(unaccounted).as("seed " + seed).isEmpty();
    }
  }

  private static boolean covered(Event lost, List<Event> blinds) {
    return blinds.stream()
        .anyMatch(blind -> blind.timeMs() <= lost.timeMs() && lost.timeMs() <= blind.value());
  }

  private void assertBlindBetween(Event before, Event after) {
    long coveredMs = before.timeMs();
    for (Event blind : squad.events.subMap(before.seq(), false, after.seq(), false).values()) {
      assertThat(blind.type()).isEqualTo(EventType.BLIND);
      assertThat(blind.timeMs()).isEqualTo(coveredMs);
      coveredMs = blind.value();
    }
    assertThat(coveredMs).isEqualTo(after.timeMs());
  }
}
