package jigsaw.shard.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/**
 * The blocks on disk. Any thread may call it. It is never cut short: what lies past this member's
 * snapshot is rewritten with the same bytes, and meanwhile may be the copy that a peer needs.
 */
final class LedgerFile {
  private static final int MAX_BLOCK_BYTES = 64 << 20;

  private final DiskFile file;
  private final CheckedExtent checked;

  LedgerFile(Disk disk) {
    file = disk.open("verdicts.ledger");
    disk.syncFolder();
    checked = new CheckedExtent(disk);
  }

  CheckedExtent checked() {
    return checked;
  }

  /** Writes blocks that follow one another. */
  void write(List<LedgerBlock> blocks) {
    ByteWriter out = new ByteWriter();
    blocks.forEach(block -> block.write(out));
    write(blocks.getFirst().offset(), ByteBuffer.wrap(out.array(), 0, out.size()));
  }

  synchronized void write(long offset, ByteBuffer blocks) {
    file.write(offset, blocks);
  }

  /** About that many bytes of blocks; none only if the block at the offset is absent or damaged. */
  List<LedgerBlock> read(long offset, int wantedBytes) {
    ByteBuffer bytes = bytesAt(offset, wantedBytes);
    if (bytes.remaining() >= RecordFrames.HEADER_BYTES) {
      long firstBytes = (long) bytes.getInt(0) + RecordFrames.HEADER_BYTES;
      if (firstBytes > wantedBytes && firstBytes <= MAX_BLOCK_BYTES) {
        bytes = bytesAt(offset, (int) firstBytes);
      }
    }
    return LedgerBlock.parse(offset, bytes);
  }

  /** As {@link #read}, where there must be a block. */
  List<LedgerBlock> require(long offset, int wantedBytes) {
    List<LedgerBlock> blocks = read(offset, wantedBytes);
    if (blocks.isEmpty()) {
      throw new DamagedLedgerException(offset);
    }
    return blocks;
  }

  long sizeBytes() {
    return file.size();
  }

  void sync() {
    file.sync();
  }

  private ByteBuffer bytesAt(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, length));
    return ByteBuffer.wrap(bytes.array(), 0, bytes.capacity() == 0 ? 0 : file.read(offset, bytes));
  }
}
