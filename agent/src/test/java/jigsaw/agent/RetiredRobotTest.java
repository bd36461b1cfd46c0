package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.check.Checker;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

/** What an agent writes by itself never convicts its robot. */
class RetiredRobotTest {
  private static final long LEAVES_MS = World.START_MS + 20_000;

  private final LineRig robot = new LineRig();
  private final Mission retired = Amendment.end(robot.mission, "robot", LEAVES_MS, false).mission();

  @Test
  void anAgentThatHasHeardSealsThroughTheEndAndThenWritesNothing() {
    robot.work(5);
    robot.squad.follow(retired);
    idle(25);
    robot.world.runFor(10_000);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival());
    idle(10);

    assertThat(robot.squad.events.lastEntry().getValue().timeMs()).isLessThan(LEAVES_MS);
    assertThat(retired.endOf(robot.squad.markers.lastKey())).isEqualTo(LEAVES_MS);
    robot.squad.assertSealed();
  }

  @Test
  void theRepeatedFixesAndBlindsOfOneThatHasNotHeardBreakNoLimit() {
    robot.work(5);
    idle(25);
    robot.restart(5000, false);
    idle(15);

    assertThat(robot.stored(EventType.POSITION).getLast().timeMs()).isGreaterThan(LEAVES_MS);
    assertThat(robot.squad.blinds().getLast().timeMs()).isGreaterThan(LEAVES_MS);
    assertThat(limitsBroken()).isEmpty();
  }

  @Test
  void whatTheRobotItselfReportsStillDoesWithTheDoubtBeforeIt() {
    robot.work(5);
    robot.squad.follow(retired);
    idle(25);
    robot.tell(Line.of(Line.Kind.END, 0).onArrival());
    long goneMs = robot.world.wallMs();
    robot.world.runFor(5000);
    robot.work(5);

    assertThat(limitsBroken()).containsOnly(Limit.RETIRED);
    assertThat(robot.doubtsPictureAt(goneMs + 2000)).isTrue();
  }

  @Test
  void anEndOfTheMissionThatIsPutOffInAJamCostsNoFix() {
    robot.work(3);
    Mission ending =
        Amendment.apply(robot.mission, robot.mission.endingAt(LEAVES_MS), LEAVES_MS - 10_000)
            .mission();
    robot.squad.follow(ending);
    idle(6);
    assertThat(robot.rig.agent().mission().endsMs()).isEqualTo(LEAVES_MS);
    robot.rig.robot.radio().jam();
    robot.squad.follow(Amendment.apply(ending, robot.mission, LEAVES_MS - 10_000).mission());
    idle(40);
    robot.rig.robot.radio().up();
    idle(30);

    assertThat(robot.squad.blinds()).isEmpty();
    assertThat(robot.stored(EventType.POSITION)).hasSizeGreaterThan(75);
  }

  private void idle(int seconds) {
    for (int i = 0; i < seconds; i++) {
      robot.tell(robot.alive());
      robot.world.runFor(999);
    }
  }

  private List<Limit> limitsBroken() {
    List<Verdict> records = new ArrayList<>();
    Checker checker = new Checker(retired, records::add);
    robot.squad.events.values().forEach(event -> checker.accept(0, event));
    checker.finish();
    return records.stream().filter(record -> record.broke() != null).map(Verdict::broke).toList();
  }
}
