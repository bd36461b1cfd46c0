package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;

/**
 * Works out, on the background worker, which segments can go, and what must be copied out first.
 */
final class ReclaimPlanner {
  /** Entries that have not expired, in a segment that is to go. */
  record Survivors(int agent, LogKind log, RangeSet numbers) {}

  /**
   * What a pass is to do.
   *
   * @param segments by generation
   * @param damagedAgents those whose list in some index could not be read
   */
  record Plan(NavigableMap<Long, List<Survivors>> segments, Set<Integer> damagedAgents) {}

  private static final class Tally {
    final List<Survivors> survivors = new ArrayList<>();
    long bytes;
    long survivingBytes;

    /** Whether it has entries after a base, whose time in the store would begin anew in a copy. */
    boolean young;
  }

  private final Map<Integer, LogBase> bases = new HashMap<>();
  private final Set<Integer> erased;
  private final long staleGeneration;
  private final Plan plan = new Plan(new TreeMap<>(), new TreeSet<>());

  private ReclaimPlanner(List<LogBase> bases, Set<Integer> erased, long staleGeneration) {
    this.erased = erased;
    bases.forEach(base -> this.bases.put(base.agent(), base));
    this.staleGeneration = staleGeneration;
  }

  /**
   * Chooses the segments of which at least half has expired. Up to {@code staleGeneration}, one
   * goes even if it has entries that could expire later, so that a stuck log pins nobody else's.
   */
  static Plan plan(
      List<LogBase> bases, List<IndexFile> indexes, RangeSet present, long staleGeneration) {
    ReclaimPlanner reclaimPlanner = new ReclaimPlanner(bases, Set.of(), staleGeneration);
    for (IndexFile index : indexes) {
      if (!index.isReadable()) {
        reclaimPlanner.abandon(index, present);
      } else if (!reclaimPlanner.examine(index, present)
          && index.lastGeneration() > staleGeneration) {
        break;
      }
    }
    return reclaimPlanner.plan;
  }

  /** Chooses the segments of which at least half is those agents', whatever their age. */
  static Plan without(Set<Integer> agents, List<IndexFile> indexes, RangeSet present) {
    ReclaimPlanner reclaimPlanner = new ReclaimPlanner(List.of(), agents, Long.MAX_VALUE);
    indexes.stream()
        .filter(IndexFile::isReadable)
        .forEach(index -> reclaimPlanner.examine(index, present));
    return reclaimPlanner.plan;
  }

  /** Nothing can be read from a damaged index's segments, and repair has had time to replace it. */
  private void abandon(IndexFile index, RangeSet present) {
    for (long generation = present.nextPresent(index.firstGeneration());
        generation <= Math.min(index.lastGeneration(), staleGeneration);
        generation = present.nextPresent(generation + 1)) {
      plan.segments.put(generation, List.of());
    }
  }

  /** Returns false if the index lists evidence, but none up to a base. */
  private boolean examine(IndexFile index, RangeSet present) {
    Map<Long, Tally> tallies = new HashMap<>();
    boolean behindABase = index.agents().length == 0;
    for (int agent : index.agents()) {
      LogBase base = bases.get(agent);
      RangeSet expiredEvents = base == null ? new RangeSet() : base.expiredEvents();
      RangeSet expiredWindows = base == null ? new RangeSet() : base.expiredWindows();
      for (StoredBlock block : index.blocksOf(agent)) {
        if (block.isHole()) {
          plan.damagedAgents.add(agent);
          continue;
        }
        boolean ofEvents = block.log() == LogKind.EVENTS;
        long cut = base == null ? -1 : ofEvents ? base.lastSeq() : base.marker().window();
        Tally tally = tallies.computeIfAbsent(block.generation(), _ -> new Tally());
        if (erased.contains(agent)) {
          tally.bytes += block.length();
          continue;
        }
        count(agent, block, ofEvents ? expiredEvents : expiredWindows, tally);
        tally.young |= block.last() > cut;
        behindABase |= block.first() <= cut;
      }
    }
    for (long generation = present.nextPresent(index.firstGeneration());
        generation <= index.lastGeneration();
        generation = present.nextPresent(generation + 1)) {
      Tally tally = tallies.getOrDefault(generation, new Tally());
      if (2 * tally.survivingBytes <= tally.bytes
          && (!tally.young || generation <= staleGeneration)) {
        plan.segments.put(generation, tally.survivors);
      }
    }
    return behindABase;
  }

  private static void count(int agent, StoredBlock block, RangeSet expired, Tally tally) {
    RangeSet all = RangeSet.of(block.first(), block.last());
    RangeSet left = all.minus(expired.within(block.first(), block.last()));
    tally.bytes += block.length();
    tally.survivingBytes += block.length() * left.size() / all.size();
    if (!left.isEmpty()) {
      tally.survivors.add(new Survivors(agent, block.log(), left));
    }
  }
}
