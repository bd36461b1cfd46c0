package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.VerdictQuery;
import jigsaw.files.text.Json;
import jigsaw.local.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One judged run fits the default suite. scripts/fault-runs.sh runs the others here, and more. */
@Tag("slow")
class FaultsTest {
  private static final Duration WINDOW = Duration.ofSeconds(10);

  @TempDir Path temp;
  private final long startsMs = System.currentTimeMillis() / 10_000 * 10_000 - 60_000;

  @Test
  void theJudgePassesARunWithAOneWayCutAndASlowDisk() throws Exception {
    Jigsaw.succeed(
        (Object[])
            ("bench --preset demo --duration 10s --lead 12s"
                    + " --fault mute:n1@1s+3s --fault slow-disk:n2@6s+3s --base-port "
                    + Ports.next())
                .split(" ", -1));
  }

  @Test
  void aShardThatLostItsHistoryDecidesTheSameAgainAfterTheGateIsOverridden() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission(true))) {
      cluster.up();
      Path trace =
          Files.writeString(
              temp.resolve("trace.jsonl"),
              "{\"agent\":\"d\",\"t\":%d,\"type\":\"emit\",\"lat\":50,\"lon\":10,\"amount\":1000000000}\n"
                  .formatted(startsMs + 15_000));
      Jigsaw.succeed("swarm", trace, "--cluster", cluster.dir());
      var decided = Windows.answers(cluster.verdictsOnce(FaultsTest::settled), WINDOW);
      assertThat(decided.values()).contains("clear", "violation");
      awaitCheckpoints(cluster);

      LocalCluster nodes = LocalCluster.open(cluster.dir());
      nodes.down();
      for (int node = 0; node < 2; node++) {
        for (String lost : List.of("raft-shard-0", "ledger-0")) {
          Path folder = nodes.folder().node(node).data().resolve(lost);
          Files.move(folder, temp.resolve(node + lost));
        }
        nodes.start(node);
      }
      Object[] override = {"cluster", "override-gate", "--cluster", cluster.dir()};
      Instant deadline = Instant.now().plusSeconds(60);
      String warning = "";
      while (!(warning.contains("n1 waits for n3 in group shard-0")
              && warning.contains("n2 waits for n3 in group shard-0")
              && warning.contains("Nothing has been changed"))
          && Instant.now().isBefore(deadline)) {
        warning = Jigsaw.run(override).out();
      }
      assertThat(warning).contains("n1 waits for n3", "Unknown again", "--accept-loss");

      Jigsaw.succeed("cluster", "override-gate", "--cluster", cluster.dir(), "--accept-loss");
      assertThat(Windows.answers(cluster.verdictsOnce(FaultsTest::settled), WINDOW))
          .isEqualTo(decided);
    }
  }

  @Test
  void aRobotKilledWhileWritingLosesNothingAcknowledgedAndOwnsUpToTheRest() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission(false))) {
      cluster.up();
      Path spool = temp.resolve("robot");
      Map<Integer, Integer> amountOfAcknowledged = new TreeMap<>();
      for (int run = 1; run <= 3; run++) {
        amountOfAcknowledged.put(runAndKill(cluster.dir(), spool, run), run);
      }
      try (RobotAgent robot = BusyRobot.open(cluster.dir(), spool)) {
        robot.position(50, 10);
        assertThat(robot.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
      }

      ClusterClient client = new ClusterClient(ClusterFolder.open(cluster.dir()));
      List<JsonNode> stored = new ArrayList<>();
      client.evidence(0, line -> stored.add(Json.MAPPER.readTree(line)));
      assertThat(stored.getLast().get("seq").asInt()).isEqualTo(stored.size());
      assertThat(stored).extracting(event -> event.get("t").asLong()).isSorted();
      amountOfAcknowledged.forEach(
          (seq, run) -> {
            assertThat(stored.get(seq - 1).get("amount").asInt()).isEqualTo(run);
            JsonNode next =
                stored.stream()
                    .skip(seq)
                    .filter(event -> event.path("amount").asInt(0) != run)
                    .findFirst()
                    .orElseThrow();
            assertThat(next.get("type").asString()).isEqualTo("blind");
          });
      assertThat(client.status().get("problems")).isEmpty();
      List<String> limits = new ArrayList<>();
      client.verdicts(new VerdictQuery("limits", "", "", "", ""), limits::add);
      assertThat(limits).noneMatch(line -> line.contains("violation"));
    }
  }

  /** Returns the number of an event that the robot saw acknowledged. */
  private static int runAndKill(Path cluster, Path spool, int run) throws Exception {
    Process robot =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                BusyRobot.class.getName(),
                cluster.toString(),
                spool.toString(),
                Integer.toString(run))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (BufferedReader out = robot.inputReader(StandardCharsets.UTF_8)) {
      int acknowledged = Integer.parseInt(out.readLine());
      Thread.sleep(150L * run);
      return acknowledged;
    } finally {
      robot.destroyForcibly().waitFor();
    }
  }

  /** Only then do the squads rely on the shard for what it has acknowledged. */
  private static void awaitCheckpoints(RunningCluster cluster) throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(60);
    for (String node : List.of("n1", "n2")) {
      Path checkpoint = cluster.node(node).resolve("data/folds-0/checkpoint");
      while (!Files.exists(checkpoint)) {
        assertThat(Instant.now()).isBefore(deadline);
        Thread.sleep(100);
      }
    }
  }

  private static boolean settled(String verdicts) {
    return !verdicts.isEmpty()
        && !verdicts.contains("unknown")
        && !verdicts.contains("unavailable");
  }

  private Path mission(boolean over) throws IOException {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\nd,s,r,50,10,20,,0\n");
    Files.writeString(
        temp.resolve("zones.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"z","properties":{},
         "geometry":{"type":"Polygon","coordinates":[[[9,49],[11,49],[11,51],[9,51],[9,49]]]}}]}
        """);
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: faults
        starts: %d
        ends: %d
        roster: roster.csv
        rules:
          - {name: radio, type: budget, places: zones.geojson, under: 1000000000, within: 10s}
        """
            .formatted(startsMs, startsMs + (over ? 50_000 : 3_600_000)));
  }
}
