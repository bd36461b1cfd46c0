package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.Mission;
import jigsaw.local.Layout;
import jigsaw.local.LocalCluster;
import jigsaw.local.NewFolders;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.token.DefaultOAuth2TokenCallback;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each node has a host name of its own, so they share no cookie. The browser checks certificates,
 * and has imported {@code browser-ca.pem}.
 */
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleHostsTest {
  private final MockOAuth2Server provider = new MockOAuth2Server();
  private ClusterFolder folder;
  private Chromium chromium;

  @BeforeAll
  void start(@TempDir Path temp) throws Exception {
    long startsMs = System.currentTimeMillis() / Posts.WINDOW_MS * Posts.WINDOW_MS;
    Mission mission = Posts.mission(1, startsMs, Mission.NO_END);
    List<Layout.Machine> machines =
        Stream.of("localhost", "127.0.0.2", "127.0.0.3")
            .map(host -> new Layout.Machine(host, "local"))
            .toList();
    folder =
        NewFolders.ofCluster(
            temp.resolve("c"), mission, Layout.of(mission, machines, Ports.next(), 1));
    chromium = Chromium.trusting(folder.path().resolve("browser-ca.pem"), temp.resolve("home"));
    provider.start(InetAddress.getLoopbackAddress(), 0);
    new LocalCluster(folder).up();
  }

  @AfterEach
  void closePages() {
    chromium.closePages();
  }

  @AfterAll
  void stop() {
    try (Chromium _ = chromium) {
      new LocalCluster(folder).down();
      provider.shutdown();
    }
  }

  @Test
  void theImportedAuthorityVouchesForEachNode() {
    for (int node = 0; node < 3; node++) {
      signIn(node);
    }
  }

  @Test
  void andForNoOtherHostThoughItsKeyHasSigned(@TempDir Path home) throws Exception {
    String pem = folder.authority().confinedTo(List.of("127.0.0.2")).pem();
    try (Chromium wary = Chromium.trusting(Files.writeString(home.resolve("ca.pem"), pem), home)) {
      Page page = wary.newPage(1280, 720);
      page.navigate(console(1));
      assertThat(page.locator("#login")).isVisible();

      for (int other : List.of(0, 2)) {
        assertThatThrownBy(() -> wary.newPage(1280, 720).navigate(console(other)))
            .hasMessageContaining("ERR_CERT");
      }
    }
  }

  @Test
  void signingOutEndsATabThatThePageOpenedUnderAnotherHostName() {
    Page first = signIn(0);
    first.route("**/v1/**", Route::abort);
    Page second = first.waitForPopup(() -> first.click("#notice a:has-text('Open n2')"));
    first.unrouteAll();
    List.of(first, second).forEach(tab -> assertThat(tab.locator("#feed")).containsText("Live"));

    assertBothSignOut(second, first);
  }

  @Test
  void andOneThatSignedOnThereWithTheSameAccount() throws Exception {
    order("oidc", provider.issuerUrl("field"), "--client-id", "jigsaw");
    order("grant", "--group", "shift", "--role", "viewer");
    Page first = chromium.newPage(1280, 720);
    Page second = first.context().newPage();
    Page colleague = chromium.newPage(1280, 720);
    signOn(first, 1, "ada");
    signOn(second, 2, "ada");
    signOn(colleague, 2, "bert");

    assertBothSignOut(first, second);
    colleague.reload();
    assertThat(colleague.locator("#feed")).containsText("Live");
  }

  private static void assertBothSignOut(Page here, Page there) {
    here.click("header button:has-text('Sign out')");
    for (Page tab : List.of(here, there)) {
      assertThat(tab.locator("#login")).isVisible();
    }
    there.reload();
    assertThat(there.locator("#login")).isVisible();
  }

  private Page signIn(int node) {
    Page page = chromium.newPage(1280, 720);
    page.navigate(console(node) + "#token=" + folder.readToken());
    assertThat(page.locator("#feed")).containsText("Live");
    return page;
  }

  private void signOn(Page page, int node, String name) {
    Map<String, Object> claims = Map.of("preferred_username", name, "groups", List.of("shift"));
    provider.enqueueCallback(
        new DefaultOAuth2TokenCallback("field", name, "JWT", List.of("jigsaw"), claims));
    page.navigate(console(node));
    page.click("#provider");
    assertThat(page.locator("#feed")).containsText("Live");
  }

  private void order(Object... words) throws Exception {
    Jigsaw.succeed(
        Stream.of(
                List.of("access"),
                List.of(words),
                List.of("--cluster", folder.path(), "--reason", "A test"))
            .flatMap(List::stream)
            .toArray());
  }

  private String console(int node) {
    return folder.placement().nodes().get(node).consoleAddress();
  }
}
