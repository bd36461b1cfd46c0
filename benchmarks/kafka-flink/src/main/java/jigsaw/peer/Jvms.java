package jigsaw.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.swarm.bench.machine.Processes;

/** The peer's processes, by name. Each logs to a file of that name in the run's folder. */
final class Jvms {
  private final Path folder;
  private final Map<String, Process> running = new ConcurrentHashMap<>();

  Jvms(Path folder) {
    this.folder = folder;
  }

  void start(String name, List<String> arguments) throws IOException {
    running.put(name, launch(name, arguments));
  }

  /** Starts a process that is not counted as one of the peer's. */
  Process launch(String name, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve(name + ".log").toFile()))
        .start();
  }

  void kill(String name) throws InterruptedException {
    Objects.requireNonNull(running.remove(name)).destroyForcibly().waitFor();
  }

  void killAll() throws InterruptedException {
    for (String name : running.keySet()) {
      kill(name);
    }
  }

  List<Long> pids() {
    return running.values().stream().map(Process::pid).toList();
  }

  List<String> crashed() {
    return running.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive())
        .map(entry -> entry.getKey() + " ended by itself; run with --keep and read its log")
        .toList();
  }

  /** The sum of the running processes' largest resident sizes. */
  long peakMemoryBytes() {
    return pids().stream()
        .map(pid -> Processes.status(pid, "VmHWM").replace(" kB", ""))
        .mapToLong(kibibytes -> kibibytes.isEmpty() ? 0 : Long.parseLong(kibibytes) << 10)
        .sum();
  }
}
