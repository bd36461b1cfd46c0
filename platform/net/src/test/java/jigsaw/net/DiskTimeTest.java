package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import jigsaw.host.DiskFile;
import jigsaw.host.Loop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTimeTest {
  @TempDir Path folder;

  @Test
  void aWriteCountsForItsOwnLoopAndOnlyWhileItLasts() {
    try (NettyHost host = new NettyHost(folder);
        DiskFile file = host.disk("d").open("f")) {
      Loop writer = host.newWorker("writer");
      Loop other = host.newWorker("other");
      CompletableFuture.runAsync(() -> file.write(0, ByteBuffer.allocate(1)), writer).join();

      long tookNanos = writer.diskNanos();
      CompletableFuture.runAsync(() -> {}, writer).thenRunAsync(() -> {}, other).join();
      assertThat(writer.diskNanos()).isPositive().isEqualTo(tookNanos);
      assertThat(other.diskNanos()).isZero();
    }
  }

  @Test
  void aCallCountsBeforeItHasReturned() {
    try (NettyHost host = new NettyHost(folder)) {
      Loop loop = host.newWorker("held");
      assertThat(CompletableFuture.supplyAsync(() -> readDuringACall(loop), loop).join())
          .isPositive();
    }
  }

  private static long readDuringACall(Loop loop) {
    try {
      return DiskTime.count(() -> CompletableFuture.supplyAsync(loop::diskNanos).join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
