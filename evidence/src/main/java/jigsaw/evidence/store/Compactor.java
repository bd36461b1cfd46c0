package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.FileName;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.OpenBlock;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;

/**
 * Turns generations into segments, and merges their indexes so that a lookup reads few files. It
 * blocks, and belongs to the background worker once recovery is over.
 */
final class Compactor {
  private static final int FAN_IN = 8;

  /** Some hours at the standard load. Wider indexes would make one merge long. */
  private static final int MAX_INDEX_GENERATIONS = 512;

  /** A log with more blocks in a segment has many holes, and each read looks through them all. */
  private static final int FEW_BLOCKS = 64;

  /**
   * What the loop reads from after a compaction.
   *
   * @param latelyWritten the entries of the latest segment that are quick to read
   */
  record Result(List<IndexFile> indexes, ByAgent<EntryRanges> latelyWritten) {}

  private final Disk disk;
  private final List<IndexFile> indexes = new ArrayList<>();
  private final RangeSet segments = new RangeSet();

  /** Opens the indexes, and clears away what an interrupted merge left. */
  Compactor(Disk disk) {
    this.disk = disk;
    // An earlier run may have renamed an index into place and died before that was durable.
    disk.syncFolder();
    for (String name : disk.list()) {
      if (name.endsWith(FileName.DRAFT_SUFFIX)) {
        disk.delete(name);
      }
    }
    FileName.list(disk, FileName.SEGMENT)
        .forEach(name -> segments.add(name.generation(), name.generation()));
    for (FileName name : FileName.list(disk, FileName.INDEX)) {
      if (name.detail() <= lastGeneration()) {
        disk.delete(name.toString());
      } else {
        indexes.add(new IndexFile(disk, name));
      }
    }
  }

  /** Oldest first. */
  List<IndexFile> indexes() {
    return List.copyOf(indexes);
  }

  /** The generations that have a segment. The set is live: do not change it. */
  RangeSet segments() {
    return segments;
  }

  long lastGeneration() {
    return indexes.isEmpty() ? 0 : indexes.getLast().lastGeneration();
  }

  /**
   * The generation is durable without its journal on return.
   *
   * @return its entries that are quick to read
   */
  ByAgent<EntryRanges> compact(Generation generation, long endedMs) {
    long number = generation.number();
    int[] agents =
        IntStream.concat(
                IntStream.of(generation.agents()),
                generation.shipped().stream().mapToInt(ShippedBlock::agent))
            .sorted()
            .distinct()
            .toArray();
    ByAgent<List<StoredBlock>> stored = new ByAgent<>(ArrayList::new);
    ByAgent<EntryRanges> latelyWritten = new ByAgent<>(EntryRanges::none);
    try (DiskFile file = disk.open(FileName.segment(number).toString())) {
      SegmentWriter segment = new SegmentWriter(file, number, generation.startedMs(), endedMs);
      // They come first, so that they replace no account that was appended after they were taken.
      generation.shipped().forEach(block -> stored.get(block.agent()).add(segment.add(block)));
      for (int agent : generation.agents()) {
        List<OpenBlock> blocks = generation.buildBlocksOf(agent);
        for (OpenBlock block : blocks) {
          stored.get(agent).add(segment.add(agent, block));
          if (blocks.size() <= FEW_BLOCKS) {
            latelyWritten.get(agent).of(block.log()).add(block.first(), block.last());
          }
        }
      }
      segment.finish();
    }
    // The segment's name must be durable before an index that points into it can be.
    disk.syncFolder();
    segments.add(number, number);
    indexes.add(IndexFile.write(disk, number, number, agents, stored::get));
    return latelyWritten;
  }

  /** Merges while the newest indexes are alike in width, and returns those that are replaced. */
  List<IndexFile> merge() {
    List<IndexFile> replaced = new ArrayList<>();
    while (mergeIsDue()) {
      List<IndexFile> parts = indexes.subList(indexes.size() - FAN_IN, indexes.size());
      int[] agents =
          parts.stream().flatMapToInt(p -> IntStream.of(p.agents())).distinct().sorted().toArray();
      IndexFile merged =
          IndexFile.write(
              disk,
              parts.getFirst().firstGeneration(),
              parts.getLast().lastGeneration(),
              agents,
              agent -> parts.stream().flatMap(part -> part.blocksOf(agent).stream()).toList());
      replaced.addAll(parts);
      parts.clear();
      indexes.add(merged);
    }
    return replaced;
  }

  /** Call once nobody reads them. */
  void discard(List<IndexFile> replaced) {
    for (IndexFile index : replaced) {
      index.close();
      disk.delete(index.name());
    }
  }

  /**
   * Takes the generations and the agents out of the indexes, durably, and returns the indexes that
   * are replaced.
   */
  List<IndexFile> forget(RangeSet generations, Set<Integer> agents) {
    List<IndexFile> replaced = new ArrayList<>();
    indexes.replaceAll(
        index -> {
          // A damaged index stays, to show that something is missing.
          if (!index.isReadable()
              || (!generations.intersects(index.firstGeneration(), index.lastGeneration())
                  && IntStream.of(index.agents()).noneMatch(agents::contains))) {
            return index;
          }
          replaced.add(index);
          return index.without(disk, generations, agents);
        });
    // An index outlasts its segments, or a crash would leave some that nothing refers to. The last
    // one numbers the next.
    for (int i = indexes.size() - 2; i >= 0; i--) {
      IndexFile index = indexes.get(i);
      if (index.isReadable()
          && index.agents().length == 0
          && !segments.intersects(index.firstGeneration(), index.lastGeneration())) {
        replaced.add(indexes.remove(i));
        disk.delete(index.name());
      }
    }
    return replaced;
  }

  /** Deletes forgotten generations once nobody reads the replaced indexes, and says how many. */
  long delete(RangeSet generations, List<IndexFile> replaced) {
    replaced.forEach(IndexFile::close);
    for (long next = generations.nextPresent(0);
        next != Long.MAX_VALUE;
        next = generations.nextPresent(next + 1)) {
      disk.delete(FileName.segment(next).toString());
      segments.remove(next, next);
    }
    if (!generations.isEmpty()) {
      disk.syncFolder();
    }
    return generations.size();
  }

  private boolean mergeIsDue() {
    if (indexes.size() < FAN_IN) {
      return false;
    }
    long oldestWidth = width(indexes.get(indexes.size() - FAN_IN));
    return oldestWidth < MAX_INDEX_GENERATIONS && oldestWidth < FAN_IN * width(indexes.getLast());
  }

  private static long width(IndexFile index) {
    return index.lastGeneration() - index.firstGeneration() + 1;
  }
}
