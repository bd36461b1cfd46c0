package jigsaw.agent.spool;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;

/** The framing of spool files: a magic number, a length, a CRC-32C of the content, the content. */
final class Blocks {
  private static final int MAGIC = 0x4A53_5031;
  private static final int HEADER_BYTES = 12;

  /** Follows the last block once that is synced, until the next block overwrites it. */
  private static final byte[] SYNCED = "JSP-synced".getBytes(StandardCharsets.US_ASCII);

  private Blocks() {}

  static ByteBuffer syncedStamp() {
    return ByteBuffer.wrap(SYNCED.clone());
  }

  static ByteBuffer frame(byte[] content) {
    return ByteBuffer.allocate(HEADER_BYTES + content.length)
        .putInt(MAGIC)
        .putInt(content.length)
        .putInt(checksum(content, 0, content.length))
        .put(content)
        .flip();
  }

  /**
   * The whole blocks at the start of a file. A block is synced before the next is written, so only
   * the last can be torn; a bad block with a good one or the stamp after it is damage.
   */
  static List<ByteReader> read(String name, byte[] file) {
    List<ByteReader> blocks = new ArrayList<>();
    int offset = 0;
    for (int length; (length = lengthAt(file, offset)) >= 0; offset += HEADER_BYTES + length) {
      blocks.add(new ByteReader(file, offset + HEADER_BYTES, length));
    }
    for (int later = offset + 1; later < file.length; later++) {
      if (file[later] == MAGIC >> 24 && (lengthAt(file, later) >= 0 || isStampAt(file, later))) {
        throw new MalformedException(name + " is damaged at byte " + offset);
      }
    }
    return blocks;
  }

  private static boolean isStampAt(byte[] file, int offset) {
    int end = offset + SYNCED.length;
    return end <= file.length && Arrays.equals(file, offset, end, SYNCED, 0, SYNCED.length);
  }

  /** The content's length, or -1 if no whole block starts here. */
  private static int lengthAt(byte[] file, int offset) {
    int room = file.length - offset - HEADER_BYTES;
    if (room < 0) {
      return -1;
    }
    ByteBuffer header = ByteBuffer.wrap(file, offset, HEADER_BYTES);
    int magic = header.getInt();
    int length = header.getInt();
    boolean whole =
        magic == MAGIC
            && length > 0
            && length <= room
            && header.getInt() == checksum(file, offset + HEADER_BYTES, length);
    return whole ? length : -1;
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
