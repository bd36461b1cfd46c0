package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import jigsaw.client.ClusterClient;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Times;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The console on a cluster of two regions. West's w-1 breaks the mill while east's e-2 is jammed at
 * east's yard, 380 m away. One agent of each region breaks east's gate. Earlier, w-1 and then also
 * w-3 have broken the budget of west's field.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleRegionsTest {
  private static final long WINDOW_MS = 2000;
  private static final long JAM_MS = 16_000;

  /** The map is a canvas, so its places are read from the library that draws it. */
  private static final String KEEP_MAPS =
      """
      window.maps = [];
      document.addEventListener("readystatechange", () => {
        if (document.readyState === "interactive") L.Map.addInitHook(function () { maps.push(this); });
      });
      window.placesOnMap = () => {
        const names = [];
        maps[0]?.eachLayer((layer) => layer.feature && names.push(layer.feature.properties.place));
        return names.sort().join(" ");
      };
      """;

  private final Mission mission = mission();
  private RunningRegions regions;
  private ClusterClient client;
  private Chromium chromium;
  private long jammedMs;

  @BeforeAll
  void start(@TempDir Path temp) throws Exception {
    regions = new RunningRegions(temp.resolve("c"), mission, List.of("west", "east"));
    chromium = new Chromium();
    regions.up();
    client = new ClusterClient(regions.folder());
    jammedMs = mission.startOf(mission.windowOf(System.currentTimeMillis() + 25_000));
    Jigsaw.succeed(
        "swarm", Files.write(temp.resolve("trace.jsonl"), trace()), "--cluster", regions.dir());
  }

  @AfterEach
  void closePages() {
    chromium.closePages();
  }

  @AfterAll
  void stop() {
    try (Chromium _ = chromium) {
      regions.close();
    }
  }

  @Test
  void theNextPersonInATabSeesOnlyTheirOwnPlaces() throws Exception {
    String ofWest = tokenOf("west");
    String ofEast = tokenOf("east");
    Page page = open("?whole", ofWest, "find=mill");
    assertThat(page.locator("#detail")).containsText("jigsaw at mill");
    assertThat(placesOnMap(page)).isEqualTo("field gate mill");

    page.click("header button:has-text('Sign out')");
    page.fill("#login input", ofEast);
    page.press("#login input", "Enter");
    assertThat(page.locator("#feed")).containsText("Live");
    assertThat(placesOnMap(page)).isEqualTo("gate yard");
    assertThat(page.content()).doesNotContain("mill");

    page.evaluate("hash => location.hash = hash", "find=a&token=" + ofWest);
    assertThat(page.locator("#detail")).containsText("jigsaw at gate");
    assertThat(page.locator("#detail")).containsText("w-1");
    assertThat(page.locator("#detail")).not().containsText("yard");
    assertThat(placesOnMap(page)).isEqualTo("field gate mill");
  }

  @Test
  void aCardCountsWhatItsRegionsStatusCounts() {
    incident("gate");
    JsonNode status = client.status("west").path("now");
    assertThat(status.at("/rules/0/violation").asInt()).as("the mill and the gate").isEqualTo(2);

    Locator card = open("", regions.folder().readToken(), "").getByLabel("west");
    assertThat(card.locator("tr:has-text('jigsaw') td").first()).hasText("2");
    assertThat(client.status().at("/now/regions/0/open/breach"))
        .isEqualTo(status.at("/open/breach"))
        .isEqualTo(status.at("/regions/0/open/breach"));
  }

  @Test
  void aPlaybackShowsAJamThatHeldUpOnlyAnotherRegionsPlace() {
    Page page = open("play=" + (jammedMs + JAM_MS / 2) + "&incident=" + incident("mill"));

    assertThat(page.locator("#moments")).containsText("w-1 collected");
    assertThat(page.locator("#caption").innerText()).containsPattern("Jammed: .*e-2");
    assertThat(page.locator("#detail").innerText()).containsPattern("no record.*: .*e-2");
  }

  @Test
  void aJamKeepsItsStartAndEndWhenThePeriodBeginsWithinIt() {
    // A period begins 30 s before the moment that is asked for.
    Page page = open("play=" + (jammedMs + JAM_MS / 2 + 30_000) + "&incident=" + incident("yard"));
    assertThat(page.locator("#moments")).containsText("e-2");

    String row = page.locator("#moments .row:has-text('Jam'):has-text('e-2')").first().innerText();
    List<String> times =
        Pattern.compile("\\d\\d:\\d\\d:\\d\\d")
            .matcher(row)
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(times).as(row).hasSize(2);
    assertThat(times.getFirst()).isIn(clockTimes(jammedMs - 2 * WINDOW_MS, jammedMs + WINDOW_MS));
    assertThat(times.getLast()).isIn(clockTimes(jammedMs + JAM_MS, jammedMs + JAM_MS + 8000));
  }

  @Test
  void aBudgetsVerdictListsOnlyTheEventsThatMakeUpItsTotal() throws Exception {
    long firstMs = mission.startsMs() + 4000;
    Locator detail = open("at=" + firstMs + "&incident=" + incident("field")).locator("#detail");
    assertThat(detail).containsText("Its events add up to 120 within 5s");

    assertThat(detail.innerText())
        .contains("from 1 agent", "w-1 of west-squad emitted 120")
        .doesNotContain("w-3");
    String told =
        Jigsaw.succeed(
            "explain", "radio", "field", Times.format(firstMs), "--cluster", regions.dir());
    Assertions.assertThat(told.lines().filter(line -> line.contains("amount=40"))).hasSize(3);
    Assertions.assertThat(told).doesNotContain("w-3");
  }

  private static List<String> clockTimes(long fromMs, long throughMs) {
    return LongStream.rangeClosed(fromMs / 1000, throughMs / 1000)
        .mapToObj(second -> Instant.ofEpochSecond(second).toString().substring(11, 19))
        .toList();
  }

  private static String placesOnMap(Page page) {
    return String.valueOf(page.waitForFunction("() => placesOnMap()").jsonValue());
  }

  private String tokenOf(String region) throws Exception {
    return Jigsaw.succeed(
            "access",
            "add",
            "of-" + region,
            "--role",
            "operator",
            "--region",
            region,
            "--reason",
            "hired",
            "--cluster",
            regions.dir())
        .strip();
  }

  private String incident(String place) {
    Supplier<JsonNode> id =
        () -> client.document("incidents", "kind", "breach", "place", place).at("/incidents/0/id");
    ScriptedAgent.await(() -> id.get().isString());
    return id.get().asString();
  }

  private Page open(String view) {
    return open("", regions.folder().adminToken(), view);
  }

  private Page open(String query, String token, String view) {
    Page page = chromium.newPage(1280, 1000);
    page.addInitScript(KEEP_MAPS);
    page.navigate(
        client.nodes().getFirst().consoleAddress() + query + "#token=" + token + "&" + view);
    return page;
  }

  private List<String> trace() {
    List<String> lines = new ArrayList<>();
    for (long ms = mission.startsMs(); ms < jammedMs + JAM_MS + 8000; ms += 1000) {
      if (ms == jammedMs || ms == jammedMs + JAM_MS) {
        lines.add(
            "{\"t\":%d,\"link\":\"%s\",\"agents\":[\"e-2\"]}"
                .formatted(ms, ms == jammedMs ? "jam" : "up"));
      }
      for (AgentSpec agent : mission.agents()) {
        lines.add(
            "{\"agent\":\"%s\",\"t\":%d,\"lat\":54,\"lon\":%s,\"type\":%s}"
                .formatted(
                    agent.name(),
                    ms,
                    Objects.requireNonNull(agent.start()).lonE7() / 1e7,
                    actionOf(agent.name(), ms)));
      }
    }
    return lines;
  }

  private String actionOf(String agent, long ms) {
    long second = (ms - mission.startsMs()) / 1000;
    if (second < 20 && (agent.equals("w-1") ? second >= 3 : agent.equals("w-3") && second >= 10)) {
      return "\"emit\",\"amount\":40";
    }
    return switch (agent + "@" + (ms - jammedMs) / 1000) {
      case "w-1@7", "w-2@7", "e-2@-6" -> "\"collect\",\"kind\":\"a\"";
      case "w-1@8", "e-1@8", "e-2@-5" -> "\"collect\",\"kind\":\"b\"";
      default -> "\"position\"";
    };
  }

  private static Mission mission() {
    long startsMs = (System.currentTimeMillis() / WINDOW_MS - 20) * WINDOW_MS;
    List<AgentSpec> agents =
        List.of(
            Borderland.agent("w-1", "west", 0, 100),
            Borderland.agent("w-2", "west", 1440, 100),
            Borderland.agent("w-3", "west", 2, 100),
            Borderland.agent("e-1", "east", 1460, 100),
            Borderland.agent("e-2", "east", 380, 100));
    List<PlaceSpec> sites =
        List.of(
            Borderland.place("mill", 0, 0).inRegion("west"),
            Borderland.place("yard", 380, 0).inRegion("east"),
            Borderland.place("gate", 1450, 0).inRegion("east"));
    List<PlaceSpec> zones = List.of(Borderland.place("field", 0, 100).inRegion("west"));
    List<RuleSpec> rules =
        List.of(
            new RuleSpec(
                "jigsaw", "collection", RuleSpec.Scope.REACH, sites, 3_600_000, List.of("a", "b")),
            new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, zones, 5000, List.of()));
    return new Mission(
        "m",
        1,
        startsMs,
        Mission.NO_END,
        WINDOW_MS,
        5,
        agents.stream()
            .map(
                row ->
                    row.withStart(
                        new Fix(
                            startsMs, Field.lat(0), Objects.requireNonNull(row.start()).lonE7())))
            .toList(),
        List.of(),
        rules);
  }
}
