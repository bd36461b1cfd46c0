package jigsaw.core.bytes;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The CRC-32C that guards all stored bytes. Content whose length is known otherwise, such as a
 * whole file, is <i>sealed</i> by a checksum at its end. For records in a row, see {@link
 * RecordFrames}.
 */
public final class Checksums {
  public static final int BYTES = 4;

  static final byte[] NO_SALT = {};

  private Checksums() {}

  public static int of(ByteWriter written) {
    return of(written.array(), 0, written.size());
  }

  /** The checksum of the salt followed by the content, which this consumes. */
  public static int salted(byte[] salt, ByteBuffer content) {
    CRC32C crc = new CRC32C();
    crc.update(salt);
    crc.update(content);
    return (int) crc.getValue();
  }

  static int of(byte[] bytes, int offset, int length) {
    return salted(NO_SALT, ByteBuffer.wrap(bytes, offset, length));
  }

  /** Appends the checksum of all that was written from the offset on. */
  public static ByteWriter seal(ByteWriter out, int from) {
    return out.int32(of(out.array(), from, out.size() - from));
  }

  /** The content of a sealed file, or null if it is absent or damaged. */
  public static @Nullable ByteReader open(byte @Nullable [] file) {
    return file == null ? null : open(file, 0, file.length);
  }

  /** The content of a sealed run, or null if it is damaged. */
  public static @Nullable ByteReader open(byte[] bytes, int offset, int length) {
    int content = length - BYTES;
    if (content < 1 || length > bytes.length - offset) {
      return null;
    }
    int stated = ByteBuffer.wrap(bytes).getInt(offset + content);
    return stated == of(bytes, offset, content) ? new ByteReader(bytes, offset, content) : null;
  }
}
