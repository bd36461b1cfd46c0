package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that gives no {@code clock_set} sends a line whose clock has been set since. */
class KeptLinesTest {
  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(longs = {-20_000, 20_000})
  void ofASourceThatWasNeverHeard(long stepMs) {
    robot.world.runFor(40_000);
    long actedMs = robot.world.wallMs();
    Line kept = robot.numbered(robot.picture(0));
    robot.rig.robot.stepClock(stepMs);
    robot.world.runFor(25_000);

    assertOnlyDoubt(actedMs, kept);
  }

  @Test
  void theClockWasSetAndSetBack() {
    robot.work(40, robot::numbered);
    robot.rig.robot.kill();
    robot.rig.robot.stepClock(20_000);
    long actedMs = robot.world.wallMs();
    Line kept = robot.numbered(robot.picture(0));
    robot.rig.robot.stepClock(-20_000);
    robot.restart(25_000, false);

    assertOnlyDoubt(actedMs, kept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLineLooksNew(boolean greets) {
    robot.work(40, robot::numbered);
    robot.rig.robot.kill();
    robot.rig.robot.stepClock(3_600_000);
    long actedMs = robot.world.wallMs();
    Line greeting = robot.numbered(Line.of(Line.Kind.VOUCH, robot.rig.systemMs()));
    Line kept = robot.numbered(robot.picture(0));
    robot.rig.robot.stepClock(-25_000);
    robot.restart(25_000, false);
    if (greets) {
      robot.tell(greeting);
    }

    assertOnlyDoubt(actedMs, kept);
  }

  @Test
  void onlyItsClientCanTellOfASettingBeforeTheAgentEverRan() {
    long actedMs = keepALineAcrossASettingBeforeTheFirstRun(true);

    assertThat(robot.doubtsPictureAt(actedMs)).isFalse();
    assertThat(pictures()).hasSize(1);
    assertThat(pictures().getFirst().timeMs()).isBetween(actedMs - 250, actedMs + 250);
  }

  @Test
  void ifItDoesNotTheLineIsOnlyDoubt() {
    assertThat(robot.doubtsPictureAt(keepALineAcrossASettingBeforeTheFirstRun(false))).isTrue();
    assertThat(pictures()).isEmpty();
  }

  /** Returns the line's true time. */
  private long keepALineAcrossASettingBeforeTheFirstRun(boolean saysSo) {
    robot.rig.robot.kill();
    robot.rig.robot.disk().wipe();
    robot.world.runFor(40_000);
    long actedMs = robot.world.wallMs();
    Line kept = robot.numbered(robot.picture(0));
    robot.rig.robot.stepClock(20_000);
    robot.restart(5000, false);
    robot.tell(saysSo ? kept.afterClockSet(20_000) : kept);
    robot.work(20, robot::numbered);
    return actedMs;
  }

  @Test
  void linesThatWerePipedWhileTheAgentFirstStartedAreKeptIfTheClockWasNotSet() {
    List<Line> lines = writeBeforeTheFirstRun(-10_000, Line::onStandardInput);

    assertThat(lines.stream().map(robot::tell)).allMatch(receipt -> receipt.refusal() == null);
    robot.work(20, robot::numbered);
    assertThat(robot.squad.events.values())
        .extracting(Event::type, Event::timeMs)
        .containsSubsequence(
            lines.stream()
                .map(line -> tuple(line.event().type(), line.timeMs()))
                .toArray(Tuple[]::new));
    assertThat(robot.doubtsPictureAt(lines.get(1).timeMs())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"was set before the start", "is set after the start", "is a client's"})
  void otherwiseNoneOfThemIsCalledRecorded(String clock) {
    List<Line> lines =
        writeBeforeTheFirstRun(
            clock.equals("was set before the start") ? 1000 : -10_000,
            clock.equals("is a client's") ? UnaryOperator.identity() : Line::onStandardInput);
    if (clock.equals("is set after the start")) {
      robot.rig.robot.stepClock(2000);
    }

    assertThat(lines.stream().map(robot::tell)).allMatch(receipt -> receipt.refusal() != null);
    robot.work(20, robot::numbered);
    assertThat(pictures()).isEmpty();
    assertThat(robot.doubtsPictureAt(lines.get(1).timeMs())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipedLineOfAnEarlierBootIsNotDatedByAClockThatHasComeUpSlow(boolean timeIsKnown) {
    robot.rig.robot.kill();
    robot.rig.robot.disk().wipe();
    robot.world.runFor(40_000);
    long actedMs = robot.world.wallMs();
    Line kept = robot.numbered(robot.picture(0)).onStandardInput();
    // With no battery, the clock begins the next boot at the time that was last saved.
    robot.rig.robot.stepClock(-30_000);
    robot.rig.unsetSinceMs = robot.rig.systemMs() + 20_000;
    robot.restart(40_000, false);
    robot.world.runFor(timeIsKnown ? 2000 : 0);

    assertOnlyDoubt(actedMs, kept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongClockKeepsTheFirstPipedLinesOnlyIfTheySayThatItWasNotSet(boolean saySo) {
    robot.rig.robot.stepClock(-30_000);
    writeBeforeTheFirstRun(
            -10_000, line -> (saySo ? line.afterClockSet(0) : line).onStandardInput())
        .forEach(robot::tell);
    robot.work(20, robot::numbered);

    assertThat(pictures()).hasSize(saySo ? 1 : 0);
  }

  /** The kernel shows that the clock has not been set since so long after the lines. */
  private List<Line> writeBeforeTheFirstRun(long unsetAfterMs, UnaryOperator<Line> way) {
    robot.rig.robot.kill();
    robot.rig.robot.disk().wipe();
    robot.world.runFor(10_000);
    List<Line> lines =
        Stream.of(robot.position(200), robot.picture(100), robot.position(0))
            .map(robot::numbered)
            .map(way)
            .toList();
    robot.rig.unsetSinceMs = robot.rig.systemMs() + unsetAfterMs;
    robot.restart(3000, false);
    return lines;
  }

  @Test
  void aRestartAloneCostsNothing() {
    robot.work(40, robot::numbered);
    Line kept = robot.numbered(robot.picture(0));
    robot.restart(25_000, false);
    robot.tell(kept);
    robot.work(20, robot::numbered);

    assertThat(pictures()).hasSize(1);
    robot.assertAllClear();
  }

  private void assertOnlyDoubt(long actedMs, Line kept) {
    robot.tell(kept);
    robot.work(20, robot::numbered);

    assertThat(robot.doubtsPictureAt(actedMs)).isTrue();
    assertThat(pictures()).isEmpty();
  }

  private List<Event> pictures() {
    return robot.squad.events.values().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.COLLECT)
        .toList();
  }
}
