package jigsaw.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import jigsaw.host.DiskFile;

/**
 * A real file. Interrupting one reader of a {@code FileChannel} closes it for every thread. An
 * asynchronous channel is immune, and with an executor that runs in place it is just as direct.
 */
final class ChannelFile implements DiskFile {
  private static final InPlace IN_PLACE = new InPlace();

  // The JDK copies a heap buffer through a direct one of the same size, and keeps that for good.
  // Linux caches a write as one piece, and a later sync of any byte of it walks through all of it.
  private static final int MAX_TRANSFER_BYTES = 64 << 10;

  /** A disk takes a sync in turn, so a Violation may wait for this much of a background write. */
  private static final int BACKGROUND_PIECE_BYTES = 128 << 10;

  /** Where a piece takes longer, syncs are dear whatever their size, and the pieces grow. */
  private static final long SLOW_PIECE_NANOS = 10_000_000;

  private final Path path;
  private final Consumer<Throwable> onFailedSync;
  private final AsynchronousFileChannel channel;
  private long pieceBytes = BACKGROUND_PIECE_BYTES;

  private ChannelFile(Path path, Consumer<Throwable> onFailedSync, StandardOpenOption... options)
      throws IOException {
    this.path = path;
    this.onFailedSync = onFailedSync;
    this.channel = AsynchronousFileChannel.open(path, Set.of(options), IN_PLACE);
  }

  static ChannelFile open(Path path, Consumer<Throwable> onFailedSync) throws IOException {
    return new ChannelFile(
        path,
        onFailedSync,
        StandardOpenOption.CREATE,
        StandardOpenOption.READ,
        StandardOpenOption.WRITE);
  }

  static ChannelFile openFolder(Path path, Consumer<Throwable> onFailedSync) throws IOException {
    return new ChannelFile(path, onFailedSync, StandardOpenOption.READ);
  }

  @Override
  public void write(long offset, ByteBuffer bytes) {
    boolean givesWay = NettyHost.isInBackground();
    long pieceStart = offset;
    while (bytes.hasRemaining()) {
      if (givesWay && offset - pieceStart >= pieceBytes) {
        syncPieceAndRest();
        pieceStart = offset;
      }
      long at = offset;
      int count = transfer("write", () -> channel.write(nextPart(bytes), at));
      bytes.position(bytes.position() + count);
      offset += count;
    }
  }

  private void syncPieceAndRest() {
    long startNanos = System.nanoTime();
    sync();
    long tookNanos = System.nanoTime() - startNanos;
    if (tookNanos > SLOW_PIECE_NANOS) {
      pieceBytes *= 4;
    } else {
      LockSupport.parkNanos(tookNanos);
    }
  }

  @Override
  public int read(long offset, ByteBuffer into) {
    int total = 0;
    while (into.hasRemaining()) {
      long at = offset + total;
      int count = transfer("read", () -> channel.read(nextPart(into), at));
      if (count < 0) {
        break;
      }
      into.position(into.position() + count);
      total += count;
    }
    return total;
  }

  @Override
  public long size() {
    try {
      return DiskTime.count(channel::size);
    } catch (IOException e) {
      throw failure("measure", e);
    }
  }

  @Override
  public void truncate(long size) {
    try {
      DiskTime.count(() -> channel.truncate(size));
    } catch (IOException e) {
      throw failure("truncate", e);
    }
  }

  @Override
  public void sync() {
    try {
      DiskTime.count(
          () -> {
            long startNanos = System.nanoTime();
            channel.force(false);
            SyncTimes.ofProcess().add(System.nanoTime() - startNanos);
            return channel;
          });
    } catch (IOException e) {
      UncheckedIOException failure = failure("sync", e);
      onFailedSync.accept(failure);
      throw failure;
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw failure("close", e);
    }
  }

  private static ByteBuffer nextPart(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  private int transfer(String verb, DiskTime.Call<Future<Integer>> inPlace) {
    try {
      return DiskTime.count(inPlace).get();
    } catch (IOException e) {
      throw failure(verb, e);
    } catch (ExecutionException e) {
      throw failure(verb, e.getCause() instanceof IOException cause ? cause : new IOException(e));
    } catch (InterruptedException e) {
      throw new IllegalStateException("a transfer that ran in place was waited for", e);
    }
  }

  private UncheckedIOException failure(String verb, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  private static final class InPlace extends AbstractExecutorService {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
