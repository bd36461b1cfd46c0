package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time in which a program was dead is in doubt, but for what it can vouch for afterwards. */
class CrashedSourceTest {
  private final LineRig robot = new LineRig();

  @Test
  void theDoubtRunsUntilTheAgentHearsOfItHoweverOldTheFirstLineIs() {
    robot.work(10, robot::numbered);
    long crashedMs = robot.world.wallMs();
    robot.restart(50_000, false);
    robot.number++;
    robot.tell(robot.numbered(Line.of(Line.Kind.VOUCH, crashedMs + 2000)).afterClockSet(0));
    robot.tell(robot.numbered(robot.picture(48_000)).afterClockSet(0));
    robot.work(15, robot::numbered);

    assertThat(robot.doubtsPictureAt(crashedMs + 43_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "20000,true", "-3000,true", "0,false", "20000,false", "-3000,false"})
  void itsOwnLogIsBelievedOnlyIfItsClockIsAsItWas(long stepMs, boolean numbered) {
    UnaryOperator<Line> feed = numbered ? robot::numbered : UnaryOperator.identity();
    robot.reboot(0, -20_000);
    robot.work(40, feed);
    long takenMs = robot.world.wallMs();
    long crashedAfterMs = robot.rig.systemMs() - 2000;
    Line noted = robot.picture(0);
    robot.reboot(10_000, stepMs);
    robot.number++;
    robot.tell(feed.apply(Line.of(Line.Kind.VOUCH, robot.rig.systemMs())).afterClockSet(0));
    robot.tell(feed.apply(noted));
    robot.number++;
    robot.tell(feed.apply(Line.recovered(crashedAfterMs, robot.rig.systemMs(), Concerns.ALL)));
    robot.work(15, feed);

    List<Event> log = robot.squad.events.values().stream().map(LateRecord::unwrapped).toList();
    assertThat(log)
        .filteredOn(event -> event.type() == EventType.COLLECT)
        .hasSize(stepMs == 0 ? 1 : 0)
        .allMatch(picture -> Math.abs(picture.timeMs() - takenMs) < 250);
    assertThat(log.stream().anyMatch(event -> event.label().equals(RecoveredSpan.TYPE)))
        .isEqualTo(stepMs == 0);
    assertThat(robot.doubtsPictureAt(takenMs)).isTrue();
  }
}
