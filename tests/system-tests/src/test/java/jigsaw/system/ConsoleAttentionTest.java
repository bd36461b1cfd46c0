package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.admin.AdminClient;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The pager, status and the console tell of all that nobody has acknowledged. */
@Tag("slow")
class ConsoleAttentionTest {
  @TempDir private Path temp;

  @Test
  void aBreachThatBeganAndEndedInAJamIsToldUntilItIsAcknowledged() throws Exception {
    try (Chromium chromium = new Chromium();
        Webhook pager = new Webhook(Duration.ZERO);
        Shift shift = new Shift(temp)) {
      shift.start();
      run(shift, "alerts", "add", "pager", pager.url(), "--reason", "On call");
      long thenMs = shift.mission.startsMs() + 5000;
      emit(shift, thenMs, "a4", "b4");
      List.of("b2", "c2", "d2").forEach(name -> shift.collect(name, 2, thenMs));
      shift.agents().forEach(shift::seal);
      ScriptedAgent.await(() -> pager.accepted.toString().contains("\"state\":\"resolved\""));
      assertThat(pager.accepted.toString()).contains("radio is broken at post-4");
      awaitStatus(shift, "Now: NEEDS ATTENTION");

      Page page = open(chromium, shift, "only=new");
      assertThat(page.locator("#headline h2")).hasText("1 breach not acknowledged");
      page.click("#list .row:has-text('radio at post-4')");
      acknowledge(page, "Seen");
      assertThat(page.locator("#acknowledge")).containsText("Recorded");
      page.goBack();
      assertThat(page.locator("#headline h2")).hasText("All clear");
      awaitStatus(shift, "Now: CLEAR");

      for (String subject : List.of("agent=a4", "squad=squad-0")) {
        assertThat(open(chromium, shift, subject).locator(".timeline .violation")).hasCount(1);
      }
      String withOffset =
          DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
              Instant.ofEpochMilli(thenMs).atOffset(ZoneOffset.ofHours(2)));
      for (Object time : List.of(thenMs, withOffset, Times.format(thenMs).substring(11, 19))) {
        page.navigate(shift.console(0) + "#rule=radio&place=post-4&at=" + time);
        assertThat(page.locator("#verdict")).containsText("Violation");
        page.navigate(shift.console(0) + "#rule=radio&place=post-4&at=teatime");
        assertThat(page.locator("#detail")).containsText("is not a time");
      }

      shift.collect("a2", 2, thenMs);
      ScriptedAgent.await(() -> !incidents(shift, "contradiction").isEmpty());
      assertThat(run(shift, "status")).containsPattern("UNKNOWN +jigsaw +places: 1 contradicted");

      page.navigate(shift.console(0) + "#list=nodes");
      Page atThird = page.waitForPopup(() -> page.click("#lists a:has-text('Open n3')"));
      Page atSecond = page.context().newPage();
      atSecond.navigate(shift.console(1));
      atSecond.fill("#login input", shift.folder().adminToken());
      atSecond.press("#login input", "Enter");
      Page second = page.context().newPage();
      second.navigate(shift.console(0));
      Page colleague = chromium.newPage(1280, 720);
      colleague.navigate(shift.console(0) + "#token=" + shift.folder().adminToken());
      List.of(atThird, atSecond, second, colleague)
          .forEach(tab -> assertThat(tab.locator("#feed")).containsText("Live"));
      assertThat(page.context().storageState()).doesNotContain(shift.folder().adminToken());
      // With this tab closed, only the nodes can tell the others.
      page.close();
      second.click("header button:has-text('Sign out')");
      for (Page tab : List.of(second, atSecond, atThird)) {
        assertThat(tab.locator("#login")).isVisible();
        assertThat(String.valueOf(tab.evaluate("JSON.stringify(sessionStorage)")))
            .doesNotContain(shift.folder().adminToken());
      }
      assertThat(
              colleague.evaluate(
                  "import('/console/api.js').then(api => api.ask('time')).then(() => 200, e => e.status)"))
          .as("another browser with the same token, address and make")
          .isEqualTo(200);
    }
  }

  @Test
  void aBreachThatHappensAgainAsksForANewNoteAndShowsItsNewEvents() throws Exception {
    try (Chromium chromium = new Chromium();
        Shift shift = new Shift(temp)) {
      shift.start();
      ObjectNode loss = Json.MAPPER.createObjectNode().put("agent", "c3");
      loss.put("from", Times.format(shift.mission.startOf(shift.lastEnded - 1)));
      new AdminClient(shift.folder()).commit("agent-lose", loss, "day shift", "It crashed");
      emit(shift, shift.mission.startOf(shift.lastEnded) + 5000, "a4", "b4");
      shift.agents().stream().filter(one -> !one.name.equals("c3")).forEach(shift::seal);
      ScriptedAgent.await(() -> !incidents(shift, "breach").isEmpty());
      String id = incidents(shift, "breach").path(0).path("id").asString();
      Page page = chromium.newPage(1280, 720);
      page.navigate(shift.console(0) + "#token=" + shift.folder().readToken() + "&incident=" + id);
      assertThat(page.locator("#acknowledge")).containsText("This token is read-only");
      for (int person = 0; person < 2; person++) {
        page.click("header button:has-text('Sign out')");
        page.fill("#login input", shift.folder().adminToken());
        page.press("#login input", "Enter");
        assertThat(page.getByLabel("Note")).hasValue("");
        assertThat(page.getByLabel("Your name")).hasValue("");
        page.getByLabel("Note").fill("A draft");
        page.getByLabel("Your name").fill("day shift");
      }
      assertThat(page.locator("#acknowledge")).not().containsText("read-only");
      acknowledge(page, "x".repeat(501));
      assertThat(page.locator("#acknowledge")).containsText("at most 500 characters");
      acknowledge(page, "Team sent");
      assertThat(page.locator("#acknowledge")).containsText("Recorded");

      emit(shift, System.currentTimeMillis(), "c4", "d4");
      assertThat(page.locator("#list .row:has-text('post-4')")).containsText("has happened again");
      assertThat(page.locator("#detail")).containsText("d4 of squad-1 emitted");
      assertThat(page.locator("#acknowledge button")).hasText("Acknowledge");
      assertThat(page.locator("#acknowledge")).not().containsText("Recorded");
      acknowledge(page, "Sent again");
      assertThat(page.locator("#acknowledge")).containsText("Recorded");
      assertThat(incidents(shift, "breach").path(0).path("notes")).hasSize(2);

      page.click(".actions a:has-text('Its start')");
      assertThat(page.locator("#detail")).not().containsText("d4 of squad-1 emitted");
      assertThat(page.locator("#detail")).containsText("a4 of squad-0 emitted");

      ScriptedAgent lost = shift.agent("c3");
      shift.store(lost, lost.positionAt(0, shift.mission.endOf(shift.lastEnded) - 5000));
      page.locator("#list .row:has-text('Limitsc3')").press("Enter");
      assertThat(page.locator("#detail")).isFocused();
      assertThat(page.locator("#detail h2")).containsText("c3");
      page.getByLabel("Note").fill("It flew on");
      shift.store(lost, lost.positionAt(0, System.currentTimeMillis()));
      assertThat(page.locator("#rules a:has-text('limits')"))
          .containsText(Pattern.compile("1 broken, 19 clear"));
      assertThat(page.locator("#acknowledge")).containsText("More has happened since you began");
      page.getByLabel("Note").press("Enter");
      assertThat(page.locator("#detail")).containsText("It flew on");
      assertThat(incidents(shift, "limits").path(0).path("open").asBoolean()).isTrue();
      assertThat(open(chromium, shift, "agent=c3").locator("#detail"))
          .containsText("Leaves in doubt");
    }
  }

  @Test
  void thePageSaysWhyItCannotBeBelieved() throws Exception {
    try (Chromium chromium = new Chromium();
        Shift shift = new Shift(temp)) {
      shift.start();
      shift.agents().forEach(shift::seal);
      Page page = open(chromium, shift, "list=roll");
      page.route(
          "**/v1/attention*",
          route -> {
            JsonNode status = Json.MAPPER.readTree(route.fetch().text());
            ((ObjectNode) status.path("nodes").get(1)).put("restore_doubt", "it was restored");
            route.fulfill(new Route.FulfillOptions().setBody(status + "\n"));
          });
      assertThat(page.locator("#headline")).containsText("Nothing is being judgedIt was restored");
      assertThat(page.locator("#list")).not().containsText("Unavailable");

      // Only the feed fails, so the other answers are as fresh as ever.
      page.route("**/v1/feed*", Route::abort);
      for (String list : List.of("roll", "nodes")) {
        page.navigate(shift.console(0) + "#list=" + list);
        page.reload();
        assertThat(page.locator("#list")).containsText("Unavailable");
      }
    }
  }

  @Test
  void aPlaybackFollowsItsBreachAndSaysWhenItCannot() throws Exception {
    try (Chromium chromium = new Chromium();
        Shift shift = new Shift(temp)) {
      shift.start();
      emit(shift, System.currentTimeMillis(), "a4", "b4");
      ScriptedAgent.await(() -> !incidents(shift, "breach").isEmpty());
      Page page =
          open(
              chromium,
              shift,
              "play=yes&incident=" + incidents(shift, "breach").path(0).path("id").asString());
      assertThat(page.locator("#moments")).containsText("a4 emitted");
      Locator slider = page.locator("#slider");
      String firstLength = String.valueOf(slider.getAttribute("max"));
      assertThat(slider).not().hasAttribute("max", firstLength);

      shift.cluster.down();
      assertThat(page.locator(".stale > #moments")).isAttached();
    }
  }

  @Test
  void aHistoryCallsOnlyDecidedTimeClear() throws Exception {
    try (Chromium chromium = new Chromium();
        Shift shift = new Shift(temp)) {
      shift.start();
      shift.agents().forEach(shift::seal);
      Page page = open(chromium, shift, "rule=radio&place=post-4");
      assertThat(page.locator(".timeline .clear")).hasCount(3);
      page.getByLabel("Period").selectOption("180");
      assertThat(page.locator(".timeline a").nth(2)).not().isAttached();
      assertThat(page.locator(".timeline a").last().getAttribute("class")).isEqualTo("state open");
    }
  }

  private static void emit(Shift shift, long timeMs, String... names) {
    for (String name : names) {
      shift.store(shift.agent(name), shift.agent(name).emitAt(4, timeMs, 60));
    }
  }

  private static Page open(Chromium chromium, Shift shift, String view) {
    Page page = chromium.newPage(1280, 720);
    page.navigate(shift.console(0) + "#token=" + shift.folder().adminToken() + "&" + view);
    return page;
  }

  private static void acknowledge(Page page, String note) {
    page.getByLabel("Your name").fill("night shift");
    page.getByLabel("Note").fill(note);
    page.click("#acknowledge button");
  }

  private static JsonNode incidents(Shift shift, String kind) {
    return new ClusterClient(shift.folder()).document("incidents", "kind", kind).path("incidents");
  }

  /** The node that answers may be a moment behind the one that sent the alert or took the note. */
  private static void awaitStatus(Shift shift, String beginning) throws Exception {
    String status = run(shift, "status");
    for (int tries = 0; tries < 20 && !status.startsWith(beginning); tries++) {
      status = run(shift, "status");
    }
    assertThat(status).startsWith(beginning);
  }

  private static String run(Shift shift, Object... words) throws Exception {
    return Jigsaw.succeed(
        Stream.concat(Arrays.stream(words), Stream.of("--cluster", shift.folder().path()))
            .toArray());
  }
}
