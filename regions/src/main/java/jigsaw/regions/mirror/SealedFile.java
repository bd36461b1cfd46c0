package jigsaw.regions.mirror;

import java.util.Optional;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.host.Disk;

/** A small file that is replaced whole. A damaged one counts as none. */
public final class SealedFile {
  private SealedFile() {}

  public static Optional<byte[]> read(Disk disk, String name) {
    return Optional.ofNullable(Checksums.open(disk.readAll(name))).map(ByteReader::blob);
  }

  /** It is durable on return. */
  public static void write(Disk disk, String name, byte[] content) {
    disk.replace(name, Checksums.seal(new ByteWriter().blob(content), 0).toBytes());
  }
}
