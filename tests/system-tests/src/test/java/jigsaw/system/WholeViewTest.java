package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedSubscription;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Readers on both sides of a cut in {@link Borderland}, and after it heals. East proves a Violation
 * of the border zone alone, and has one half of a Violation at the border site. West owns both.
 */
@Tag("slow")
class WholeViewTest {
  private static final int WEST = 0;
  private static final int EAST = 3;
  private static final int FAR = 6;
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Mission MISSION = Borderland.mission().endingAt(Field.START_MS + 100_000);
  private static final String BROKEN_AT = Long.toString(Field.START_MS + 85_000);

  private final RunningRegions regions;
  private final ClusterClient any;
  private final Webhook pager = new Webhook(Duration.ZERO);
  private final Path temp;
  private final Path dir;

  WholeViewTest(@TempDir Path temp) throws IOException {
    this.temp = temp;
    regions = new RunningRegions(temp.resolve("c"), MISSION, Borderland.REGIONS);
    dir = regions.dir();
    any = new ClusterClient(regions.folder());
  }

  @AfterEach
  void stop() {
    regions.close();
    pager.close();
  }

  @Test
  void eachSideSeesEveryPlaceAndNoVerdictGoesBack() throws Exception {
    regions.up();
    await(
        () ->
            ClusterClient.isWhole(document(EAST, "overview"))
                && ClusterClient.isWhole(document(WEST, "overview")));
    Jigsaw.succeed("alerts", "add", "pager", pager.url(), "--reason", "On call", "--cluster", dir);
    regions.cutOff("east");
    Jigsaw.succeed("swarm", Files.write(temp.resolve("trace.jsonl"), trace()), "--cluster", dir);

    await(() -> answersAt(EAST, "radio").contains("violation"));
    List<JsonNode> east = lines(EAST, "verdicts");
    assertThat(east)
        .filteredOn(record -> record.path("place").asString().equals("far"))
        .map(record -> record.path("answer").asString())
        .containsExactly("unavailable", "unavailable", "unavailable");
    assertThat(windowsByPlace(east))
        .hasSize(12)
        .allSatisfy((_, windows) -> assertThat(windows).isEqualTo(10));
    assertThat(answersAt(EAST, "radio")).containsExactly("unavailable", "violation", "unavailable");
    assertThat(answersAt(WEST, "radio")).containsExactly("clear", "unknown");
    JsonNode radio = document(EAST, "status").path("rules").get(1);
    assertThat(radio.path("violation").asInt()).isEqualTo(1);
    assertThat(radio.path("unavailable").asInt()).isEqualTo(29);
    assertThat(
            Jigsaw.succeed(
                "explain", "radio", "border", BROKEN_AT, "--cluster", dir, "--region", "east"))
        .contains("VIOLATION", "e-2");

    CompletableFuture<Cursor> shown = new CompletableFuture<>();
    ClusterClient ofEast = ClusterClient.connect(regions.folder(), "east");
    try (FeedSubscription _ =
        ofEast.watch(
            ofEast.start(),
            record -> {
              if (record.verdict().answer() == Answer.VIOLATION) {
                shown.complete(record.cursor());
              }
            })) {
      shown.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }
    assertThat(shown.join().regional().regions()).containsOnlyKeys("east");
    assertThat(answersAt(WEST, "radio", "cursor", shown.join().text()))
        .containsExactly("clear", "unknown", "unavailable", "unknown");

    regions.heal(Set.of("east", "far"));
    await(() -> document(FAR, "overview").at("/regions/1/open").isObject());
    JsonNode card = document(FAR, "overview").at("/regions/1");
    assertThat(card.path("answer").asString())
        .as("as its own status, since the border awaits it")
        .isEqualTo("unknown")
        .isEqualTo(document(FAR, "overview", "region", "east").path("answer").asString());
    assertThat(card.path("all_clear").asBoolean()).as("while its breach is pending").isFalse();
    regions.cutOff("east");

    String proved =
        document(EAST, "incidents", "kind", "breach").at("/incidents/0/latest").asString();
    Jigsaw.succeed(
        "acknowledge",
        proved,
        "--reason",
        "radio turned down",
        "--cluster",
        dir,
        "--region",
        "east");
    prove("radio", BROKEN_AT, "--region", "east");
    lookAtEastsConsole();

    regions.heal();
    await(() -> answersAt(WEST, "radio").equals(List.of("clear", "violation", "clear")));
    await(
        () ->
            lines(EAST, "verdicts").stream()
                .allMatch(record -> record.path("evidence").asString("").equals("complete")));
    assertThat(lines(EAST, "verdicts"))
        .containsExactlyInAnyOrderElementsOf(lines(WEST, "verdicts"));
    assertThat(lines(EAST, "verdicts", "rollup", "mission"))
        .map(record -> record.path("answer").asString())
        .containsExactly("clear", "violation");
    assertThat(document(EAST, "status").path("rules"))
        .isEqualTo(document(WEST, "status").path("rules"));
    assertThat(windowsByPlace(lines(WEST, "verdicts", "region", "east")).keySet())
        .hasSize(6)
        .allMatch(key -> key.matches(".*(east|border)\""));
    Set<String> fed = ConcurrentHashMap.newKeySet();
    Cursor head = ofEast.now();
    try (FeedSubscription feed =
        ofEast.watch(
            ofEast.start(),
            record -> fed.add(Json.MAPPER.readTree(record.json()).path("place").asString()))) {
      await(() -> feed.cursor().covers(head));
      assertThat(feed.cursor().regional().regions()).containsOnlyKeys("east", "west");
    }
    assertThat(fed).containsExactlyInAnyOrder("east", "border");
    assertThat(document(EAST, "agents").path("total").asInt()).isEqualTo(5);
    JsonNode breaches = document(EAST, "incidents", "kind", "breach");
    assertThat(breaches.path("incidents").valueStream().map(one -> one.path("rule").asString()))
        .containsExactlyInAnyOrder("radio", "jigsaw");
    assertThat(
            document(EAST, "explain", "rule", "jigsaw", "place", "border", "at", BROKEN_AT)
                .path("events")
                .findValuesAsString("agent"))
        .containsExactlyInAnyOrder("w-2", "e-2");
    UUID session = UUID.randomUUID();
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(regions.folder().trust().sslContext()).build()) {
      BiFunction<Integer, String, HttpRequest.Builder> to =
          (node, path) ->
              HttpRequest.newBuilder(
                      URI.create(any.nodes().get(node).consoleAddress()).resolve(path))
                  .header("Authorization", "Bearer " + regions.folder().readToken())
                  .header("Console-Session", session.toString());
      http.send(
          to.apply(EAST, "/console/sign-out?session=" + session)
              .POST(HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.discarding());
      await(
          () ->
              http.sendAsync(
                          to.apply(WEST + 1, "/v1/time").build(),
                          HttpResponse.BodyHandlers.discarding())
                      .join()
                      .statusCode()
                  == 410);
    }
    assertThat(lines(WEST, "evidence", "agent", "f-1")).hasSize(100);
    assertThat(prove("jigsaw", BROKEN_AT)).contains("VIOLATION", "of 2 agents");
    assertThat(prove("crowding", BROKEN_AT)).contains("CLEAR", "of 2 agents");
    ClusterClient west = ClusterClient.connect(regions.folder().region("west"));
    await(
        () ->
            west.audit().stream()
                .anyMatch(
                    entry ->
                        entry.contains("radio turned down")
                            && entry.contains("covers 1 of its 1")));
    await(
        () ->
            pager.accepted.stream()
                .anyMatch(
                    one ->
                        one.path("rule").asString("").equals("radio")
                            && one.path("sent_by").asString().equals("east")
                            && one.path("state").asString().equals("resolved")));
    // The joint breach at west's site goes on, and is east's concern too.
    await(() -> document(EAST, "overview").at("/regions/1/open/breach").asInt() == 1);
    assertThat(
            document(EAST, "incidents", "rule", "radio", "pending", "true").path("total").asInt())
        .isZero();
    await(() -> pagesOf("jigsaw").size() == 1);
    Thread.sleep(1000);
    assertThat(pagesOf("radio")).as("only east has paged").hasSize(1);
  }

  /** The regions that have paged for a breach of the rule, each by its first node. */
  private Set<Integer> pagesOf(String rule) {
    return pager.accepted.stream()
        .filter(
            one ->
                one.path("rule").asString("").equals(rule)
                    && one.path("kind").asString().equals("breach")
                    && one.path("state").asString().equals("firing"))
        .map(
            one ->
                IntStream.range(WEST, EAST)
                        .anyMatch(
                            node ->
                                one.path("link")
                                    .asString()
                                    .startsWith(any.nodes().get(node).consoleAddress()))
                    ? WEST
                    : EAST)
        .collect(Collectors.toSet());
  }

  private void lookAtEastsConsole() {
    try (Chromium browser = new Chromium()) {
      Page page = browser.newPage(1280, 720);
      page.navigate(
          any.nodes().get(EAST).consoleAddress() + "#token=" + regions.folder().readToken());
      PlaywrightAssertions.assertThat(page.getByLabel("far"))
          .containsText("It does not answer this node");
      PlaywrightAssertions.assertThat(page.getByLabel("east")).containsText("at far");
      page.getByLabel("east").locator("h2 a").click();
      PlaywrightAssertions.assertThat(page.locator("#rules"))
          .containsText("1 unavailable, 1 clear");
      page.locator("#list a.row").first().click();
      PlaywrightAssertions.assertThat(page.locator("#detail")).containsText("radio turned down");
    }
  }

  /** Returns what {@code verify} says of a proof at the border. */
  private String prove(String rule, String at, String... more) throws Exception {
    Path bundle = temp.resolve(rule + ".gz");
    Jigsaw.succeed(
        Stream.concat(
                Stream.of("prove", rule, "border", at, "--out", bundle, "--cluster", dir),
                Stream.of(more))
            .toArray());
    String fingerprint =
        Jigsaw.succeed(
            Stream.concat(Stream.of("mission", "fingerprint", "--cluster", dir), Stream.of(more))
                .toArray());
    return Jigsaw.succeed("verify", bundle, "--fingerprint", fingerprint.strip());
  }

  private static List<String> trace() {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < 100; second++) {
      for (AgentSpec agent : MISSION.agents()) {
        double startM = Field.eastM(Objects.requireNonNull(agent.start()).lonE7());
        double goalM =
            agent.name().equals("e-2")
                ? Borderland.BORDER_M
                : agent.name().equals("w-2") ? Borderland.BORDER_M - 40 : startM;
        String type =
            switch (agent.name() + "@" + second) {
              case "e-2@81" -> "\"emit\",\"amount\":100";
              case "e-2@80" -> "\"collect\",\"kind\":\"a\"";
              case "w-2@80" -> "\"collect\",\"kind\":\"b\"";
              default -> "\"position\"";
            };
        lines.add(
            "{\"agent\":\"%s\",\"t\":%d,\"lat\":54,\"lon\":%s,\"type\":%s}"
                .formatted(
                    agent.name(),
                    Field.START_MS + second * 1000L,
                    Field.lon(Math.clamp(goalM, startM - 9 * second, startM + 9 * second)) / 1e7,
                    type));
      }
    }
    return lines;
  }

  private static Map<String, Long> windowsByPlace(List<JsonNode> records) {
    return records.stream()
        .filter(record -> !record.path("rule").asString().equals("limits"))
        .collect(
            Collectors.groupingBy(
                record -> record.path("rule") + " " + record.path("place"),
                Collectors.summingLong(
                    record ->
                        (Times.parse(record.path("to").asString())
                                - Times.parse(record.path("from").asString()))
                            / MISSION.windowMs())));
  }

  private List<String> answersAt(int node, String rule, String... more) {
    return lines(
            node,
            "verdicts",
            Stream.concat(Stream.of("rule", rule, "place", "border"), Stream.of(more))
                .toArray(String[]::new))
        .stream()
        .map(record -> record.path("answer").asString())
        .toList();
  }

  private List<JsonNode> lines(int node, String route, String... parameters) {
    try (BufferedReader answer = any.open(node, route, parameters)) {
      List<JsonNode> lines =
          answer.lines().map(Json.MAPPER::readTree).filter(line -> !line.has("heartbeat")).toList();
      assertThat(lines.getLast().has("end")).as("%s", lines.getLast()).isTrue();
      return lines.subList(0, lines.size() - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode document(int node, String route, String... parameters) {
    try {
      return any.documentOf(node, route, parameters);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Polling.until(PATIENCE, condition)).isTrue();
  }
}
