package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;

/**
 * Moves long stretches of a log from one store's segments into another's, past the journal. Only
 * numbers that the receiver does not hold go this way, so no account is ever compared or replaced.
 * Call it on the stripe's loop. See {@code journal/refill.md}.
 */
public final class BlockShipping {
  /** A generation has this many bytes for each entry of a long gap: minutes of one log. */
  private static final int LONG_GAP_DIVISOR = 4096;

  /** Less than this part of a generation is not worth a segment of its own. */
  private static final int LEAST_SHARE = 256;

  private record Delivery(
      long generation, List<ShippedBlock> blocks, Consumer<List<ShippedBlock>> held) {}

  private final Catalog catalog;
  private final Excerpts excerpts;
  private final ByAgent<HeldRanges> held;
  private final StoreSettings settings;
  private final Runnable closeGeneration;

  /** What has been taken and is in no segment yet, oldest first. */
  private final Deque<Delivery> deliveries = new ArrayDeque<>();

  private final ByAgent<EntryRanges> underWay = new ByAgent<>(EntryRanges::none);

  BlockShipping(
      Catalog catalog,
      Excerpts excerpts,
      ByAgent<HeldRanges> held,
      StoreSettings settings,
      Runnable closeGeneration) {
    this.catalog = catalog;
    this.excerpts = excerpts;
    this.held = held;
    this.settings = settings;
    this.closeGeneration = closeGeneration;
  }

  /** Whether the gap is too small to be filled in bulk. */
  public boolean isSmall(EntryRanges gap) {
    return gap.size() <= settings.smallGapEntries();
  }

  /** Whether a peer is likely to have so many of one agent's entries in its segments. */
  public boolean isLong(EntryRanges gap) {
    return gap.size() >= settings.generationBytes() / LONG_GAP_DIVISOR;
  }

  /**
   * Reads, away from the loop, the newest blocks that lie wholly within these ranges. It leaves to
   * ordinary reads what is in memory or damaged, and all of an agent with two accounts.
   */
  public void read(
      int agent, EntryRanges wanted, int enoughBytes, Consumer<List<ShippedBlock>> blocks) {
    EntryRanges left = EntryRanges.none();
    if (!catalog.isDisputed(agent)) {
      HeldRanges own = held.get(agent);
      for (LogKind log : LogKind.values()) {
        left.of(log).addAll(wanted.of(log).sharedWith(own.of(log)).minus(own.expired(log)));
      }
    }
    catalog.visitOpen(
        agent,
        newer -> {
          left.of(newer.log()).remove(newer.first(), newer.last());
          return true;
        });
    List<IndexFile> indexes = catalog.indexes();
    excerpts.call(segments -> read(agent, left, enoughBytes, indexes, segments), blocks);
  }

  private static List<ShippedBlock> read(
      int agent,
      EntryRanges left,
      int enoughBytes,
      List<IndexFile> indexes,
      SegmentReader segments) {
    List<ShippedBlock> found = new ArrayList<>();
    long bytes = 0;
    for (IndexFile index : indexes.reversed()) {
      List<StoredBlock> listed = mayList(index, agent, left) ? index.blocksOf(agent) : List.of();
      for (StoredBlock block : listed.reversed()) {
        RangeSet numbers = left.of(block.log());
        ShippedBlock sound =
            !block.isHole() && numbers.containsAll(block.first(), block.last())
                ? segments.shipped(agent, block)
                : null;
        // Only the newest account of a number counts.
        numbers.remove(block.first(), block.last());
        if (sound != null) {
          found.add(sound);
          bytes += sound.length();
        }
        if (bytes >= enoughBytes) {
          return found.reversed();
        }
      }
    }
    return found.reversed();
  }

  private static boolean mayList(IndexFile index, int agent, EntryRanges entries) {
    return index.mayList(agent, LogKind.EVENTS, entries.events())
        || index.mayList(agent, LogKind.MARKERS, entries.windows());
  }

  /**
   * Takes the blocks into the next segment, and has that written soon. The caller bounds how many
   * wait for it.
   *
   * @param nowHeld gets those that are held from then on, and synced. A block is not among them if
   *     any of its numbers has been appended or has expired meanwhile
   * @return false if it has taken none, because they are few or some numbers are held already
   */
  public boolean take(List<ShippedBlock> blocks, Consumer<List<ShippedBlock>> nowHeld) {
    if (blocks.stream().mapToLong(ShippedBlock::length).sum()
        <= settings.generationBytes() / LEAST_SHARE) {
      return false;
    }
    for (int i = 0; i < blocks.size(); i++) {
      ShippedBlock block = blocks.get(i);
      if (isPartlyHeld(block) || underWay(block).intersects(block.first(), block.last())) {
        blocks
            .subList(0, i)
            .forEach(earlier -> underWay(earlier).remove(earlier.first(), earlier.last()));
        return false;
      }
      underWay(block).add(block.first(), block.last());
    }
    catalog.active().addShipped(blocks);
    deliveries.add(new Delivery(catalog.active().number(), blocks, nowHeld));
    closeIfAwaited();
    return true;
  }

  /** That generation's segment and index are durable, and the catalog reads from them. */
  void compacted(long generation) {
    while (!deliveries.isEmpty() && deliveries.getFirst().generation <= generation) {
      Delivery delivery = deliveries.removeFirst();
      List<ShippedBlock> counted = new ArrayList<>();
      for (ShippedBlock block : delivery.blocks) {
        underWay(block).remove(block.first(), block.last());
        // What was appended meanwhile is the newer account, and may be another.
        if (!isPartlyHeld(block)) {
          held.get(block.agent()).add(block.entry());
          counted.add(block);
        }
      }
      delivery.held.accept(counted);
    }
    closeIfAwaited();
  }

  /** As in a group commit, all that comes while one segment is written shares the next. */
  private void closeIfAwaited() {
    if (!deliveries.isEmpty() && !catalog.isCompacting()) {
      closeGeneration.run();
    }
  }

  private boolean isPartlyHeld(ShippedBlock block) {
    return held.get(block.agent()).of(block.log()).intersects(block.first(), block.last());
  }

  private RangeSet underWay(ShippedBlock block) {
    return underWay.get(block.agent()).of(block.log());
  }
}
