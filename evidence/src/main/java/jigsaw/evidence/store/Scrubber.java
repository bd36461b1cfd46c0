package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;

/** Checks one segment at a time, round and round, on the background worker. */
final class Scrubber {
  private final Disk disk;
  private long generation;
  private boolean begun;

  /** A block that cannot be read, or a hole in the agent's index. */
  record Finding(int agent, StoredBlock block) {}

  /** Starts at the given generation, so that frequent restarts do not leave any unchecked. */
  Scrubber(Disk disk, long generation) {
    this.disk = disk;
    this.generation = generation;
  }

  /** Whether it has gone past that generation, or past the last that there is. */
  boolean hasPassed(long last, List<IndexFile> indexes) {
    return indexes.isEmpty() || generation > Math.min(last, indexes.getLast().lastGeneration());
  }

  List<Finding> checkNext(List<IndexFile> indexes, RangeSet present) {
    if (indexes.isEmpty()) {
      return List.of();
    }
    if (generation > indexes.getLast().lastGeneration()) {
      generation = 0;
    }
    IndexFile index =
        indexes.stream().filter(i -> i.lastGeneration() >= generation).findFirst().orElseThrow();
    generation = Math.max(generation, index.firstGeneration());
    List<Finding> findings = check(index, present);
    begun = true;
    generation = Math.min(present.nextPresent(generation + 1), index.lastGeneration() + 1);
    return findings;
  }

  private List<Finding> check(IndexFile index, RangeSet present) {
    List<Finding> findings = new ArrayList<>();
    SegmentReader segments = new SegmentReader(disk);
    boolean sound = !present.contains(generation) || segments.isSound(generation);
    if (!sound || !begun || generation == index.firstGeneration()) {
      for (int agent : index.agents()) {
        for (StoredBlock block : index.blocksOf(agent)) {
          boolean suspect =
              (!sound && block.generation() == generation) || !present.contains(block.generation());
          if (block.isHole() || (suspect && segments.payload(agent, block) == null)) {
            findings.add(new Finding(agent, block));
          }
        }
      }
    }
    segments.close();
    return findings;
  }
}
