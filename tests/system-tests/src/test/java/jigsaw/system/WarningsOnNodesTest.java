package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.NotRecordedException;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.news.WouldBreak;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.HomeFinder;
import jigsaw.core.log.Event;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Real robots of two regions at west's places on the border, with a pager. The site is broken by a
 * and b within an hour, and the zone by 100.
 */
@Tag("slow")
class WarningsOnNodesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int LAT = Field.lat(0);
  private static final int LON = Field.lon(Borderland.BORDER_M);

  private final Path temp;
  private final BorderlandCommands operator;

  WarningsOnNodesTest(@TempDir Path temp) {
    this.temp = temp;
    operator = new BorderlandCommands(temp.resolve("c"));
  }

  private Mission mission() throws IOException {
    Path file = operator.writeMission();
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("( *)within: \"?10s\"?", "$1within: 1h\n$1severity: warning")
            .replaceFirst("( *)within: \"?5s\"?", "$1within: 1h\n$1warn: 60%"));
    Mission read = MissionFiles.read(file);
    // The robots begin at the border, and the cell there is left out.
    return read.withAgents(
            read.agents().stream()
                .map(row -> row.name().endsWith("2") ? row.withStart(null) : row)
                .toList())
        .withRules(read.rules().subList(0, 2));
  }

  @Test
  void operatorsAndRobotsHearOfAPlaceAcrossABorderAndThroughEachNodesFailure() throws Exception {
    try (RunningRegions regions =
            new RunningRegions(operator.folder(), mission(), List.of("west", "east"));
        Webhook pager = new Webhook(Duration.ZERO)) {
      regions.up();
      operator.give("alerts add pager " + pager.url() + " --near-limit");
      assertThat(operator.read("alerts test pager")).contains("has taken a test alert");
      assertThat(alerts(pager, "test")).hasSize(1);
      try (RobotAgent west = robot(regions.folder(), "w-2");
          RobotAgent east = robot(regions.folder(), "e-2")) {
        act(west, Event.collect(0, LAT, LON, "a", "border"));
        act(west, Event.emit(0, LAT, LON, 30));
        act(east, Event.emit(0, LAT, LON, 30));
        await(() -> alerts(pager, "near_limit").size() == 2);
        String listed = operator.read("warnings --json");
        assertThat(listed.lines())
            .hasSize(2)
            .anyMatch(line -> line.contains("\"lacks\":[\"b\"]"))
            .anyMatch(line -> line.contains("\"used\":60,\"limit\":100"));
        assertThat(warningsFor(regions.folder(), "far")).isEmpty();
        assertThat(warningsFor(regions.folder(), "west")).hasSize(2);
        assertRefuses(east);
        assertRefuses(west);

        for (int node = 0; node < 3; node++) {
          regions.processes("west").kill(node);
          regions.processes("east").kill(node);
          await(
              () ->
                  Jigsaw.run("warnings", "--json", "--cluster", regions.dir())
                      .out()
                      .equals(listed));
          regions.up();
        }
      }
      // A restarted agent knows only what the new leaders tell it.
      try (RobotAgent east = robot(regions.folder(), "e-2")) {
        assertThat(east.awaitAcknowledged(PATIENCE)).isTrue();
        // Nothing shows that the news has come, short of an action. It takes well under a second.
        Thread.sleep(Duration.ofSeconds(10));
        assertRefuses(east);
        assertThat(alerts(pager, "near_limit")).hasSize(2);
        east.act(Event.collect(0, LAT, LON, "b", "border"), () -> {});
        await(() -> !alerts(pager, "breach").isEmpty());
        assertThat(alerts(pager, "breach"))
            .allMatch(one -> one.path("severity").asString().equals("warning"));
      }
    }
  }

  private static void act(RobotAgent robot, Event action) {
    // It counts even if a busy machine makes the sync too slow for the deed.
    var _ = robot.act(action, () -> {}, true);
  }

  private static void assertRefuses(RobotAgent robot) {
    Map.of("jigsaw", Event.collect(0, LAT, LON, "b", ""), "radio", Event.emit(0, LAT, LON, 40))
        .forEach(
            (rule, action) ->
                assertThatExceptionOfType(NotRecordedException.class)
                    .isThrownBy(() -> act(robot, action))
                    .extracting(NotRecordedException::wouldBreak)
                    .isEqualTo(Optional.of(new WouldBreak(rule, "border"))));
  }

  private RobotAgent robot(ClusterFolder whole, String name) throws Exception {
    ClusterFolder home = HomeFinder.ofAgent(whole, name);
    Mission mission = home.latestMission();
    AgentSpec row = mission.agents().get(new Roster(mission).agentNamed(name));
    SigningKey key = SigningKey.fromBase64(home.agentSecrets(List.of(row)).getFirst());
    RobotAgent robot =
        new RobotAgent(
            new RobotAgent.Enrolment(mission, home.latestPlacement(), home.trust(), name, key),
            temp.resolve(name),
            AgentSettings.DEFAULT,
            _ -> {});
    robot.recordFirst();
    robot.position(LAT / 1e7, LON / 1e7);
    await(() -> robot.clusterMs().isPresent());
    return robot;
  }

  private JsonNode warningsFor(ClusterFolder folder, String region) throws Exception {
    String entry =
        operator.give("access add of-%s --role viewer --region %1$s --json".formatted(region));
    Credential token = Credential.of(Json.MAPPER.readTree(entry).path("token").asString());
    return ClusterClient.connect(folder.withToken(token)).document("warnings").path("warnings");
  }

  /** Alerts are sent at least once, so a repeat with the same id is left out. */
  private static List<JsonNode> alerts(Webhook pager, String kind) {
    Map<String, JsonNode> byId = new LinkedHashMap<>();
    pager.accepted.stream()
        .filter(one -> one.path("kind").asString().equals(kind))
        .forEach(one -> byId.put(one.path("id").asString() + one.path("state"), one));
    return List.copyOf(byId.values());
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(100);
    }
  }
}
