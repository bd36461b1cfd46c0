package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.local.LocalCluster;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Robots on a real cluster, whose mission is changed by the commands. All stand at the mill. */
class MissionChangeTest {
  private static final double LAT = 54;
  private static final double LON = -1.5;
  private static final String ROSTER =
      """
      agent,squad,region,lat,lon,max_speed,kinds,sensor_range
      eye,north,r,54,-1.5,1,imagery,50
      ear,north,r,54,-1.5,1,radio,50
      gone,south,r,54,-1.5,1,imagery,50
      """;

  private final Map<String, RobotAgent> robots = new ConcurrentHashMap<>();
  private final long startsMs = (System.currentTimeMillis() / 1000 + 4) * 1000;
  @TempDir private Path temp;

  @Test
  @Tag("slow")
  void aSiteIsAddedAnAgentMovesAndAnotherIsLostFoundAndEnrolledAgain() throws Exception {
    Path file = write(ROSTER, site("quay", 1) + "," + site("pier", 2));
    Path dir = temp.resolve("c");
    ClusterFolder folder =
        LocalCluster.create(dir, MissionFiles.read(file), 3, Ports.next()).folder();
    try (RunningCluster cluster = new RunningCluster(dir, file);
        ScheduledExecutorService feeds = Executors.newSingleThreadScheduledExecutor()) {
      var _ = feeds.scheduleAtFixedRate(this::sayAlive, 0, 200, TimeUnit.MILLISECONDS);
      for (String name : List.of("eye", "ear", "gone")) {
        start(name, name, new ClusterClient(folder), folder);
      }
      Thread.sleep(Math.max(0, startsMs + 100 - System.currentTimeMillis()));
      robot("eye").collect(LAT, LON, "imagery", "");
      robot("ear").collect(LAT, LON, "radio", "");
      robot("gone").position(LAT, LON);
      long goneMs = (System.currentTimeMillis() / 1000 + 1) * 1000;
      Thread.sleep(goneMs + 1200 - System.currentTimeMillis());
      stop("gone");
      cluster.up();

      order(dir, "agent", "lose", "gone", "--from", goneMs);
      assertThat(once(cluster, "crowding", "yard", "clear")).anyMatch(this::isLost);

      write(
          ROSTER.replace("eye,north", "eye,east") + "new,west,r,54,-1.5,1,,0\n",
          site("quay", 1) + "," + site("mill", LON));
      assertThat(Jigsaw.succeed("mission", "apply", file, "--cluster", dir, "--dry-run"))
          .contains("+ place mill of jigsaw", "~ agent eye: squad north -> east", "+ agent new");
      assertThat(order(dir, "mission", "apply", file)).contains("version 3 from");
      start("new", "new", ClusterClient.connect(folder), folder);
      assertThat(once(cluster, "jigsaw", "mill", "violation"))
          .allMatch(record -> record.path("version").asInt() == 3)
          .anyMatch(record -> record.path("events").size() == 2);

      assertThat(Jigsaw.succeed("report", "--cluster", dir, "--rule", "jigsaw", "--place", "pier"))
          .contains("not_in_force");
      long whileLostMs = ClusterClient.connect(folder).mission().history().latestFromMs() - 3000;
      assertThat(Jigsaw.succeed("explain", "jigsaw", "quay", whileLostMs, "--cluster", dir))
          .contains("gone (south) is excused: this log was declared lost");

      order(dir, "agent", "import", "gone", temp.resolve("gone"));
      assertThat(cluster.verdictsOnce(lines -> !lines.contains("declared_lost")))
          .doesNotContain("declared_lost");

      order(dir, "agent", "reenrol", "gone", "--at", "54,-1.5");
      ClusterClient client = ClusterClient.connect(folder);
      start("gone", "wiped", client, folder);
      Thread.sleep(
          Math.max(0, client.mission().history().latestFromMs() - System.currentTimeMillis()));
      assertThat(robot("gone").position(LAT, LON)).isPositive();
      assertThat(robot("gone").awaitAcknowledged(Duration.ofSeconds(30))).isTrue();
      assertThat(
              Jigsaw.succeed("evidence", "--cluster", dir, "--agent", "gone", "--log", 1, "--json")
                  .lines())
          .allMatch(line -> Json.MAPPER.readTree(line).path("t").asLong() < goneMs)
          .filteredOn(line -> !line.contains("\"type\":\"blind\""))
          .as("its fix, which an alive may repeat once in that second")
          .hasSizeBetween(1, 2)
          .map(line -> line.replace(",\"still\":true}", "}"))
          .allMatch(line -> line.endsWith("\"type\":\"position\",\"lat\":54.0,\"lon\":-1.5}"));
      int firstLog = new Roster(folder.mission()).agentNamed("gone");
      assertThat(client.signedLog(firstLog, Long.MAX_VALUE))
          .as("the earlier log, from which its verdicts are proved")
          .isNotEmpty()
          .allMatch(line -> Json.MAPPER.readTree(line).path("agent").asInt() == firstLog);
      assertThat(Jigsaw.succeed("verdicts", "--cluster", dir, "--rollup", "squad", "--json"))
          .contains("\"east\"", "\"west\"")
          .doesNotContain("violation");
      assertThat(Jigsaw.succeed("audit", "--cluster", dir))
          .containsSubsequence("agent-lose", "mission-apply", "agent-import", "agent-reenrol");

      String otherKey = Posts.key(0).publicBase64();
      write(
          ROSTER
              .replace("sensor_range", "sensor_range,key")
              .replace(",50\n", ",50,\n")
              .replace("radio,50,", "radio,50," + otherKey),
          site("quay", 1));
      assertThat(Jigsaw.run("mission", "apply", file, "--cluster", dir, "--dry-run").err())
          .contains("the roster has another key for ear");
    } finally {
      for (String name : List.copyOf(robots.keySet())) {
        stop(name);
      }
    }
  }

  private static String order(Path dir, Object... words) throws Exception {
    return Jigsaw.succeed(
        Stream.concat(Stream.of(words), Stream.of("--cluster", dir, "--reason", "a test"))
            .toArray());
  }

  private boolean isLost(JsonNode record) {
    return record.path("answer").asString().equals("unknown")
        && record.path("evidence").asString().equals("lost");
  }

  /** A place's records, once one has the answer. */
  private static List<JsonNode> once(
      RunningCluster cluster, String rule, String place, String answer) throws Exception {
    Function<String, List<JsonNode>> ofPlace =
        lines ->
            lines
                .lines()
                .map(Json.MAPPER::readTree)
                .filter(
                    r ->
                        r.path("rule").asString().equals(rule)
                            && r.path("place").asString().equals(place))
                .toList();
    Predicate<JsonNode> wanted = record -> record.path("answer").asString().equals(answer);
    List<JsonNode> records =
        ofPlace.apply(
            cluster.verdictsOnce(lines -> ofPlace.apply(lines).stream().anyMatch(wanted)));
    assertThat(records).anyMatch(wanted);
    return records;
  }

  private RobotAgent robot(String name) {
    return Objects.requireNonNull(robots.get(name));
  }

  private synchronized void sayAlive() {
    robots.values().forEach(RobotAgent::alive);
  }

  private synchronized void stop(String name) throws IOException {
    Objects.requireNonNull(robots.remove(name)).close();
  }

  private void start(String name, String spool, ClusterClient client, ClusterFolder folder)
      throws IOException {
    Mission mission = client.mission();
    AgentSpec row = mission.agents().get(new Roster(mission).agentNamed(name));
    SigningKey key = SigningKey.fromBase64(folder.agentSecrets(List.of(row)).getFirst());
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(mission, client.placement(), folder.trust(), name, key);
    robots.put(
        name, new RobotAgent(enrolment, temp.resolve(spool), AgentSettings.DEFAULT, _ -> {}));
  }

  private static String site(String name, double lon) {
    return """
        {"type":"Feature","id":"%s","geometry":{"type":"Point","coordinates":[%s,54]}}"""
        .formatted(name, lon);
  }

  private Path write(String roster, String sites) throws IOException {
    Files.writeString(temp.resolve("roster.csv"), roster);
    Files.writeString(
        temp.resolve("sites.geojson"),
        "{\"type\":\"FeatureCollection\",\"features\":[" + sites + "]}");
    Files.writeString(
        temp.resolve("cells.geojson"),
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","id":"yard","geometry":{"type":"Polygon",
        "coordinates":[[[-1.51,53.99],[-1.49,53.99],[-1.49,54.01],[-1.51,54.01],[-1.51,53.99]]]}}]}
        """);
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: changing
        starts: %d
        window: 1s
        roster: roster.csv
        rules:
          - {name: jigsaw, type: collection, places: sites.geojson, kinds: [imagery, radio], within: 6h}
          - {name: crowding, type: occupancy, places: cells.geojson, at_most: 9}
        """
            .formatted(startsMs));
  }
}
