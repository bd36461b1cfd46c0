package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first commands that a user with robots or files of their own types. */
@Tag("slow")
class NewUserTest {
  private static final Path DATA = Path.of("../../../shared/data");

  @Test
  void theFirstMissionPassesItsScenariosAndHearsBothExamples(@TempDir Path dir) throws Exception {
    assertThat(Jigsaw.succeed("help", "agent", "run")).startsWith("Usage: jigsaw agent run");
    Jigsaw.succeed("init", dir);
    Path mission = dir.resolve("mission.yaml");
    Path wrong =
        Files.writeString(
            dir.resolve("wrong.txt"), "0s jam d-1\n20s expect clear crowding town 0s\n");
    Jigsaw.Outcome tested =
        Jigsaw.run("mission", "test", mission, dir.resolve("scenarios.txt"), wrong);
    assertThat(tested.status()).isEqualTo(1);
    assertThat(tested.out())
        .contains("wrong.txt:2: crowding at town is unknown, not clear", "10 met, 1 not met");

    try (RunningCluster cluster = new RunningCluster(dir.resolve("cluster"), mission)) {
      cluster.up();
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      String classes = System.getProperty("java.class.path");
      String folder = cluster.dir().toString();
      succeed(
          dir,
          "python3",
          "../../examples/piped_robot.py",
          java,
          "-cp",
          classes,
          "jigsaw.cli.Main",
          "agent",
          "run",
          "d-1",
          "--cluster",
          folder);
      succeed(
          dir,
          java,
          "-cp",
          classes,
          "../../examples/Robot.java",
          folder,
          "d-2",
          dir.resolve("spool").toString());
      assertThat(cluster.verdictsOnce(lines -> lines.contains("\"violation\"")).lines())
          .anySatisfy(
              line -> assertThat(line).contains("substation", "\"violation\"", "d-1", "d-2"));
    }
  }

  @Test
  void publishedBusTracksReachVerdicts(@TempDir Path dir) throws Exception {
    Path buses = DATA.resolve("tracks/liverpool-buses.csv");
    assumeTrue(Files.exists(buses));
    String zone = "--time-zone=Europe/London";
    assertThat(Jigsaw.run("import", buses, "-o", dir, zone).err()).contains("--max-gap none");
    Jigsaw.succeed("import", buses, "-o", dir, zone, "--at-most", 2, "--max-gap", "none");
    assertThat(Files.readAllLines(dir.resolve("trace.jsonl"))).hasSize(1533);
    assertThat(Jigsaw.run("check", dir.resolve("mission.yaml"), dir.resolve("trace.jsonl")).out())
        .contains("VIOLATION  crowding at cell-1-1", "broken by 0 of 8 agents");
  }

  private static void succeed(Path dir, String... command) throws Exception {
    Path output = dir.resolve("output");
    int status =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start()
            .waitFor();
    assertThat(status).as(Files.readString(output)).isZero();
  }
}
