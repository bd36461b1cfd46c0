package jigsaw.store;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/** Runs of bytes that end in their CRC-32C. */
final class Checksums {
  static final int BYTES = 4;

  private Checksums() {}

  /** Appends the checksum of all that was written from the offset on. */
  static ByteWriter seal(ByteWriter out, int from) {
    return out.int32(of(out.array(), from, out.size() - from));
  }

  /** The content of a sealed run, or null if it is damaged. */
  static @Nullable ByteReader open(byte[] bytes, int offset, int length) {
    int content = length - BYTES;
    if (content < 1 || length > bytes.length - offset) {
      return null;
    }
    int stated = ByteBuffer.wrap(bytes).getInt(offset + content);
    return stated == of(bytes, offset, content) ? new ByteReader(bytes, offset, content) : null;
  }

  /** The content of a sealed run in a file, or null if it is damaged or the disk cannot read it. */
  static @Nullable ByteReader read(DiskFile file, long offset, int length) {
    byte[] bytes = new byte[length];
    return fill(file, offset, ByteBuffer.wrap(bytes)) ? open(bytes, 0, length) : null;
  }

  /** False if the file ends early or the disk cannot read it. */
  static boolean fill(DiskFile file, long offset, ByteBuffer into) {
    int wanted = into.remaining();
    try {
      return offset >= 0 && file.read(offset, into) == wanted;
    } catch (UncheckedIOException unreadableSector) {
      return false;
    }
  }

  private static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
