package jigsaw.local;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import jigsaw.client.NodeFolder;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.NodeLock;
import jigsaw.client.reading.Polling;
import jigsaw.files.text.InputException;
import org.jspecify.annotations.Nullable;

/** One node's process on this machine. */
final class LocalNode {
  private static final Duration START_PATIENCE = Duration.ofSeconds(60);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);
  private static final Duration REAP_PATIENCE = Duration.ofMillis(300);
  private static final int LOG_LINES_SHOWN = 8;

  private final NodeFolder folder;
  private @Nullable Process launched;
  private long logBytesAtLaunch;

  LocalNode(NodeFolder folder) {
    this.folder = folder;
  }

  String name() {
    return folder.name();
  }

  OptionalLong pid() {
    return NodeLock.holder(folder);
  }

  /**
   * Starts the node unless it runs or is starting, and returns at once.
   *
   * @throws UnreachableException if the process that an earlier call started has ended by itself
   */
  synchronized void ensureLaunched() {
    if (pid().isPresent() || (launched != null && launched.isAlive())) {
      return;
    }
    if (launched != null) {
      int status = launched.exitValue();
      launched = null;
      throw new UnreachableException(
          "%s stopped with status %d. %s says:\n%s"
              .formatted(name(), status, folder.log(), news()));
    }
    logBytesAtLaunch = folder.log().toFile().length();
    try {
      launched =
          new ProcessBuilder(command())
              .directory(folder.path().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(folder.log().toFile()))
              .start();
    } catch (IOException e) {
      throw InputException.of(folder.path().toString(), e);
    }
  }

  /** From now on, an ended process is a node to start again and no failure to start. */
  synchronized void forgetLaunch() {
    if (launched != null && !launched.isAlive()) {
      launched = null;
    }
  }

  /** Returns once the node's process runs and has written its pid. */
  void start() {
    forgetLaunch();
    boolean started =
        Polling.until(
            START_PATIENCE,
            () -> {
              ensureLaunched();
              return pid().isPresent();
            });
    if (!started) {
      throw new UnreachableException(name() + " has not started; see " + folder.log());
    }
  }

  /** Returns once the process is gone. A node is built to be killed, so neither way loses data. */
  synchronized void stop(boolean atOnce) {
    Optional<ProcessHandle> process =
        pid().stream()
            .mapToObj(ProcessHandle::of)
            .flatMap(Optional::stream)
            .findFirst()
            .or(
                () ->
                    Optional.ofNullable(launched).filter(Process::isAlive).map(Process::toHandle));
    launched = null;
    process.ifPresent(running -> end(running, atOnce));
    NodeLock.removeStalePid(folder);
  }

  private void end(ProcessHandle process, boolean atOnce) {
    if (atOnce || !process.destroy() || !Polling.until(STOP_PATIENCE, () -> pid().isEmpty())) {
      process.destroyForcibly();
    }
    if (!Polling.until(STOP_PATIENCE, () -> pid().isEmpty())) {
      throw new UnreachableException(name() + ", process " + process.pid() + ", does not stop");
    }
    // A dead process that nobody reaps counts as alive for ever, so this wait is short.
    Polling.until(REAP_PATIENCE, () -> !process.isAlive());
  }

  private List<String> command() {
    List<String> command = new ArrayList<>();
    // Its own session, so that neither Ctrl-C nor a closed terminal reaches it. Both tools exec.
    command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xlog:disable", "-Xlog:all=warning,cds*=off,aot*=off:stderr"));
    command.add("-XX:DumpLoadedClassList=" + folder.classList());
    if (Files.exists(folder.classArchive())) {
      command.addAll(
          List.of("-XX:SharedArchiveFile=" + folder.classArchive(), "-XX:+VerifySharedSpaces"));
    }
    command.add("@" + folder.jvmOptions());
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty())
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    command.addAll(List.of("-cp", classPath, "jigsaw.cli.Main", "node", folder.path().toString()));
    return command;
  }

  /** The last lines that the launched process logged, without stack frames. */
  private String news() {
    try (var log = Files.newInputStream(folder.log())) {
      log.skipNBytes(logBytesAtLaunch);
      List<String> lines =
          new String(log.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .map(line -> "  " + line)
              .toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    } catch (IOException e) {
      return "  nothing that can be read: " + e;
    }
  }
}
