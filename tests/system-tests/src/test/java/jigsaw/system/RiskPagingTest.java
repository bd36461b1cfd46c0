package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.reading.Polling;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two squads of one region are never heard. */
@Tag("slow")
class RiskPagingTest {
  @Test
  void theyShareAPageWhichSaysWhatToDoAndIsAcknowledgedByItsId(@TempDir Path temp)
      throws Exception {
    try (RunningCluster cluster =
            new RunningCluster(temp.resolve("cluster"), TooCloseTest.writeMission(temp));
        Webhook webhook = new Webhook(Duration.ZERO)) {
      cluster.up();
      Path dir = cluster.dir();
      Duration patience = Duration.ofSeconds(60);
      ClusterClient client = ClusterClient.connect(ClusterFolder.open(dir));
      assertThat(
              Polling.until(patience, () -> client.document("incidents").path("to_do").size() == 2))
          .isTrue();
      Jigsaw.succeed(
          "alerts", "add", "pager", webhook.url(), "--cluster", dir, "--reason", "on call");
      Polling.until(patience, () -> webhook.accepted.stream().anyMatch(one -> one.has("covers")));

      List<JsonNode> pages = webhook.accepted.stream().filter(one -> one.has("incident")).toList();
      assertThat(pages).hasSize(1);
      assertThat(pages.getFirst().at("/to_do/0/commands/0").asString())
          .isEqualTo("jigsaw agent lose --from now a");
      assertThat(Jigsaw.run("status", "--cluster", dir).out()).contains("agent lose --from now b");

      Jigsaw.succeed(
          "acknowledge",
          pages.getFirst().path("latest").asString(),
          "--cluster",
          dir,
          "--reason",
          "seen");
      assertThat(client.document("incidents").findValues("acknowledged")).hasSize(2);

      Jigsaw.succeed(
          "acknowledge",
          pages.getFirst().path("id").asString(),
          "--cluster",
          dir,
          "--reason",
          "searching");
      assertThat(client.document("incidents").findValues("acknowledged"))
          .map(note -> note.path("note").asString())
          .containsExactly("searching", "searching");
    }
  }
}
