package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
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
