package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.text.Json;
import jigsaw.net.Authority;
import jigsaw.wire.agent.FromAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Doubt that never arises, as a source records first, and doubt that its source ends later. */
class RecoveryTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");

  private final LineRig robot = new LineRig();
  private boolean recordsFirst;
  private long pictures;

  @Test
  void aRobotThatIsOffLogsWhatItHasRecoveredAndSealsIt() {
    fly(5, true);
    long fromMs = robot.world.wallMs();
    Line skipped = picture(0);
    fly(5, true);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 3_600_000)));
    for (int second = 0; second < 40; second++) {
      robot.tell(second == 15 ? skipped : camera(robot.alive()));
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(1000);
    }

    assertThat(isRecovered(fromMs)).isTrue();
    assertThat(robot.squad.markers.lastEntry().getValue().lastSeq())
        .isEqualTo(logged().getLast().seq());
    robot.assertParked();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "40,false", "40,true"})
  void anOffOutlastsTheRecoveryOfACrashBeforeIt(int downSeconds, boolean acted) {
    long crashedMs = crashAndPark(downSeconds);
    if (acted) {
      robot.tell(picture(robot.world.wallMs() - crashedMs - 500));
    }
    robot.tell(camera(Line.recovered(crashedMs - 2000, robot.world.wallMs(), CAMERA)));
    idle(15, true);

    assertThat(loggedPictures()).hasSize(acted ? 1 : 0);
    assertRecovered(crashedMs, crashedMs + 3000);
    robot.assertParked();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffIsNotRepeatedIfAnActionMayHaveEndedIt(boolean recovers) {
    long crashedMs = crashAndPark(10);
    robot.tell(picture(recovers ? 5000 : robot.world.wallMs() - crashedMs - 500));
    if (recovers) {
      robot.tell(camera(Line.recovered(crashedMs - 2000, robot.world.wallMs(), CAMERA)));
    }
    idle(15, true);

    assertThat(robot.stored(EventType.OFF)).hasSize(1);
  }

  @Test
  void besideNodesOfTheLastReleaseARecoveryWaitsForTheEndOfTheOff() {
    robot.squad.newestVersion = FromAgent.OLDEST_VERSION;
    robot.restart(100, true);
    fly(5, true);
    long silentMs = robot.world.wallMs();
    fly(35, false);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 60_000)));
    idle(3, false);
    idle(58, true);
    robot.assertParked();
    assertThat(robot.stored(EventType.OFF)).hasSize(1);

    fly(15, true);
    assertRecovered(silentMs, silentMs + 34_900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffIsResumedByARecoveryAfterTheAgentsRestart(boolean byCard) {
    long crashedMs = crashAndPark(3);
    long backMs = robot.world.wallMs();
    idle(15, true);
    robot.restart(500, true);
    idle(5, true);
    if (byCard) {
      SensorRecord card =
          new SensorRecord(List.of(), List.of(new RecoveredSpan(crashedMs - 2000, backMs, CAMERA)));
      robot.rig.onLoop(() -> robot.rig.agent().recover(card, _ -> {}));
    } else {
      robot.tell(camera(Line.recovered(crashedMs - 2000, backMs, CAMERA)));
    }
    idle(15, true);

    robot.assertParked();
  }

  private long crashAndPark(int downSeconds) {
    fly(5, true);
    long crashedMs = robot.world.wallMs();
    fly(3, false);
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 3_600_000)));
    idle(downSeconds, false);
    pictures++;
    idle(1, true);
    return crashedMs;
  }

  private void idle(int seconds, boolean withCamera) {
    for (int second = 0; second < seconds; second++) {
      robot.tell(robot.numbered(robot.alive()));
      if (withCamera) {
        robot.tell(camera(Line.of(Line.Kind.ALIVE, robot.rig.systemMs())).concerning(CAMERA));
      }
      robot.world.runFor(998);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"hangs", "skips", "counts anew", "outlasts its agent"})
  void noFateOfASourceThatRecordsFirstIsDoubt(String fate) {
    recordsFirst = true;
    fly(5, true);
    robot.tell(picture(0));
    fly(1, true);
    if (fate.equals("outlasts its agent")) {
      robot.reboot(5000, 0);
    }
    fly(8, false);
    assertThat(robot.stored(EventType.POSITION).getLast().timeMs())
        .as("it holds up no other source")
        .isGreaterThan(robot.world.wallMs() - 3000);
    fly(40, false);
    pictures = fate.equals("skips") ? 7 : fate.equals("counts anew") ? 0 : pictures;
    fly(2, true);
    robot.tell(picture(0));
    fly(15, true);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(2);
    assertThat(robot.squad.blinds())
        .allMatch(blind -> Concerns.of(blind).equals(Concerns.POSITION));
    robot.assertAllClear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesWithNoNumbersThatRecordFirstInBothRunsLeaveOnlyThePositionInDoubt(boolean again) {
    robot.tell(robot.alive().recordingFirst());
    robot.work(5);
    robot.reboot(10_000, 0);
    long backMs = robot.world.wallMs();
    robot.tell(again ? robot.alive().recordingFirst() : robot.alive());
    robot.work(15);

    assertThat(blindsAt(backMs - 5000).isEmpty()).isEqualTo(again);
    assertThat(robot.squad.blinds())
        .anyMatch(blind -> blind.hidesPosition() && blind.value() >= backMs);
  }

  @Test
  void aPromiseToRecordFirstIsAnsweredOnlyOnceItIsSynced() {
    fly(5, true);
    robot.rig.robot.disk().holdSyncs(2000);
    List<Receipt> answers = new ArrayList<>();
    robot.rig.submit(camera(robot.alive()).recordingFirst(), answers);
    robot.world.runFor(1500);
    assertThat(answers).isEmpty();
    robot.world.runFor(1500);
    assertThat(answers).hasSize(1);
  }

  @Test
  void theLibraryActsOnlyOnWhatItHasRecorded(@TempDir Path folder) throws IOException {
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(
            robot.mission.withTolerance(new Tolerance(60_000, 5, 3000)),
            Rig.PLACEMENT,
            Authority.create().trust(),
            "robot",
            Rig.KEY);
    List<Long> done = new ArrayList<>();
    try (RobotAgent agent = new RobotAgent(enrolment, folder, AgentSettings.DEFAULT, _ -> {})) {
      agent.recordFirst();
      assertThat(agent.act(Event.emit(0, 1, 1, 5), () -> done.add(5L))).isTrue();
      assertThatThrownBy(() -> agent.act(Event.emit(0, 1, 1, -1), () -> done.add(-1L)))
          .isInstanceOf(NotRecordedException.class);
    }
    assertThat(done).containsExactly(5L);
  }

  @Test
  void aRecoveryFromTheEndOfAShortBlindLeavesThat() {
    fly(5, true);
    long fromMs = robot.rig.systemMs();
    robot.tell(robot.numbered(robot.position(0)));
    robot.tell(camera(robot.alive()));
    robot.tell(camera(Line.of(Event.blind(fromMs, 0, 0, fromMs + 50, CAMERA))));
    fly(5, true);
    robot.tell(camera(Line.recovered(fromMs + 50, robot.rig.systemMs(), CAMERA)));
    fly(5, true);
    assertThat(isRecovered(fromMs + 25)).isFalse();

    robot.tell(camera(Line.recovered(fromMs, fromMs + 50, CAMERA)));
    fly(5, true);
    assertThat(isRecovered(fromMs + 25)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "6,false", "1,true"})
  void aParkedRobotRecoversThoughItsOtherSourceHasClosed(int idleSeconds, boolean killed) {
    fly(5, true);
    long crashedMs = robot.rig.systemMs() - 1000;
    robot.tell(robot.numbered(robot.off(robot.rig.systemMs() + 3_600_000)));
    robot.world.runFor(3000);
    pictures++;
    robot.tell(camera(robot.alive()));
    robot.tell(camera(Line.recovered(crashedMs - 1000, robot.rig.systemMs(), CAMERA)));
    robot.work(idleSeconds, _ -> camera(robot.alive()));
    if (killed) {
      robot.restart(1000, false);
    }
    robot.world.runFor(50_000);

    assertRecovered(crashedMs, crashedMs + 4000);
    assertThat(logged()).noneMatch(Event::hidesPosition);
    robot.assertParked();
  }

  @Test
  void aProgramThatNoLongerRecordsFirstIsNotExcused() {
    recordsFirst = true;
    fly(5, true);
    fly(10, false);
    long actedMs = robot.world.wallMs();
    pictures++;
    recordsFirst = false;
    fly(15, true);

    assertThat(blindsAt(actedMs - 5000)).isNotEmpty();
  }

  @Test
  void aSourceThatComesBackWithAllItsLinesHasRecoveredItsSilence() {
    fly(5, true);
    long silentMs = robot.world.wallMs();
    fly(20, false);
    Line picture = picture(0);
    fly(30, false);
    long backMs = robot.world.wallMs();
    robot.tell(picture);
    fly(15, true);

    assertThat(blindsAt(silentMs + 20_000)).isNotEmpty();
    assertRecovered(silentMs, backMs);
    assertThat(loggedPictures().getFirst().seq()).isLessThan(recovered().getFirst().seq());

    robot.assertNoViolation();
  }

  @Test
  void skippedLinesRecoverTheirTimeOnceAllHaveComeAndCountOnce() {
    fly(5, true);
    long fromMs = robot.world.wallMs();
    List<Line> skipped = List.of(picture(0), picture(0), picture(0));
    fly(2, false);
    fly(15, true);
    robot.tell(skipped.get(1));
    robot.tell(skipped.get(0));
    fly(3, true);
    robot.reboot(500, 0);
    fly(5, true);
    assertThat(recovered()).isEmpty();
    skipped.forEach(robot::tell);
    fly(15, true);

    assertThat(loggedPictures()).hasSize(3);
    assertRecovered(fromMs, fromMs + 2000);
    assertThat(blindsAt(fromMs + 15_000)).isEmpty();
  }

  @Test
  void aSourcesOwnBlindStandsUntilItSaysThatItHasRecoveredThatTime() {
    fly(5, true);
    long diedMs = robot.world.wallMs();
    fly(50, false);
    robot.tell(camera(Line.of(Event.blind(diedMs, 0, 0, diedMs + 40_000, CAMERA))));
    fly(15, true);
    assertThat(isRecovered(diedMs + 20_000)).isFalse();
    assertThat(isRecovered(diedMs + 45_000)).isTrue();

    robot.tell(camera(Line.recovered(diedMs, diedMs + 10_000, Concerns.EMIT)));
    robot.tell(camera(Line.recovered(diedMs + 15_000, diedMs + 40_000, Concerns.ALL)));
    fly(5, true);
    assertThat(isRecovered(diedMs + 5000)).isFalse();
    assertRecovered(diedMs + 15_000, diedMs + 40_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a second camera", "a line that cannot be read"})
  void noSourceRecoversWhatAnotherMayHaveLost(String other) {
    Line second = robot.alive().numbered("second", 0).concerning(Concerns.COLLECT);
    if (other.equals("a second camera")) {
      robot.tell(second);
    }
    fly(5, true);
    fly(40, false);
    long lostMs = robot.world.wallMs();
    if (!other.equals("a second camera")) {
      robot.tell(Line.of(Line.Kind.LOST, 0).onArrival());
    }
    fly(10, false);
    fly(15, true);

    assertThat(isRecovered(lostMs - 100)).isFalse();
    assertThat(isRecovered(lostMs - 20_000)).isEqualTo(!other.equals("a second camera"));
  }

  @ParameterizedTest
  @ValueSource(longs = {-20_000, -1500, 1500, 20_000})
  void aLineThatWasKeptWhileTheClockWasSetIsNotStoredAtAWrongTime(long stepMs) {
    fly(35, true);
    long actedMs = robot.world.wallMs();
    Line kept = picture(0);
    robot.reboot(25_000, stepMs);
    robot.tell(kept);
    fly(2, true);
    robot.tell(picture(0));
    fly(15, true);

    assertThat(loggedPictures()).singleElement().matches(one -> one.timeMs() > actedMs + 26_000);
    assertThat(blindsAt(actedMs)).anyMatch(blind -> blind.value() - blind.timeMs() <= 46_100);
  }

  private void fly(int seconds, boolean withCamera) {
    for (int second = 0; second < seconds; second++) {
      robot.tell(
          robot.numbered(robot.position(0)).concerning(Concerns.POSITION.and(Concerns.EMIT)));
      if (withCamera) {
        Line alive = camera(Line.of(Line.Kind.ALIVE, robot.rig.systemMs())).concerning(CAMERA);
        robot.tell(recordsFirst ? alive.recordingFirst() : alive);
      }
      robot.world.runFor(998);
    }
  }

  private Line picture(long agoMs) {
    return camera(robot.picture(agoMs));
  }

  private Line camera(Line line) {
    pictures += line.takesOwnNumber() ? 1 : 0;
    return line.numbered("camera", pictures);
  }

  private List<Event> loggedPictures() {
    return logged().stream().filter(event -> event.type() == EventType.COLLECT).toList();
  }

  private List<Event> blindsAt(long timeMs) {
    return logged().stream()
        .filter(event -> event.type() == EventType.BLIND)
        .filter(blind -> Concerns.of(blind).collectionOf("imagery"))
        .filter(blind -> blind.timeMs() - 50 <= timeMs && timeMs <= blind.value() + 50)
        .toList();
  }

  private List<Event> logged() {
    return robot.squad.events.values().stream().map(LateRecord::unwrapped).toList();
  }

  private List<Event> recovered() {
    return logged().stream().filter(event -> event.label().equals("recovered")).toList();
  }

  private void assertRecovered(long fromMs, long untilMs) {
    List<Long> open = new ArrayList<>();
    for (long timeMs = fromMs; timeMs <= untilMs; timeMs += 100) {
      if (!isRecovered(timeMs)) {
        open.add(timeMs - fromMs);
      }
    }
    assertThat(open).isEmpty();
  }

  private boolean isRecovered(long timeMs) {
    for (Event event : recovered()) {
      JsonNode span = Json.MAPPER.readTree(event.extra());
      assertThat(span.path("concerns").toString()).isEqualTo("[\"collect:imagery\"]");
      if (span.path("from").asLong() <= timeMs && timeMs <= span.path("until").asLong()) {
        return true;
      }
    }
    return false;
  }
}
