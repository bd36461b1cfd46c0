package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RecoveredSpan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap between the times of unnumbered lines may be lost lines, and so hides actions too. */
class PausesTest {
  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseIsDoubtAboutActionsAlsoIfItsLinesWaitForTheClustersTime(boolean waits) {
    if (waits) {
      robot.rig.robot.radio().jam();
      robot.reboot(0, 0);
    }
    long pausedMs = pauseAmong(UnaryOperator.identity(), 8000);
    robot.rig.robot.radio().up();
    robot.work(15);

    assertThat(robot.doubtsPictureAt(pausedMs - 2000)).isFalse();
    assertThat(robot.doubtsPictureAt(pausedMs - 900)).isTrue();
    assertThat(robot.doubtsPictureAt(pausedMs + 7900)).isTrue();
    assertThat(robot.doubtsPictureAt(pausedMs + 8500)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"is brief", "has numbers", "records first", "shows its losses"})
  void aPauseThatCanHideNoActionLeavesTheSiteClear(String source) {
    if (source.equals("records first")) {
      robot.tell(robot.alive().recordingFirst());
    }
    UnaryOperator<Line> feed =
        switch (source) {
          case "has numbers" -> robot::numbered;
          case "shows its losses" -> Line::showingLosses;
          default -> UnaryOperator.identity();
        };
    pauseAmong(feed, source.equals("is brief") ? 1900 : 8000);

    assertThat(robot.squad.blinds())
        .allMatch(blind -> Concerns.of(blind).equals(Concerns.POSITION));
    robot.assertAllClear();
  }

  @Test
  void linesThatAreOnlyHeldUpHaveNoPause() {
    robot.work(5);
    List<Line> held = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      held.add(robot.position(0));
      robot.world.runFor(1000);
    }
    held.forEach(robot::tell);
    robot.work(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  @Test
  void linesWithNoTimesThatWaitedTogetherMayHaveAPauseAmongThem() {
    robot.work(5);
    long fromMs = robot.rig.steadyMs();
    robot.world.runFor(10_000);
    for (int line = 0; line < 10; line++) {
      robot.tell(robot.position(0).writtenBetween(fromMs, fromMs + 10_000));
    }
    robot.work(15);

    assertThat(robot.doubtsPictureAt(fromMs + 5000)).isTrue();
  }

  @Test
  void anOffCoversThePauseAfterItAndNotTheOneBefore() {
    robot.work(5);
    long pausedMs = robot.world.wallMs();
    robot.world.runFor(8000);
    robot.tell(robot.off(Event.NO_UNTIL));
    robot.world.runFor(20_000);
    robot.work(15);

    assertThat(robot.doubtsPictureAt(pausedMs + 4000)).isTrue();
    assertThat(robot.doubtsPictureAt(pausedMs + 9000)).isFalse();
    assertThat(robot.doubtsPictureAt(pausedMs + 27_000)).isFalse();
  }

  @Test
  void aPauseBeforeTheMissionCostsNothing() {
    LineRig early = new LineRig(1, 10_000, 20_000);
    early.work(3);
    early.world.runFor(10_000);
    early.work(30);

    early.assertAllClear();
  }

  @Test
  void itsSourceCanRecoverIt() {
    long pausedMs = pauseAmong(UnaryOperator.identity(), 8000);
    robot.tell(Line.recovered(pausedMs - 2000, pausedMs + 9000, Concerns.ALL));
    robot.work(15);

    assertThat(robot.stored(EventType.OTHER).stream().map(RecoveredSpan::of))
        .anyMatch(span -> span.fromMs() <= pausedMs - 900 && span.untilMs() >= pausedMs + 7900);
  }

  @Test
  void aNumberedSourceNeitherVouchesForThePauseNorWaitsForItsEnd() {
    workBesideNumbers(9);
    long pausedMs = robot.world.wallMs();
    robot.work(20, robot::numbered);

    assertThat(robot.stored(EventType.OTHER)).as("late records").isEmpty();
    for (long ms = pausedMs - 900; ms < pausedMs + 17_000; ms += 500) {
      assertThat(robot.doubtsPictureAt(ms)).as("%d ms into it", ms - pausedMs).isTrue();
    }
    assertThat(robot.stored(EventType.POSITION).getLast().timeMs())
        .isGreaterThan(robot.world.wallMs() - 3000);
  }

  @Test
  void theAgentSaysHowToEndTheDoubtThatOneStrayUnnumberedLineBegins() {
    workBesideNumbers(1);
    robot.work(40, robot::numbered);
    assertThat(robot.rig.troubles)
        .singleElement()
        .satisfies(trouble -> assertThat(trouble.message()).contains("{\"type\":\"end\"}"));

    robot.tell(Line.of(Line.Kind.END, robot.rig.systemMs()));
    long endedMs = robot.world.wallMs();
    robot.work(40, robot::numbered);

    assertThat(robot.doubtsPictureAt(endedMs - 1000)).isTrue();
    assertThat(robot.squad.blinds()).allMatch(blind -> blind.value() < endedMs + 10_000);
  }

  @Test
  void besideANumberedSourceItsOffCoversThePause() {
    workBesideNumbers(9);
    robot.tell(robot.numbered(robot.off(Event.NO_UNTIL)));
    robot.world.runFor(20_000);
    assertThat(robot.stored(EventType.OFF)).hasSize(1);
    workBesideNumbers(15);

    assertThat(robot.squad.blinds()).isEmpty();
    robot.assertAllClear();
  }

  private void workBesideNumbers(int seconds) {
    for (int second = 0; second < seconds; second++) {
      robot.tell(robot.numbered(robot.position(0)));
      robot.work(1, _ -> robot.alive());
    }
  }

  /** Returns when the pause began, which is a second after the last line before it. */
  private long pauseAmong(UnaryOperator<Line> feed, long forMs) {
    robot.work(10, feed);
    long pausedMs = robot.world.wallMs();
    robot.world.runFor(forMs);
    robot.work(15, feed);
    return pausedMs;
  }
}
