package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.Json;
import jigsaw.operator.proof.Verifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An operator's questions from the command line, about a mission that is a minute old. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShiftTest {
  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static long startsMs;

  @BeforeAll
  static void playTheMission() throws Exception {
    startsMs = System.currentTimeMillis() / 10_000 * 10_000 - 60_000;
    cluster = new RunningCluster(folder.resolve("cluster"), writeMission());
    cluster.up();
    Jigsaw.succeed("swarm", folder.resolve("trace.jsonl"), "--cluster", cluster.dir());
    cluster.verdictsOnce(lines -> lines.contains("contradicts"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @Order(1)
  void statusBeginsWithTheStateNowAndAnOldViolationIsHistory() throws Exception {
    assertThat(ask("status"))
        .startsWith("Now: UNKNOWN")
        .containsPattern("(?s)CLEAR +radio +places: 1 clear.*VIOLATION +radio +1 violation")
        .contains("blindy (squad a): blind from");
    assertThat(ask("status", "--region", "south")).startsWith("Now in south: UNKNOWN");
    assertThatThrownBy(() -> ask("verdicts", "--rollup", "region"))
        .hasMessageContaining("needs --rule limits");
    assertThat(ask("verdicts", "--rollup", "region", "--rule", "limits", "--from", "-1h"))
        .contains("north: kept its own limits", "a part in the VIOLATION of radio at zone")
        .doesNotContain("CLEAR");
  }

  @Test
  @Order(1)
  void agentsAndTheirEvidenceAreFound() throws Exception {
    assertThat(ask("agent", "list", "--state", "never_heard").lines().skip(1))
        .singleElement()
        .asString()
        .contains("ghost");
    assertThat(ask("agent", "show", "blindy")).contains("jigsaw at south (blind)", "49.0000000");
    assertThat(ask("evidence", "--from", startsMs + 22_000, "--to", startsMs + 23_000))
        .hasLineCount(1)
        .contains("amount=61");
  }

  @Test
  @Order(1)
  void eachIncidentShowsItsOwnEvidence() throws Exception {
    assertThat(incident("--rule", "radio")).contains("add up to 121", "under 100");
    assertThat(incident("--kind", "limits")).containsPattern("#2 collect.*<- broke the limit");
    assertThat(incident("--kind", "contradiction")).contains("(liar)", "#3 collect");
    assertThat(incident("--kind", "lost")).contains("blindy: blind from");
    assertThat(ask("incidents", "--open")).contains("proved wrong").doesNotContain("radio");
  }

  @Test
  @Order(1)
  void theExampleAlertsUseOnlyMetricsThatTheExampleScrapes() throws Exception {
    Path example = Path.of("../../examples/prometheus");
    StringBuilder scraped = new StringBuilder();
    ClusterClient client = new ClusterClient(ClusterFolder.open(cluster.dir()));
    for (String path : matches("(?<=metrics_path: /v1/)\\S+", example.resolve("prometheus.yml"))) {
      try (BufferedReader body = client.open(0, path)) {
        scraped.append(body.readAllAsString());
      }
    }
    // The forecast needs minutes of samples. A gateway's metric needs a gateway, and its own cases
    // in tests/gateway scrape it.
    assertThat(
            matches(
                "jigsaw_(?!disk_days_left|gateway_hears_broker)\\w+",
                example.resolve("alerts.yml")))
        .contains("jigsaw_shard_available")
        .allSatisfy(metric -> assertThat(scraped).contains("# HELP " + metric + " "));
  }

  @Test
  @Order(2)
  void oneProofCoversAPeriodAndNamesTheOrderThatItRestsOn() throws Exception {
    Path file = folder.resolve("proof.gz");
    assertThat(ask("prove", "radio", "zone", "-1h", "--to", "now", "--out", file))
        .containsSubsequence("CLEAR", "VIOLATION", "CLEAR")
        .doesNotContain("order");
    List<String> bundle;
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      bundle = new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
    assertRejected(bundle, claims -> claims.remove(1), "leaves out the window");
    assertRejected(
        bundle, claims -> ((ObjectNode) claims.get(1)).put("answer", "clear"), "another answer");

    Jigsaw.Outcome unknown =
        Jigsaw.run("prove", "jigsaw", "south", "-1h", "--to", "now", "--cluster", cluster.dir());
    assertThat(unknown.err()).contains("UNKNOWN", "blindy was blind");

    ask("agent", "lose", "ghost", "--from", startsMs, "--reason", "never left the hangar");
    cluster.verdictsOnce(lines -> !lines.contains("ghost"));
    assertThat(ask("prove", "jigsaw", "east", "-1h", "--to", "now", "--out", file))
        .contains("It rests on an operator's order: ghost was declared lost");
  }

  private static void assertRejected(List<String> bundle, Consumer<ArrayNode> forge, String why) {
    JsonNode header = Json.MAPPER.readTree(bundle.getFirst());
    forge.accept((ArrayNode) header.path("verdicts"));
    Stream<String> forged = Stream.concat(Stream.of(header.toString()), bundle.stream().skip(1));
    assertThatThrownBy(() -> Verifier.verify(forged.iterator())).hasMessageContaining(why);
  }

  private static List<String> matches(String pattern, Path file) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(found -> found.group())
        .toList();
  }

  private static String incident(String option, String value) throws Exception {
    String line = ask("incidents", "--json", option, value).lines().findFirst().orElseThrow();
    return ask("incidents", Json.MAPPER.readTree(line).path("id").asString());
  }

  private static String ask(Object... words) throws IOException, InterruptedException {
    return Jigsaw.succeed(
        Stream.concat(Stream.of(words), Stream.of("--cluster", cluster.dir())).toArray());
  }

  private static Path writeMission() throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range
        one,red,north,50,10,5,,0
        two,blue,north,50,10,5,,0
        blindy,a,south,49,10,1,photo radio,100
        ghost,b,east,50,14,1,photo radio,100
        liar,b,east,48,14,1,photo radio,100
        """);
    String places = "{\"type\":\"FeatureCollection\",\"features\":[%s]}";
    String place =
        "{\"type\":\"Feature\",\"id\":\"%s\",\"geometry\":{\"type\":\"%s\",\"coordinates\":%s}}";
    Files.writeString(
        folder.resolve("sites.geojson"),
        places.formatted(
            String.join(
                ",",
                place.formatted("south", "Point", "[10,49]"),
                place.formatted("east", "Point", "[14,50]"),
                place.formatted("far", "Point", "[12,47]"))));
    Files.writeString(
        folder.resolve("zones.geojson"),
        places.formatted(
            place.formatted("zone", "Polygon", "[[[9.9,49.9],[10.1,49.9],[10,50.1],[9.9,49.9]]]")));
    String trace =
        """
        {"t":@0,"link":"jam","agents":["ghost","liar"]}
        {"agent":"blindy","t":@5,"type":"blind","lat":49,"lon":10,"until":@8}
        {"agent":"one","t":@21,"type":"emit","lat":50,"lon":10,"amount":60}
        {"agent":"two","t":@22,"type":"emit","lat":50,"lon":10,"amount":61}
        {"agent":"liar","t":@30,"type":"position","lat":48,"lon":14}
        {"agent":"liar","t":@31,"type":"collect","lat":47,"lon":12,"kind":"photo"}
        {"agent":"liar","t":@32,"type":"collect","lat":47,"lon":12,"kind":"radio"}
        {"t":@%d,"link":"up","agents":["liar"]}
        """
            .formatted((System.currentTimeMillis() - startsMs) / 1000 + 30);
    Files.writeString(
        folder.resolve("trace.jsonl"),
        Pattern.compile("@(\\d+)")
            .matcher(trace)
            .replaceAll(
                second -> Long.toString(startsMs + 1000 * Long.parseLong(second.group(1)))));
    return Files.writeString(
        folder.resolve("mission.yaml"),
        """
        name: shift
        starts: %d
        ends: %d
        tolerance: none
        roster: roster.csv
        rules:
          - {name: jigsaw, type: collection, places: sites.geojson, kinds: [photo, radio], within: 1h}
          - {name: radio, type: budget, places: zones.geojson, under: 100, within: 5s}
        """
            .formatted(startsMs, startsMs + 60_000));
  }
}
