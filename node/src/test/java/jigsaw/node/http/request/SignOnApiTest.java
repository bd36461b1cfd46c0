package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.reading.Polling;
import jigsaw.files.text.Json;
import jigsaw.node.http.HttpApiTest;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.node.http.reads.ScriptedProvider;
import jigsaw.operator.access.SignOnProvider;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node makes of a provider's tokens. */
class SignOnApiTest {
  private static final Instant LATER = Instant.parse("2200-01-01T00:00:00Z");
  private static final List<String> SHIFT = List.of("shift");

  private final ScriptedProvider provider = new ScriptedProvider();
  private final OidcClient client =
      new OidcClient(new SignOnProvider(provider.issuer, "jigsaw", 0));
  private final ScriptedCluster cluster;

  SignOnApiTest(@TempDir Path temp) throws Exception {
    cluster = new ScriptedCluster(temp);
    cluster.nodes.getFirst().keepsOutcomes = true;
    order("access-oidc", "'issuer':'" + provider.issuer + "','client_id':'jigsaw'");
    order("access-grant", "'name':'shift','role':'admin'");
  }

  @AfterEach
  void stop() {
    cluster.close();
    provider.close();
  }

  @Test
  void anySubjectAndManyGroupsSignOnButNobodyTakesATokensName() throws Exception {
    List<String> many =
        Stream.concat(SHIFT.stream(), Stream.generate(() -> new UUID(1, 1).toString()).limit(500))
            .toList();
    assertThat(auditedName(provider.token("idp|1", many, LATER))).isEqualTo("idp|1");
    order("access-add", "'name':'ada','role':'admin','sha256':'" + "0".repeat(64) + "'");
    for (String taken : List.of("ada", "admin")) {
      assertThat(auditedName(provider.token(taken, SHIFT, LATER)))
          .startsWith(taken + " (signed on");
    }
  }

  @Test
  void aBackupIsAuditedUnderItsCallersName() throws Exception {
    post("backup", provider.token("ada", SHIFT, LATER), "'accept_loss':true");
    assertThat(cluster.nodes.getFirst().orders.getLast().who()).isEqualTo("ada");
  }

  @Test
  void aJoinTokenEndsWithItsMakersGrant() throws Exception {
    String agent = ScriptedCluster.MISSION.agents().getFirst().name();
    post(
        "admin/join-token",
        provider.token("ada", SHIFT, LATER),
        "'agents':['%s'],'valid_s':600,'sha256':'%s'"
            .formatted(agent, OperatorTokens.sha256("secret")));
    order("access-remove", "'name':'group shift'");
    String body =
        "{\"has_spool\":true,\"key\":\"%s\"}"
            .formatted(SigningKey.generate(new SecureRandom()).publicBase64());
    assertThat(
            HttpApiTest.send(
                    cluster,
                    "POST",
                    "join?agent=" + URLEncoder.encode(agent, StandardCharsets.UTF_8),
                    "secret",
                    body)
                .body())
        .contains("whoever made this join token");
  }

  @Test
  void aFeedEndsWhenOneOfItsReadersGrantsDoes() throws Exception {
    order("access-grant", "'name':'local','role':'viewer','regions':['r']");
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(cluster.folder.placement().nodes().getFirst().consoleAddress())
                    .resolve("/v1/feed"))
            .header(
                "Authorization",
                "Bearer " + provider.token("ada", List.of("shift", "local"), LATER))
            .build();
    try (HttpClient http =
            HttpClient.newBuilder().sslContext(cluster.folder.trust().sslContext()).build();
        Stream<String> lines = http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
      order("access-remove", "'name':'group shift'");
      cluster.nodes.getFirst().publish(0, ScriptedCluster.clear(0));
      assertThat(
              lines.limit(100).filter(line -> !line.contains("heartbeat")).findFirst().orElse(""))
          .contains("rights have just changed");
    }
  }

  @Test
  void aTokensHeaderMayBeIndented() throws Exception {
    String token = provider.indented(provider.token("ada", SHIFT, LATER));
    assertThat(token).doesNotStartWith("ey");
    assertThat(statusOf(token)).isEqualTo(200);
  }

  @Test
  void aTokenExpiresByTheClustersTime() throws Exception {
    String token = provider.token("ada", SHIFT, LATER);
    assertThat(client.holderOf(token, Instant.now())).isPresent();
    assertThat(client.holderOf(token, LATER.plusSeconds(600))).isEmpty();
  }

  @Test
  void signingInAsksForGroupsWhereTheyAreOffered() {
    assertThat(
            client
                .signInPage(OidcClient.Attempt.fresh(), URI.create("https://localhost/"))
                .getQuery())
        .contains("groups");
  }

  @Test
  void aRetiredKeyDoesNotShutOutANewOne() throws Exception {
    String stale = provider.token("ada", SHIFT, LATER);
    provider.changeKey();
    IntStream.range(0, 5).forEach(_ -> assertThat(statusOf(stale)).isIn(401, 503));
    provider.changeKey();
    String fresh = provider.token("ada", SHIFT, LATER);
    assertThat(statusOf(fresh)).isIn(200, 503);
    assertThat(Polling.until(Duration.ofSeconds(20), () -> statusOf(fresh) == 200)).isTrue();
  }

  private int statusOf(String token) {
    return HttpApiTest.send(cluster, "GET", "time", token).statusCode();
  }

  private String auditedName(String token) {
    return Json.MAPPER
        .readTree(post("admin/note", token, "'dry_run':false").body())
        .path("who")
        .asString();
  }

  private void order(String name, String fields) {
    assertThat(post("admin/" + name, cluster.folder.adminToken(), fields).body())
        .contains("revision");
  }

  private HttpResponse<String> post(String target, String token, String fields) {
    return HttpApiTest.send(
        cluster,
        "POST",
        target,
        token,
        ("{'who':'bob','reason':'a test'," + fields + "}").replace('\'', '"'));
  }
}
