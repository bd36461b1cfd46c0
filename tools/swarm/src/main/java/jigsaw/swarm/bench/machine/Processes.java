package jigsaw.swarm.bench.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jigsaw.files.text.InputException;

/** What Java cannot do to a process by itself, through Linux's own tools. */
public final class Processes {
  private Processes() {}

  public static void signal(long pid, String signal) throws IOException, InterruptedException {
    run("sh", "-c", "kill -" + signal + " " + pid);
  }

  /** Pins the process's threads, and so also the threads and processes that they start. */
  public static void pin(long pid, String cpus) throws IOException, InterruptedException {
    try {
      run("taskset", "-a", "-p", "-c", cpus, Long.toString(pid));
    } catch (InputException e) {
      // It also fails when a thread ends under it.
      run("taskset", "-a", "-p", "-c", cpus, Long.toString(pid));
    }
  }

  /** The kernel's id of the calling thread, which must be a platform thread. */
  public static long currentThread() throws IOException {
    return Long.parseLong(Path.of("/proc/thread-self").toRealPath().toFile().getName());
  }

  public static void pinThread(long thread, String cpus) throws IOException, InterruptedException {
    run("taskset", "-p", "-c", cpus, Long.toString(thread));
  }

  /** How many cores a list such as {@code 0-3,8} names. */
  public static int cpuCount(String cpus) {
    if (!cpus.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new InputException(cpus, 0, "a list of cores looks like 0-3 or 0,2,4");
    }
    return Stream.of(cpus.split(",", -1))
        .map(range -> range.split("-", -1))
        .mapToInt(ends -> Integer.parseInt(ends[ends.length - 1]) - Integer.parseInt(ends[0]) + 1)
        .sum();
  }

  /** A field of the process's status in /proc, or empty if it has ended or there is no /proc. */
  public static String status(long pid, String field) {
    try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), "status"))) {
      return lines
          .filter(line -> line.startsWith(field + ":"))
          .map(line -> line.substring(field.length() + 1).strip())
          .findFirst()
          .orElse("");
    } catch (IOException | UncheckedIOException e) {
      return "";
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new InputException(String.join(" ", command), 0, errors.strip());
    }
  }
}
