package jigsaw.net;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second agent from a spool, where it would give another account of the same numbers. */
public final class SpoolLock implements Closeable {
  /** Closing any channel to a file releases this process's lock, so no second one is opened. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final FileChannel channel;

  public SpoolLock(Path path) throws IOException {
    folder = FileDisk.makeDurable(path);
    if (!HELD.add(folder)) {
      throw new IOException(path + " is in use by another agent of this process");
    }
    try {
      channel =
          FileChannel.open(
              folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw new IOException(path + " is in use by another agent");
      }
    } catch (IOException e) {
      HELD.remove(folder);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      HELD.remove(folder);
    }
  }
}
