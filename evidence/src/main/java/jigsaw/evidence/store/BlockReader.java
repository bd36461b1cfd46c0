package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;

/**
 * Reads several agents' newest blocks as they are stored. Each log is spread over all segments, but
 * neighbours in the roster lie side by side in each, so one read serves them all. It blocks.
 */
final class BlockReader {
  /** Reading this much that is not wanted is cheaper than another call. */
  private static final int SKIPPED_BYTES = 4096;

  private record Listed(int agent, StoredBlock block) {
    long end() {
      return block.offset() + block.length();
    }
  }

  private final List<IndexFile> indexes;
  private final SegmentReader segments;
  private final List<Listed> chosen = new ArrayList<>();

  BlockReader(List<IndexFile> indexes, SegmentReader segments) {
    this.indexes = indexes;
    this.segments = segments;
  }

  /** The sound blocks, each agent's oldest first. It uses up the ranges. */
  List<ShippedBlock> read(SortedMap<Integer, EntryRanges> wanted, int enoughBytes) {
    wanted.forEach((agent, left) -> choose(agent, left, enoughBytes / wanted.size()));
    chosen.sort(
        Comparator.comparingLong((Listed one) -> one.block.generation())
            .thenComparingLong(one -> one.block.offset()));
    List<ShippedBlock> found = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= chosen.size(); to++) {
      if (to == chosen.size() || !isNear(chosen.get(to - 1), chosen.get(to))) {
        readTogether(chosen.subList(from, to), found);
        from = to;
      }
    }
    return found;
  }

  private void choose(int agent, EntryRanges left, int enoughBytes) {
    long bytes = 0;
    for (IndexFile index : indexes.reversed()) {
      List<StoredBlock> listed = mayList(index, agent, left) ? index.blocksOf(agent) : List.of();
      for (StoredBlock block : listed.reversed()) {
        RangeSet numbers = left.of(block.log());
        if (!block.isHole() && numbers.containsAll(block.first(), block.last())) {
          chosen.add(new Listed(agent, block));
          bytes += block.length();
          if (bytes >= enoughBytes) {
            return;
          }
        }
        // Only the newest account of a number counts.
        numbers.remove(block.first(), block.last());
      }
    }
  }

  private static boolean mayList(IndexFile index, int agent, EntryRanges entries) {
    return index.mayList(agent, LogKind.EVENTS, entries.events())
        || index.mayList(agent, LogKind.MARKERS, entries.windows());
  }

  private static boolean isNear(Listed earlier, Listed later) {
    return earlier.block.generation() == later.block.generation()
        && later.block.offset() - earlier.end() <= SKIPPED_BYTES;
  }

  private void readTogether(List<Listed> run, List<ShippedBlock> found) {
    StoredBlock first = run.getFirst().block;
    byte[] span =
        segments.span(first.generation(), first.offset(), run.getLast().end() - first.offset());
    for (Listed one : run) {
      int start = (int) (one.block.offset() - first.offset());
      ShippedBlock block =
          span.length == 0
              ? null
              : ShippedBlock.ifSound(
                  one.agent,
                  one.block,
                  Arrays.copyOfRange(span, start, start + one.block.length()));
      // A bad sector, or a part that has been trimmed away, must not cost its neighbours.
      block = block == null ? segments.shipped(one.agent, one.block) : block;
      if (block != null) {
        found.add(block);
      }
    }
  }
}
