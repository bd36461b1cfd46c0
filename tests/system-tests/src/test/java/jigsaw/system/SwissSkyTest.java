package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An hour of real air traffic, whose verdicts other programs have worked out. */
@Tag("slow")
class SwissSkyTest {
  private static final Path DATA = Path.of("../../../shared/data/swiss-sky").toAbsolutePath();

  private static final Path TRACE = DATA.resolve("trace.jsonl.gz");
  private static final Duration WINDOW = Duration.ofSeconds(10);

  @TempDir private Path temp;
  private Map<Windows.Key, String> expected = Map.of();

  @BeforeEach
  void readExpected() throws IOException {
    assumeTrue(Files.isDirectory(DATA), "needs " + DATA.normalize());
    expected = Windows.answers(Files.readString(DATA.resolve("expected.jsonl")), WINDOW);
    assertThat(expected).hasSize(6_480);
  }

  /** The expected verdicts take the log exactly as recorded. */
  private Path mission() {
    Mission stated = MissionFiles.read(DATA.resolve("mission.yaml"));
    return MissionFiles.write(stated.withTolerance(Tolerance.NONE), temp.resolve("mission"));
  }

  @Test
  void theClusterGivesEveryVerdictAndKeepsThemThroughARestart() throws Exception {
    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission())) {
      cluster.up();
      Jigsaw.succeed("swarm", TRACE, "--cluster", cluster.dir());
      String lines = cluster.verdictsOnce(now -> Windows.answers(now, WINDOW).equals(expected));
      assertThat(Windows.answers(lines, WINDOW)).isEqualTo(expected);

      for (String node : List.of("n1", "n2", "n3")) {
        cluster.kill(node);
      }
      cluster.up();

      lines = Jigsaw.succeed("verdicts", "--cluster", cluster.dir(), "--json");
      assertThat(Windows.answers(lines, WINDOW)).isEqualTo(expected);
      assertThat(Jigsaw.succeed("evidence", "--cluster", cluster.dir(), "--json").lines().count())
          .isEqualTo(readTrace().size());
    }
  }

  @Test
  void anAircraftJammedToTheEndKeepsItsReachUnknown() throws Exception {
    List<String> trace = new ArrayList<>(readTrace());
    int cut = trace.size() / 2;
    while (!trace.get(cut).contains("\"position\"")) {
      cut++;
    }
    JsonNode last = Json.MAPPER.readTree(trace.get(cut));
    String aircraft = last.get("agent").asString();
    Instant jammedAt = Instant.ofEpochMilli(last.get("t").asLong());
    trace.add(
        cut + 1,
        "{\"t\":%d,\"link\":\"jam\",\"agents\":[\"%s\"]}"
            .formatted(jammedAt.toEpochMilli(), aircraft));
    Path jammed = Files.write(temp.resolve("jammed.jsonl"), trace);
    Predicate<JsonNode> awaitsOnlyIt =
        record ->
            Set.copyOf(record.path("missing").findValuesAsString("agent")).equals(Set.of(aircraft));

    try (RunningCluster cluster = new RunningCluster(temp.resolve("cluster"), mission())) {
      cluster.up();
      Jigsaw.succeed("swarm", jammed, "--cluster", cluster.dir());
      String lines =
          cluster.verdictsOnce(
              now -> {
                Collection<JsonNode> records = Windows.of(now, WINDOW).values();
                return !records.isEmpty()
                    && records.stream().filter(SwissSkyTest::isUnknown).allMatch(awaitsOnlyIt);
              });

      Map<Windows.Key, JsonNode> records = Windows.of(lines, WINDOW);
      assertThat(records.keySet()).isEqualTo(expected.keySet());
      records.forEach(
          (key, record) -> {
            if (isUnknown(record)) {
              assertThat(awaitsOnlyIt).accepts(record);
              assertThat(key.start().plus(WINDOW)).isAfterOrEqualTo(jammedAt);
            } else {
              assertThat(record.get("answer").asString())
                  .as("%s", key)
                  .isEqualTo(expected.get(key));
            }
            // Twenty minutes at 400 m/s reach every cell.
            if (key.start().isAfter(jammedAt.plus(Duration.ofMinutes(20)))) {
              assertThat(record.get("answer").asString()).as("%s", key).isNotEqualTo("clear");
            }
          });
    }
  }

  private static boolean isUnknown(JsonNode record) {
    return record.get("answer").asString().equals("unknown");
  }

  private static List<String> readTrace() throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(TRACE))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
  }
}
