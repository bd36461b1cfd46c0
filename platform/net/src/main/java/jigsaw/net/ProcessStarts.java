package jigsaw.net;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Shows since when the system clock has not been set. Linux keeps a process's start by the uptime,
 * which nothing sets. It dates the process's folder in {@code /proc} by the system clock, when that
 * is first looked at. For a process that was looked at promptly, such as a service or one of our
 * launcher's, the two agree until the clock is set.
 */
final class ProcessStarts {
  /** Of the fields after its name in a process's {@code stat}, its start in hundredths. */
  private static final int START_FIELD = 19;

  private static final long SAME_MS = 100;

  /**
   * @param startedMs by the system clock as it is set now
   * @param lookedAtMs by that clock as it was set then
   */
  record Start(long startedMs, long lookedAtMs) {}

  private ProcessStarts() {}

  /** Of each process that can be read. The system clock now puts the boot at that time. */
  static List<Start> read(long bootMs) throws IOException {
    List<Start> starts = new ArrayList<>();
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
      for (Path folder : folders) {
        try {
          long lookedAtMs = Files.getLastModifiedTime(folder).toMillis();
          String stat = Files.readString(folder.resolve("stat"), StandardCharsets.ISO_8859_1);
          String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
          starts.add(new Start(bootMs + 10 * Long.parseLong(fields[START_FIELD]), lookedAtMs));
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
          // It has just ended, or is hidden from this user.
        }
      }
    }
    return starts;
  }

  /**
   * A process that seems to have been looked at before it started shows that the clock was set
   * forward after that. An earlier one then agrees only by chance, and does not count.
   */
  static OptionalLong clockUnsetSinceMs(List<Start> starts) {
    long setAfterMs =
        starts.stream()
            .filter(start -> start.lookedAtMs < start.startedMs - SAME_MS)
            .mapToLong(Start::startedMs)
            .max()
            .orElse(Long.MIN_VALUE);
    return starts.stream()
        .filter(start -> start.startedMs > setAfterMs)
        .filter(start -> start.lookedAtMs <= start.startedMs + SAME_MS)
        .mapToLong(Start::lookedAtMs)
        .min();
  }
}
