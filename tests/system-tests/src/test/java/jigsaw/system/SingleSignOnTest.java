package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.token.DefaultOAuth2TokenCallback;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two regions have a crowded yard each. Ada is in the group of north's operators. */
@Tag("slow")
class SingleSignOnTest {
  private static final long STARTS_MS = 1_700_000_000_000L;
  private static final Map<String, Object> ADA =
      Map.of("preferred_username", "ada", "groups", List.of("canteen", "north shift"));

  private final MockOAuth2Server provider = new MockOAuth2Server();
  @TempDir private Path temp;

  @Test
  void aConfinedOperatorSignsInAndWorksABreach() throws Exception {
    provider.start(InetAddress.getLoopbackAddress(), 0);
    try (Chromium chromium = new Chromium();
        RunningCluster cluster = new RunningCluster(temp.resolve("c"), writeMission())) {
      cluster.up();
      Jigsaw.succeed("swarm", temp.resolve("trace.jsonl"), "--cluster", cluster.dir());
      assertThat(order("oidc", "http://id.invalid", "--client-id", "jigsaw").err())
          .contains("https://");
      assertThat(trustProvider().status()).isZero();
      assertThat(
              order("grant", "--group", "north shift", "--role", "operator", "--region", "north")
                  .status())
          .isZero();
      assertThat(Jigsaw.succeed("access", "list", "--cluster", cluster.dir()))
          .contains("admin", "group north shift");
      String console =
          ClusterFolder.open(cluster.dir()).placement().nodes().getFirst().consoleAddress();
      Page page = chromium.newPage(1280, 720);

      signIn(page, console, Map.of("preferred_username", "eve", "groups", List.of("canteen")));
      assertThat(page.locator("body")).containsText("none has a role");
      page.navigate(console + "console/signed-in?code=1&state=2");
      assertThat(page.locator("body")).containsText("has not just asked");
      signIn(page, console, ADA);
      workTheBreach(page);
      useBearerTokens();

      assertThat(trustProvider().status()).isZero();
      assertThat(page.locator("#provider")).isVisible();
      signIn(page, console, ADA);
      page.click("text=Sign out");
      page.waitForCondition(
          () ->
              page.context().cookies().stream()
                  .allMatch(one -> one.name.equals("__Host-jigsaw-browser")));

      signIn(page, console, ADA);
      assertThat(page.locator("#list")).isVisible();
      provider.shutdown();
      page.reload();
      assertThat(page.locator("#list")).isVisible();
      assertThat(order("revoke", "--group", "north shift").status()).isZero();
      assertThat(page.locator("#provider")).isVisible();
    } finally {
      provider.shutdown();
    }
  }

  private void signIn(Page page, String console, Map<String, Object> claims) {
    provider.enqueueCallback(
        new DefaultOAuth2TokenCallback("field", "u-1", "JWT", List.of("jigsaw"), claims));
    page.navigate(console);
    page.click("#provider");
  }

  private void workTheBreach(Page page) throws Exception {
    page.click("#list .row:has-text('north-yard')");
    page.getByLabel("Note").fill("Told them to part");
    assertThat(page.getByLabel("Your name")).hasCount(0);
    page.evaluate("localStorage.setItem('jigsaw-who', 'somebody else')");
    page.click("#acknowledge button");
    assertThat(page.locator("#detail")).containsText("Told them to part");
    assertThat(Jigsaw.succeed("audit", "--cluster", temp.resolve("c")))
        .contains("acknowledge by ada (account u-1)");
    assertThat(page.locator("body")).not().containsText("south-yard");
    assertThat(page.evaluate("document.cookie")).isEqualTo("");
    assertThat(page.evaluate("JSON.stringify([sessionStorage, localStorage])"))
        .asString()
        .doesNotContain("eyJ");
    String ask =
        "route => import('/console/api.js').then(api => api.ask(...route)).then(() => 200, e => e.status)";
    assertThat(page.evaluate(ask, List.of("agent", Map.of("name", "north-1")))).isEqualTo(200);
    assertThat(page.evaluate(ask, List.of("agent", Map.of("name", "south-1")))).isEqualTo(403);
    assertThat(page.evaluate("fetch('/v1/time').then(answer => answer.status)"))
        .as("the cookie alone")
        .isEqualTo(401);
  }

  private void useBearerTokens() throws Exception {
    String good = provider.issueToken("field", "u-1", "jigsaw", ADA).serialize();
    assertThat(verdictsBy(good).out()).contains("north-yard").doesNotContain("south");
    for (String bad :
        List.of(
            good.substring(0, good.lastIndexOf('.') + 1) + "AAAA",
            provider.issueToken("field", "u-1", "payroll", ADA).serialize(),
            provider.issueToken("other", "u-1", "jigsaw", ADA).serialize(),
            provider.issueToken("field", "u-1", "jigsaw", ADA, -5).serialize(),
            provider.issueToken("field", "u-1", "jigsaw", Map.of()).serialize())) {
      assertThat(verdictsBy(bad).status()).isEqualTo(2);
    }
    String breach =
        new ClusterClient(ClusterFolder.open(temp.resolve("c")))
            .document("incidents", "place", "north-yard")
            .at("/incidents/0/id")
            .asString();
    Path namesake =
        Files.writeString(
            temp.resolve("namesake"),
            provider.issueToken("field", "u-2", "jigsaw", ADA).serialize());
    assertThat(
            Jigsaw.succeed(
                "acknowledge",
                breach,
                "--reason",
                "-",
                "--cluster",
                temp.resolve("c"),
                "--token-file",
                namesake))
        .contains("by ada (account u-2)");
  }

  private Jigsaw.Outcome verdictsBy(String token) throws Exception {
    return Jigsaw.run(
        "verdicts",
        "--cluster",
        temp.resolve("c"),
        "--token-file",
        Files.writeString(temp.resolve("token"), token));
  }

  private Jigsaw.Outcome trustProvider() throws Exception {
    return order("oidc", provider.issuerUrl("field"), "--client-id", "jigsaw");
  }

  private Jigsaw.Outcome order(Object... words) throws Exception {
    return Jigsaw.run(
        Stream.of(
                List.of("access"),
                List.of(words),
                List.of("--cluster", temp.resolve("c"), "--reason", "A test"))
            .flatMap(List::stream)
            .toArray());
  }

  private Path writeMission() throws IOException {
    List<String> roster =
        new ArrayList<>(List.of("agent,squad,region,lat,lon,max_speed,kinds,sensor_range,range"));
    List<String> cells = new ArrayList<>();
    List<String> fixes = new ArrayList<>();
    Map.of("north", 51, "south", 50)
        .forEach(
            (region, lat) -> {
              cells.add(
                  """
          {"type":"Feature","id":"%1$s-yard","geometry":{"type":"Polygon","coordinates":
           [[[10,%2$d],[10.01,%2$d],[10.01,%2$d.01],[10,%2$d.01],[10,%2$d]]]}}
          """
                      .formatted(region, lat));
              for (int i = 1; i <= 2; i++) {
                roster.add(
                    "%1$s-%2$d,%1$s,%1$s,%3$d.005,10.005,1,,0,2000".formatted(region, i, lat));
                fixes.add(
                    "{\"agent\":\"%s-%d\",\"type\":\"position\",\"lat\":%d.005,\"lon\":10.005,\"t\":"
                        .formatted(region, i, lat));
              }
            });
    Files.write(temp.resolve("roster.csv"), roster);
    Files.writeString(
        temp.resolve("cells.geojson"),
        "{\"type\":\"FeatureCollection\",\"features\":" + cells + "}");
    Files.write(
        temp.resolve("trace.jsonl"),
        LongStream.range(0, 20)
            .boxed()
            .flatMap(i -> fixes.stream().map(fix -> fix + (STARTS_MS + 500 * i) + "}"))
            .toList());
    return Files.writeString(
        temp.resolve("mission.yaml"),
        """
        name: yards
        starts: 2023-11-14T22:13:20Z
        ends: 2023-11-14T22:13:30Z
        roster: roster.csv
        rules:
          - {name: crowding, type: occupancy, places: cells.geojson, at_most: 1}
        """);
  }
}
