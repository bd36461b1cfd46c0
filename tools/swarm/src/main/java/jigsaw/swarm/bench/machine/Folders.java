package jigsaw.swarm.bench.machine;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders, for scratch space and disk faults. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) {
    if (Files.exists(folder)) {
      walk(folder).reversed().forEach(path -> path.toFile().delete());
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Flips a few bytes in each file of the subfolders whose names start so. */
  public static void corrupt(Path folder, String prefix) throws IOException {
    int harmed = 0;
    for (Path path : walk(folder)) {
      if (Files.isRegularFile(path) && folder.relativize(path).toString().startsWith(prefix)) {
        byte[] bytes = Files.readAllBytes(path);
        int used = bytes.length;
        // What follows is preallocated.
        while (used > 0 && bytes[used - 1] == 0) {
          used--;
        }
        for (int quarter = 1; quarter < 4 && used >= 4; quarter++) {
          bytes[used / 4 * quarter] ^= 0x55;
          harmed++;
        }
        Files.write(path, bytes);
      }
    }
    if (harmed == 0) {
      throw new IOException(folder + " has nothing to corrupt under " + prefix + "*");
    }
  }

  /** A running node may delete a file meanwhile, which then counts for nothing. */
  public static long bytes(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> bytes(child.toPath())).sum();
  }

  private static List<Path> walk(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
