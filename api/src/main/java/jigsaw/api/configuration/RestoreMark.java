package jigsaw.api.configuration;

import java.nio.ByteBuffer;
import java.util.Arrays;
import jigsaw.host.Disk;

/**
 * Says that a node's data came from a backup, or that its control log may have lost orders. It
 * stays until the cluster has taken that up.
 */
public final class RestoreMark {
  /** Within a node's data. */
  public static final String FOLDER = ControlSettings.GROUP_NAME;

  public static final long NONE = 0;
  private static final String FILE = "restored";

  private RestoreMark() {}

  /** It is durable on return. {@code id} tells it from the marks of other restores. */
  public static void put(Disk folder, long id) {
    folder.replace(FILE, ByteBuffer.allocate(Long.BYTES).putLong(id).array());
  }

  /** Not {@link #NONE} if the file is there, however damaged. */
  public static long read(Disk folder) {
    byte[] id = folder.readAll(FILE);
    return id == null ? NONE : ByteBuffer.wrap(Arrays.copyOf(id, Long.BYTES)).getLong() | 1;
  }

  public static void remove(Disk folder) {
    folder.delete(FILE);
    folder.syncFolder();
  }
}
