package jigsaw.evidence.store;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.evidence.store.format.Block;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.IndexRanges;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import org.jspecify.annotations.Nullable;

/** Finds an agent's blocks, in memory and on disk. It belongs to the loop. */
final class Catalog {
  private final Conflicts conflicts;
  private List<IndexFile> indexes;
  private Generation active;
  private @Nullable Generation compacting;
  private ByAgent<EntryRanges> latelyWritten = new ByAgent<>(EntryRanges::none);

  Catalog(List<IndexFile> indexes, Generation active, Conflicts conflicts) {
    this.indexes = indexes;
    this.active = active;
    this.conflicts = conflicts;
  }

  Generation active() {
    return active;
  }

  boolean isCompacting() {
    return compacting != null;
  }

  /** Starts the next generation. The last one stays readable until {@link #compacted}. */
  void rotate(long nowMs) {
    compacting = active;
    active = active.next(nowMs);
  }

  void readFrom(List<IndexFile> newIndexes) {
    indexes = newIndexes;
  }

  void compacted(Compactor.Result stored) {
    compacting = null;
    indexes = stored.indexes();
    latelyWritten = stored.latelyWritten();
  }

  /** Whether there is any block of the agent, even an unreadable one. It reads no file. */
  boolean lists(int agent) {
    return active.has(agent)
        || (compacting != null && compacting.has(agent))
        || indexes.stream().anyMatch(index -> Arrays.binarySearch(index.agents(), agent) >= 0);
  }

  List<IndexFile> indexes() {
    return indexes;
  }

  /** Whether the entry is in memory, or was written so lately that the system has it cached. */
  boolean isRecent(int agent, LogKind log, long number) {
    EntryRanges written = latelyWritten.find(agent);
    return (written != null && written.of(log).contains(number))
        || !visitOpen(agent, block -> !block.overlaps(log, number, number));
  }

  /** Whether any block of the agent may supersede an older one. */
  boolean isDisputed(int agent) {
    return !conflicts.of(agent).isEmpty();
  }

  /** Shows the blocks that are in no segment yet, and says whether the visitor wants more. */
  boolean visitOpen(int agent, Predicate<Block> visitor) {
    return visitAll(active.blocksOf(agent), visitor)
        && (compacting == null || visitAll(compacting.blocksOf(agent), visitor));
  }

  /**
   * Shows the agent's blocks, newest first, until the visitor returns false.
   *
   * @param sinceMs blocks with only earlier events may be left out
   */
  boolean visit(int agent, long sinceMs, Predicate<Block> visitor) {
    if (!visitOpen(agent, visitor)) {
      return false;
    }
    // Any block of an agent with two accounts may supersede an older one. So none is skipped, and
    // nothing behind a hole is trusted.
    boolean disputed = isDisputed(agent);
    for (IndexFile index : indexes.reversed()) {
      if (disputed || index.maxTimeMs() >= sinceMs) {
        for (StoredBlock block : index.blocksOf(agent).reversed()) {
          if (block.isHole() ? disputed : !visitor.test(block)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Adds all that the indexes list, as a store starts. It blocks. */
  void findHeld(Disk disk, long firstRecent, ByAgent<HeldRanges> held) {
    Set<Integer> disputed = new TreeSet<>();
    IndexRanges.Sink undisputed =
        (agent, log, entries) -> {
          if (!isDisputed(agent)) {
            held.get(agent).of(log).addAll(entries);
          }
        };
    for (IndexFile index : indexes) {
      boolean known =
          index.lastGeneration() < firstRecent && IndexRanges.read(disk, index, undisputed);
      for (int agent : index.agents()) {
        if (isDisputed(agent)) {
          disputed.add(agent);
        } else if (!known) {
          index.blocksOf(agent).forEach(held.get(agent)::add);
        }
      }
    }
    for (int agent : disputed) {
      visit(
          agent,
          0,
          block -> {
            held.get(agent).add(block);
            return true;
          });
    }
  }

  static boolean visitAll(List<? extends Block> blocks, Predicate<Block> visitor) {
    for (int i = blocks.size() - 1; i >= 0; i--) {
      if (!visitor.test(blocks.get(i))) {
        return false;
      }
    }
    return true;
  }
}
