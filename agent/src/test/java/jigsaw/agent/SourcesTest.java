package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A marker needs a positive word, and nobody vouches for another. */
class SourcesTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");
  private static final Line END = Line.of(Line.Kind.END, 0).onArrival();

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSkippedNumberMayBeOfALaterTimeThanTheLineThatShowsIt(boolean inSeconds) {
    robot.work(8, _ -> robot.numbered(robot.position(1500)));
    long actedMs = robot.world.wallMs();
    robot.number++;
    if (inSeconds) {
      robot.tell(robot.numbered(Line.of(Line.Kind.ALIVE, actedMs / 1000)));
    }
    robot.work(15, _ -> robot.numbered(robot.position(1500)));

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.doubtsPictureAt(actedMs + 3000)).isFalse();
    assertThat(robot.stored(EventType.OTHER)).as("late records").isEmpty();
  }

  @Test
  void anEndThatIsDatedInSecondsLeavesTheDoubtForItsSkippedNumber() {
    robot.tell(robot.alive().numbered("camera", 0));
    robot.work(8, robot::numbered);
    long actedMs = robot.world.wallMs();
    robot.tell(Line.of(Line.Kind.END, actedMs / 1000).numbered("camera", 1));
    robot.work(15, robot::numbered);

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(robot.doubtsPictureAt(actedMs + 3000)).isFalse();
  }

  @Test
  void anOldLineAfterARestartDoesNotVouchForTheTimeBetweenTheRuns() {
    robot.work(8);
    robot.restart(8000, true);
    long backMs = robot.world.wallMs();
    robot.tell(robot.position(8100));
    robot.work(15);

    assertThat(robot.doubtsPictureAt(backMs - 7000)).isTrue();
    assertThat(robot.doubtsPictureAt(backMs - 100)).isTrue();
    assertThat(robot.doubtsPictureAt(backMs + 3000)).isFalse();
  }

  @Test
  void linesWithNoNumbersMayBeginJustAfterTheMission() {

    robot.world.runFor(robot.mission.startsMs() + 500 - robot.world.wallMs());
    robot.work(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @Test
  void atALateStartTheFirstFeedDoesNotSealThePastForAnother() {
    robot.reboot(22_000, 0);
    robot.world.runFor(500);
    for (long agoMs = 20_000; agoMs >= 0; agoMs -= 1000) {
      robot.tell(robot.numbered(robot.position(agoMs)).afterClockSet(0));
    }
    robot.world.runFor(200);
    Line picture = robot.picture(15_000).numbered("camera", 1).afterClockSet(0);
    assertThat(robot.tell(picture).refusal()).isNull();
    robot.tell(END.numbered("camera", 1));
    robot.work(12, robot::numbered);

    assertThat(robot.stored(EventType.COLLECT))
        .extracting(Event::timeMs)
        .containsExactly(picture.timeMs());
    robot.assertAllClear();
  }

  @Test
  void whatNoSourceReportsIsInDoubtUntilOneDoes() {
    robot.tell(robot.numbered(robot.alive()).concerning(Concerns.POSITION.and(Concerns.EMIT)));
    robot.work(15, robot::numbered);
    long heardMs = robot.world.wallMs();
    for (int i = 0; i < 15; i++) {
      robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
      robot.work(1, robot::numbered);
    }

    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsOnly(CAMERA);
    for (long timeMs = robot.mission.startsMs(); timeMs < heardMs - 1000; timeMs += 500) {
      assertThat(robot.doubtsPictureAt(timeMs)).isTrue();
    }
    assertThat(robot.doubtsPictureAt(heardMs + 3000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ends", "is replaced", "reports less", "ends, and another has a backlog"})
  void aSourceDoesNotVouchLaterForWhatItHadStoppedReporting(String story) {
    Concerns pilot = Concerns.POSITION.and(Concerns.EMIT);
    boolean alone = !story.endsWith("backlog");
    Line camera =
        robot.alive().numbered("camera", 0).concerning(alone ? pilot.and(CAMERA) : CAMERA);
    robot.tell(camera);
    robot.tell(robot.numbered(robot.alive()).concerning(pilot));
    robot.tell(story.equals("reports less") ? camera.concerning(pilot) : END.numbered("camera", 0));
    List<Line> backlog = new ArrayList<>();
    for (int second = 0; second < 25; second++) {
      robot.world.runFor(1000);
      backlog.add(robot.position(0));
    }
    long backMs = robot.world.wallMs();
    camera = story.equals("is replaced") ? camera.numbered("another", 0) : camera;
    robot.tell(camera);
    backlog.stream().filter(_ -> !alone).map(robot::numbered).forEach(robot::tell);
    for (int second = 0; second < 15; second++) {
      robot.tell(camera);
      robot.work(1, robot::numbered);
    }

    for (long agoMs = 100; agoMs < 20_000; agoMs += 500) {
      assertThat(robot.doubtsPictureAt(backMs - agoMs)).as("%d ms before", agoMs).isTrue();
    }
    assertThat(robot.doubtsPictureAt(backMs + 3000)).isFalse();
  }

  @Test
  void anIdleCameraDoesNotSayThatTheRobotHasNotMoved() {
    robot.tell(robot.alive().numbered("camera", 0));
    robot.work(4, robot::numbered);
    for (int i = 0; i < 9; i++) {
      robot.tell(robot.alive().numbered("camera", 0));
      robot.world.runFor(999);
    }
    robot.tell(END.numbered("camera", 0));
    robot.work(4, robot::numbered);

    assertThat(robot.stored(EventType.POSITION)).hasSize(8);
    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsExactly(Concerns.POSITION);
  }

  @Test
  void doubtAboutEmissionLeavesAnIdleRobotItsFix() {
    LineRig robot = new LineRig(1, 1000, 2000);
    robot.tell(robot.numbered(robot.alive()).concerning(Concerns.POSITION));
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    robot.work(1, robot::numbered);
    robot.world.runFor(1050 - robot.world.wallMs() % 1000);
    for (int i = 0; i < 60; i++) {
      long nextMs = robot.world.wallMs() + 1000;
      robot.tell(robot.alive().numbered("camera", 0));
      robot.world.runFor(750);
      robot.tell(robot.numbered(robot.alive()));
      robot.world.runFor(nextMs - robot.world.wallMs());
    }

    assertThat(robot.squad.blinds()).extracting(Concerns::of).containsOnly(Concerns.EMIT);
    assertThat(robot.squad.blinds()).allMatch(Event::hasFix);
    assertThat(robot.stored(EventType.POSITION).getLast().timeMs())
        .isGreaterThan(robot.world.wallMs() - 4000);
  }

  @Test
  void aSignOfLifeWithAPlaceIsAFixThatTakesNoNumber() {
    robot.work(4, robot::numbered);
    Event moved = Event.position(0, LAT + 1000, LON);
    robot.tell(robot.numbered(Line.of(Line.Kind.FIX, moved).onArrival()));
    robot.world.runFor(1000);
    robot.tell(robot.numbered(robot.alive()));
    robot.world.runFor(2000);

    assertThat(robot.stored(EventType.POSITION).subList(4, 6))
        .allMatch(fix -> fix.latE7() == moved.latE7());
    assertThat(robot.squad.blinds()).isEmpty();
  }

  @Test
  void aFeedThatLagsEverFurtherHoldsTheOthersOnlySoLong() {
    long beganMs = robot.rig.systemMs();
    for (int second = 0; second < 70; second++) {
      robot.tell(
          Line.of(Line.Kind.ALIVE, beganMs + second * 200L)
              .numbered("camera", 0)
              .concerning(CAMERA));
      robot.work(1, robot::numbered);
    }

    assertThat(robot.stored(EventType.POSITION).getLast().timeMs())
        .isGreaterThan(robot.world.wallMs() - Merge.PATIENCE_MS - 3000);
  }

  @Test
  void theLastRunOfALateStartThatNeverHadTheTimeDoubtsOnlyWhatFollowsItsLines() {
    LineRig late = new LineRig(1, 10_000, -20_000);
    late.rig.robot.radio().jam();
    late.reboot(0, 0);
    late.work(20, late::numbered);
    long stoppedMs = late.world.wallMs();
    late.rig.clockStopsMs = stoppedMs + 2000;
    late.restart(3000, false);
    late.tell(Line.of(Line.Kind.FINAL, 0).onArrival());
    late.rig.robot.radio().up();
    late.world.runFor(10_000);

    assertThat(late.stored(EventType.POSITION)).hasSize(20);
    assertThat(late.doubtsPictureAt(stoppedMs - 5000)).isFalse();
    assertThat(late.doubtsPictureAt(stoppedMs + 1000)).isTrue();
  }

  @Test
  void theLastRunOfALogDeliversWhatWaitedForADeadFeed() {
    robot.tell(robot.alive().numbered("camera", 0).concerning(CAMERA));
    robot.work(5, robot::numbered);
    robot.tell(robot.numbered(robot.picture(0)));
    robot.rig.clockStopsMs = robot.world.wallMs() - 2000;
    robot.restart(3000, true);
    robot.tell(Line.of(Line.Kind.FINAL, 0).onArrival());
    robot.world.runFor(3000);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
  }
}
