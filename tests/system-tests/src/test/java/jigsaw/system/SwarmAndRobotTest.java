package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.Trouble;
import jigsaw.client.ClusterFolder;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.files.trace.AckLine;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ways to run real agents against a real cluster. */
class SwarmAndRobotTest {
  private static final List<String> AGENTS = List.of("up", "jam", "deaf", "reset", "slow", "flap");
  private static final Map<Integer, String> LINK_LINES =
      Map.of(
          0, "T,'link':'up','agents':['slow'],'delay_ms':20,'kbit_s':256,'loss':0.02}",
          100, "T,'link':'jam','agents':['jam','flap']}\nT,'link':'deaf','agents':['deaf']}",
          150, "T,'link':'reset','agents':['reset']}",
          200, "T,'link':'up','agents':['flap']}",
          300, "T,'link':'jam','agents':['flap','deaf']}");

  private final long startsMs = (System.currentTimeMillis() / 10_000 - 12) * 10_000;

  @TempDir private Path temp;

  @Test
  @Tag("slow")
  void pastLinksCarryWhatTheyCouldAndOnlyTheSameTraceMayBePlayedAgain() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission())) {
      cluster.up();
      Path dir = cluster.dir();
      Path acks = temp.resolve("acks.jsonl");
      Path bad = Files.writeString(temp.resolve("bad"), Files.readString(trace(50.1)) + "{\n");
      assertThat(Jigsaw.run("swarm", bad, "--cluster", dir).err()).contains("bad:2407:");

      for (int run = 0; run < 2; run++) {
        Jigsaw.succeed("swarm", trace(50), "--cluster", dir, "--processes", 2, "--acks", acks);

        assertThat(storedCounts(dir))
            .isEqualTo(
                Map.of("up", 400, "jam", 100, "deaf", 300, "reset", 400, "slow", 400, "flap", 300));
        assertThat(
                AckLine.readAll(acks).stream()
                    .collect(Collectors.toMap(AckLine::agent, AckLine::last, Math::max)))
            .containsEntry("deaf", 100L)
            .containsEntry("flap", 300L);
      }

      Jigsaw.Outcome other = Jigsaw.run("swarm", trace(50.00001), "--cluster", dir);
      assertThat(other.status()).isEqualTo(2);
      assertThat(other.err()).contains("another account");
    }
  }

  @Test
  void aRobotKeepsItsEventsThroughARestartUntilTheClusterIsThere() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission())) {
      cluster.up();
      cluster.close();
      ClusterFolder folder = ClusterFolder.open(cluster.dir());
      SigningKey key = SigningKey.fromBase64(folder.agentSecrets().getFirst());
      RobotAgent.Enrolment enrolment =
          new RobotAgent.Enrolment(folder.mission(), folder.placement(), folder.trust(), "up", key);
      List<Trouble> troubles = Collections.synchronizedList(new ArrayList<>());
      Path spool = temp.resolve("robot");

      RobotAgent first = new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, troubles::add);
      long emitted = first.emit(50, 10, 12);
      assertThatThrownBy(() -> new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, _ -> {}))
          .hasMessageContaining("in use");
      assertThat(first.awaitAcknowledged(Duration.ZERO)).isFalse();
      first.close();
      assertThatThrownBy(() -> first.position(50, 10)).isInstanceOf(NotRecordedException.class);

      cluster.up();
      try (RobotAgent again =
          new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, troubles::add)) {
        long last = again.position(50, 10);
        assertThat(again.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
        List<String> stored =
            Jigsaw.succeed("evidence", "--cluster", cluster.dir(), "--json").lines().toList();
        assertThat(stored.get((int) emitted - 1)).contains("\"amount\":12");
        assertThat(stored.get((int) emitted)).contains("\"blind\"");
        assertThat(stored.get((int) last - 1)).contains("\"position\"");
      }
      assertThat(troubles).isEmpty();
    }
  }

  @Test
  @Tag("slow")
  void aRobotThatStopsOnceAllIsAcknowledgedHasSealedAllThatItVouchedFor() throws Exception {
    Path mission = mission();
    Files.writeString(mission, Files.readString(mission) + "ends: " + (startsMs + 10_000));
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
      ClusterFolder folder = ClusterFolder.open(cluster.dir());
      for (int index = 0; index < AGENTS.size(); index++) {
        String name = folder.mission().agents().get(index).name();
        SigningKey key = SigningKey.fromBase64(folder.agentSecrets().get(index));
        try (RobotAgent robot =
            new RobotAgent(
                new RobotAgent.Enrolment(
                    folder.mission(), folder.placement(), folder.trust(), name, key),
                temp.resolve(name),
                AgentSettings.DEFAULT,
                _ -> {})) {
          robot.record(Event.position(startsMs + 9000, 500_000_000, 100_000_000));
          assertThat(robot.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
          robot.alive();
          assertThat(robot.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
        }
      }

      assertThat(cluster.verdictsOnce(lines -> !lines.contains("\"incomplete\"")))
          .contains("\"crowding\"")
          .doesNotContain("\"incomplete\"");
    }
  }

  @Test
  @Tag("slow")
  void aRobotThatStopsOnceItsOffIsAcknowledgedBlocksNothing() throws Exception {
    Path mission = mission();
    Files.writeString(mission, Files.readString(mission) + "window: 3s");
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission)) {
      cluster.up();
      ClusterFolder folder = ClusterFolder.open(cluster.dir());
      String name = folder.mission().agents().getFirst().name();
      SigningKey key = SigningKey.fromBase64(folder.agentSecrets().getFirst());
      try (RobotAgent robot =
          new RobotAgent(
              new RobotAgent.Enrolment(
                  folder.mission(), folder.placement(), folder.trust(), name, key),
              temp.resolve(name),
              AgentSettings.DEFAULT,
              _ -> {})) {
        robot.position(50, 10);
        assertThat(robot.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
        Thread.sleep(3100 - System.currentTimeMillis() % 3000);
        robot.off(50, 10, Instant.now().plusSeconds(600));
        assertThat(robot.awaitAcknowledged(Duration.ofSeconds(60))).isTrue();
      }

      String blocker = "\"agent\":\"" + name + "\"";
      Predicate<String> othersBlock =
          lines ->
              lines
                  .lines()
                  .reduce("", (_, last) -> last)
                  .matches("(?!.*" + blocker + ").*missing.*");
      assertThat(cluster.verdictsOnce(othersBlock)).matches(othersBlock);
    }
  }

  private static Map<String, Integer> storedCounts(Path dir) throws Exception {
    return Jigsaw.succeed("evidence", "--cluster", dir, "--json")
        .lines()
        .map(line -> Json.MAPPER.readTree(line).required("agent").asString())
        .collect(Collectors.toMap(agent -> agent, _ -> 1, Integer::sum));
  }

  private Path mission() throws IOException {
    Files.writeString(
        temp.resolve("roster.csv"),
        "agent,squad,region,lat,lon,max_speed,kinds,sensor_range\n"
            + AGENTS.stream()
                .map(name -> name + ",s,r,50,10,20,,0\n")
                .collect(Collectors.joining()));
    Files.writeString(
        temp.resolve("cells.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"c","properties":{},
         "geometry":{"type":"Polygon","coordinates":[[[9,49],[11,49],[11,51],[9,51],[9,49]]]}}]}
        """);
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: links
        starts: %d
        roster: roster.csv
        rules:
          - {name: crowding, type: occupancy, places: cells.geojson, at_most: 3}
        """
            .formatted(startsMs));
  }

  /** Forty seconds of the past, with 400 positions of each agent. */
  private Path trace(double lat) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int step = 0; step < 400; step++) {
      String time = "{'t':" + (startsMs + 100L * step);
      if (LINK_LINES.containsKey(step)) {
        lines.append(LINK_LINES.get(step).replace("T", time)).append('\n');
      }
      for (String agent : AGENTS) {
        lines.append(
            "%s,'agent':'%s','type':'position','lat':%s,'lon':10}\n".formatted(time, agent, lat));
      }
    }
    return Files.writeString(temp.resolve("trace.jsonl"), lines.toString().replace('\'', '"'));
  }
}
