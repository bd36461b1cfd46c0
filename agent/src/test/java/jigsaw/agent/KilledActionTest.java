package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import jigsaw.net.Authority;
import jigsaw.net.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the Java library leaves for its next run while an action overruns. */
@Timeout(120)
class KilledActionTest {
  private static final Event EMISSION = Event.emit(0, 1, 1, 5);

  @TempDir private Path running;
  @TempDir private Path killed;
  @TempDir private Path unharmed;

  @Test
  void theNextRunDoubtsAnOverrunThatAKillCutShort() throws IOException {
    List<String> left = new ArrayList<>();
    try (RobotAgent agent = open(running, 250)) {
      Runnable stall =
          () -> {
            while (notesIn(running).isEmpty()) {
              LockSupport.parkNanos(1_000_000);
            }
            left.addAll(notesIn(running));
          };
      while (left.isEmpty()) {
        agent.act(EMISSION, stall);
      }
      assertThat(notesIn(running)).as("once it has returned").isEmpty();
    }
    Files.createFile(killed.resolve(left.getFirst()));

    assertThat(firstNumberIn(killed)).isGreaterThan(firstNumberIn(unharmed));
    assertThat(notesIn(killed)).isEmpty();
  }

  @Test
  void aKillWithinTheToleranceLeavesNothing() throws IOException {
    try (RobotAgent agent = open(running, 60_000)) {
      assertThat(agent.act(EMISSION, () -> assertThat(notesIn(running)).isEmpty())).isTrue();
    }
  }

  private static long firstNumberIn(Path folder) throws IOException {
    try (RobotAgent agent = open(folder, 250)) {
      return agent.position(1, 1);
    }
  }

  private static RobotAgent open(Path folder, int clockMs) throws IOException {
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(
            new LineRig().mission.withTolerance(new Tolerance(clockMs, 5, 3000)),
            Rig.PLACEMENT,
            Authority.create().trust(),
            "robot",
            Rig.KEY);
    RobotAgent agent = new RobotAgent(enrolment, folder, AgentSettings.DEFAULT, _ -> {});
    agent.recordFirst();
    return agent;
  }

  private static List<String> notesIn(Path folder) {
    return new FileDisk(folder).list().stream().filter(name -> name.startsWith("overrun")).toList();
  }
}
