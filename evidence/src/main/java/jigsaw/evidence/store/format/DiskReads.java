package jigsaw.evidence.store.format;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.Checksums;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/** Reads that treat an unreadable sector as damage, which the other replicas can repair. */
public final class DiskReads {
  private DiskReads() {}

  /** The content of a sealed run in a file, or null if it is damaged or the disk cannot read it. */
  public static @Nullable ByteReader sealed(DiskFile file, long offset, int length) {
    byte[] bytes = new byte[length];
    return fill(file, offset, ByteBuffer.wrap(bytes)) ? Checksums.open(bytes) : null;
  }

  /** False if the file ends early or the disk cannot read it. */
  public static boolean fill(DiskFile file, long offset, ByteBuffer into) {
    int wanted = into.remaining();
    try {
      return offset >= 0 && file.read(offset, into) == wanted;
    } catch (UncheckedIOException unreadableSector) {
      return false;
    }
  }
}
