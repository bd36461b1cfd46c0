package jigsaw.shard.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.RecordFrames;

/**
 * The ledger's unit of writing. Its checksum covers its offset, so it is valid in one place only.
 */
record LedgerBlock(long offset, byte[] payload, int checksum) {
  static LedgerBlock at(long offset, byte[] payload) {
    return new LedgerBlock(
        offset, payload, Checksums.salted(saltOf(offset), ByteBuffer.wrap(payload)));
  }

  /** The whole, undamaged blocks with which the bytes from that offset begin. */
  static List<LedgerBlock> parse(long offset, ByteBuffer bytes) {
    List<LedgerBlock> blocks = new ArrayList<>();
    int at = bytes.position();
    for (int length; (length = RecordFrames.lengthAt(bytes, at, saltOf(offset))) > 0; ) {
      byte[] payload = new byte[length];
      bytes.get(at + RecordFrames.HEADER_BYTES, payload);
      LedgerBlock block = new LedgerBlock(offset, payload, bytes.getInt(at + Integer.BYTES));
      blocks.add(block);
      at += RecordFrames.HEADER_BYTES + length;
      offset = block.end();
    }
    return blocks;
  }

  long end() {
    return offset + RecordFrames.HEADER_BYTES + payload.length;
  }

  void write(ByteWriter out) {
    RecordFrames.append(out, payload, checksum);
  }

  private static byte[] saltOf(long offset) {
    return ByteBuffer.allocate(Long.BYTES).putLong(offset).array();
  }
}
