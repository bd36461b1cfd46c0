package jigsaw.host;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flat folder of files. Calls block and throw {@link java.io.UncheckedIOException}. A create,
 * rename or delete survives power loss only after {@link #syncFolder}.
 */
public interface Disk {
  /** Opens the file, creating it empty if absent. */
  DiskFile open(String name);

  /** File names in ascending order. */
  List<String> list();

  default boolean has(String name) {
    return list().contains(name);
  }

  /** Atomically replaces {@code to}. */
  void rename(String from, String to);

  void delete(String name);

  void syncFolder();

  long freeBytes();

  /** After a crash the file has either all the old content or all the new. Durable on return. */
  default void replace(String name, byte[] content) {
    String draft = name + ".draft";
    try (DiskFile file = open(draft)) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(content));
      file.sync();
    }
    rename(draft, name);
    syncFolder();
  }

  /** The whole file, or null if it is absent. */
  default byte @Nullable [] readAll(String name) {
    if (!list().contains(name)) {
      return null;
    }
    try (DiskFile file = open(name)) {
      byte[] content = new byte[Math.toIntExact(file.size())];
      file.read(0, ByteBuffer.wrap(content));
      return content;
    }
  }
}
