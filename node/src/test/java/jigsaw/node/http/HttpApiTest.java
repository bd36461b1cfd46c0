package jigsaw.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.client.RefusedException;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.reading.ControlLine;
import jigsaw.consensus.GroupStatus;
import jigsaw.core.log.Event;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierLag;
import jigsaw.evidence.query.TierStatus;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.shard.ShardMember;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The API as any HTTP client sees it. */
public class HttpApiTest {
  @Test
  void everyRouteNeedsAToken(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String reader = cluster.folder.readToken();
      for (String path : List.of("health", "node", "cursor", "feed", "verdicts", "status", "x")) {
        assertThat(send(cluster, "GET", path, "").statusCode()).as(path).isEqualTo(401);
      }
      assertThat(send(cluster, "GET", "health", reader.substring(1)).statusCode()).isEqualTo(401);
      assertThat(send(cluster, "GET", "health", "older").body())
          .contains("renewed", "secrets/read.token");
      assertThat(send(cluster, "GET", "health", reader).statusCode()).isEqualTo(200);
      assertThat(send(cluster, "POST", "health", reader).statusCode()).isEqualTo(403);
      assertThat(send(cluster, "GET", "health", cluster.folder.adminToken()).statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void aQuestionWithTooManyNamesIsRefusedWithAWayThatWorks(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ClusterClient client = new ClusterClient(cluster.folder);

      assertThatThrownBy(() -> client.documentOf(0, "report", "place", "site-1\n".repeat(20_000)))
          .isInstanceOf(RefusedException.class)
          .hasMessageContainingAll("too many places", "whole rule");
    }
  }

  @Test
  void aBadRequestIsAnErrorThatNamesItsCause(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertFails(cluster, "verdicts?rule=jigsow", 404, "did you mean 'jigsaw'");
      assertFails(cluster, "verdicts?place=site-9", 404, "site-9");
      assertFails(cluster, "verdicts?rule=limits&place=site-1", 404, "site-1");
      assertFails(cluster, "verdicts?rul=jigsaw", 400, "'rul'");
      assertFails(cluster, "verdicts?from=noon", 400, "noon");
      assertFails(cluster, "verdicts?from=5&to=5", 400, "later");
      assertFails(cluster, "verdicts?rollup=squad&rule=jigsaw", 400, "no rule");
      assertFails(cluster, "evidence?agent=nobody", 404, "nobody");
      assertFails(cluster, "evidence", 400, "agent");
      assertFails(cluster, "feed?cursor=junk", 400, "not a cursor");
      assertFails(cluster, "feed?cursor=" + Cursor.start(8, 2).text(), 400, "another cluster");
      assertFails(cluster, "nothing", 404, "nothing");
      cluster.nodes.getFirst().awaited = List.of("shard 0 has no leader");
      assertFails(cluster, "health", 503, "shard 0 has no leader");
    }
  }

  @Test
  @Tag("slow")
  void everyRouteRefusesAnUnknownParameter(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String token = cluster.folder.adminToken();
      JsonNode paths = cluster.client.document("openapi").path("paths");
      List<String> lenient = new ArrayList<>();
      for (String path : paths.propertyNames()) {
        String method = paths.path(path).has("get") ? "GET" : "POST";
        String target = path.substring("/v1/".length()) + "?regoin=west";
        HttpResponse<String> answer = send(cluster, method, target, token, "");
        if (answer.statusCode() != 400 || !answer.body().contains("'regoin'")) {
          lenient.add(path);
        }
      }
      assertThat(paths.size()).isGreaterThan(30);
      assertThat(lenient).isEmpty();
    }
  }

  @Test
  void aParameterWhoseNameCannotBeDecodedIsRefused(@TempDir Path temp) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      Placement.Node node = cluster.folder.placement().nodes().getFirst();
      SSLSocketFactory sockets = cluster.folder.trust().sslContext().getSocketFactory();
      // Java's own client would not send it.
      try (Socket socket = sockets.createSocket(node.host(), node.httpPort())) {
        String request =
            "GET /v1/verdicts?%zz=1 HTTP/1.0\r\nAuthorization: Bearer "
                + cluster.folder.readToken()
                + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains(" 400 ", "'%zz'");
      }
    }
  }

  @Test
  void aReplicaThatCannotCatchUpGivesNoSignedLogAsWhole(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String log =
          "log?agent="
              + URLEncoder.encode(
                  cluster.client.mission().agents().getFirst().name(), StandardCharsets.UTF_8);
      String token = cluster.folder.readToken();
      cluster.nodes.getFirst().events.add(Event.position(0, 5, 5).stamped(1, 1));
      assertThat(send(cluster, "GET", log, token).body().lines())
          .anyMatch(ControlLine.END::matches);

      cluster.nodes.getFirst().failsAfterOnePage = true;

      assertThat(send(cluster, "GET", log, token).body().lines())
          .noneMatch(ControlLine.END::matches);
    }
  }

  @Test
  void onlyAWholeStreamHasAnEndLine(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String token = cluster.folder.readToken();
      cluster.nodes.getFirst().verdicts.add(ScriptedCluster.clear(0));
      assertThat(send(cluster, "GET", "verdicts", token).body().lines())
          .endsWith("{\"end\":{\"records\":1,\"unavailable\":0}}");

      cluster.nodes.getFirst().failsAfterOnePage = true;
      assertThat(send(cluster, "GET", "verdicts", token).body().lines())
          .noneMatch(ControlLine.END::matches)
          .endsWith(
              "{\"error\":{\"status\":503,\"message\":\"shard 1 cannot be reached, or has stopped deciding\"}}");
    }
  }

  @Test
  void aPeriodHasTheEventsOfAClockThatRanBackwardsThoughNoVerdictSaysSo(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ScriptedNode node = cluster.nodes.getFirst();
      for (long seq = 1; seq <= 4000; seq++) {
        node.events.add(Event.position(0, 1, 1).stamped(seq, (seq - 1) % 2000 * 10));
      }
      String name = ScriptedCluster.MISSION.agents().getFirst().name();
      String period =
          "evidence?agent="
              + URLEncoder.encode(name, StandardCharsets.UTF_8)
              + "&from=15000&to=15010";

      assertThat(send(cluster, "GET", period, cluster.folder.readToken()).body())
          .contains("\"seq\":1501", "\"seq\":3501", "{\"end\":{\"records\":2}}");
    }
  }

  @Test
  void aNodeThatServesIsNotReadyUntilItHasCaughtUp(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ScriptedNode node = cluster.nodes.getFirst();
      String token = cluster.folder.readToken();
      assertFails(cluster, "ready", 503, "control lacks a leader");
      node.groups =
          Stream.of(ControlSettings.GROUP_NAME, ShardMember.groupName(0))
              .map(
                  name ->
                      new GroupStatus(
                          name, true, 1, 7, 9, List.of(0, 1, 2), List.of(), "", false, List.of()))
              .toList();
      node.tier =
          new TierStatus(List.of(), List.of(new SquadStatus(0, false, 2, false)), false, Map.of());
      assertFails(cluster, "ready", 503, "evidence");
      assertThat(send(cluster, "HEAD", "ready", cluster.folder.readToken()).statusCode())
          .isEqualTo(503);
      assertThat(send(cluster, "HEAD", "feed", cluster.folder.adminToken()).statusCode())
          .isEqualTo(405);
      assertThat(send(cluster, "GET", "health", token).statusCode()).isEqualTo(200);
      node.tier =
          new TierStatus(List.of(), List.of(new SquadStatus(0, true, 3, false)), false, Map.of());
      assertThat(send(cluster, "GET", "ready", token).statusCode()).isEqualTo(200);
      assertThat(send(cluster, "HEAD", "ready", token).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void metricsNameNoAgentAndStatusGivesItsClock(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      for (int node = 0; node < 2; node++) {
        AgentStatus agent = new AgentStatus(0, true, 1, -2500 + 100 * node, 7, List.of());
        cluster.nodes.get(node).tier =
            new TierStatus(List.of(agent), List.of(), false, Map.of("reports", 3L));
      }
      String name = ScriptedCluster.MISSION.agents().getFirst().name();
      assertThat(send(cluster, "GET", "metrics", cluster.folder.readToken()).body())
          .contains(
              "# TYPE jigsaw_reports_total counter\njigsaw_reports_total 3.0\n",
              "# HELP jigsaw_reports_total ",
              "jigsaw_largest_clock_offset_seconds 2.5\n")
          .doesNotContain(name);
      assertThat(cluster.client.status().path("clock_offsets_ms").path(name).asLong())
          .isEqualTo(-2400);
    }
  }

  @Test
  void statusAndMetricsSayWhichTierIsBehindAndForHowLong(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      List<TierLag> lags =
          List.of(
              new TierLag(TierLag.SQUADS, 0, 0, 0),
              new TierLag(TierLag.ofShard(0), 4000, 9000, 1500));
      cluster.nodes.getFirst().tier = new TierStatus(List.of(), List.of(), false, Map.of(), lags);

      assertThat(send(cluster, "GET", "metrics", cluster.folder.readToken()).body())
          .contains(
              "jigsaw_tier_behind_seconds{tier=\"squads\"} 0.0\n",
              "jigsaw_tier_behind_seconds{tier=\"shard-0\"} 4.0\n",
              "jigsaw_tier_waiting{tier=\"shard-0\"} 9000.0\n",
              "jigsaw_tier_catch_up_seconds{tier=\"shard-0\"} 1.5\n");
      assertThat(cluster.client.status().path("nodes").path(0).path("behind").toString())
          .isEqualTo(
              "[{\"tier\":\"shard-0\",\"by_ms\":4000,\"waiting\":9000,\"caught_up_in_ms\":1500}]");
    }
  }

  @Test
  void renewedTokensReplaceTheOldOnesAndOutliveTheNodesData(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      OperatorTokens renewed = new OperatorTokens(5, OperatorTokens.sha256("admin"), "read");
      cluster.folder.node(0).tokens(Map.of(OperatorTokens.SETTING, renewed.text()));
      cluster
          .folder
          .node(0)
          .tokens(Map.of(OperatorTokens.SETTING, new OperatorTokens(4, "", "older").text()));
      cluster.stop(0);
      cluster.start(0);
      for (String token :
          List.of(
              cluster.folder.readToken(),
              cluster.folder.adminToken(),
              "older",
              renewed.adminSha256())) {
        assertThat(send(cluster, "GET", "health", token).statusCode()).isEqualTo(401);
      }
      assertThat(send(cluster, "GET", "health", "admin").statusCode()).isEqualTo(200);
      assertThat(send(cluster, "POST", "health", "read").statusCode()).isEqualTo(403);
    }
  }

  @Test
  void renewingTheTokensEndsAFeedThatAnOldOneOpened(@TempDir Path temp) throws Exception {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      CompletableFuture<FeedRecord> heard = new CompletableFuture<>();
      try (FeedSubscription feed = cluster.client.watch(cluster.client.now(), heard::complete)) {
        ScriptedNode node = cluster.nodes.getFirst();
        node.publish(0, ScriptedCluster.clear(0));
        heard.get(30, TimeUnit.SECONDS);

        OperatorTokens renewed = new OperatorTokens(5, OperatorTokens.sha256("admin"), "read");
        node.commitSetting(OperatorTokens.SETTING, renewed.text());

        assertThatThrownBy(() -> feed.ended().get(30, TimeUnit.SECONDS))
            .hasCauseInstanceOf(RefusedException.class);
      }
    }
  }

  @Test
  void anOrderThatCountsFromTheNodesClockIsRefusedIfTheSendersDiffers(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      String token = cluster.folder.adminToken();
      String body = "{\"agent\":\"%s\",\"dry_run\":true,\"now\":%d%s}";
      String agent = ScriptedCluster.MISSION.agents().getFirst().name();
      long tomorrowMs = System.currentTimeMillis() + 86_400_000;

      HttpResponse<String> refused =
          send(cluster, "POST", "admin/agent-retire", token, body.formatted(agent, tomorrowMs, ""));
      assertThat(refused.statusCode()).isEqualTo(503);
      assertThat(refused.body()).contains("s behind yours");
      String dated = body.formatted(agent, tomorrowMs, ",\"from\":" + tomorrowMs);
      assertThat(send(cluster, "POST", "admin/agent-retire", token, dated).body())
          .contains("retired from");
    }
  }

  @Test
  void aBackupNeedsTheAdminTokenAndAReason(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertThat(send(cluster, "POST", "backup", cluster.folder.readToken(), "{}").statusCode())
          .isEqualTo(403);
      assertThat(
              send(cluster, "POST", "backup", cluster.folder.adminToken(), "{\"who\":\"me\"}")
                  .body())
          .contains("'reason' is needed");
    }
  }

  private static void assertFails(ScriptedCluster cluster, String target, int status, String says) {
    HttpResponse<String> answer = send(cluster, "GET", target, cluster.folder.readToken());
    assertThat(answer.statusCode()).as(target).isEqualTo(status);
    assertThat(ControlLine.ERROR.content(answer.body()).path("message").asString()).contains(says);
  }

  public static HttpResponse<String> send(
      ScriptedCluster cluster, String method, String target, String token) {
    return send(cluster, method, target, token, "");
  }

  public static HttpResponse<String> send(
      ScriptedCluster cluster, String method, String target, String token, String body) {
    return sendTo(cluster, method, "/v1/" + target, token, body);
  }

  static HttpResponse<String> sendTo(
      ScriptedCluster cluster, String method, String path, String token, String body) {
    Placement.Node node = cluster.folder.placement().nodes().getFirst();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://" + node.host() + ":" + node.httpPort() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try (HttpClient http =
        HttpClient.newBuilder().sslContext(cluster.folder.trust().sslContext()).build()) {
      return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }
}
