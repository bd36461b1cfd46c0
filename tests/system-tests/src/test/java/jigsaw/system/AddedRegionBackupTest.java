package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.local.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old nodes are lost as soon as {@code cluster add-region} has returned. */
@Tag("slow")
class AddedRegionBackupTest {
  @TempDir Path scratch;

  @AfterEach
  void stop() {
    if (ClusterFolder.exists(folder())) {
      LocalCluster.open(folder()).down();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyComeBackFromItsBackupOrTheirMirror(boolean takenOver) throws Exception {
    BorderlandCommands operator = new BorderlandCommands(folder());
    Jigsaw.succeed(
        "cluster",
        "up",
        folder(),
        "--mission",
        operator.writeMission(),
        "--base-port",
        Ports.next());
    operator.give("cluster add-region east=127.0.0.1,127.0.0.1,127.0.0.1");
    new LocalCluster(ClusterFolder.open(folder()).region("west")).down();

    if (takenOver) {
      operator.give("cluster take-over west");
    } else {
      restoreOldNodes();
    }
    operator.give("cluster resume");

    assertThat(operator.give("retention 30d")).contains("west: ", "east: ");
  }

  private void restoreOldNodes() throws IOException, InterruptedException {
    Path backup;
    try (Stream<Path> all = Files.list(folder().resolve("backups"))) {
      backup = all.findFirst().orElseThrow();
    }
    assertThat(backup.toFile().list())
        .containsExactlyInAnyOrder("n1", "n2", "n3", "n4", "n5", "n6");
    for (String name : List.of("n1", "n2", "n3")) {
      Path node = folder().resolve("nodes").resolve(name);
      Files.move(node.resolve("data"), scratch.resolve("lost-" + name));
      Jigsaw.succeed("cluster", "restore", backup.resolve(name), node);
    }
    Jigsaw.succeed("cluster", "up", folder());
  }

  private Path folder() {
    return scratch.resolve("c");
  }
}
