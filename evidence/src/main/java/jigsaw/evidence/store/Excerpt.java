package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of one agent that a worker has read from the segments, so that the loop need not.
 *
 * @param indexes those that it was looked up in, and beside which alone it may be used
 * @param payloads only of sound blocks. The loop meets any damage in a read of its own, and reports
 *     it
 */
record Excerpt(
    Wanted wanted, List<IndexFile> indexes, Map<StoredBlock, byte[]> payloads, long bytes) {
  /** How far it reads beyond a wanted entry. */
  private static final int MOST_ENTRIES = 2048;

  /** Or how much. With more, the readers of large events would push each other's out of memory. */
  private static final int ENOUGH_BYTES = 64 << 10;

  /** A block costs at least as much as this many entries. */
  private static final int LEAST_ENTRIES = 16;

  /**
   * Newer blocks have higher numbers, and a set grows cheaply only upwards, so they count down from
   * this.
   */
  private static final long TOP = Long.MAX_VALUE - 1;

  /** Blocks while it reads. */
  static Excerpt read(Wanted wanted, List<IndexFile> indexes, SegmentReader segments) {
    Map<StoredBlock, byte[]> payloads = new LinkedHashMap<>();
    List<StoredBlock> blocks =
        switch (wanted) {
          case Wanted.Entry entry -> around(entry, indexes);
          case Wanted.During span -> during(span, indexes);
        };
    long bytes = 0;
    for (StoredBlock block : blocks) {
      if (wanted instanceof Wanted.Entry && bytes >= ENOUGH_BYTES) {
        break;
      }
      ByteReader in = segments.payload(wanted.agent(), block);
      if (in != null) {
        bytes += in.remaining();
        payloads.put(block, in.raw(in.remaining()));
      } else if (wanted instanceof Wanted.During) {
        return new Excerpt(wanted, List.of(), Map.of(), 0);
      }
    }
    return new Excerpt(wanted, indexes, payloads, bytes);
  }

  private static List<StoredBlock> around(Wanted.Entry wanted, List<IndexFile> indexes) {
    List<StoredBlock> found = new ArrayList<>();
    RangeSet newer = new RangeSet();
    long first = Math.max(wanted.first(), wanted.number() - MOST_ENTRIES);
    long last = Math.min(wanted.last(), wanted.number() + MOST_ENTRIES);
    for (IndexFile index : indexes.reversed()) {
      // Reading a long log from its start would otherwise go through all later indexes for each
      // part.
      if (!index.mayList(wanted.agent(), wanted.log(), RangeSet.of(first, last))) {
        continue;
      }
      for (StoredBlock block : index.blocksOf(wanted.agent()).reversed()) {
        if (block.overlaps(wanted.log(), first, last)) {
          // Only the newest account of a number counts.
          if (!newer.intersects(TOP - block.last(), TOP - block.first())) {
            found.add(block);
          }
          newer.add(TOP - block.last(), TOP - block.first());
        }
      }
      if (newer.contains(TOP - wanted.number())) {
        break;
      }
    }
    found.sort(Comparator.comparingLong(block -> block.distanceTo(wanted.number())));
    int taken = 0;
    for (long entries = 0; taken < found.size() && entries < MOST_ENTRIES; taken++) {
      entries += Math.max(LEAST_ENTRIES, found.get(taken).last() - found.get(taken).first() + 1);
    }
    return found.subList(0, taken);
  }

  private static List<StoredBlock> during(Wanted.During wanted, List<IndexFile> indexes) {
    return indexes.reversed().stream()
        .filter(index -> index.maxTimeMs() >= wanted.fromMs())
        .flatMap(index -> index.blocksOf(wanted.agent()).reversed().stream())
        .filter(block -> block.log() == LogKind.EVENTS && !block.isHole())
        .filter(block -> block.isDuring(wanted.fromMs(), wanted.toMs()))
        .toList();
  }

  /** The block with that entry, or null. */
  @Nullable StoredBlock blockWith(LogKind log, long number) {
    for (StoredBlock block : payloads.keySet()) {
      if (block.overlaps(log, number, number)) {
        return block;
      }
    }
    return null;
  }
}
