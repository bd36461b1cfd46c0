package jigsaw.node.http.status;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/** What this process has used, for whoever cannot see its machine. */
public final class ProcessFigures {
  private static final long STARTED_MS = System.currentTimeMillis();

  private ProcessFigures() {}

  public static ObjectNode now() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return Json.MAPPER
        .createObjectNode()
        .put("started", STARTED_MS)
        .put("cpu_ms", cpu.toMillis())
        .put("peak_memory_bytes", peakMemoryBytes());
  }

  /** The largest resident size so far, or 0 on a system without /proc. */
  public static long peakMemoryBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
