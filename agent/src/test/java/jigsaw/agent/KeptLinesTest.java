package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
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
