package jigsaw.agent.spool;

import java.nio.ByteBuffer;
import jigsaw.host.Disk;

/**
 * Keeps the room that a robot's spool needs to deliver what it holds, since only delivery frees
 * any. Its own lines must leave that room. For a disk that others fill, the file {@code reserve}
 * holds it until a start needs it.
 */
final class DiskRoom {
  /** Enough to log a page of lines that waited, and for the snapshot after it. */
  static final int NEEDED_BYTES = 2 << 20;

  private static final String RESERVE = "reserve";

  /** An odd number whose multiples a file system cannot compress. */
  private static final long SCRAMBLER = 0x9E3779B97F4A7C15L;

  private final Disk disk;
  private volatile long freeBytes;

  /** It blocks, and frees what it can if room is short. */
  DiskRoom(Disk disk) {
    this.disk = disk;
    disk.list().stream().filter(name -> name.endsWith(".draft")).forEach(disk::delete);
    if (disk.freeBytes() < NEEDED_BYTES && disk.list().contains(RESERVE)) {
      disk.delete(RESERVE);
      disk.syncFolder();
    }
    measure();
  }

  /** It blocks. */
  void measure() {
    freeBytes = disk.freeBytes();
  }

  /** Makes the reserve if it is missing and there is room to spare. It blocks. */
  void reserve() {
    if (disk.freeBytes() >= 3L * NEEDED_BYTES && !disk.list().contains(RESERVE)) {
      ByteBuffer filler = ByteBuffer.allocate(NEEDED_BYTES);
      for (long word = SCRAMBLER; filler.hasRemaining(); word *= SCRAMBLER) {
        filler.putLong(word);
      }
      disk.replace(RESERVE, filler.array());
    }
    measure();
  }

  /** On any thread, as last measured: whether so many more bytes would take the needed room. */
  boolean isShortOf(long bytes) {
    return freeBytes - bytes < NEEDED_BYTES;
  }

  /** The same: whether a snapshot of about that size leaves room for the log. */
  boolean fits(long snapshotBytes) {
    return freeBytes - snapshotBytes >= Math.min(2 * snapshotBytes, NEEDED_BYTES / 2);
  }
}
