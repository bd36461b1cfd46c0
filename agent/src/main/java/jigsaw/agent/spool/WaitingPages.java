package jigsaw.agent.spool;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.agent.spool.WaitingLines.Page;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Disk;
import org.jspecify.annotations.Nullable;

/** The files {@code waiting-N} of a spool, each with the lines from that position. Calls block. */
final class WaitingPages {
  private static final String PREFIX = "waiting-";

  private final Disk disk;

  WaitingPages(Disk disk) {
    this.disk = disk;
  }

  /** Durable on return. */
  void write(long position, byte[] lines) {
    disk.replace(PREFIX + position, Blocks.frame(lines).array());
  }

  /** Null if the file is damaged or gone. */
  byte @Nullable [] read(Page page) {
    String name = PREFIX + page.position();
    byte[] file = disk.readAll(name);
    try {
      List<ByteReader> blocks = file == null ? List.of() : Blocks.read(name, file);
      boolean whole = blocks.size() == 1 && blocks.getFirst().remaining() == page.bytes();
      return whole ? blocks.getFirst().raw(page.bytes()) : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  void delete(Page page) {
    String name = PREFIX + page.position();
    if (disk.list().contains(name)) {
      disk.delete(name);
    }
  }

  /** A crash may leave a file that the log has not named yet, or no longer names. */
  void keepOnly(Iterable<Page> pages) {
    Set<String> kept = new HashSet<>();
    pages.forEach(page -> kept.add(PREFIX + page.position()));
    disk.list().stream()
        .filter(name -> name.startsWith(PREFIX) && !kept.contains(name))
        .forEach(disk::delete);
  }
}
