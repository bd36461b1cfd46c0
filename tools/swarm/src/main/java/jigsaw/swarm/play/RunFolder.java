package jigsaw.swarm.play;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * A run's spools and parts. They lie in the cluster's folder because a temporary folder may be in
 * memory, where a sync costs nothing.
 */
final class RunFolder implements AutoCloseable {
  private static final String PREFIX = "run-";

  private final Path parent;
  private final Path path;

  /** Also deletes what killed runs have left. */
  RunFolder(Path cluster) throws IOException {
    parent = Files.createDirectories(cluster.resolve("swarm"));
    try (Stream<Path> entries = Files.list(parent)) {
      for (Path entry : entries.filter(RunFolder::abandoned).toList()) {
        delete(entry);
      }
    }
    path = Files.createTempDirectory(parent, PREFIX + ProcessHandle.current().pid() + "-");
  }

  Path path() {
    return path;
  }

  /** Records that the cluster is being played into, and returns whether it had been before. */
  boolean notePlay() throws IOException {
    Path played = parent.resolve("played");
    boolean before = Files.exists(played);
    Files.writeString(played, Instant.now() + "\n");
    return before;
  }

  @Override
  public void close() throws IOException {
    delete(path);
  }

  private static boolean abandoned(Path entry) {
    String name = String.valueOf(entry.getFileName());
    return name.matches(PREFIX + "\\d{1,10}-\\d+")
        && ProcessHandle.of(Long.parseLong(name.split("-", -1)[1])).isEmpty();
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(each);
      }
    }
  }
}
