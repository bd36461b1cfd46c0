package jigsaw.evidence.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.DiskReads;
import jigsaw.evidence.store.format.FileName;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * An open segment. Indexes give a block's offset as first written. A segment that was {@link
 * Trimmer trimmed} ends in the ranges of those offsets that it still has, so no index need change.
 */
final class SegmentFile {
  /** The header's version in a trimmed segment. */
  static final int TRIMMED = 3;

  /** Begins the list of ranges. No block begins so. */
  static final long RANGES_MARK = -1;

  private static final int TRAILER_BYTES = Integer.BYTES + Checksums.BYTES;

  private final DiskFile file;

  /** Each range's first offset as first written, and then where it now starts. */
  private final long[] writtenAt;

  private final long[] nowAt;

  SegmentFile(Disk disk, long generation) {
    file = disk.open(FileName.segment(generation).toString());
    ByteReader header = header();
    // Without a header it may be of either kind.
    RangeSet kept = header == null || header.u8() == TRIMMED ? keptRanges() : new RangeSet();
    writtenAt = new long[kept.rangeCount()];
    nowAt = new long[kept.rangeCount() + 1];
    nowAt[0] = SegmentWriter.HEADER_BYTES;
    for (int i = 0; i < writtenAt.length; i++) {
      writtenAt[i] = kept.first(i);
      nowAt[i + 1] = nowAt[i] + kept.last(i) - kept.first(i) + 1;
    }
  }

  DiskFile file() {
    return file;
  }

  /** Null if it is damaged. */
  @Nullable ByteReader header() {
    return DiskReads.sealed(file, 0, SegmentWriter.HEADER_BYTES);
  }

  /** What all its blocks take, whether or not an index lists them. */
  long blockBytes() {
    long end = writtenAt.length == 0 ? file.size() - Checksums.BYTES : nowAt[writtenAt.length];
    return end - SegmentWriter.HEADER_BYTES;
  }

  /** Where the byte that was written there is now. If it is gone, no block's checksum fits. */
  long positionOf(long offset) {
    int found = Arrays.binarySearch(writtenAt, offset);
    int range = found >= 0 ? found : -found - 2;
    return range < 0 ? offset : nowAt[range] + offset - writtenAt[range];
  }

  /** A trimmed segment with just those offsets, or null if they cannot be read. */
  @Nullable ByteWriter only(RangeSet kept) {
    ByteReader header = header();
    if (header == null) {
      return null;
    }
    header.u8();
    ByteWriter out = new ByteWriter(Math.toIntExact(file.size()));
    Checksums.seal(out.u8(TRIMMED).int64(header.int64()).int64(header.int64()), 0);
    for (int i = 0; i < kept.rangeCount(); i++) {
      byte[] blocks = new byte[Math.toIntExact(kept.last(i) - kept.first(i) + 1)];
      if (!DiskReads.fill(file, positionOf(kept.first(i)), ByteBuffer.wrap(blocks))) {
        return null;
      }
      out.raw(blocks);
    }
    int start = out.size();
    kept.write(out.int64(RANGES_MARK));
    Checksums.seal(out, start);
    return Checksums.seal(out.int32(out.size() - start), 0);
  }

  private RangeSet keptRanges() {
    long end = file.size() - TRAILER_BYTES;
    ByteBuffer stated = ByteBuffer.allocate(Integer.BYTES);
    int length = DiskReads.fill(file, end, stated) ? stated.getInt(0) : 0;
    ByteReader in =
        length > 0 && length < end ? DiskReads.sealed(file, end - length, length) : null;
    // A whole segment's last block could pass for that list, but for the mark.
    return in != null && in.remaining() > Long.BYTES && in.int64() == RANGES_MARK
        ? RangeSet.read(in)
        : new RangeSet();
  }
}
