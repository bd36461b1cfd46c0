package jigsaw.node.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One file as it was at an instant. Any thread may call it. */
final class FrozenFile {
  private static final int PAGE_BYTES = 64 << 10;

  final Path path;
  private final long size;
  private final Map<Long, byte[]> savedPages = new HashMap<>();
  private @Nullable FileChannel channel;
  private long nextPage;
  private boolean closed;

  FrozenFile(Path path, long size) {
    this.path = path;
    this.size = size;
  }

  /** The file that has the name now, which must not be changed in place. */
  static FrozenFile held(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path, StandardOpenOption.READ);
    FrozenFile file = new FrozenFile(path, channel.size());
    synchronized (file) {
      file.channel = channel;
    }
    return file;
  }

  /** Opens the file, so that its content outlives its name. */
  synchronized void hold() throws IOException {
    if (channel == null && !closed) {
      channel = FileChannel.open(path, StandardOpenOption.READ);
    }
  }

  /** Saves what has yet to be copied of a range that is about to change, and returns the cost. */
  synchronized long save(long from, long to) throws IOException {
    long savedBytes = 0;
    long end = closed || from >= size ? 0 : Math.min(to, size);
    for (long page = Math.max(nextPage, from / PAGE_BYTES); page * PAGE_BYTES < end; page++) {
      if (!savedPages.containsKey(page)) {
        savedPages.put(page, read(page));
        savedBytes += PAGE_BYTES;
      }
    }
    return savedBytes;
  }

  /** The file's writer never waits for {@code out}. */
  void copyTo(OutputStream out) throws IOException {
    for (long offset = 0; offset < size; offset += PAGE_BYTES) {
      out.write(takePage());
    }
  }

  synchronized void close() throws IOException {
    closed = true;
    savedPages.clear();
    if (channel != null) {
      channel.close();
    }
  }

  private synchronized byte[] takePage() throws IOException {
    byte[] saved = savedPages.remove(nextPage);
    byte[] page = saved != null ? saved : read(nextPage);
    nextPage++;
    return page;
  }

  private byte[] read(long page) throws IOException {
    hold();
    long offset = page * PAGE_BYTES;
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(PAGE_BYTES, size - offset));
    while (bytes.hasRemaining()) {
      if (Objects.requireNonNull(channel).read(bytes, offset + bytes.position()) < 0) {
        throw new IOException(path + " has shrunk");
      }
    }
    return bytes.array();
  }
}
