package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import jigsaw.client.FeedSubscription;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A region's roll-ups and status beside its list, in a {@link Borderland} whose agents have no
 * range. East's e-2 breaks west's zone at the border in window 8, and is blind there in window 12.
 * West's w-1 breaks west's other zone in window 2.
 */
@Tag("slow")
class RegionScopeTest {
  private static final int WINDOWS = 14;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Mission MISSION = mission();

  private final Path temp;
  private final Path dir;

  RegionScopeTest(@TempDir Path temp) {
    this.temp = temp;
    dir = temp.resolve("c");
  }

  private static Mission mission() {
    Mission bounded = Borderland.mission().endingAt(Field.START_MS + WINDOWS * 10_000);
    return bounded
        .withAgents(bounded.agents().stream().map(row -> row.withRangeLimit(null)).toList())
        .withRules(
            bounded.rules().stream()
                .map(
                    rule ->
                        rule.withEachPlace(
                            place ->
                                place.inRegion(
                                    place.name().equals("border") ? "west" : place.name())))
                .toList());
  }

  @AfterEach
  void stop() {
    new LocalCluster(ClusterFolder.open(dir)).down();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyCoverWhatItsAgentsDoAtAnotherRegionsPlace(boolean regional) throws Exception {
    int port = Ports.next();
    ClusterFolder folder =
        regional
            ? NewFolders.ofCluster(dir, MISSION, Layout.localRegions(Borderland.REGIONS, port), 1)
            : NewFolders.ofCluster(dir, MISSION, Layout.local(MISSION, 3, port, 1));
    Jigsaw.succeed("cluster", "up", dir);
    Jigsaw.succeed("swarm", Files.write(temp.resolve("trace.jsonl"), trace()), "--cluster", dir);
    ClusterClient admin = new ClusterClient(folder);
    ClusterClient edda = ClusterClient.connect(folder.withToken(viewerOf("east")));
    assertThat(
            Polling.until(
                PATIENCE,
                () ->
                    answers(admin, "rule", "radio", "rollup", "rule").equals("ccvcccccvccc?c")
                        && answers(edda, "rule", "radio", "place", "east").matches("c+")))
        .isTrue();

    // With nodes of its own, a region whose agents have no range has every place.
    for (ClusterClient reader : List.of(admin, edda)) {
      String expected = regional && reader.equals(admin) ? "ccvcccccvccc?c" : "ccccccccvccc?c";
      assertThat(answers(reader, "region", "east", "rule", "radio")).isEqualTo(expected);
      assertThat(answers(reader, "region", "east", "rule", "radio", "rollup", "rule"))
          .isEqualTo(expected);
      assertThat(answers(reader, "region", "east", "rollup", "mission")).isEqualTo(expected);
      JsonNode radio = reader.status("east").path("rules").get(1);
      assertThat(radio.path("answer").asString()).isEqualTo("violation");
      assertThat(radio.path("violation").asLong())
          .isEqualTo(expected.chars().filter(answer -> answer == 'v').count());
      assertThat(radio.path("unknown").asInt()).isEqualTo(1);
    }
    assertThat(fedTo(edda))
        .filteredOn(record -> !record.path("place").asString().equals("east"))
        .isNotEmpty()
        .allMatch(record -> record.path("answer").asString().equals("violation"));

    ClusterClient fay = ClusterClient.connect(folder.withToken(viewerOf("far")));
    assertThat(answers(fay, "rollup", "mission")).isEqualTo("c".repeat(WINDOWS));
    assertThat(fay.status().path("answer").asString()).isEqualTo("clear");
  }

  private Credential viewerOf(String region) throws Exception {
    String entry =
        Jigsaw.succeed(
            "access",
            "add",
            "of-" + region,
            "--role",
            "viewer",
            "--region",
            region,
            "--json",
            "--reason",
            "hired",
            "--cluster",
            dir);
    return Credential.of(Json.MAPPER.readTree(entry).path("token").asString());
  }

  private static List<JsonNode> fedTo(ClusterClient reader) {
    List<JsonNode> records = new CopyOnWriteArrayList<>();
    Cursor head = reader.now();
    try (FeedSubscription feed =
        reader.watch(reader.start(), record -> records.add(Json.MAPPER.readTree(record.json())))) {
      assertThat(Polling.until(PATIENCE, () -> feed.cursor().covers(head))).isTrue();
    }
    return records;
  }

  /** For each window its gravest record: v for a Violation, c for Clear, and otherwise ?. */
  private static String answers(ClusterClient reader, String... parameters) {
    List<JsonNode> records = new ArrayList<>();
    try {
      reader.streamOf(0, line -> records.add(Json.MAPPER.readTree(line)), "verdicts", parameters);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    StringBuilder text = new StringBuilder();
    IntStream.range(0, WINDOWS)
        .mapToLong(window -> Field.START_MS + window * MISSION.windowMs())
        .forEach(
            atMs -> {
              List<String> answers =
                  records.stream()
                      .filter(record -> Times.parse(record.path("from").asString()) <= atMs)
                      .filter(record -> atMs < Times.parse(record.path("to").asString()))
                      .map(record -> record.path("answer").asString())
                      .distinct()
                      .toList();
              text.append(
                  answers.contains("violation")
                      ? 'v'
                      : answers.equals(List.of("clear")) ? 'c' : '?');
            });
    return text.toString();
  }

  private static List<String> trace() {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < WINDOWS * 10; second++) {
      for (AgentSpec agent : MISSION.agents()) {
        double startM = Field.eastM(Objects.requireNonNull(agent.start()).lonE7());
        boolean visits = agent.name().equals("e-2");
        String type =
            switch (agent.name() + "@" + second) {
              case "e-2@81", "w-1@21" -> "\"emit\",\"amount\":100";
              case "e-2@121" ->
                  "\"blind\",\"concerns\":[\"emit\"],\"until\":" + (Field.START_MS + 122_000);
              default -> "\"position\"";
            };
        lines.add(
            "{\"agent\":\"%s\",\"t\":%d,\"lat\":54,\"lon\":%s,\"type\":%s}"
                .formatted(
                    agent.name(),
                    Field.START_MS + second * 1000L,
                    Field.lon(visits ? Math.max(Borderland.BORDER_M, startM - 9 * second) : startM)
                        / 1e7,
                    type));
      }
    }
    return lines;
  }
}
