package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import jigsaw.operator.explain.Explainer;
import jigsaw.operator.proof.ProofTerms;
import jigsaw.operator.proof.Prover;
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

/**
 * One finished mission as an operator and an auditor meet it. Its names try to be markup and
 * formulas.
 */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorTest {
  private static final long STARTS_MS = 1_700_000_000_000L;
  private static final String SCRIPT =
      "<script>window.ran=1</script><img src=x onerror='window.ran=1'>";
  private static final String FORMULA = "=1+1";

  @TempDir static Path folder;
  private static RunningCluster cluster;
  private static Webhook webhook;
  private static ClusterClient client;

  @BeforeAll
  static void playAMissionWhileTheWebhookFailsAndItsSenderDies() throws Exception {
    cluster = new RunningCluster(folder.resolve("cluster"), writeMission());
    webhook = new Webhook(Duration.ofSeconds(30));
    cluster.up();
    client = new ClusterClient(ClusterFolder.open(cluster.dir()));
    Jigsaw.succeed("swarm", folder.resolve("trace.jsonl"), "--cluster", cluster.dir());
    Jigsaw.succeed(
        "alerts", "add", "pager", webhook.url(), "--cluster", cluster.dir(), "--reason", "on call");
    await(() -> !webhook.refused.isEmpty());
    cluster.kill("n1");
  }

  @AfterAll
  static void stop() {
    cluster.close();
    webhook.close();
  }

  @Test
  @Order(1)
  void explainsEachAnswer() throws Exception {
    assertThat(explain(SCRIPT, 15_000))
        .contains("VIOLATION", "scout (red) #1 collect", "walker (blue) #1 collect");
    assertThat(explain(FORMULA, 25_000))
        .contains("UNKNOWN", "dark (grey) blocks", "with a reach of");
    assertThat(explain(SCRIPT, 5000))
        .contains("CLEAR", "2 agents are sealed", "dark (grey) is excused");
  }

  @Test
  @Order(2)
  void aReportHasNoHolesAndNoFormulas() throws Exception {
    String csv =
        Jigsaw.succeed(
            "report",
            "--cluster",
            cluster.dir(),
            "--place",
            FORMULA,
            "--from",
            STARTS_MS - 10_000,
            "--to",
            STARTS_MS + 60_000);
    assertThat(
            csv.lines()
                .skip(1)
                .map(line -> String.join(" ", List.of(line.split(",")).subList(1, 5))))
        .containsExactly(
            "'=1+1 2023-11-14T22:13:10Z 2023-11-14T22:13:20Z outside_mission",
            "'=1+1 2023-11-14T22:13:20Z 2023-11-14T22:13:50Z unknown",
            "'=1+1 2023-11-14T22:13:50Z 2023-11-14T22:14:20Z outside_mission");
    assertThat(Jigsaw.run("report", "--cluster", cluster.dir(), "--place", "nowhere").status())
        .isEqualTo(2);
  }

  @Test
  @Order(3)
  void aProofHoldsOnlyWhileItIsWhole() throws Exception {
    Path file = folder.resolve("proof.gz");
    Jigsaw.succeed(
        "prove", "jigsaw", SCRIPT, STARTS_MS + 15_000, "--cluster", cluster.dir(), "--out", file);
    assertThat(Jigsaw.run("verify", file).err()).contains("--fingerprint", "--any-mission");
    assertThat(Jigsaw.succeed("verify", file, "--any-mission")).contains("VIOLATION");
    assertThat(Jigsaw.run("verify", file, "--fingerprint", "").status()).isEqualTo(2);
    for (long atMs : List.of(5000L, 15_000L)) {
      Verdict verdict =
          Explainer.verdictsIn(
                  client,
                  client.mission(),
                  "jigsaw",
                  SCRIPT,
                  STARTS_MS + atMs,
                  STARTS_MS + atMs + 1)
              .getFirst();
      List<String> whole = new ArrayList<>();
      ProofTerms terms =
          ProofTerms.of(client, ClusterFolder.open(cluster.dir()).trust().certificate());
      Prover.of(terms, client).write(List.of(verdict), whole::add);
      assertThat(Verifier.verify(whole.iterator()).verdicts().getFirst().answer())
          .isEqualTo(atMs == 5000 ? Answer.CLEAR : Answer.VIOLATION);
      assertRejected(whole, line -> line.startsWith("{\"agent\":0,") ? "" : line);
      assertRejected(whole, line -> line.startsWith("{\"agent\":0,\"events\"") ? "" : line);
      Event altered =
          Event.collect(STARTS_MS + 1001, 500_000_000, 100_000_000, "photo", SCRIPT)
              .stamped(1, STARTS_MS + 1001);
      assertRejected(
          whole,
          line ->
              line.startsWith("{\"agent\":0,\"events\"")
                  ? LogLines.of(new EventBatch(0, List.of(altered)))
                  : line);
      assertRejected(
          whole,
          line ->
              line.contains("\"clear\"")
                  ? line.replace("\"clear\"", "\"violation\"")
                  : line.replace("\"violation\"", "\"clear\""));
    }
  }

  @Test
  @Order(3)
  void aBacktestTriesOtherRulesAndStillAwaitsTheDarkAgent() throws Exception {
    Path draft =
        Files.writeString(
            folder.resolve("draft.yaml"),
            Files.readString(folder.resolve("mission.yaml"))
                .replace(
                    "1h",
                    "1h, during: [{from: '2023-11-14T22:13:25Z', to: '2023-11-15T00:00:00Z'}]"));
    Jigsaw.Outcome same =
        Jigsaw.run(
            "mission",
            "backtest",
            folder.resolve("mission.yaml"),
            "--from",
            STARTS_MS + 20_000,
            "--cluster",
            cluster.dir());
    assertThat(same.status()).as(same.err()).isEqualTo(1);
    assertThat(same.out()).contains("1 Violation, 1 Unknown and 0 Clear windows");
    Jigsaw.Outcome other =
        Jigsaw.run("mission", "backtest", draft, "--from", STARTS_MS, "--cluster", cluster.dir());
    assertThat(other.status()).as(other.err()).isEqualTo(3);
    assertThat(other.out()).contains("dark", "0 Violation, 3 Unknown and 3 Clear windows");
  }

  @Test
  @Order(3)
  void theApiAnswersAsItsDescriptionSays() throws Exception {
    Map<String, String> required =
        Map.of(
            "incident",
            client.document("incidents", "kind", "breach").at("/incidents/0/id").asString(),
            "agent",
            "scout",
            "name",
            "scout",
            "rule",
            "jigsaw",
            "place",
            SCRIPT,
            "at",
            Long.toString(STARTS_MS + 15_000),
            "cursor",
            client.start().text());
    new DescribedApi(ClusterFolder.open(cluster.dir()), 1).checkEveryRoute(required);
  }

  /** The row "Duplicate pages" of the field faults. */
  @Test
  @Order(4)
  void duplicatePagesAreDeliveredAtLeastOnceWithOneId() throws Exception {
    await(
        () ->
            Stream.of("breach", "blocked", "heartbeat")
                .allMatch(kind -> !idsOf(webhook.accepted, kind).isEmpty()));
    List<JsonNode> all =
        Stream.concat(webhook.refused.stream(), webhook.accepted.stream()).toList();
    assertThat(idsOf(all, "breach")).hasSize(1);
    assertThat(idsOf(all, "blocked")).hasSize(1);
    assertThat(all).allMatch(alert -> alert.path("state").asString().equals("firing"));
    assertThat(alertOf("breach").path("place").asString()).isEqualTo(SCRIPT);
  }

  @Test
  @Order(5)
  void theConsoleLeadsFromAnAlertToItsEventsAndFromAnUnknownToItsBlocker() throws Exception {
    await(() -> !idsOf(webhook.accepted, "breach").isEmpty());
    try (Chromium chromium = new Chromium()) {
      Page page = chromium.newPage(1280, 720);
      List<String> requested = new ArrayList<>();
      page.onRequest(request -> requested.add(request.url()));
      page.navigate(alertOf("breach").path("link").asString());
      page.fill("#token", ClusterFolder.open(cluster.dir()).adminToken());
      page.press("#token", "Enter");
      assertThat(page.locator("#detail")).containsText("scout of red collected photo");
      assertThat(page.locator("#detail h2")).containsText("jigsaw at " + SCRIPT);
      page.getByPlaceholder("Your name").fill("night shift");
      page.getByPlaceholder("Note").fill(SCRIPT);
      page.getByPlaceholder("Note").press("Enter");
      assertThat(page.locator("#detail")).containsText(SCRIPT + "night shift, ");
      page.click(".tabs a:has-text('Unknown')");
      page.click("#list a");
      assertThat(page.locator("#detail")).containsText("dark of grey, jammed or silent");
      page.click(".tabs a:has-text('Node faults')");
      assertThat(page.locator("#list")).containsText("unreachable");
      assertThat(page.evaluate("window.ran")).isNull();
      assertThat(requested).allMatch(url -> url.startsWith("https://127.0.0.1:"));
    }
  }

  private static void assertRejected(List<String> whole, UnaryOperator<String> damage) {
    List<String> damaged = whole.stream().map(damage).filter(line -> !line.isEmpty()).toList();
    assertThatThrownBy(() -> Verifier.verify(damaged.iterator()))
        .isInstanceOf(Verifier.RejectedException.class);
  }

  private static String explain(String place, long atMs) throws IOException, InterruptedException {
    return Jigsaw.succeed("explain", "jigsaw", place, STARTS_MS + atMs, "--cluster", cluster.dir());
  }

  private static JsonNode alertOf(String kind) {
    return webhook.accepted.stream()
        .filter(alert -> alert.path("kind").asString().equals(kind))
        .findFirst()
        .orElseThrow();
  }

  private static Set<String> idsOf(List<JsonNode> alerts, String kind) {
    return alerts.stream()
        .filter(alert -> alert.path("kind").asString().equals(kind))
        .map(alert -> alert.path("id").asString())
        .collect(Collectors.toSet());
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    for (int waitedMs = 0; waitedMs < 90_000 && !condition.getAsBoolean(); waitedMs += 100) {
      Thread.sleep(100);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private static Path writeMission() throws IOException {
    Files.writeString(
        folder.resolve("roster.csv"),
        """
        agent,squad,region,lat,lon,max_speed,kinds,sensor_range
        scout,red,north,50,10,5,photo,100
        walker,blue,north,50,10,5,radio,100
        dark,grey,south,49,10,5,photo radio,100
        """);
    String site =
        "{\"type\":\"Feature\",\"id\":\"%s\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[10,%d]}}";
    Files.writeString(
        folder.resolve("sites.geojson"),
        "{\"type\":\"FeatureCollection\",\"features\":["
            + site.formatted(SCRIPT, 50)
            + ","
            + site.formatted(FORMULA, 49)
            + "]}");
    Files.writeString(
        folder.resolve("trace.jsonl"),
        """
        {"t":1700000000000,"link":"jam","agents":["dark"]}
        {"agent":"scout","t":1700000001000,"type":"collect","lat":50,"lon":10,"kind":"photo"}
        {"agent":"walker","t":1700000012000,"type":"collect","lat":50,"lon":10,"kind":"radio"}
        """);
    return Files.writeString(
        folder.resolve("mission.yaml"),
        """
        name: operator
        starts: 2023-11-14T22:13:20Z
        ends: 2023-11-14T22:13:50Z
        roster: roster.csv
        rules:
          - {name: jigsaw, type: collection, places: sites.geojson, kinds: [photo, radio], within: 1h}
        """);
  }
}
