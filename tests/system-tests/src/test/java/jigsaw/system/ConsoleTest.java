package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import jigsaw.client.ClusterClient;
import jigsaw.client.admin.AdminClient;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One shift in a real browser, in order. No test relies on a slow one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class ConsoleTest {
  private static final String GREEN = "rgb(46, 125, 50)";

  @TempDir static Path temp;
  private static Chromium chromium;
  private static Shift shift;
  private static long thenMs;

  /** Long ago, posts 1 and 2 got three kinds, a3 was blind and c3 was lost. Nobody has heard d1. */
  @BeforeAll
  static void begin() {
    chromium = new Chromium();
    shift = new Shift(temp);
    shift.start();
    thenMs = shift.mission.startsMs() + 5000;
    List.of("a1", "b1", "c1").forEach(name -> shift.collect(name, 1, thenMs));
    List.of("b2", "c2", "d2").forEach(name -> shift.collect(name, 2, thenMs));
    ScriptedAgent blind = shift.agent("a3");
    shift.store(
        blind,
        blind.record(Event.blind(thenMs, Posts.outsideLatE7(3), Posts.LON_E7, thenMs + 1000)));
    shift.store(
        blind, blind.record(Event.position(thenMs + 2000, Posts.outsideLatE7(3), Posts.LON_E7)));
    ObjectNode loss = Json.MAPPER.createObjectNode().put("agent", "c3");
    loss.put("from", Times.format(shift.mission.startOf(shift.lastEnded - 1)));
    new AdminClient(shift.folder()).commit("agent-lose", loss, "day shift", "It crashed");
    shift.agents().stream()
        .filter(one -> !Set.of("d1", "c3").contains(one.name))
        .forEach(shift::seal);
  }

  @AfterEach
  void closePages() {
    chromium.closePages();
  }

  @AfterAll
  static void end() {
    if (shift != null) {
      shift.close();
      chromium.close();
    }
  }

  @Test
  @Order(1)
  void aWrongTokenIsSaidToBeWrongAndTheAddressIsKept() {
    Page page = chromium.newPage(1280, 720);
    page.navigate(shift.console(0) + "#agent=d1");
    page.fill("#token", "guess");
    page.press("#token", "Enter");
    assertThat(page.locator("#login")).containsText("does not accept that token");
    page.fill("#token", shift.folder().adminToken());
    page.press("#token", "Enter");
    assertThat(page.locator("#detail h2")).hasText("Agent d1");
  }

  @Test
  @Order(2)
  void theRollCallLeadsToTheAgentThatWasNeverHeardAndWhatItBlocks() {
    Page page = open("list=roll");
    assertThat(page.locator("#headline h2")).hasText("Evidence is missing");
    assertThat(page.locator("#list .row")).containsText(new String[] {"Never heardd1 of squad-1"});
    rule(page, "limits").click();
    // The overview's many rows stay until the page has followed the click.
    assertThat(page.locator("#detail a.row")).hasCount(1);
    assertThat(page.locator("#detail a.row")).containsText("d1 of squad-1");
    page.click("#list .row");
    page.click("#detail a.row:has-text('jigsaw at post-1')");
    assertThat(page.locator("#detail")).containsText("d1 of squad-1, jammed or silent");
  }

  @Test
  @Order(3)
  void anUnknownInThePanelBecomesAViolation() {
    Page page = open("rule=jigsaw&place=post-1&at=" + Instant.ofEpochMilli(thenMs));
    assertThat(page.locator("#verdict")).containsText("Unknown");
    shift.collect("d1", 1, thenMs);
    shift.seal(shift.agent("d1"));
    assertThat(page.locator("#verdict")).containsText("Violation");
    assertThat(page.locator("#detail")).containsText("d1 of squad-1 collected d");
    assertThat(page.locator(".timeline .violation")).hasCount(2);
  }

  @Test
  @Order(4)
  void lostEvidenceIsListedAndHoldsBackTheAllClearUntilItIsAcknowledged() {
    Page page = open("");
    assertThat(page.locator("#headline h2")).hasText("1 breach not acknowledged");
    page.click("#list .row:has-text('jigsaw at post-1')");
    write(page, "Long over");
    page.click("#acknowledge button");
    assertThat(page.locator("#acknowledge")).containsText("Recorded");
    page.goBack();
    assertThat(page.locator("#headline h2")).hasText("1 incident open");
    page.click("#list .row:has-text('Evidence lost')");
    assertThat(page.locator("#detail")).containsText("a3, blind");
    write(page, "It was a lens cap");
    page.click("#acknowledge button");
    assertThat(page.locator("#detail")).containsText("Closed by its acknowledgement");
    page.goBack();
    assertThat(page.locator("#headline h2")).hasText("All clear");
    assertThat(rule(page, "jigsaw").locator(".state")).hasCSS("background-color", GREEN);
  }

  @Test
  @Order(5)
  void aClearThatWasContradictedBeforeThePageOpenedIsOnTheMapWithItsEvents() {
    shift.collect("a2", 2, thenMs);
    ScriptedAgent.await(() -> !incidents("contradiction", "post-2").isEmpty());
    Page page = open("");
    assertThat(rule(page, "jigsaw")).containsText("1 contradicted");
    page.click("#list .row:has-text('jigsaw at post-2')");
    assertThat(page.locator("#detail")).containsText("What proved it wrong, from 4 agents");
    page.waitForFunction(
        """
        () => {
          const map = document.querySelector("#map canvas");
          const all = map.getContext("2d").getImageData(0, 0, map.width, map.height).data;
          return all.some((red, i) => i % 4 === 0 && red > all[i + 1] + 20 && all[i + 2] > red);
        }
        """);
  }

  @Test
  @Order(6)
  void aBreachInTheOpenWindowShowsItsTotalAndBlamesNoPunctualAgent() {
    for (String name : List.of("a4", "b4")) {
      shift.store(shift.agent(name), shift.agent(name).emitAt(4, System.currentTimeMillis(), 60));
    }
    Page page = open("");
    page.click("#list .row:has-text('radio at post-4')");
    assertThat(page.locator(".measure")).containsText(Pattern.compile("120.*100"));
    assertThat(page.locator("#detail")).containsText("4 agents on time");
    assertThat(page.locator("#detail")).not().containsText("jammed or silent");
  }

  @Test
  @Order(7)
  void aListStaysStillUnderThePointerAndDropsNoOpenIncident() {
    Page page = open("");
    Locator first = page.locator("#list .row").first();
    assertThat(first).containsText("radio at post-4");
    first.hover();
    first.focus();
    shift.collect("a0", 0, System.currentTimeMillis());
    shift.collect("b0", 0, System.currentTimeMillis());
    // Beside the stalls: the budget, the contradiction, and the limit that a2 broke.
    assertThat(page.locator("#lists .pager")).containsText("1 to 50 of " + (Shift.STALLS + 3));
    assertThat(page.locator("#list .held")).containsText("50 new");
    assertThat(first).containsText("radio at post-4");
    assertThat(first).isFocused();

    for (int turn = 1; turn <= 4; turn++) {
      page.click("#lists .pager a:has-text('Next')");
      assertThat(page.locator("#lists .pager")).containsText((50 * turn + 1) + " to ");
    }
    assertThat(page.locator("#list")).containsText("radio at post-4");
    page.goBack();
    assertThat(page.locator("#lists .pager")).containsText("151 to 200");
  }

  @Test
  @Order(8)
  void aWrongClockInTheBrowserHidesNothing() {
    for (Duration skew : List.of(Duration.ofHours(2), Duration.ofHours(-2))) {
      Page page = chromium.newPage(1280, 720);
      page.clock().setSystemTime(System.currentTimeMillis() + skew.toMillis());
      signIn(page, "");
      assertThat(rule(page, "market")).containsText(Shift.STALLS + " broken");
      assertThat(rule(page, "crowding")).containsText("5 clear");
    }
  }

  @Test
  @Order(9)
  void aPlaceAnAgentAndASquadAreFoundByNameWithTheirPastOnATablet() {
    Page page = chromium.newPage(768, 1024);
    signIn(page, "");
    find(page, "POST-1", "jigsaw at post-1");
    assertThat(page.locator("#verdict")).containsText("Clear");
    page.getByLabel("Go to a time").fill(Instant.ofEpochMilli(thenMs).toString());
    page.getByLabel("Go to a time").press("Enter");
    assertThat(page.locator("#verdict")).containsText("Violation");
    page.reload();
    assertThat(page.locator("#verdict")).containsText("Violation");
    page.goBack();
    assertThat(page.locator("#verdict")).containsText("Clear");

    find(page, "crowding at post-2", "crowding at post-2");
    find(
        page,
        incidents("breach", "post-4").getFirst().path("id").asString(),
        "Breachradio at post-4");
    find(page, "b1 of squad-1", "Agent b1");
    page.click(".timeline a >> nth=0");
    assertThat(page.locator("#detail")).containsText("collected b at post-1");
    find(page, "squad-1", "Squad squad-1");
    assertThat(page.locator("#detail a.row:has-text('On time')")).hasCount(10);

    BoundingBox map = Objects.requireNonNull(page.locator("#map").boundingBox());
    assertThat(map.width).isEqualTo(768);
    assertThat(map.height).isGreaterThan(250);
    assertThat(page.evaluate("document.documentElement.scrollWidth")).isEqualTo(768);
  }

  @Test
  @Order(9)
  void eachRelativeLinkCountsFromItsOwnMoment() {
    Page page = open("rule=crowding&place=post-0&at=-1m");
    List<String> times = new ArrayList<>();
    for (String place : List.of("post-1", "post-2")) {
      String url =
          page.waitForRequest(
                  request -> request.url().contains("/v1/explain") && request.url().contains(place),
                  () ->
                      page.navigate(shift.console(0) + "#rule=crowding&place=" + place + "&at=-1m"))
              .url();
      times.add(url.replaceAll(".*at=(\\d+).*", "$1"));
    }
    assertThat(times).doesNotHaveDuplicates();
  }

  @Test
  @Order(10)
  void aNoteWhoseAnswerWasLostCountsOnceAndEveryNoteStands() {
    String id = incidents("breach", "post-4").getFirst().path("id").asString();
    Page page = open("incident=" + id);
    page.route(
        "**/acknowledge*",
        route -> {
          route.fetch();
          route.abort();
        },
        new Page.RouteOptions().setTimes(1));
    write(page, "Team sent");
    page.click("#acknowledge button");
    assertThat(page.locator("#acknowledge")).containsText("Sending it again is safe");
    page.dblclick("#acknowledge button");
    assertThat(page.locator("#acknowledge")).containsText("Recorded");
    write(page, "Team is back");
    page.dblclick("#acknowledge button");
    assertThat(page.locator("#detail section:has(h3:text('Notes')) .row span"))
        .hasText(new String[] {"Team sent", "Team is back"});
    assertThat(incidents("breach", "post-4").getFirst().path("notes")).hasSize(2);
  }

  @Test
  @Order(11)
  void anIncidentIsPlayedBackFromTheKeyboard() {
    Page page = open("incident=" + incidents("breach", "post-4").getFirst().path("id").asString());
    page.getByText("Play it back").press("Enter");
    assertThat(page.locator("#slider")).isFocused();
    assertThat(page.locator("#player .actions")).containsText("Violation");
    assertThat(page.locator("#moments")).containsText("emitted");

    page.keyboard().press("Home");
    assertThat(page.locator("#caption")).containsText("No piece so far");
    page.keyboard().press("PageUp");
    page.keyboard().press("ArrowLeft");
    assertThat(page.locator("#slider")).hasValue("9000");
    page.keyboard().press("Space");
    assertThat(page.locator("#play")).hasText("Pause");
    assertThat(page.locator("#slider")).not().hasValue("9000");
    page.keyboard().press("End");
    assertThat(page.locator("#play")).hasText("Play");
    assertThat(page.locator("#caption")).containsText("emitted");
    assertThat(page.locator("#stage .tag:has-text('a4')")).isVisible();

    page.getByText("Live map").click();
    assertThat(page.locator("#map canvas")).isVisible();
  }

  @Test
  @Order(11)
  void theMapCallsNoOtherAddressUntilTilesAreNamed() throws Exception {
    Page page = chromium.newPage(1280, 720);
    List<String> elsewhere = new ArrayList<>();
    page.route(
        url -> !url.startsWith(shift.console(0)),
        route -> {
          elsewhere.add(route.request().url());
          route.fulfill(
              new Route.FulfillOptions()
                  .setContentType("image/svg+xml")
                  .setBody("<svg xmlns='http://www.w3.org/2000/svg'/>"));
        });
    signIn(page, "list=roll");
    assertThat(page.locator("#feed")).containsText("Live");
    assertThat(elsewhere).isEmpty();

    AdminClient admin = new AdminClient(shift.folder());
    ObjectNode tiles = Json.MAPPER.createObjectNode().put("attribution", "<b>Survey</b>");
    admin.commit("tiles-set", tiles.put("url", "https://tiles.invalid/{z}/{x}/{y}"), "me", "A map");
    assertThat(page.locator(".credit")).containsText("reload the page");
    page.reload();
    assertThat(page.locator(".leaflet-tile-loaded").first()).isVisible();
    assertThat(page.locator(".credit")).hasText("<b>Survey</b>");
    assertThat(elsewhere).allMatch(url -> url.matches("https://tiles.invalid(/\\d+){3}"));

    admin.commit("tiles-set", tiles.put("url", "off"), "me", "No map");
    assertThat(page.locator(".leaflet-tile")).hasCount(0);
  }

  @Test
  @Order(11)
  void aFailedRequestIsNamedAndCanBeTriedAgain() {
    Page page = chromium.newPage(1280, 720);
    page.route("**/v1/explain*", Route::abort);
    signIn(page, "rule=crowding&place=post-0");
    assertThat(page.locator("#detail .problem")).containsText("This node cannot be reached");
    assertThat(page.locator("#detail .problem button")).hasText("Try again");
    page.unrouteAll();
    page.locator("#detail .problem button").dispatchEvent("click");
    assertThat(page.locator("#verdict")).containsText("Clear");
  }

  @Test
  @Order(11)
  void aStatusWhoseCountFailedDoesNotReadAsNobodyToChase() {
    Page page = chromium.newPage(1280, 720);
    page.route(
        "**/v1/attention*",
        route -> {
          String status = route.fetch().text().replace("\"whole\":true", "\"whole\":false");
          route.fulfill(new Route.FulfillOptions().setBody(status));
        });
    signIn(page, "list=chase");
    assertThat(page.locator("#feed")).containsText("Live");
    assertThat(page.locator("#list")).containsText("Unavailable");
    assertThat(page.locator("#list")).not().containsText("Nobody");
  }

  @Test
  @Order(12)
  void aHalfTypedNoteSurvivesAMissionChange() throws Exception {
    Page page = open("incident=" + incidents("breach", "post-4").getFirst().path("id").asString());
    write(page, "Half a tho");
    List<String> requested = new ArrayList<>();
    page.onRequestFinished(request -> requested.add(request.url()));
    Jigsaw.succeed(
        "agent", "retire", "c2", "--cluster", shift.folder().path(), "--reason", "a worn rotor");
    page.waitForCondition(() -> requested.stream().anyMatch(url -> url.contains("/v1/map")));
    assertThat(page.locator("#feed")).containsText("Live");
    page.keyboard().type("ught");
    assertThat(page.getByLabel("Note")).hasValue("Half a thought");
    page.reload();
    assertThat(page.getByLabel("Note")).hasValue("Half a thought");
  }

  @Test
  @Order(13)
  void aSpeedBreachShowsTheOffendingFix() {
    ScriptedAgent jumper = shift.agent("c4");
    shift.store(jumper, jumper.positionAt(0, System.currentTimeMillis()));
    Page page = open("only=limits");
    page.click("#list .row:has-text('c4')");
    assertThat(page.locator("#detail a.row:has-text('broke its limit')"))
        .containsText("event 1; 40.00000, 1.00000");
  }

  @Test
  @Order(14)
  void aHungNodeIsNamedAndItsPageLeadsToALivingOne() throws Exception {
    Page page = open("rule=crowding&place=post-1");
    assertThat(page.locator("#feed")).containsText("Live");
    signal("-STOP");
    try {
      assertThat(page.locator("#notice")).containsText("This node gave no answer in 5 s");
      Page other = page.waitForPopup(() -> page.click("#notice a:has-text('Open n2')"));
      assertThat(other.locator("#feed")).containsText("Live");
      assertThat(other.locator("#detail h2")).hasText("crowding at post-1");
      assertThat(other.url()).startsWith(shift.console(1)).doesNotContain("token");
      other.close();
    } finally {
      signal("-CONT");
    }
    assertThat(page.locator("#notice")).isHidden();
    assertThat(page.locator("#feed")).containsText("Live");
  }

  @Test
  @Order(15)
  void withTwoNodesDownAllIsUnavailableWithTheLastFiguresAndTheirAge() {
    Page page = open("list=chase");
    assertThat(rule(page, "market")).containsText("Violation");
    assertThat(page.locator(".tabs a:has-text('To chase')")).not().containsText("?");
    for (int node : List.of(1, 2)) {
      ProcessHandle.of(shift.pid(node)).orElseThrow().destroyForcibly();
    }
    assertThat(rule(page, "market")).hasText(Pattern.compile("Unavailable.*\\d s ago: 230 broken"));
    assertNothingReadsAsClear(page);
    for (boolean hidden : List.of(true, false)) {
      page.evaluate(
"""
hidden => new Promise(drawn => {
  Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
  document.dispatchEvent(new Event("visibilitychange"));
  setTimeout(drawn, 1000);
})
""",
          hidden);
    }
    assertThat(rule(page, "market")).hasText(Pattern.compile("Unavailable.*\\d s ago: 230 broken"));
    assertNothingReadsAsClear(page);
    page.reload();
    assertThat(page.locator("#notice")).containsText("Unavailable");
    assertNothingReadsAsClear(page);
  }

  private static void assertNothingReadsAsClear(Page page) {
    assertThat(page.locator("#rules .state:text-is('Unavailable')")).hasCount(5);
    assertThat(page.locator("#headline h2")).hasText("Unavailable");
    assertThat(page.locator("#list")).containsText("Unavailable");
    assertThat(page.locator("#list")).not().containsText("Nobody");
    assertThat(page.locator("#legend .clear")).not().hasCSS("background-color", GREEN);
  }

  private static Page open(String view) {
    Page page = chromium.newPage(1280, 720);
    signIn(page, view);
    return page;
  }

  private static void signIn(Page page, String view) {
    page.navigate(shift.console(0) + "#token=" + shift.folder().adminToken() + "&" + view);
  }

  private static Locator rule(Page page, String name) {
    return page.locator("#rules a").filter(new Locator.FilterOptions().setHasText(name));
  }

  private static void find(Page page, String name, String title) {
    page.locator("header input").fill(name);
    assertThat(page.locator("#detail h2")).containsText("Names with");
    page.locator("header input").press("Enter");
    assertThat(page.locator("#detail h2")).hasText(title);
  }

  private static void write(Page page, String note) {
    page.getByLabel("Your name").fill("night shift");
    page.getByLabel("Note").fill(note);
  }

  private static List<JsonNode> incidents(String kind, String place) {
    return new ClusterClient(shift.folder())
        .document("incidents", "kind", kind, "place", place)
        .path("incidents")
        .valueStream()
        .toList();
  }

  private static void signal(String name) throws Exception {
    assertThat(new ProcessBuilder("kill", name, Long.toString(shift.pid(0))).start().waitFor())
        .isZero();
  }
}
