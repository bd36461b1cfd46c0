package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.host.Disk;
import jigsaw.host.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spools that 0.5.0 wrote in a {@link LineRig}. Each robot took six pictures in range, restarted
 * its agent, and took six more that still wait for the cluster's time.
 */
class ReleasedSpoolTest {
  private static final long LAST_PICTURE_MS = World.START_MS + 11_327;
  private static final long STOPPED_MS = World.START_MS + 13_100;

  private final LineRig robot = new LineRig();

  @ParameterizedTest
  @ValueSource(strings = {"numbered-stopped", "numbered-killed"})
  void numberedSourcesGoOnWithNoDoubt(String spool) throws IOException {
    upgrade(spool);
    Event last = Event.collect(LAST_PICTURE_MS, LineRig.LAT, LineRig.LON, "imagery", "");
    assertThat(robot.tell(Line.of(last).numbered("camera", 12)).repeat()).isTrue();
    robot.number = 12;
    for (int second = 0; second < 15; second++) {
      robot.tell(robot.alive().numbered("camera", 12));
      robot.work(1, robot::numbered);
    }

    assertThat(picturesSince(World.START_MS + 6100)).hasSize(6);
    assertThat(robot.doubtsPictureAt(STOPPED_MS)).isFalse();
    assertThat(robot.doubtsPictureAt(STOPPED_MS - 3000)).isFalse();
    assertThat(robot.squad.markers).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unnamed-stopped", "unnamed-killed", "input-stopped", "input-killed"})
  void linesWithNoNumbersAreDeliveredAndTheGapIsDoubt(String spool) throws IOException {
    upgrade(spool);
    robot.number = 12;
    robot.work(15, line -> spool.startsWith("input") ? line : robot.numbered(line));

    assertThat(picturesSince(World.START_MS + 6100)).hasSize(6);
    assertThat(robot.doubtsPictureAt(STOPPED_MS + 1000)).isTrue();
    assertThat(robot.doubtsPictureAt(STOPPED_MS - 3000)).isEqualTo(spool.startsWith("unnamed"));
    assertThat(robot.doubtsPictureAt(robot.world.wallMs() - 5000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourcesFirstIdGoesOnWithItsNumbersIfItIsOlderThanItsLastWord(boolean older)
      throws IOException {
    upgrade("numbered-stopped");
    NumbersId id = NumbersId.parse((older ? 0 : STOPPED_MS + 1000) + "-a");
    robot.number = 12;
    for (int second = 0; second < 15; second++) {
      robot.tell(robot.alive().numbered("camera", 12).countedBy(id));
      robot.work(1, robot::numbered);
    }

    assertThat(robot.doubtsPictureAt(STOPPED_MS)).isEqualTo(!older);
  }

  private void upgrade(String spool) throws IOException {
    Disk disk = robot.rig.robot.host().disk("spool");
    disk.list().forEach(disk::delete);
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/releases/0.5.0-spools.zip"));
        Stream<Path> files = Files.list(zip.getPath(spool))) {
      for (Path file : files.toList()) {
        disk.replace(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
    robot.rig.robot.kill();
    robot.world.runFor(STOPPED_MS + 2000 - robot.world.wallMs());
    robot.rig.robot.restart();
  }

  private List<Event> picturesSince(long timeMs) {
    return robot.squad.events.values().stream()
        .map(LateRecord::unwrapped)
        .filter(event -> event.type() == EventType.COLLECT && event.timeMs() > timeMs)
        .toList();
  }
}
