package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.FeedSubscription;
import jigsaw.client.VerdictQuery;
import jigsaw.client.reading.Polling;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.local.LocalCluster;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three node processes become six, with two shards, under load. */
@Tag("slow")
class AddedShardTest {
  @TempDir Path scratch;

  @AfterEach
  void stop() {
    if (ClusterFolder.exists(cluster())) {
      LocalCluster.open(cluster()).down();
    }
  }

  @Test
  void queriesAndARunningFeedEndAsTheOfflineCheckDoes() throws Exception {
    Path load = scratch.resolve("load");
    Jigsaw.succeed("generate", load, "--duration", "80s", "--start", "+10s");
    Path mission = load.resolve("mission.yaml");
    Path trace = load.resolve("trace.jsonl");
    Jigsaw.succeed("cluster", "up", cluster(), "--mission", mission, "--base-port", Ports.next());
    ClusterFolder folder = ClusterFolder.open(cluster());
    ClusterClient client = ClusterClient.connect(folder);
    Queue<String> fed = new ConcurrentLinkedQueue<>();
    try (FeedSubscription feed = client.watch(client.start(), record -> fed.add(record.json()))) {
      FutureTask<String> played =
          new FutureTask<>(() -> Jigsaw.succeed("swarm", trace, "--cluster", cluster()));
      Thread.startVirtualThread(played);
      int firstPort = folder.placement().nodes().getFirst().agentPort();
      for (int node = 4; node <= 6; node++) {
        Jigsaw.succeed(
            "cluster",
            "add",
            "n" + node,
            "--host",
            "127.0.0.1",
            "--site",
            "local",
            "--base-port",
            firstPort + 3 * node,
            "--reason",
            "test",
            "--cluster",
            cluster());
      }
      Jigsaw.succeed("cluster", "up", cluster());
      assertThat(rebalance()).contains("+ shard 1 on", "shard 1 takes");
      assertThat(rebalance()).doesNotContain("shard");
      played.get();

      Map<String, String> expected =
          answersIn(Jigsaw.run("check", mission, trace, "--json").out().lines());
      assertThat(expected).containsValues("clear", "violation");
      List<String> shown = new ArrayList<>();
      Polling.until(
          Duration.ofSeconds(30),
          () -> {
            shown.clear();
            return client.verdicts(VerdictQuery.ALL, shown::add)
                && answersIn(shown.stream()).equals(expected);
          });
      assertThat(answersIn(shown.stream())).containsExactlyInAnyOrderEntriesOf(expected);
      Cursor head = client.now();
      assertThat(head.positions()).hasSize(2);
      assertThat(Polling.until(Duration.ofSeconds(30), () -> feed.cursor().covers(head))).isTrue();
      assertThat(answersIn(fed.stream())).containsExactlyInAnyOrderEntriesOf(expected);
      assertThat(fed).anyMatch(line -> line.contains("\"version\":2"));
    }
  }

  private String rebalance() throws Exception {
    Jigsaw.Outcome outcome =
        Jigsaw.run("cluster", "rebalance", "--reason", "test", "--cluster", cluster());
    assertThat(outcome.status()).as(outcome.err()).isZero();
    return outcome.err();
  }

  /** The last word on each rule, place and window. */
  private static Map<String, String> answersIn(Stream<String> lines) {
    Map<String, String> answers = new HashMap<>();
    for (JsonNode record : lines.map(Json.MAPPER::readTree).toList()) {
      long toMs = Times.parse(record.path("to").asString());
      for (long ms = Times.parse(record.path("from").asString()); ms < toMs; ms += 10_000) {
        answers.put(
            record.path("rule") + " " + record.path("place") + " " + ms,
            record.path("answer").asString());
      }
    }
    return answers;
  }

  private Path cluster() {
    return scratch.resolve("cluster");
  }
}
