package jigsaw.regions.mirror;

import java.util.Optional;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Lineage;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Disk;

/**
 * How a region began, kept in each node's data and so in its image: the first configuration, which
 * the partner does not otherwise have, and when the first of its nodes started.
 */
public final class RegionOrigin {
  public static final String FOLDER = "region";
  private static final String FIRST = "first";
  private static final String FOUNDED = "founded";

  private final Disk disk;
  private long foundedMs = Long.MAX_VALUE;

  /** It blocks. */
  RegionOrigin(Disk disk, Configuration first, long nowMs) {
    this.disk = disk;
    if (SealedFile.read(disk, FIRST).isEmpty()) {
      SealedFile.write(disk, FIRST, new Lineage(first, first).encode());
    }
    SealedFile.read(disk, FOUNDED)
        .ifPresentOrElse(stored -> foundedMs = new ByteReader(stored).varint(), () -> hear(nowMs));
  }

  public static Optional<Configuration> firstIn(Disk folder) {
    return SealedFile.read(folder, FIRST).map(Lineage::decode).map(Lineage::first);
  }

  long foundedMs() {
    return foundedMs;
  }

  /** A node that was emptied gets the time back from the others. If all were, it is lost. */
  void hear(long otherMs) {
    if (otherMs < foundedMs) {
      foundedMs = otherMs;
      SealedFile.write(disk, FOUNDED, new ByteWriter().varint(otherMs).toBytes());
    }
  }
}
