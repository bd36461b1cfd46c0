package jigsaw.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import jigsaw.client.ClusterFolder;
import jigsaw.local.LocalCluster;

/** Three node processes, started and stopped by the real commands. */
final class RunningCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Path dir;
  private final Path mission;

  /** Starts nothing yet, so that a failed start is still cleaned up. */
  RunningCluster(Path dir, Path mission) {
    this.dir = dir;
    this.mission = mission;
  }

  Path dir() {
    return dir;
  }

  Path node(String name) {
    return dir.resolve("nodes").resolve(name);
  }

  void up() throws IOException, InterruptedException {
    if (ClusterFolder.exists(dir)) {
      Jigsaw.succeed("cluster", "up", dir, "--mission", mission);
    } else {
      Jigsaw.succeed("cluster", "up", dir, "--mission", mission, "--base-port", Ports.next());
    }
  }

  long pid(String name) throws IOException {
    return Long.parseLong(Files.readString(node(name).resolve("pid")).strip());
  }

  /** Kills by the pid file, as an operator would, and does not wait. */
  void kill(String name) throws IOException {
    ProcessHandle.of(pid(name)).orElseThrow().destroyForcibly();
  }

  /** The first output of {@code verdicts} that is settled, or the last when patience ends. */
  String verdictsOnce(Predicate<String> settled) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (true) {
      String lines = Jigsaw.run("verdicts", "--cluster", dir, "--json").out();
      if (settled.test(lines) || Instant.now().isAfter(deadline)) {
        return lines;
      }
    }
  }

  @Override
  public void close() {
    if (ClusterFolder.exists(dir)) {
      LocalCluster.open(dir).down();
    }
  }
}
