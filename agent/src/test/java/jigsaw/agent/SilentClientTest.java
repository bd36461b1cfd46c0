package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One client's words move the log on, while another with no numbers is silent or slow. */
class SilentClientTest {
  private static final Line HANG_UP = Line.of(Line.Kind.END, 0).onArrival();

  private final LineRig robot = new LineRig();
  private final Line camera = robot.alive().concerning(Concerns.collect("imagery")).from(2);

  @ParameterizedTest
  @ValueSource(strings = {"is killed", "outlasts a stop", "outlasts a kill"})
  void aClientThatFreezesAndNeverSpeaksAgainIsInDoubtSinceItsLastLine(String fate) {
    flyWithCamera(15);
    long frozeMs = robot.world.wallMs();
    fly(40);
    if (fate.equals("is killed")) {
      robot.tell(HANG_UP.from(2));
    } else {
      robot.restart(1000, fate.equals("outlasts a stop"));
    }
    flyWithCamera(15);

    for (long sinceMs = 0; sinceMs <= 40_000; sinceMs += 500) {
      assertThat(doubtsPictureAt(frozeMs + sinceMs)).as("after %d ms", sinceMs).isTrue();
    }
    assertThat(doubtsPictureAt(frozeMs - 3000)).isFalse();
    assertThat(doubtsPictureAt(robot.world.wallMs() - 3000)).isFalse();
    robot.assertNoViolation();
  }

  @ParameterizedTest
  @ValueSource(strings = {"goes on", "ends", "has only greeted"})
  void otherSilencesLoseNothing(String story) {
    flyWithCamera(story.equals("has only greeted") ? 1 : 15);
    long silentMs = robot.world.wallMs();
    fly(40);
    if (story.equals("goes on")) {
      flyWithCamera(2);
    } else if (story.equals("ends")) {
      robot.tell(Line.of(Line.Kind.LEAVE, 0).onArrival().from(2));
    }
    robot.tell(HANG_UP.from(2));
    fly(15);

    assertThat(doubtsPictureAt(silentMs + 20_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"alive, 2, 1", "alive, 4, 10", "position, 1, 1", "radio_ready, 8, 1"})
  void norDoesThatOfAClientWithNoHabitOfSpeaking(String type, int lines, int everySeconds) {
    flyWithCamera(1);
    for (int line = 0; line < lines; line++) {
      Event own =
          new Event(
              0, robot.rig.systemMs(), EventType.OTHER, LineRig.LAT, LineRig.LON, 0, type, "", "");
      robot.tell(
          switch (type) {
            case "alive" -> camera;
            case "position" -> robot.position(0).from(2);
            default -> Line.of(own).from(2);
          });
      fly(everySeconds);
    }
    long silentMs = robot.world.wallMs();
    fly(40);
    robot.tell(HANG_UP.from(2));
    fly(15);

    assertThat(doubtsPictureAt(silentMs + 20_000)).isFalse();
  }

  @Test
  void norDoesOneDuringAnOff() {
    flyWithCamera(15);
    robot.tell(robot.off(Event.NO_UNTIL).from(1));
    for (int second = 0; second < 20; second++) {
      robot.tell(robot.alive().from(1));
      robot.world.runFor(1000);
    }
    robot.restart(1000, true);
    robot.tell(camera);
    flyWithCamera(15);

    assertThat(robot.squad.events.values()).allMatch(event -> LateRecord.heldBy(event) == null);
    robot.assertAllClear();
  }

  @Test
  void anotherClientsSignOfLifeLetsNoMarkerPassFixesThatLag() {
    for (int tick = 0; tick < 300; tick++) {
      robot.tell(robot.position(700).from(1));
      if (tick % 4 == 0) {
        robot.tell(Line.of(Line.Kind.ALIVE, robot.rig.systemMs()).from(2));
      }
      robot.world.runFor(210);
    }

    assertThat(robot.stored(EventType.POSITION)).hasSizeGreaterThan(290);
    assertThat(robot.squad.events.values()).allMatch(event -> LateRecord.heldBy(event) == null);
    robot.assertAllClear();
  }

  private void flyWithCamera(int seconds) {
    for (int second = 0; second < seconds; second++) {
      robot.tell(camera);
      fly(1);
    }
  }

  private void fly(int seconds) {
    robot.work(seconds, line -> line.from(1));
  }

  private boolean doubtsPictureAt(long timeMs) {
    return robot.squad.events.values().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.BLIND)
        .filter(blind -> Concerns.of(blind).collectionOf("imagery"))
        .anyMatch(blind -> blind.timeMs() <= timeMs && timeMs <= blind.value());
  }
}
