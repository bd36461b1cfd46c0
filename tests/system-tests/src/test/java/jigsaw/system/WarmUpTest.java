package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import jigsaw.client.reading.Polling;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only jars can be archived, so this needs {@code mvn package}. */
@Tag("slow")
class WarmUpTest {
  @TempDir private Path temp;

  @Test
  void anIdleNodeRehearsesUnseenAndStartsAgainFromItsArchiveUnlessThatIsDamaged() throws Exception {
    Path fleet = temp.resolve("fleet");
    Jigsaw.succeed("generate", fleet, "--agents", 1000, "--no-trace", "--start", "+3h");
    Path mission = fleet.resolve("mission.yaml");
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      String hosts = "127.0.0.1,127.0.0.1,127.0.0.1";
      Jigsaw.succeed(
          "cluster",
          "init",
          cluster.dir(),
          "--mission",
          mission,
          "--hosts",
          hosts,
          "--base-port",
          Ports.next());
      for (String name : new String[] {"n1", "n2", "n3"}) {
        Files.writeString(
            cluster.node(name).resolve("jvm.options"),
            "-XX:ActiveProcessorCount=" + (name.equals("n1") ? 4 : 2),
            StandardOpenOption.APPEND);
      }
      Path node = cluster.node("n1");
      Path archive = node.resolve("classes.jsa");

      cluster.up();
      Polling.until(Duration.ofMinutes(2), () -> Files.exists(archive));

      assertThat(Files.readString(node.resolve("log")))
          .contains("Warmed up")
          .containsOnlyOnce("starts as process");
      assertThat(node.resolve("rehearsal")).doesNotExist();
      assertThat(
              Jigsaw.succeed("evidence", "--cluster", cluster.dir(), "--agent", firstAgent(fleet)))
          .isEmpty();
      assertThat(filesOnceRestarted(cluster)).contains(archive.toString());

      Jigsaw.succeed("cluster", "down", cluster.dir());
      assertThat(archive.toFile().setWritable(true)).isTrue();
      try (RandomAccessFile file = new RandomAccessFile(archive.toFile(), "rw")) {
        file.seek(file.length() / 2);
        file.write(new byte[1 << 20]);
      }
      assertThat(filesOnceRestarted(cluster)).doesNotContain(archive.toString());
    }
  }

  private static String firstAgent(Path fleet) throws IOException {
    return Files.readAllLines(fleet.resolve("roster.csv")).get(1).split(",", -1)[0];
  }

  /** What n1 has mapped into its memory. */
  private static String filesOnceRestarted(RunningCluster cluster) throws Exception {
    Jigsaw.succeed("cluster", "down", cluster.dir());
    cluster.up();
    return Files.readString(Path.of("/proc/" + cluster.pid("n1") + "/maps"));
  }
}
