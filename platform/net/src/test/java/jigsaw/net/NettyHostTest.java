package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NettyHostTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  @Test
  void anInterruptedThreadStillReadsAndWrites(@TempDir Path folder) {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    Disk disk = new FileDisk(folder.resolve("a/b"));

    Thread.currentThread().interrupt();
    disk.replace("file", content);
    byte[] read = disk.readAll("file");

    assertThat(Thread.interrupted()).isTrue();
    assertThat(read).isEqualTo(content);
    assertThat(disk.list()).containsExactly("file");
  }

  @Test
  void onlyThreadsThatAViolationMayWaitForGetShortTimeSlices(@TempDir Path folder) {
    try (NettyHost host = new NettyHost(folder, failures::add)) {
      String usual = sliceOf(host.newBackgroundWorker("compaction"));
      // A thread under another policy is left alone.
      assumeTrue(takesRequests() && !usual.isEmpty() && schedulerField("policy").equals("0"));

      assertThat(Long.parseLong(usual)).isGreaterThan(TimeSlices.SHORT_NANOS);
      assertThat(List.of(sliceOf(host.newLoop("stripe")), sliceOf(host.newWorker("journal"))))
          .containsOnly(String.valueOf(TimeSlices.SHORT_NANOS));
    }
  }

  private static boolean takesRequests() {
    int[] version =
        Stream.of(System.getProperty("os.version", "").split("\\D+", -1))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    return Arrays.compare(version, new int[] {6, 12}) >= 0;
  }

  private static String sliceOf(Loop loop) {
    return CompletableFuture.supplyAsync(() -> schedulerField("se.slice"), loop).join();
  }

  private static String schedulerField(String name) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/thread-self/sched"))) {
      return lines
          .filter(line -> line.startsWith(name + " "))
          .map(line -> line.substring(line.lastIndexOf(' ') + 1))
          .findAny()
          .orElse("");
    } catch (IOException _) {
      return "";
    }
  }

  @Test
  void aFailedSyncIsFatalEvenIfItsCallerCatchesIt(@TempDir Path folder) {
    try (NettyHost host = new NettyHost(folder, failures::add)) {
      DiskFile file = host.disk("journal").open("file");
      file.close();

      assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
      assertThat(failures).singleElement().asString().contains("cannot sync");
    }
  }

  @Test
  void aTaskThatThrowsIsFatal(@TempDir Path folder) throws InterruptedException {
    try (NettyHost host = new NettyHost(folder, failures::add)) {
      RuntimeException bug = new IllegalStateException();
      Runnable task =
          () -> {
            throw bug;
          };
      host.newLoop("loop").execute(task);
      host.newWorker("worker").schedule(1, task);

      assertThat(List.of(Sockets.next(failures), Sockets.next(failures))).containsOnly(bug);
    }
  }
}
