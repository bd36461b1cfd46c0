package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventType;
import jigsaw.net.Authority;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java library's act, on a simulated robot whose program and agent are one process. */
class TimedActionsTest {
  private final LineRig robot = new LineRig();
  private final SteadyClock clock = SteadyClock.following(robot.rig::steadyMs);
  private TimedActions actions = new TimedActions(clock, this::store);
  private long syncMs = 20;
  private boolean dead;

  @BeforeEach
  void start() {
    actions.promiseToRecordFirst();
    idle(10);
  }

  @Test
  void anActionInTimeIsNoDoubtThoughItThrowsAndAKillFollows() {
    assertThatThrownBy(() -> act(() -> Integer.parseInt("no number")))
        .isInstanceOf(NumberFormatException.class);
    robot.restart(5000, false);
    idle(15);

    assertThat(robot.stored(EventType.COLLECT)).hasSize(1);
    assertNoActionIsInDoubt();
  }

  @Test
  void norIsOneThatIsNotRunBecauseItsSyncWasSlow() {
    syncMs = 1000;
    assertThat(act(() -> {})).isFalse();
    idle(15);

    assertNoActionIsInDoubt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverrunIsDoubtAndNoMarkerPassesItFirst(boolean anotherThreadSpeaks) {
    long beganMs = robot.world.wallMs();
    act(
        () -> {
          if (anotherThreadSpeaks) {
            idle(16);
            assertThat(robot.doubtsPictureAt(beganMs + 8000)).isTrue();
          } else {
            robot.world.runFor(16_000);
            assertThat(robot.mission.endOf(robot.squad.markers.lastKey()))
                .isLessThanOrEqualTo(beganMs);
          }
        });
    idle(15);

    assertThat(robot.doubtsPictureAt(beganMs + 300)).isTrue();
    assertThat(robot.doubtsPictureAt(beganMs + 15_900)).isTrue();
    assertThat(robot.doubtsPictureAt(beganMs + 19_000)).isFalse();
  }

  @Test
  void anActionWithinAnotherEndsOnlyItself() {
    long beganMs = robot.world.wallMs();
    act(
        () -> {
          act(() -> {});
          robot.world.runFor(5000);
        });
    idle(15);

    assertThat(robot.doubtsPictureAt(beganMs + 4900)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseOrAKillWithinItIsDoubtUntilTheNextRunWhateverTheClockThenShows(boolean cleanly) {
    long beganMs = robot.world.wallMs();
    act(
        () -> {
          robot.restart(10_000, cleanly);
          robot.reboot(0, 3_600_000);
          dead = true;
        });
    dead = false;
    actions = new TimedActions(clock, this::store);
    start();
    idle(15);

    assertThat(robot.doubtsPictureAt(beganMs - 1500)).isFalse();
    assertThat(robot.doubtsPictureAt(beganMs + 300)).isTrue();
    assertThat(robot.doubtsPictureAt(beganMs + 9900)).isTrue();
    assertThat(robot.doubtsPictureAt(beganMs + 12_000)).isFalse();
  }

  @Test
  void aNoteOfTheLastReleaseBecomesABlind(@TempDir Path noted, @TempDir Path plain)
      throws IOException {
    Path note = Files.createFile(noted.resolve("overrun-" + System.currentTimeMillis() + "-a"));

    assertThat(firstNumberIn(noted)).isEqualTo(firstNumberIn(plain) + 1);
    assertThat(note).doesNotExist();
  }

  private long firstNumberIn(Path folder) throws IOException {
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(
            robot.mission, Rig.PLACEMENT, Authority.create().trust(), "robot", Rig.KEY);
    try (RobotAgent agent = new RobotAgent(enrolment, folder, AgentSettings.DEFAULT, _ -> {})) {
      agent.recordFirst();
      return agent.position(1, 1);
    }
  }

  private boolean act(Runnable deed) {
    return actions.run(robot.picture(0).onArrival().onSteadyClock(clock), 250, deed);
  }

  private void idle(int seconds) {
    robot.work(seconds, _ -> actions.stamp(actions.promising(fix())));
  }

  private Line fix() {
    return robot.position(0).as(Line.Kind.FIX);
  }

  private void store(Supplier<List<Line>> making) {
    if (dead) {
      throw new NotRecordedException("it is closed");
    }
    robot.rig.onLoop(
        () -> making.get().forEach(line -> robot.rig.agent().takeDurably(line, _ -> {})));
    robot.world.runFor(syncMs);
  }

  private void assertNoActionIsInDoubt() {
    assertThat(robot.squad.blinds()).allMatch(one -> Concerns.of(one).equals(Concerns.POSITION));
    robot.assertAllClear();
  }
}
