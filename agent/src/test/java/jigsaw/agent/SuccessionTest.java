package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A vacant seat goes to the client that reports what it reported, and to no other. */
class SuccessionTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");
  private static final Concerns PILOT = Concerns.POSITION.and(Concerns.EMIT);
  private static final Line HANG_UP = Line.of(Line.Kind.END, 0).onArrival();
  private static final Line OPEN = Line.of(Line.Kind.OPEN, 0).onArrival();
  private static final Line END = Line.of(Line.Kind.LEAVE, 0).onArrival();

  private final LineRig robot = new LineRig();
  private boolean numbered;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVisitorDoesNotEndTheDoubtAboutADeadCamera(boolean named) {
    robot.tell(camera(named).from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    fly(3);
    robot.tell(emission().from(3));
    assertThat(isInDoubt()).as("while it stays").isTrue();
    leave(3);
    assertThat(isInDoubt()).isTrue();
    robot.tell(robot.alive().from(4));
    leave(4);
    assertThat(isInDoubt()).as("after one that reports nothing").isTrue();

    robot.tell(camera(named).from(5));
    assertThat(isInDoubt()).isFalse();
    leave(5);
    assertThat(isInDoubt()).as("after the camera's own end").isFalse();
  }

  @Test
  void aVisitorThatComesJustBeforeTheHangUpIsNotTheCamera() {
    robot.tell(camera(true).from(2));
    fly(5);
    robot.tell(emission().from(3));
    robot.tell(HANG_UP.from(2));

    assertThat(isInDoubt()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientsFindTheirSeatsWhateverTheirFirstLines(boolean cameraIsNamed) {
    Line camera = cameraIsNamed ? camera(true) : robot.alive();
    robot.tell(camera.from(2));
    robot.tell(robot.alive().concerning(PILOT).from(1));
    for (int run = 0; run < 3; run++) {
      fly(5);
      robot.tell(robot.off(Event.NO_UNTIL).from(1));
      robot.restart(1000, run != 1);
      fly(1);
      robot.tell(camera.from(2));
      robot.tell(robot.alive().concerning(PILOT).from(1));

      fly(8);
      assertThat(robot.squad.blinds())
          .allMatch(blind -> blind.value() < robot.world.wallMs() - 3000);
    }
  }

  @Test
  void aClientThatNamesItsConcernsAfterItsFirstEventLosesNothingOverAnOff() {
    for (int run = 0; run < 2; run++) {
      fly(3);
      robot.tell(robot.alive().concerning(PILOT.and(CAMERA)).from(1));
      robot.tell(robot.off(Event.NO_UNTIL).from(1));
      robot.restart(1000, true);
    }
    fly(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @Test
  void oneCameraDoesNotStandInForTwo() {
    robot.tell(camera(true).from(2));
    robot.tell(camera(true).from(3));
    fly(5);
    robot.restart(1000, true);
    robot.tell(camera(true).from(2));
    assertThat(isInDoubt()).isTrue();
    robot.tell(camera(true).from(3));
    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void aClientThatHangsUpBeforeItsFirstLineIsInDoubtUntilANewOneSpeaks() {
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(HANG_UP.from(3));
    leave(4);
    assertThat(isInDoubt()).isTrue();
    robot.tell(camera(true).from(5));
    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void aProbeThatSaysEndLeavesNoDoubt() {
    fly(5);
    leave(2);
    fly(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @ParameterizedTest
  @ValueSource(strings = {"emits", "emits and ends", "idles, emits and ends", "flies"})
  void aCameraThatHasOnlyIdledIsNotReplacedByAClientThatDoesOtherwise(String visitor) {
    robot.tell(robot.alive().from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    fly(3);
    if (visitor.startsWith("idles")) {
      robot.tell(robot.alive().from(3));
    }
    robot.tell((visitor.equals("flies") ? robot.position(0) : emission()).from(3));
    if (visitor.endsWith("ends")) {
      leave(3);
    }

    assertThat(isInDoubt()).isTrue();
    robot.tell(robot.alive().from(4));
    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void aClientThatOnlyIdlesIsNotTheCameraThatTookPictures() {
    robot.tell(robot.alive().from(2));
    robot.tell(camera(false).from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(robot.alive().from(3));

    assertThat(isInDoubt()).isTrue();
    robot.tell(camera(false).from(3));
    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void theOnlyProgramMayComeBackWithAnotherFirstLine() {
    robot.tell(robot.alive().from(2));
    robot.world.runFor(3000);
    robot.tell(HANG_UP.from(2));
    fly(3);
    robot.tell(emission().from(3));
    leave(3);

    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unnumbered", "ends", "numbered"})
  void aPilotThatWasThereDoesNotReplaceAnUnheardClientAfterARestart(String pilot) {
    numbered = pilot.equals("numbered");
    fly(5);
    robot.tell(HANG_UP.from(2));
    fly(2);
    if (pilot.equals("ends")) {
      leave(1);
    }
    robot.restart(1000, true);

    assertThat(isInDoubt()).isTrue();
    robot.tell(camera(true).from(5));
    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatWasQuietUntilTheAgentStoppedIsInDoubtUntilANewOneSpeaks(boolean cleanly) {
    numbered = true;
    robot.tell(OPEN.from(1));
    fly(3);
    robot.tell(OPEN.from(2));
    assertThat(isInDoubt()).as("while it is connected").isFalse();
    robot.restart(1000, cleanly);

    assertThat(isInDoubt()).isTrue();
    robot.tell(camera(true).from(5));
    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionThatOnlyRepeatedANumberedLineWasNoOtherSource(boolean hangsUp) {
    numbered = true;
    fly(3);
    Line sent = robot.numbered(robot.picture(0));
    robot.tell(sent.from(1));
    robot.tell(OPEN.from(2));
    assertThat(robot.tell(sent.from(2))).isEqualTo(Receipt.REPEAT);

    if (hangsUp) {
      robot.tell(HANG_UP.from(2));
    } else {
      robot.restart(1000, true);
    }

    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void aNumberedProgramThatIsCutOffBeforeItsFirstLineLeavesNoLastingDoubt() {
    numbered = true;
    robot.tell(OPEN.from(2));
    robot.work(5, line -> robot.numbered(line).from(2));
    robot.tell(OPEN.from(3));
    robot.tell(HANG_UP.from(2));
    robot.restart(1000, true);
    robot.tell(OPEN.from(1));

    assertThat(isInDoubt()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a radio that idles sends what the camera sent",
      withExceptions = AssertionError.class)
  void anotherProgramThatSendsTheSameLinesIsNotTheCamera() {
    robot.tell(robot.alive().from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(robot.alive().from(3));

    assertThat(isInDoubt()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a connection that never spoke may have been another program",
      withExceptions = AssertionError.class)
  void aKillJustAfterAClientConnectsLeavesNoLastingDoubt() {
    robot.tell(camera(true).from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(OPEN.from(3));
    fly(2);
    robot.restart(1000, false);
    robot.tell(camera(true).from(2));

    assertThat(isInDoubt()).isFalse();
  }

  private Line camera(boolean named) {
    return named ? robot.alive().concerning(CAMERA) : robot.picture(0);
  }

  private Line emission() {
    return Line.of(Event.emit(robot.rig.systemMs(), LAT, LON, 1));
  }

  private void fly(int seconds) {
    robot.work(seconds, line -> (numbered ? robot.numbered(line) : line).from(1));
  }

  private void leave(int client) {
    robot.tell(END.from(client));
    robot.tell(HANG_UP.from(client));
  }

  /** Whether a picture would be in doubt once what is under way has passed. */
  private boolean isInDoubt() {
    fly(8);
    return robot.doubtsPictureAt(robot.world.wallMs() - 3000);
  }
}
