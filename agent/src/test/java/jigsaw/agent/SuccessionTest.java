package jigsaw.agent;

import static jigsaw.agent.LineRig.LAT;
import static jigsaw.agent.LineRig.LON;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A vacant seat goes to the client that reports what it reported, and to no other. */
class SuccessionTest {
  private static final Concerns CAMERA = Concerns.collect("imagery");
  private static final Concerns PILOT = Concerns.POSITION.and(Concerns.EMIT);
  private static final Line HANG_UP = Line.of(Line.Kind.END, 0).onArrival();
  private static final Line OPEN = Line.of(Line.Kind.OPEN, 0).onArrival();
  private static final Line END = Line.of(Line.Kind.LEAVE, 0).onArrival();
  private static final long PILOT_PROGRAM = 11;
  private static final long CAMERA_PROGRAM = 12;
  private static final long RADIO_PROGRAM = 13;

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

  @ParameterizedTest
  @CsvSource({
    "idles, idles, false",
    "idles, idles, true",
    "idles, is named, true",
    "idles, numbers, true",
    "emits, emits, false",
    "is quiet, idles, false",
    "is quiet, is named, true",
    "is quiet, numbers, false",
    "names both, emits, false"
  })
  void anotherProgramIsNotTheCameraWhateverItSends(String camera, String radio, boolean restarts) {
    connect(1, PILOT_PROGRAM, "idles");
    connect(2, CAMERA_PROGRAM, camera);
    fly(5);
    if (restarts) {
      robot.restart(1000, true);
      connect(1, PILOT_PROGRAM, "idles");
    } else {
      robot.tell(HANG_UP.from(2));
    }
    connect(3, RADIO_PROGRAM, radio);
    if (radio.equals("numbers")) {
      robot.tell(Line.of(Line.Kind.END, 0).onArrival().numbered("radio", 0).from(3));
    }

    assertThat(isInDoubt()).isTrue();
    connect(4, CAMERA_PROGRAM, camera.equals("is quiet") ? "idles" : camera);
    assertThat(isInDoubt()).as("once it is back").isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "emit, collect emit position, true",
    "emit, collect emit position, false",
    "'', collect emit position, true",
    "'', collect emit, false",
    "emit position, emit position, true"
  })
  void aProgramThatStartsOrRestartsIsNotAnotherThatReportedLess(
      String dead, String living, boolean restarts) {
    Line greeting = robot.alive().concerning(new Concerns(living));
    robot.tell(Line.opening(2, RADIO_PROGRAM));
    robot.tell(robot.alive().concerning(new Concerns(dead)).from(2));
    if (restarts) {
      robot.tell(Line.opening(3, CAMERA_PROGRAM));
      robot.tell(greeting.from(3));
      robot.tell(robot.position(0).from(3));
    }
    fly(5);
    robot.tell(HANG_UP.from(2));
    fly(3);
    if (restarts) {
      leave(3);
    }
    robot.tell(Line.opening(4, CAMERA_PROGRAM));
    robot.tell(greeting.from(4));
    fly(15);
    assertThat(doubtsEmission()).isTrue();
    leave(4);
    fly(15);

    assertThat(doubtsEmission()).as("after its end").isTrue();
  }

  private boolean doubtsEmission() {
    return robot.squad.blinds().stream()
        .anyMatch(
            blind -> Concerns.of(blind).emissions() && blind.value() > robot.world.wallMs() - 3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProgramThatExitedAsItConnectedIsInDoubtUntilItStays(boolean hadSpoken) {
    fly(3);
    if (hadSpoken) {
      connect(2, RADIO_PROGRAM, "is named");
      robot.tell(HANG_UP.from(2));
    }
    connect(3, Line.EXITED_PROGRAM, "is quiet");
    robot.tell(HANG_UP.from(3));
    fly(15);
    assertThat(doubtsEmission()).isTrue();
    connect(4, RADIO_PROGRAM, "is named");
    fly(15);

    assertThat(doubtsEmission()).isFalse();
  }

  @Test
  void aProgramThatEndedAndThenExitedAsItConnectedComesBack() {
    fly(3);
    connect(2, RADIO_PROGRAM, "is named");
    robot.tell(emission().from(2));
    fly(3);
    leave(2);
    connect(3, Line.EXITED_PROGRAM, "is quiet");
    robot.tell(HANG_UP.from(3));
    fly(15);
    connect(4, RADIO_PROGRAM, "is named");
    fly(15);

    assertThat(doubtsEmission()).isFalse();
  }

  @Test
  void aProgramThatWasConnectedDoesNotRestartAsOneThatExitedAsItConnected() {
    connect(2, RADIO_PROGRAM, "emits");
    fly(3);
    connect(3, Line.EXITED_PROGRAM, "is quiet");
    robot.tell(HANG_UP.from(3));
    leave(2);
    connect(4, RADIO_PROGRAM, "emits");

    assertThat(isInDoubt()).isTrue();
  }

  @Test
  void aProbeThatExitedAsItConnectedCanBeRetired() {
    fly(3);
    connect(2, Line.EXITED_PROGRAM, "is quiet");
    robot.tell(HANG_UP.from(2));
    assertThat(isInDoubt()).isTrue();
    retire(3, RADIO_PROGRAM, Sources.ACTIONS);

    assertThat(isInDoubt()).isFalse();
  }

  /** The twin is another program that names the same concerns. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "idles",
        "waits for another program",
        "ends first",
        "overlaps itself",
        "ends again at once",
        "outlasts the agent",
        "has the same command line"
      })
  void aCameraThatRestartsIsNotItsDeadTwin(String story) {
    long twin = story.equals("has the same command line") ? CAMERA_PROGRAM : RADIO_PROGRAM;
    connect(2, CAMERA_PROGRAM, "is a camera");
    connect(3, twin, "is a camera");
    fly(15);
    if (story.equals("waits for another program")) {
      robot.tell(robot.picture(0).from(2));
    } else if (story.equals("ends first")) {
      leave(2);
    }
    if (story.equals("outlasts the agent")) {
      robot.restart(1000, false);
      connect(2, CAMERA_PROGRAM, "is a camera");
    } else {
      robot.tell(HANG_UP.from(3));
    }
    fly(12);
    if (story.equals("overlaps itself")) {
      connect(4, CAMERA_PROGRAM, "is a camera");
      assertThat(isInDoubt()).as("while both are connected").isTrue();
    }
    if (!story.equals("ends first")) {
      leave(2);
    }
    if (story.equals("waits for another program")) {
      connect(5, PILOT_PROGRAM, "is named");
    } else if (story.equals("ends again at once")) {
      retire(5, CAMERA_PROGRAM, CAMERA);
    }
    if (!story.equals("overlaps itself")) {
      connect(4, CAMERA_PROGRAM, "is a camera");
    }

    assertThat(isInDoubt()).isTrue();
    connect(6, twin, "is a camera");
    assertThat(isInDoubt()).as("once the twin is back").isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {PILOT_PROGRAM, CAMERA_PROGRAM, RADIO_PROGRAM})
  void eachOfTwoTwinsCanBeRetiredThroughOneCommand(long command) {
    connect(2, CAMERA_PROGRAM, "is a camera");
    connect(3, RADIO_PROGRAM, "is a camera");
    fly(15);
    robot.tell(HANG_UP.from(3));
    assertThat(isInDoubt()).isTrue();
    retire(4, command, CAMERA);
    assertThat(isInDoubt()).isFalse();
    robot.tell(HANG_UP.from(2));
    assertThat(isInDoubt()).isTrue();
    retire(5, command == RADIO_PROGRAM ? PILOT_PROGRAM : command, CAMERA);

    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {CAMERA_PROGRAM, RADIO_PROGRAM})
  void healthyTwinsComeBackInAnyOrder(long twin) {
    long[] programs = {CAMERA_PROGRAM, twin};
    for (int run = 0; run < 6; run++) {
      connect(2, programs[run % 2], "is a camera");
      connect(3, programs[1 - run % 2], "is a camera");
      fly(5);
      assertThat(isInDoubt()).isFalse();
      if (run % 3 == 0) {
        robot.tell(HANG_UP.from(3));
      }
      if (run % 3 < 2) {
        leave(2);
      }
      robot.restart(1000, true);
    }
  }

  @Test
  void aCameraMayConnectWithAnotherCommandLineJustBeforeItsHangUpIsHeard() {
    connect(2, CAMERA_PROGRAM, "is a camera");
    fly(5);
    connect(3, RADIO_PROGRAM, "is a camera");
    robot.tell(HANG_UP.from(2));

    assertThat(isInDoubt()).isFalse();
  }

  @Test
  void eachProgramThatHungUpUnheardMustComeBack() {
    connect(2, CAMERA_PROGRAM, "is quiet");
    connect(3, RADIO_PROGRAM, "is quiet");
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(HANG_UP.from(3));
    connect(4, RADIO_PROGRAM, "idles");

    assertThat(isInDoubt()).isTrue();
    connect(5, CAMERA_PROGRAM, "idles");
    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProgramThatCannotBeSeenComesBackOnlyIfItIsTheOnlyOne(boolean alone) {
    connect(alone ? 3 : 2, Line.UNKNOWN_PROGRAM, "idles");
    robot.work(5, line -> line.from(3));
    robot.tell(HANG_UP.from(alone ? 3 : 2));
    connect(1, Line.UNKNOWN_PROGRAM, "idles");

    assertThat(isInDoubt()).isEqualTo(!alone);
  }

  @ParameterizedTest
  @ValueSource(strings = {"is quiet", "idles", "emits"})
  void theAgentSaysHowToRetireADeadClientAndThatEndsItsDoubt(String camera) {
    connect(2, CAMERA_PROGRAM, camera);
    fly(5);
    robot.tell(HANG_UP.from(2));
    connect(3, RADIO_PROGRAM, "idles");
    leave(3);
    fly(30);
    assertThat(isInDoubt()).isTrue();
    assertThat(robot.rig.troubles)
        .singleElement()
        .matches(advice -> advice.message().contains("\"concerns\":[\"collect\",\"emit\"]"));

    robot.tell(Line.opening(4, RADIO_PROGRAM));
    robot.tell(robot.alive().concerning(Concerns.COLLECT.and(Concerns.EMIT)).from(4));
    leave(4);

    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKillJustAfterAClientConnectsLeavesLastingDoubtOnlyOfAnotherProgram(boolean another) {
    robot.tell(Line.opening(2, CAMERA_PROGRAM));
    robot.tell(camera(true).from(2));
    fly(5);
    robot.tell(HANG_UP.from(2));
    robot.tell(Line.opening(3, another ? RADIO_PROGRAM : CAMERA_PROGRAM));
    fly(2);
    robot.restart(1000, false);
    robot.tell(Line.opening(2, CAMERA_PROGRAM));
    robot.tell(camera(true).from(2));

    assertThat(isInDoubt()).isEqualTo(another);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOnlyProgramMayConnectAgainAndAgain(boolean restarts) {
    connect(2, PILOT_PROGRAM, "emits");
    robot.work(3, line -> line.from(2));
    robot.tell(HANG_UP.from(2));
    for (int client = 3; client < 6; client++) {
      connect(client, PILOT_PROGRAM, "idles");
      robot.world.runFor(1000);
      if (restarts) {
        robot.restart(1000, false);
      } else {
        robot.tell(HANG_UP.from(client));
      }
    }
    connect(1, PILOT_PROGRAM, "idles");

    assertThat(isInDoubt()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLineThatWaitsThroughARestartIsNoSecondProgram(boolean hangsUp) {
    connect(2, PILOT_PROGRAM, "emits");
    robot.work(3, line -> line.from(2));
    robot.squad.refusing.addAll(List.of(0, 1, 2));
    robot.rig.robot.radio().reset();
    robot.rig.robot.stepClock(20_000);
    robot.tell((hangsUp ? HANG_UP : robot.picture(0)).from(2));
    robot.world.runFor(1000);
    robot.restart(1000, false);
    robot.squad.refusing.clear();
    connect(1, PILOT_PROGRAM, "idles");
    fly(20);

    assertThat(isInDoubt()).isFalse();
  }

  private void connect(int client, long program, String deed) {
    robot.tell(Line.opening(client, program));
    if (!deed.equals("is quiet")) {
      Line first =
          switch (deed) {
            case "idles" -> robot.alive();
            case "emits" -> emission();
            case "is named" -> robot.alive().concerning(Concerns.EMIT);
            case "is a camera" -> camera(true);
            case "names both" -> robot.alive().concerning(CAMERA.and(Concerns.EMIT));
            case "numbers" -> robot.alive().numbered("radio", 0);
            default -> throw new IllegalArgumentException(deed);
          };
      robot.tell(first.from(client));
    }
  }

  private void retire(int client, long program, Concerns concerns) {
    robot.tell(Line.opening(client, program));
    robot.tell(robot.alive().concerning(concerns).from(client));
    leave(client);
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
