package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Tolerance;
import org.junit.jupiter.api.Test;

/**
 * Through any mix of a robot's faults, each picture is logged at its true time, or is in doubt
 * then, or was refused. {@code -Dseeds=N} runs more seeds.
 */
class RobotFaultsPropertyTest {
  private static final long CLOCK_MS = Tolerance.DEFAULT.clockMs();
  private static final long[] SEEDS_THAT_FOUND_BUGS = {44, 974};
  private static final long[] STEPS_MS = {-86_400_000, -20_000, -1500, 1500, 20_000, 3_600_000};

  @Test
  void noPictureIsLostOrMovedInSilence() {
    long first = Long.getLong("firstSeed", 0);
    LongStream seeds = LongStream.range(first, first + Long.getLong("seeds", 30));
    for (long seed : LongStream.concat(LongStream.of(SEEDS_THAT_FOUND_BUGS), seeds).toArray()) {
      Story story = new Story(seed);
      story.play();
      story.robot.verdicts();
      assertThat(story.picturesMs)
          .as("seed %d: %s", seed, story.robot.squad.blinds())
          .allMatch(story::accountsFor);
    }
  }

  /** The camera shares an unnumbered feed, shares a numbered one, or has its own. */
  private static final class Story {
    final LineRig robot;
    final List<Long> picturesMs = new ArrayList<>();
    private final RandomGenerator random;
    private final long feeds;
    private long cameraNumber;

    Story(long seed) {
      robot = new LineRig(seed, 5000, 0);
      random = robot.world.random();
      feeds = seed % 3;
    }

    void play() {
      work(3);
      for (int step = 0; step < 40; step++) {
        switch (random.nextInt(10)) {
          case 0 -> robot.rig.robot.radio().jam();
          case 1 -> robot.rig.robot.radio().up();
          case 2 -> robot.rig.robot.stepClock(STEPS_MS[random.nextInt(STEPS_MS.length)]);
          case 3 -> reboot();
          case 4 -> robot.world.runFor(random.nextLong(40_000));
          case 5, 6 -> work(random.nextInt(1, 8));
          case 7 -> robot.work(random.nextInt(1, 40), this::fromPilot);
          default -> picture();
        }
      }
      robot.rig.robot.radio().up();
      work(40);
    }

    boolean accountsFor(long timeMs) {
      return robot.squad.events.values().stream().anyMatch(event -> tellsOf(event, timeMs));
    }

    private static boolean tellsOf(Event event, long timeMs) {
      long lastMs = event.type() == EventType.BLIND ? event.value() : event.timeMs();
      return Concerns.of(event).collectionOf("imagery")
          && event.timeMs() - CLOCK_MS <= timeMs
          && timeMs <= lastMs + CLOCK_MS;
    }

    private void picture() {
      long takenMs = robot.world.wallMs();
      Line line = fromCamera(robot.picture(0));
      robot.world.runFor(random.nextInt(3) == 0 ? random.nextLong(8000) : 1);
      if (robot.tell(line).refusal() == null) {
        picturesMs.add(takenMs);
      }
    }

    /** The robot goes on taking pictures while its agent is down. */
    private void reboot() {
      robot.rig.robot.crash();
      robot.world.runFor(random.nextLong(10_000));
      if (random.nextBoolean()) {
        picturesMs.add(robot.world.wallMs());
        fromCamera(robot.picture(0));
      }
      robot.reboot(
          random.nextLong(10_000),
          random.nextBoolean() ? 0 : STEPS_MS[random.nextInt(STEPS_MS.length)]);
    }

    private void work(int seconds) {
      for (int i = 0; i < seconds; i++) {
        robot.tell(fromCamera(robot.alive()));
        robot.work(1, this::fromPilot);
      }
    }

    private Line fromPilot(Line line) {
      return feeds == 0 ? line : robot.numbered(line);
    }

    private Line fromCamera(Line line) {
      cameraNumber += line.kind() == Line.Kind.EVENT ? 1 : 0;
      return feeds < 2
          ? fromPilot(line)
          : line.numbered("camera", cameraNumber).concerning(Concerns.COLLECT);
    }
  }
}
