package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the {@code jigsaw} command in its own process, as a user would. */
final class Jigsaw {
  private static final int PATIENCE_S = 240;
  private static final Path TARGET = Path.of("target").toAbsolutePath();

  record Outcome(int status, String out, String err) {}

  private Jigsaw() {}

  static List<String> command(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    // Short commands start sooner, on few cores, without the optimising compiler.
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(classPathOptions());
    command.add("jigsaw.cli.Main");
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    return command;
  }

  static Outcome run(Object... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile("jigsaw", ".out");
    Path err = Files.createTempFile("jigsaw", ".err");
    ProcessBuilder builder =
        new ProcessBuilder(command(arguments))
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    // Nodes and agents inherit this. Those of bench have deadlines, and run just as shipped.
    if (!arguments[0].equals("bench")) {
      builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    }
    Process process = builder.start();
    try {
      boolean ended = process.waitFor(PATIENCE_S, TimeUnit.SECONDS);
      assertThat(ended).as("%s ends: %s", List.of(arguments), Files.readString(err)).isTrue();
      return new Outcome(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** The standard output of a command that must exit with 0. */
  static String succeed(Object... arguments) throws IOException, InterruptedException {
    Outcome outcome = run(arguments);
    assertThat(outcome.status).as("%s: %s", List.of(arguments), outcome.err).isZero();
    return outcome.out;
  }

  /** The first command leaves a class-data archive for the rest, if the modules are jars. */
  private static List<String> classPathOptions() {
    List<String> entries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty() && !Path.of(entry).startsWith(TARGET))
            .toList();
    List<String> options = new ArrayList<>();
    if (entries.stream().noneMatch(entry -> Files.isDirectory(Path.of(entry)))) {
      options.add("-Xlog:disable");
      options.add("-Xlog:all=warning,cds*=off,aot*=off:stderr");
      options.add("-XX:+AutoCreateSharedArchive");
      options.add("-XX:SharedArchiveFile=" + TARGET.resolve("commands.jsa"));
    }
    options.addAll(List.of("-cp", String.join(File.pathSeparator, entries)));
    return options;
  }
}
