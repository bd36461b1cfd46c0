package jigsaw.net;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.core.stamp.Stamp;

/**
 * Keeps a process's stamps in a mapped file, so that they cost no system call and outlive a kill.
 * The file is sparse. Stamps that do not fit are dropped.
 */
final class StampFile implements Stamp.Sink {
  private static final int ROW_BYTES = 32;
  private static final int FILE_BYTES = 1 << 30;

  private final ByteBuffer rows;
  private final AtomicLong nextOffset = new AtomicLong();

  StampFile(Path path) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      rows =
          file.getChannel()
              .map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot keep stamps in " + path, e);
    }
  }

  /** Stamps are on only if JIGSAW_STAMPS names a folder, which should be in memory. */
  static void openIfAsked() {
    String folder = System.getenv("JIGSAW_STAMPS");
    if (folder != null) {
      Stamp.sendTo(new StampFile(Path.of(folder, ProcessHandle.current().pid() + ".stamps")));
    }
  }

  @Override
  public void add(Stamp stamp, Stamp.Of of, int name, long first, long last) {
    Instant now = Instant.now();
    long offset = nextOffset.getAndAdd(ROW_BYTES);
    if (offset < FILE_BYTES) {
      int at = (int) offset;
      // The time goes last, since a row with no time counts as unwritten.
      rows.putLong(at + 8, first)
          .putLong(at + 16, last)
          .putInt(at + 24, name)
          .putShort(at + 28, (short) Thread.currentThread().threadId())
          .put(at + 30, (byte) stamp.ordinal())
          .put(at + 31, (byte) of.ordinal())
          .putLong(at, now.getEpochSecond() * 1_000_000 + now.getNano() / 1000);
    }
  }
}
