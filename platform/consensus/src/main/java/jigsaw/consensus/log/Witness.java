package jigsaw.consensus.log;

import java.nio.ByteBuffer;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A note, kept apart from a member's log, of the last proposal that the member has synced. It is
 * durable before that entry counts, so it shows what an emptied or older log has forgotten.
 */
public final class Witness {
  private final @Nullable Disk disk;
  private final String name;
  private LogPosition written = LogPosition.NONE;
  private volatile LogPosition synced = LogPosition.NONE;

  /** With no disk it notes nothing. */
  public Witness(@Nullable Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /** With neither a note nor a log, the member is new, or may have held anything. */
  public void recover(boolean hasLog) {
    if (disk != null) {
      List<ByteReader> note = RecordFrames.readAll(disk.readAll(name));
      LogPosition absent = hasLog ? LogPosition.NONE : LogPosition.UNKNOWN;
      written = note.isEmpty() ? absent : LogPosition.read(note.getFirst());
      synced = written;
    }
  }

  public LogPosition position() {
    return synced;
  }

  /** Starts the note anew, durably. It must come before {@link #advanceTo}. */
  public void reset(LogPosition position) {
    if (disk != null) {
      disk.replace(name, encode(position));
      written = position;
      synced = position;
    }
  }

  public boolean lacks(LogPosition position) {
    return disk != null && supersedes(position, synced);
  }

  /** It is durable on return, and needs no room on the disk. Any thread may call this. */
  public void advanceTo(LogPosition position) {
    if (disk == null || !lacks(position)) {
      return;
    }
    try (DiskFile file = disk.open(name)) {
      synchronized (this) {
        if (supersedes(position, written)) {
          file.write(0, ByteBuffer.wrap(encode(position)));
          written = position;
        }
      }
      file.sync();
    }
    synced = position;
  }

  private static boolean supersedes(LogPosition position, LogPosition noted) {
    return !position.equals(LogPosition.NONE)
        && (noted.equals(LogPosition.UNKNOWN) || position.isAfter(noted));
  }

  private static byte[] encode(LogPosition position) {
    return RecordFrames.append(new ByteWriter(), position::write).toBytes();
  }
}
