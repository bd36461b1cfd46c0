package jigsaw.evidence.store;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.FileName;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/**
 * Goes once through the segments, and writes each again without the blocks that no index lists any
 * more, as of erased agents. It belongs to the background worker.
 */
final class Trimmer {
  /** A segment is left alone if less than one part in this many would be freed. */
  private static final int LEAST_GAIN = 64;

  /** Room that must be left besides the copy, for journals. */
  private static final long SPARE_BYTES = 16 << 20;

  private final Disk disk;
  private final Compactor compactor;

  /** By generation, the offsets that one index lists. They can only become fewer. */
  private final NavigableMap<Long, RangeSet> listed = new TreeMap<>();

  private long listedThrough;

  Trimmer(Disk disk, Compactor compactor) {
    this.disk = disk;
    this.compactor = compactor;
  }

  /** Deals with one index or one segment, and returns false if none was left. */
  boolean step() {
    Map.Entry<Long, RangeSet> next = listed.pollFirstEntry();
    if (next != null) {
      if (compactor.segments().contains(next.getKey())) {
        trim(next.getKey(), next.getValue());
      }
      return true;
    }
    for (IndexFile index : compactor.indexes()) {
      if (index.lastGeneration() > listedThrough) {
        list(index);
        listedThrough = index.lastGeneration();
        return true;
      }
    }
    return false;
  }

  private void list(IndexFile index) {
    for (int agent : index.agents()) {
      for (StoredBlock block : index.blocksOf(agent)) {
        if (block.isHole()) {
          // What cannot be listed now may yet be read.
          listed.clear();
          return;
        }
        if (block.generation() > listedThrough) {
          listed
              .computeIfAbsent(block.generation(), _ -> new RangeSet())
              .add(block.offset(), block.offset() + block.length() - 1);
        }
      }
    }
  }

  private void trim(long generation, RangeSet kept) {
    SegmentReader segments = new SegmentReader(disk);
    SegmentFile old = segments.segment(generation);
    // A copy of a damaged one would have a checksum that hides the damage from the scrub.
    if ((old.blockBytes() - kept.size()) * LEAST_GAIN >= old.blockBytes()
        && disk.freeBytes() > kept.size() + SPARE_BYTES
        && segments.isSound(generation)) {
      ByteWriter part = old.only(kept);
      if (part != null) {
        replace(FileName.segment(generation).toString(), part);
      }
    }
    segments.close();
  }

  /** Whoever has the old file open goes on reading it. */
  private void replace(String name, ByteWriter content) {
    String draft = name + FileName.DRAFT_SUFFIX;
    try (DiskFile file = disk.open(draft)) {
      for (int at = 0; at < content.size(); at += SegmentWriter.PIECE_BYTES) {
        int length = Math.min(SegmentWriter.PIECE_BYTES, content.size() - at);
        file.write(at, ByteBuffer.wrap(content.array(), at, length));
        file.sync();
      }
    }
    disk.rename(draft, name);
    disk.syncFolder();
  }
}
