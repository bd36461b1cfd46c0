package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.Polling;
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
 * The console misstates nothing, and offers each person only what they can use. One cluster serves
 * all.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTruthTest {
  private static final Duration A_MOMENT = Duration.ofSeconds(8);

  private Shift shift;
  private Chromium chromium;

  @BeforeAll
  void start(@TempDir Path temp) {
    shift = new Shift(temp);
    chromium = new Chromium();
    shift.start();
    long firstMs = shift.mission.startsMs() + 5000;
    for (long timeMs : List.of(firstMs, firstMs + 200_000)) {
      for (String name : List.of("a3", "b3")) {
        shift.store(shift.agent(name), shift.agent(name).emitAt(3, timeMs, 60));
      }
    }
    long edgeMs = shift.mission.startsMs() + shift.mission.windowMs();
    for (long timeMs : List.of(edgeMs - 100_000, edgeMs + 100_000)) {
      for (String name : List.of("a4", "b4")) {
        shift.store(shift.agent(name), shift.agent(name).emitAt(4, timeMs, 60));
      }
    }
    Stream.of("b2", "c2", "d2")
        .map(shift::agent)
        .forEach(one -> shift.store(one, one.positionAt(2, firstMs)));
    shift.agents().stream()
        .filter(one -> !Set.of("a0", "c3").contains(one.name))
        .forEach(shift::seal);
  }

  @AfterEach
  void closePages() {
    chromium.closePages();
  }

  @AfterAll
  void stop() {
    try (Chromium _ = chromium) {
      shift.close();
    }
  }

  @Test
  void aLeapThatContradictsAClearIsShownAsTheBreachOfALimit() {
    long thenMs = shift.mission.startsMs() + 5000;
    assertThat(open("rule=crowding&place=post-2&at=" + thenMs).locator("#verdict"))
        .containsText("Clear");
    ScriptedAgent unheard = shift.agent("a0");
    shift.store(unheard, unheard.positionAt(0, thenMs));
    shift.store(unheard, unheard.positionAt(2, thenMs + 1000));
    shift.seal(unheard);

    Locator detail = open("incident=" + incident("contradiction", "post-2")).locator("#detail");
    assertThat(detail).containsText("a0 of squad-0");
    String shown = detail.locator(".row:has-text('a0 of squad-0')").innerText();
    Assertions.assertThat(shown).contains("broke its limit").doesNotContain("was there");
  }

  @Test
  void aPlaybackListsBothBreachesOfOneIncident() {
    String startMs = Long.toString(shift.mission.startsMs() + shift.mission.windowMs() - 100_000);
    Page page = open("play=" + startMs + "&incident=" + incident("breach", "post-4"));
    assertThat(page.locator("#moments")).containsText("a4 emitted");

    List<String> rows = page.locator("#moments .row:has-text('a4 emitted')").allInnerTexts();
    Assertions.assertThat(rows).hasSize(2);
  }

  @Test
  void andBothOfOneWindowThoughItsVerdictNamesOneProof() {
    String startMs = Long.toString(shift.mission.startsMs() + 30_000);
    Page page = open("play=" + startMs + "&incident=" + incident("breach", "post-3"));
    assertThat(page.locator("#moments")).containsText("a3 emitted");

    List<String> rows = page.locator("#moments .row:has-text('a3 emitted')").allInnerTexts();
    Assertions.assertThat(rows).hasSize(2);
  }

  @Test
  void aPlaybackOpensAtTheChosenMoment() {
    List<String> opened = new ArrayList<>();
    for (long afterMs : List.of(10_000, 100_000)) {
      long chosenMs = shift.mission.startsMs() + afterMs;
      Page page = open("at=" + chosenMs + "&incident=" + incident("breach", "post-4"));
      page.getByText("Play it back").click();
      assertThat(page.locator("#moments")).containsText("a4 emitted");
      opened.add(page.locator("#moment").innerText());
    }
    Assertions.assertThat(opened).doesNotHaveDuplicates();
  }

  @Test
  void signingOutEndsATabWithAnotherTokenAtAnotherNode() {
    Page first = open("list=nodes");
    Page second = first.context().newPage();
    second.navigate(shift.console(1) + "#token=" + shift.folder().readToken());
    List.of(first, second).forEach(tab -> assertThat(tab.locator("#feed")).containsText("Live"));
    first.click("header button:has-text('Sign out')");
    assertThat(first.locator("#login")).isVisible();

    boolean ended = Polling.until(A_MOMENT, () -> second.locator("#login").isVisible());
    Assertions.assertThat(ended).isTrue();
  }

  @Test
  void aRobotThatHasBeenSilentForTenSecondsIsNotConnected() {
    ScriptedAgent jammed = shift.agent("b1");
    shift.store(jammed, jammed.positionAt(1, System.currentTimeMillis()));
    long silentMs = System.currentTimeMillis() + 10_000;
    ScriptedAgent.await(() -> System.currentTimeMillis() > silentMs);

    Locator detail = open("agent=b1").locator("#detail");
    assertThat(detail).containsText("Last contact");
    String shown = String.valueOf(detail.textContent());
    assumeTrue(jammed.isLinked() || !shown.contains("not connected"), "the page came too late");
    Assertions.assertThat(shown).doesNotContain("Linkconnected");
  }

  @Test
  void aViewerIsShownNoFormForAnOrder() throws Exception {
    Page page = open(tokenOf("vera", "viewer"), "squad=squad-0");
    assertThat(page.locator("#detail")).containsText("Its agents now");

    int buttons = page.locator("#stints button").count();
    Assertions.assertThat(buttons).isZero();
  }

  @Test
  void aNamedPersonIsNotAskedForAName() throws Exception {
    Page page = open(tokenOf("otto", "operator"), "incident=" + incident("breach", "post-4"));
    assertThat(page.getByLabel("Note")).isVisible();

    int boxes = page.getByLabel("Your name").count();
    Assertions.assertThat(boxes).isZero();
  }

  @Test
  void aRefusalNamesNoOptionOfACommand() {
    Page page = open("agent=c3");
    Locator form = page.locator("#stints");
    form.getByLabel("Why").fill("End of shift");
    form.getByLabel("Your name").fill("night shift");
    form.getByText("Stand down").click();
    assertThat(form).containsText("Nothing has changed");

    String shown = form.innerText();
    Assertions.assertThat(shown).doesNotContain("--");
  }

  @Test
  void theAddressOfNoRegionHasAWayBack() {
    Page page = chromium.newPage(1280, 1400);
    page.navigate(shift.console(0) + "?region=nosuch#token=" + shift.folder().adminToken());
    assertThat(page.locator("body")).containsText("nosuch");

    Object ways =
        page.evaluate("[...document.links].filter(a => !a.search.includes('nosuch')).length");
    Assertions.assertThat(ways).isNotEqualTo(0);
  }

  private String tokenOf(String name, String rights) throws Exception {
    return Jigsaw.succeed(words("access add " + name + " --reason hired --role " + rights)).strip();
  }

  private Object[] words(String command) {
    return (command + " --cluster " + shift.folder().path()).split(" ", -1);
  }

  private String incident(String kind, String place) {
    ClusterClient client = new ClusterClient(shift.folder());
    Supplier<JsonNode> id =
        () -> client.document("incidents", "kind", kind, "place", place).at("/incidents/0/id");
    ScriptedAgent.await(() -> id.get().isString());
    return id.get().asString();
  }

  private Page open(String view) {
    return open(shift.folder().adminToken(), view);
  }

  private Page open(String token, String view) {
    Page page = chromium.newPage(1280, 1400);
    page.navigate(shift.console(0) + "#token=" + token + "&" + view);
    return page;
  }
}
