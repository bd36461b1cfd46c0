package jigsaw.evidence.store;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.zip.CRC32C;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.format.DiskReads;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/** Reads segments for one thread, and keeps only the last few open. */
final class SegmentReader {
  private static final int MAX_OPEN_FILES = 16;
  private static final int SCRUB_PIECE_BYTES = 256 << 10;

  private final Disk disk;
  private final EventColumns columns = new EventColumns();
  private final LinkedHashMap<Long, SegmentFile> open = new LinkedHashMap<>(32, 0.75f, true);

  SegmentReader(Disk disk) {
    this.disk = disk;
  }

  /** The block's entries, or null if they are damaged or are not the ones that the index names. */
  @Nullable ByteReader payload(int agent, StoredBlock block) {
    return entries(agent, block, sealed(block), columns);
  }

  /** The same block as it is stored. */
  @Nullable ShippedBlock shipped(int agent, StoredBlock block) {
    return ShippedBlock.ifSound(agent, block, sealed(block));
  }

  private byte[] sealed(StoredBlock block) {
    return span(block.generation(), block.offset(), block.length());
  }

  /** The bytes from where that offset now lies, unchecked. Empty if the disk cannot read them. */
  byte[] span(long generation, long offset, long length) {
    SegmentFile segment = segment(generation);
    byte[] bytes = new byte[Math.toIntExact(length)];
    return DiskReads.fill(segment.file(), segment.positionOf(offset), ByteBuffer.wrap(bytes))
        ? bytes
        : new byte[0];
  }

  /** What follows a block's head. */
  record Content(boolean inColumns, ByteReader in) {}

  static @Nullable ByteReader entries(
      int agent, StoredBlock block, byte[] sealed, EventColumns columns) {
    Content content = content(agent, block, sealed);
    try {
      return content == null ? null : content.inColumns ? columns.unpack(content.in) : content.in;
    } catch (MalformedException e) {
      return null;
    }
  }

  /** Null unless the checksum fits, and the head names that agent and entry. */
  static @Nullable Content content(int agent, StoredBlock block, byte[] sealed) {
    ByteReader in = Checksums.open(sealed);
    try {
      if (in == null || in.varint() != agent) {
        return null;
      }
      int form = in.u8();
      boolean inColumns = form == SegmentWriter.COLUMNS;
      boolean named =
          (inColumns ? LogKind.EVENTS.ordinal() : form) == block.log().ordinal()
              && in.varint() == block.first()
              && in.count() == in.remaining();
      return named ? new Content(inColumns, in) : null;
    } catch (MalformedException e) {
      return null;
    }
  }

  /** Reads a whole segment and compares it with its checksum. */
  boolean isSound(long generation) {
    DiskFile file = segment(generation).file();
    long end = file.size() - Checksums.BYTES;
    ByteBuffer piece = ByteBuffer.allocate(Math.clamp(end, Checksums.BYTES, SCRUB_PIECE_BYTES));
    CRC32C whole = new CRC32C();
    for (long at = 0; at < end; at += piece.capacity()) {
      int length = (int) Math.min(piece.capacity(), end - at);
      if (!DiskReads.fill(file, at, piece.clear().limit(length))) {
        return false;
      }
      whole.update(piece.array(), 0, length);
    }
    return end > 0
        && DiskReads.fill(file, end, piece.clear().limit(Checksums.BYTES))
        && piece.getInt(0) == (int) whole.getValue();
  }

  /**
   * When the last of the segment's evidence arrived, or {@link Long#MAX_VALUE} if that cannot be
   * read.
   */
  long arrivedThroughMs(long generation) {
    ByteReader in = segment(generation).header();
    if (in == null) {
      return Long.MAX_VALUE;
    }
    // Every version so far has the same header.
    in.index(SegmentFile.TRIMMED + 1);
    long fromMs = in.int64();
    // The clock may have stepped back meanwhile.
    return Math.max(fromMs, in.int64());
  }

  void close() {
    open.values().forEach(segment -> segment.file().close());
    open.clear();
  }

  SegmentFile segment(long generation) {
    SegmentFile segment = open.get(generation);
    if (segment == null) {
      if (open.size() == MAX_OPEN_FILES) {
        open.pollFirstEntry().getValue().file().close();
      }
      segment = new SegmentFile(disk, generation);
      open.put(generation, segment);
    }
    return segment;
  }
}
