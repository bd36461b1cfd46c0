package jigsaw.swarm.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;
import jigsaw.files.text.Durations;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.bench.machine.FaultEvent;

/**
 * A shell command that gives the cluster bulk work during a run, such as a drain or a backup. It
 * finds the cluster's folder in {@code $CLUSTER}. No promise is suspended for it.
 *
 * @param afterMs from the start of the live part
 */
public record BulkWork(long afterMs, String command) {
  /**
   * Reads one such as {@code 20s:COMMAND}.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static BulkWork parse(String text) {
    String[] parts = text.split(":", 2);
    if (parts.length < 2 || parts[1].isBlank()) {
      throw new IllegalArgumentException("'" + text + "' is not like 20s:COMMAND");
    }
    return new BulkWork(Durations.parse(parts[0]), parts[1]);
  }

  /** Waits for its time, runs it, and returns when it ran. A failure goes to {@code problems}. */
  FaultEvent run(
      Path cluster, long liveFromMs, Consumer<String> progress, Consumer<String> problems)
      throws IOException, InterruptedException {
    Clock.sleepUntil(liveFromMs + afterMs);
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true);
    shell.environment().put("CLUSTER", cluster.toString());
    long fromMs = System.currentTimeMillis();
    Process process = shell.start();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      output.lines().forEach(line -> progress.accept("bulk work: " + line));
    }
    if (process.waitFor() != 0) {
      problems.accept("'" + command + "' exited " + process.exitValue());
    }
    long tookMs = System.currentTimeMillis() - fromMs;
    progress.accept("bulk work: it took " + tookMs + " ms");
    return new FaultEvent("bulk work", fromMs, tookMs);
  }
}
