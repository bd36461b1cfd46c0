package jigsaw.node.http.reads;

import static jigsaw.node.http.ScriptedCluster.clear;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.client.RefusedException;
import jigsaw.client.VerdictQuery;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierStatus;
import jigsaw.files.text.Json;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The client against real servers whose nodes lag, fail and return. */
@Timeout(60)
class ClusterClientTest {
  @Test
  void theFeedGivesEachRecordOnceFromWhicheverNodeHasIt(@TempDir Path temp)
      throws InterruptedException {
    BlockingQueue<FeedRecord> seen = new LinkedBlockingQueue<>();
    try (ScriptedCluster cluster = new ScriptedCluster(temp);
        FeedSubscription feed = cluster.client.watch(cluster.client.start(), seen::add)) {
      List<ScriptedNode> nodes = cluster.nodes;
      nodes.get(0).publish(0, clear(0));
      assertThat(seen.take().verdict()).isEqualTo(clear(0));

      // This node has not seen the first record, yet the cursor must resume after both.
      nodes.get(1).publish(1, clear(1));
      FeedRecord second = seen.take();
      assertThat(second.cursor().positions()).containsExactly(1L, 1L);
      assertThat(second.json()).contains(second.cursor().text());

      IntStream.range(0, 3).forEach(cluster::stop);
      nodes.get(2).publish(0, clear(0));
      nodes.get(2).publish(1, clear(1));
      nodes.get(2).publish(0, clear(2));
      cluster.start(2);
      assertThat(seen.take().verdict()).isEqualTo(clear(2));

      nodes.get(0).publish(0, clear(2));
      nodes.get(0).publish(0, clear(3));
      cluster.start(0);
      assertThat(seen.take().verdict()).isEqualTo(clear(3));
      assertThat(feed.ended()).isNotDone();
    }
  }

  @Test
  void aReaderWhoseHistoryIsLostGetsEveryRecordAgainOnce(@TempDir Path temp)
      throws InterruptedException {
    BlockingQueue<FeedRecord> seen = new LinkedBlockingQueue<>();
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      Cursor lost = cluster.client.start().with(0, 500).in(7);
      cluster.nodes.forEach(node -> node.lostHistoriesBelow = 9);
      cluster.nodes.forEach(node -> node.publish(0, clear(0)));

      try (FeedSubscription feed = cluster.client.watch(lost, seen::add)) {
        assertThat(seen.take().verdict()).isEqualTo(clear(0));
        cluster.nodes.forEach(node -> node.publish(0, clear(1)));
        assertThat(seen.take().verdict()).isEqualTo(clear(1));
        assertThat(Cursor.parse(feed.cursor().text()).history()).isEqualTo(9);
      }
    }
  }

  @Test
  void theFeedOutlastsOneNodeThatDoesNotKnowItsToken(@TempDir Path temp) throws Exception {
    BlockingQueue<FeedRecord> seen = new LinkedBlockingQueue<>();
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      Cursor start = cluster.client.start();
      String other = new OperatorTokens(5, OperatorTokens.sha256("admin"), "read").text();
      cluster.nodes.get(2).commitSetting(OperatorTokens.SETTING, other);
      try (FeedSubscription feed = cluster.client.watch(start, seen::add)) {
        assertThatThrownBy(() -> feed.ended().get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
        cluster.nodes.get(0).publish(0, clear(0));
        assertThat(seen.take().verdict()).isEqualTo(clear(0));
      }
      cluster.nodes.get(1).commitSetting(OperatorTokens.SETTING, other);
      try (FeedSubscription feed = cluster.client.watch(start, seen::add)) {
        assertThatThrownBy(feed.ended()::join).hasCauseInstanceOf(RefusedException.class);
      }
    }
  }

  @Test
  void aNodeThatHasNotHeardOfAnOrderIsPassedOver(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.prefer(0);
      cluster.nodes.get(2).commitSetting("a", "b");

      ClusterClient later = cluster.client.knowing(cluster.nodes.get(2).current().revision());

      assertThat(later).isNotSameAs(cluster.client);
    }
  }

  @Test
  void aReaderThatStopsHoldsNobodyElseBack(@TempDir Path temp) throws InterruptedException {
    int records = 30_000;
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    BlockingQueue<FeedRecord> stuck = new LinkedBlockingQueue<>();
    BlockingQueue<FeedRecord> seen = new LinkedBlockingQueue<>();
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      Cursor start = cluster.client.start();
      try (FeedSubscription _ =
              cluster.client.watch(
                  start,
                  record -> {
                    release.join();
                    stuck.add(record);
                  });
          FeedSubscription _ = cluster.client.watch(start, seen::add)) {
        IntStream.range(0, records).forEach(i -> cluster.nodes.get(0).publish(0, clear(i)));
        for (BlockingQueue<FeedRecord> reader : List.of(seen, stuck)) {
          for (int i = 0; i < records; i++) {
            assertThat(reader.take().verdict().fromMs()).isEqualTo(clear(i).fromMs());
          }
          release.complete(true);
        }
      }
    }
  }

  @Test
  void answersThatBreakOffAreFinishedByAnotherNode(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      for (ScriptedNode node : cluster.nodes) {
        node.verdicts.addAll(List.of(clear(0), clear(5)));
        for (int seq = 1; seq <= 250; seq++) {
          node.events.add(Event.position(0, 5, 5).stamped(seq, seq));
        }
      }
      cluster.prefer(1);
      cluster.nodes.get(1).failsAfterOnePage = true;

      List<String> verdicts = new ArrayList<>();
      assertThat(cluster.client.verdicts(VerdictQuery.ALL, verdicts::add)).isTrue();
      assertThat(verdicts).hasSize(2);
      List<Integer> seqs = new ArrayList<>();
      new ClusterClient(cluster.folder)
          .evidence(line -> seqs.add(Json.MAPPER.readTree(line).get("seq").asInt()));
      assertThat(seqs).isEqualTo(IntStream.rangeClosed(1, 250).boxed().toList());
      assertThatThrownBy(
              () -> cluster.client.verdicts(new VerdictQuery("x", "", "", "", ""), line -> {}))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void aShardThatNoNodeReachesIsShownAsUnavailable(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      for (ScriptedNode node : cluster.nodes) {
        node.unavailable.add(ScriptedCluster.window(0));
        node.status =
            new MissionStatus(
                List.of(new MissionStatus.Rule(0, Answer.UNKNOWN, 5, 0, 0, 0, 0, 1)),
                List.of(),
                List.of(new MissionStatus.Shard(0, false, -1, 0, 0)),
                MissionStatus.Latest.NONE);
        node.tier =
            new TierStatus(List.of(), List.of(new SquadStatus(0, true, 3, false)), false, Map.of());
      }
      cluster.stop(2);
      CompletableFuture<ObjectNode> asked =
          CompletableFuture.supplyAsync(cluster.client::status, Thread::startVirtualThread);

      List<String> lines = new ArrayList<>();
      assertThat(cluster.client.verdicts(VerdictQuery.ALL, lines::add)).isFalse();
      assertThat(lines).singleElement().asString().contains("\"answer\":\"unavailable\"");
      JsonNode status = asked.join();
      assertThat(status.at("/answer").asString()).isEqualTo("unavailable");
      assertThat(status.at("/nodes/2/state").asString()).isEqualTo("unreachable");
      assertThat(status.at("/short_of_copies/0/copies").asInt()).isEqualTo(2);
    }
  }
}
