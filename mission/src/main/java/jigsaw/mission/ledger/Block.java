package jigsaw.mission.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteWriter;

/**
 * The ledger's unit of writing. Its checksum covers its offset, so it is valid in one place only.
 */
record Block(long offset, byte[] payload, int checksum) {
  static final int HEADER_BYTES = 8;

  static Block at(long offset, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
    crc.update(payload);
    return new Block(offset, payload, (int) crc.getValue());
  }

  /** The whole, undamaged blocks with which the bytes from that offset begin. */
  static List<Block> parse(long offset, ByteBuffer bytes) {
    List<Block> blocks = new ArrayList<>();
    while (bytes.remaining() >= HEADER_BYTES) {
      int length = bytes.getInt();
      int checksum = bytes.getInt();
      if (length <= 0 || length > bytes.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      bytes.get(payload);
      Block block = at(offset, payload);
      if (block.checksum != checksum) {
        break;
      }
      blocks.add(block);
      offset = block.end();
    }
    return blocks;
  }

  long end() {
    return offset + HEADER_BYTES + payload.length;
  }

  void write(ByteWriter out) {
    out.int32(payload.length).int32(checksum).raw(payload);
  }
}
