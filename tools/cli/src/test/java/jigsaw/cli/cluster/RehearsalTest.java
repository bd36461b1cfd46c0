package jigsaw.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.FeedSubscription;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.Polling;
import jigsaw.core.verdict.Answer;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  /** How far a rehearsal gets in its own time depends on the cores that it is left. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @TempDir private Path temp;

  @Test
  void itLeavesNothingBehindWhenItIsStopped() throws Exception {
    Path folder = temp.resolve("rehearsal");

    boolean whole = Rehearsal.run(folder, () -> hasChild() && !stripes().isEmpty());

    assertThat(whole).isFalse();
    assertThat(folder).doesNotExist();
    assertThat(hasChild()).isFalse();
    Polling.until(Duration.ofSeconds(10), () -> stripes().isEmpty());
    assertThat(stripes()).isEmpty();
  }

  @Test
  void itsFailureIsReportedWithItsCause() throws Exception {
    Path notAFolder = Files.writeString(temp.resolve("file"), "");

    assertThatThrownBy(() -> Rehearsal.run(notAFolder.resolve("rehearsal"), () -> false))
        .isInstanceOf(ExecutionException.class)
        .hasMessageContaining(notAFolder.toString());
  }

  @Test
  @Tag("slow")
  void itBreaksEveryRuleButNoLimit() throws Exception {
    Path folder = temp.resolve("rehearsal");
    Set<Integer> broken = ConcurrentHashMap.newKeySet();
    CountDownLatch unbroken = new CountDownLatch(3);
    Thread reader = Thread.ofPlatform().start(() -> noteBrokenRules(folder, broken, unbroken));

    boolean whole = Rehearsal.run(folder, () -> false, PATIENCE, unbroken);

    reader.interrupt();
    assertThat(broken).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(whole).isTrue();
  }

  private static void noteBrokenRules(Path folder, Set<Integer> broken, CountDownLatch unbroken) {
    Polling.until(PATIENCE, () -> ClusterFolder.exists(folder));
    ClusterClient client = new ClusterClient(ClusterFolder.open(folder));
    List<Cursor> start = new ArrayList<>();
    Polling.until(PATIENCE, () -> start.addAll(startOf(client)));
    try (FeedSubscription _ =
        client.watch(
            start.getFirst(),
            record -> {
              if (record.verdict().answer() == Answer.VIOLATION
                  && broken.add(record.verdict().rule())) {
                unbroken.countDown();
              }
            })) {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The folder is there before any node listens. */
  private static List<Cursor> startOf(ClusterClient client) {
    try {
      return List.of(client.start());
    } catch (UnreachableException notYet) {
      return List.of();
    }
  }

  private static boolean hasChild() {
    return ProcessHandle.current().children().findAny().isPresent();
  }

  private static List<String> stripes() {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.startsWith("stripe-"))
        .toList();
  }
}
