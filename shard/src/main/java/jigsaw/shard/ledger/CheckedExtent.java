package jigsaw.shard.ledger;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.host.Disk;

/**
 * Remembers a part of the ledger's file that a check found whole and synced, so that a start need
 * not read it again. Call it on the worker.
 */
final class CheckedExtent {
  private static final String FILE = "checked";
  private static final int FORMAT = 1;

  private final Disk disk;

  CheckedExtent(Disk disk) {
    this.disk = disk;
  }

  /** Empty if the note is absent or damaged. */
  Extent read() {
    ByteReader in = Checksums.open(disk.readAll(FILE));
    if (in == null) {
      return Extent.EMPTY;
    }
    in.version(FORMAT, "the note of how far a ledger is checked");
    return new Extent(in.varint(), in.int64());
  }

  /** Durable on return. */
  void write(Extent extent) {
    if (!extent.equals(read())) {
      ByteWriter out = new ByteWriter().u8(FORMAT).varint(extent.bytes()).int64(extent.chain());
      disk.replace(FILE, Checksums.seal(out, 0).toBytes());
    }
  }
}
