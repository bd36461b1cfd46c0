package jigsaw.evidence.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.format.Block;
import jigsaw.evidence.store.format.OpenBlock;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.DiskFile;

/**
 * Writes one generation's segment: a sealed header with the times between which its evidence
 * arrived, each agent's sealed blocks, and a checksum of the whole file for the scrub.
 */
final class SegmentWriter {
  /** Version 1 is the same without {@link #COLUMNS}. */
  static final int FORMAT = 2;

  /** Stands in place of the log in a block of events that are packed. */
  static final int COLUMNS = 2;

  static final int HEADER_BYTES = 1 + 2 * Long.BYTES + Checksums.BYTES;

  /** Syncing in pieces keeps a journal's sync from queueing behind megabytes of segment. */
  static final int PIECE_BYTES = 1 << 20;

  /**
   * A background worker rests between the parts of a longer write. A squad has a copy too few until
   * its refill ends, so that writes whole pieces with no rest.
   */
  private static final int RESTLESS_WRITE_BYTES = 64 << 10;

  /** With more, columns are nearly always shorter, and the rows are not built to compare. */
  private static final int FEW_EVENTS = 32;

  private final DiskFile file;
  private final long generation;
  private final ByteWriter piece = new ByteWriter();
  private final EventColumns columns = new EventColumns();
  private final ByteWriter packed = new ByteWriter();
  private final CRC32C whole = new CRC32C();
  private long written;
  private boolean hasShipped;

  SegmentWriter(DiskFile file, long generation, long arrivedFromMs, long arrivedThroughMs) {
    this.file = file;
    this.generation = generation;
    file.truncate(0);
    Checksums.seal(piece.u8(FORMAT).int64(arrivedFromMs).int64(arrivedThroughMs), 0);
  }

  StoredBlock add(ShippedBlock block) {
    int start = beginBlock();
    hasShipped = true;
    piece.raw(block.sealed());
    return entryOf(block.entry(), start);
  }

  StoredBlock add(int agent, OpenBlock block) {
    int start = beginBlock();
    boolean inColumns = block.log() == LogKind.EVENTS && packsSmaller(block);
    ByteWriter payload = inColumns ? packed : block.payload();
    piece.varint(agent).u8(inColumns ? COLUMNS : block.log().ordinal());
    piece.varint(block.first()).varint(payload.size());
    Checksums.seal(piece.raw(payload.array(), 0, payload.size()), start);
    return entryOf(block, start);
  }

  private int beginBlock() {
    if (piece.size() >= PIECE_BYTES) {
      whole.update(piece.array(), 0, piece.size());
      writePiece();
    }
    return piece.size();
  }

  private StoredBlock entryOf(Block block, int start) {
    return new StoredBlock(
        block.log(),
        block.first(),
        block.last(),
        block.earliestMs(),
        block.minTimeMs(),
        block.maxTimeMs(),
        generation,
        written + start,
        piece.size() - start);
  }

  /** The file's content is durable on return. */
  void finish() {
    whole.update(piece.array(), 0, piece.size());
    piece.int32((int) whole.getValue());
    writePiece();
  }

  private boolean packsSmaller(OpenBlock block) {
    packed.clear();
    block.pack(columns, packed);
    long events = block.last() - block.first() + 1;
    return packed.size() < (events < FEW_EVENTS ? block.payload().size() : block.bytes());
  }

  private void writePiece() {
    int step = hasShipped ? RESTLESS_WRITE_BYTES : piece.size();
    for (int at = 0; at < piece.size(); at += step) {
      int length = Math.min(step, piece.size() - at);
      file.write(written + at, ByteBuffer.wrap(piece.array(), at, length));
    }
    file.sync();
    written += piece.size();
    piece.clear();
  }
}
