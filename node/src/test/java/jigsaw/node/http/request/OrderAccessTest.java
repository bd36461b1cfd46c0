package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.reading.Polling;
import jigsaw.node.http.HttpApiTest;
import jigsaw.node.http.ScriptedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of an order between its arrival and its commit. */
class OrderAccessTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"admin/restart|", "backup|,\"accept_loss\":true"})
  void aTokenThatIsReplacedMeanwhileGivesNoOrder(String target, String more, @TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ScriptedNode node = cluster.nodes.getFirst();
      String renewed = new OperatorTokens(5, OperatorTokens.sha256("admin"), "read").text();
      node.beforeCommit = () -> node.commitSetting(OperatorTokens.SETTING, renewed);
      String fields = more == null ? "" : more;

      assertThat(post(cluster, target, cluster.folder.adminToken(), fields).statusCode())
          .isEqualTo(401);
      assertThat(post(cluster, "admin/restart", "admin", "").body()).contains("revision");
    }
  }

  @Test
  void anOrderThatFailsSlowlyHasAnErrorStatus(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.nodes.getFirst().beforeCommit =
          () -> {
            boolean _ = Polling.until(Duration.ofMillis(2500), () -> false);
            throw ApiException.unavailable("no leader");
          };

      assertThat(post(cluster, "admin/restart", cluster.folder.adminToken(), "").statusCode())
          .isEqualTo(503);
    }
  }

  private static HttpResponse<String> post(
      ScriptedCluster cluster, String target, String token, String fields) {
    String body = "{\"who\":\"me\",\"reason\":\"a test\"" + fields + "}";
    return HttpApiTest.send(cluster, "POST", target, token, body);
  }
}
