package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A robot and its relay have joined west, and first start once it is lost. Neither has a token. */
@Tag("slow")
class RelayedTakeOverTest {
  private final List<Process> started = new ArrayList<>();

  @TempDir Path scratch;

  @AfterEach
  void stopWhatWasStarted() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void theyFindTheStandInsAndUntilThenTheLogIsNotWhole() throws Exception {
    Path file = MissionFiles.write(Borderland.mission(), scratch.resolve("first"));
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("starts: .*", "starts: " + Times.format(System.currentTimeMillis())));
    Path robot = scratch.resolve("robot");
    try (RunningRegions regions =
        new RunningRegions(
            scratch.resolve("cluster"), MissionFiles.read(file), List.of("west", "east"))) {
      regions.up();
      String token =
          Jigsaw.succeed(
                  "agent", "join-token", "w-1", "--reason", "test", "--cluster", regions.dir())
              .strip();
      Jigsaw.succeed("agent", "enrol", "w-1", "--join-token", token, "--cluster", robot);
      String unused =
          Jigsaw.succeed(
                  "agent", "join-token", "w-2", "--reason", "test", "--cluster", regions.dir())
              .strip();
      long joinedMs = System.currentTimeMillis();
      ClusterClient west = ClusterClient.connect(regions.folder().region("west"));
      assertThat(
              Polling.until(
                  Duration.ofSeconds(60),
                  () -> {
                    long askedMs = System.currentTimeMillis();
                    return west.document("node")
                            .at("/mirror/lag_ms")
                            .longValueOpt()
                            .orElse(Long.MAX_VALUE)
                        < askedMs - joinedMs;
                  }))
          .isTrue();
      List.of(0, 1, 2).forEach(regions.processes("west")::kill);
      Jigsaw.succeed(
          "cluster", "take-over", "west", "--reason", "test", "--cluster", regions.dir());
      Object[] evidence = {"evidence", "--agent", "w-1", "--json", "--cluster", regions.dir()};
      assertThat(Jigsaw.run(evidence).err()).contains("UNAVAILABLE: w-1");

      assertThat(askHost(regions, "VM.flags"))
          .as("a host has the heap of two nodes, and uses it")
          .contains("-XX:MaxHeapSize=" + (2560L << 20), "-XX:SoftMaxHeapSize=" + (1920L << 20));
      assertThat(askHost(regions, "Thread.print").lines())
          .filteredOn(line -> line.startsWith("\"raft-shard-0\""))
          .as("a stand-in does not give way to its host")
          .hasSize(2)
          .allMatch(line -> line.contains(" prio=" + Thread.NORM_PRIORITY));

      Process relay = start("relay", "--cluster", robot, "--listen", "127.0.0.1:0");
      String port =
          relay
              .errorReader()
              .lines()
              .filter(line -> line.startsWith("Relaying"))
              .findFirst()
              .orElseThrow()
              .replaceAll("\\D", "");
      Process agent =
          start("agent", "run", "w-1", "--cluster", robot, "--via", "127.0.0.1:" + port);
      try (Writer lines = agent.outputWriter()) {
        lines.write(
            "{\"type\":\"position\",\"lat\":%s,\"lon\":%s}\n"
                .formatted(Field.lat(0) / 1e7, Field.lon(0) / 1e7));
      }

      assertThat(agent.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(Jigsaw.run(evidence).out()).contains("position");

      Jigsaw.succeed("cluster", "resume", "--reason", "test", "--cluster", regions.dir());
      Path late = scratch.resolve("late");
      Jigsaw.Outcome ended =
          Jigsaw.run("agent", "enrol", "w-2", "--join-token", unused, "--cluster", late);
      assertThat(ended.status()).isEqualTo(2);
      assertThat(ended.err()).contains("take-over has ended this join token");
      String fresh =
          Jigsaw.succeed(
                  "agent", "join-token", "w-2", "--reason", "test", "--cluster", regions.dir())
              .strip();
      Jigsaw.succeed("agent", "enrol", "w-2", "--join-token", fresh, "--cluster", late);
    }
  }

  private static String askHost(RunningRegions regions, String command) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = Long.toString(regions.processes("east").pid(0).orElseThrow());
    return new ProcessBuilder(jcmd, pid, command).start().inputReader().readAllAsString();
  }

  private Process start(Object... words) throws IOException {
    started.add(
        new ProcessBuilder(Jigsaw.command(words))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start());
    return started.getLast();
  }
}
