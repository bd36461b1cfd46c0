package jigsaw.node.http.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.node.http.HttpApi;
import jigsaw.node.http.ScriptedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps operators' requests from costing a node more than it has. */
class BoundsTest {
  @Test
  void oneFeedReaderTooManyIsRefusedUntilAnotherLeaves(@TempDir Path temp) throws Exception {
    List<BufferedReader> readers = new ArrayList<>();
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      while (readers.size() < HttpApi.MAX_FEED_READERS) {
        readers.add(cluster.client.open(0, "feed"));
      }
      assertThatThrownBy(() -> cluster.client.open(0, "feed"))
          .hasMessageContaining("its limit of 200 readers of the feed");
      cluster.client.open(0, "verdicts").close();

      readers.removeLast().close();
      // The node learns that a reader has gone when a heartbeat fails.
      for (int tries = 0; tries < 300 && !opens(cluster, readers); tries++) {
        Thread.sleep(100);
      }
      assertThat(readers).hasSize(HttpApi.MAX_FEED_READERS);
    }
  }

  @Test
  void aPeriodOfEvidenceIsExactWhereverItLiesInTheLog(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      // Three events share each instant.
      List<Event> log =
          LongStream.rangeClosed(1, 9000)
              .mapToObj(seq -> Event.position(1, 1, 1).stamped(seq, 1 + seq / 3))
              .toList();
      cluster.nodes.forEach(node -> node.events.addAll(log));
      for (long fromMs : List.of(1L, 334L, 335L, 1500L, 2999L, 5000L)) {
        List<Long> given = new ArrayList<>();
        cluster.client.evidence(
            0,
            1,
            Long.MAX_VALUE,
            new ClusterClient.Period(fromMs, fromMs + 50),
            line -> given.add(Json.MAPPER.readTree(line).path("seq").asLong()));
        assertThat(given)
            .isEqualTo(
                log.stream()
                    .filter(event -> event.timeMs() >= fromMs && event.timeMs() < fromMs + 50)
                    .map(Event::seq)
                    .toList());
      }
    }
  }

  @Test
  void requestsShareAnAnswerButNeverOneBegunBeforeThem() {
    AtomicInteger runs = new AtomicInteger();
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
    Batched<Integer> batched =
        new Batched<>(
            () -> {
              begun.complete(true);
              mayEnd.join();
              return runs.incrementAndGet();
            });
    CompletableFuture<Integer> first = batched.get();
    begun.join();
    List<CompletableFuture<Integer>> later = Stream.generate(batched).limit(50).toList();
    mayEnd.complete(true);

    assertThat(first.join()).isEqualTo(1);
    assertThat(later).map(CompletableFuture::join).containsOnly(2);
  }

  private static boolean opens(ScriptedCluster cluster, List<BufferedReader> readers) {
    try {
      return readers.add(cluster.client.open(0, "feed"));
    } catch (IOException refused) {
      return false;
    }
  }
}
