package jigsaw.swarm.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders, for scratch space and disk faults. */
public final class Folders {
  private Folders() {}

  static void delete(Path folder) {
    List<Path> paths = walk(folder);
    paths.reversed().forEach(path -> path.toFile().delete());
  }

  static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  public static long bytes(Path folder) {
    return walk(folder).stream()
        .filter(Files::isRegularFile)
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private static List<Path> walk(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
