package jigsaw.robot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RepliesTest {
  private static final int LINES = 100_000;

  @Test
  @Timeout(30)
  void aClientThatReadsNothingHoldsUpNoLineAndLaterLearnsEachOutcome() throws Exception {
    CompletableFuture<Void> reads = new CompletableFuture<>();
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    Replies replies =
        new Replies(
            new FilterOutputStream(written) {
              @Override
              public void write(byte[] bytes) throws IOException {
                reads.join();
                written.write(bytes);
              }
            });
    for (int i = 0; i < LINES; i++) {
      replies.add(CompletableFuture.completedFuture(outcome(i) + ",\"seq\":" + i + "}"));
    }
    reads.complete(null);
    replies.finish(Duration.ofMinutes(1));

    List<String> lines = written.toString(StandardCharsets.UTF_8).lines().toList();
    assertThat(lines).hasSize(LINES).last().asString().contains("\"seq\":" + (LINES - 1));
    for (int i = 0; i < LINES; i++) {
      assertThat(lines.get(i)).startsWith(outcome(i));
    }
  }

  private static String outcome(int line) {
    return "{\"recorded\":" + (line % 7 != 0);
  }

  @Test
  void aClientThatReadsNoneIsNotWaitedForForEver() throws IOException, InterruptedException {
    try (PipedInputStream unread = new PipedInputStream(4)) {
      Replies replies = new Replies(new PipedOutputStream(unread));
      replies.add(CompletableFuture.completedFuture("{\"recorded\":true}"));

      assertTimeoutPreemptively(
          Duration.ofSeconds(20), () -> replies.finish(Duration.ofMillis(10)));
    }
  }
}
