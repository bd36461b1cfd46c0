package jigsaw.agent.spool;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.RecordFrames;
import org.jspecify.annotations.Nullable;

/** The framing of spool files: {@link RecordFrames}, each after a magic number. */
final class Blocks {
  private static final int MAGIC = 0x4A53_5031;
  private static final int HEADER_BYTES = Integer.BYTES + RecordFrames.HEADER_BYTES;

  /** Follows the last block once that is synced, until the next block overwrites it. */
  private static final byte[] SYNCED = "JSP-synced".getBytes(StandardCharsets.US_ASCII);

  private Blocks() {}

  static ByteBuffer syncedStamp() {
    return ByteBuffer.wrap(SYNCED.clone());
  }

  /** What a block that has not been read yet takes in its file. */
  static long framedBytes(ByteReader block) {
    return (long) HEADER_BYTES + block.remaining();
  }

  static ByteBuffer frame(byte[] content) {
    ByteWriter out = new ByteWriter(HEADER_BYTES + content.length).int32(MAGIC);
    // It is exactly full, and a large block has no room for another copy.
    return ByteBuffer.wrap(RecordFrames.append(out, to -> to.raw(content)).array());
  }

  /**
   * The whole blocks at the start of a file. A block is synced before the next is written, so only
   * the last can be torn; a bad block with a good one or the stamp after it is damage.
   */
  static List<ByteReader> read(String name, byte[] file) {
    List<ByteReader> blocks = new ArrayList<>();
    int offset = 0;
    for (ByteReader block; (block = readAt(file, offset)) != null; ) {
      blocks.add(block);
      offset += HEADER_BYTES + block.remaining();
    }
    for (int later = offset + 1; later < file.length; later++) {
      if (file[later] == MAGIC >> 24 && (readAt(file, later) != null || isStampAt(file, later))) {
        throw new MalformedException(name + " is damaged at byte " + offset);
      }
    }
    return blocks;
  }

  /** Every whole block of a file whose blocks stand alone, also those after a damaged one. */
  static List<ByteReader> salvage(byte[] file) {
    List<ByteReader> blocks = new ArrayList<>();
    for (int offset = 0; offset < file.length; ) {
      ByteReader block = readAt(file, offset);
      offset += block == null ? 1 : HEADER_BYTES + block.remaining();
      if (block != null) {
        blocks.add(block);
      }
    }
    return blocks;
  }

  private static boolean isStampAt(byte[] file, int offset) {
    int end = offset + SYNCED.length;
    return end <= file.length && Arrays.equals(file, offset, end, SYNCED, 0, SYNCED.length);
  }

  private static @Nullable ByteReader readAt(byte[] file, int offset) {
    boolean marked =
        file.length - offset >= HEADER_BYTES && ByteBuffer.wrap(file).getInt(offset) == MAGIC;
    return marked ? RecordFrames.readAt(file, offset + Integer.BYTES) : null;
  }
}
