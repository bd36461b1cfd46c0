package jigsaw.node.roles;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives zeros for a sector that cannot be read. All of a node's files have checksums, so that is
 * then damage like any other, and is fetched or rebuilt.
 */
public final class SalvagingDisk extends Forwarding.ToDisk {
  private static final Logger LOG = LoggerFactory.getLogger(SalvagingDisk.class);
  private static final int SECTOR_BYTES = 4096;

  public SalvagingDisk(Disk disk) {
    super(disk);
  }

  @Override
  public DiskFile open(String name) {
    DiskFile file = super.open(name);
    return new Forwarding.ToFile(file) {
      @Override
      public int read(long offset, ByteBuffer into) {
        int start = into.position();
        try {
          return file.read(offset, into);
        } catch (UncheckedIOException e) {
          int salvaged = salvage(file, offset, into.position(start));
          LOG.warn("{}; what stays unreadable counts as damage", e.getMessage());
          return salvaged;
        }
      }
    };
  }

  private static int salvage(DiskFile file, long offset, ByteBuffer into) {
    int total = Math.clamp(file.size() - offset, 0, into.remaining());
    for (long at = offset; at < offset + total; ) {
      int length = (int) Math.min(offset + total - at, SECTOR_BYTES - at % SECTOR_BYTES);
      into.put(sector(file, at, length));
      at += length;
    }
    return total;
  }

  private static byte[] sector(DiskFile file, long offset, int length) {
    byte[] bytes = new byte[length];
    try {
      file.read(offset, ByteBuffer.wrap(bytes));
      return bytes;
    } catch (UncheckedIOException unreadable) {
      return new byte[length];
    }
  }
}
