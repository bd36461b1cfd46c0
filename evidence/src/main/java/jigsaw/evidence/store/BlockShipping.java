package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.host.Loop;

/**
 * Moves long stretches of a log from one store's segments into another's, past the journal. Only
 * numbers that the receiver does not hold go this way, so no account is ever compared or replaced.
 * Call it on the stripe's loop. See {@code journal/refill.md}.
 */
public final class BlockShipping {
  /** Less than this part of a generation is not worth a segment of its own. */
  private static final int LEAST_SHARE = 256;

  /** How long blocks wait for more to share their segment. */
  private static final long GATHER_MICROS = 100_000;

  private record Delivery(
      long generation, List<ShippedBlock> blocks, Consumer<List<ShippedBlock>> held) {}

  private final Loop loop;
  private final Catalog catalog;
  private final Excerpts excerpts;
  private final ByAgent<HeldRanges> held;
  private final StoreSettings settings;
  private final Runnable closeGeneration;

  /** What has been taken and is in no segment yet, oldest first. */
  private final Deque<Delivery> deliveries = new ArrayDeque<>();

  private final ByAgent<EntryRanges> underWay = new ByAgent<>(EntryRanges::none);

  /** The bytes of those, and of the ones among them that are in the present generation. */
  private long underWayBytes;

  private long gatheredBytes;
  private long gatheringGeneration;
  private long dueGeneration;

  BlockShipping(
      Loop loop,
      Catalog catalog,
      Excerpts excerpts,
      ByAgent<HeldRanges> held,
      StoreSettings settings,
      Runnable closeGeneration) {
    this.loop = loop;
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

  /**
   * Reads, away from the loop, the newest blocks of each agent that lie wholly within its ranges.
   * It leaves to ordinary reads what is in memory or damaged, and all of an agent with two
   * accounts.
   */
  public void read(
      SortedMap<Integer, EntryRanges> wanted,
      int enoughBytes,
      Consumer<List<ShippedBlock>> blocks) {
    SortedMap<Integer, EntryRanges> left = new TreeMap<>();
    wanted.forEach((agent, entries) -> left.put(agent, inSegments(agent, entries)));
    left.values().removeIf(EntryRanges::isEmpty);
    List<IndexFile> indexes = catalog.indexes();
    excerpts.call(segments -> new BlockReader(indexes, segments).read(left, enoughBytes), blocks);
  }

  private EntryRanges inSegments(int agent, EntryRanges wanted) {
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
    return left;
  }

  /** Whether more should be fetched. One segment is written while the next is gathered. */
  public boolean hasRoom() {
    return underWayBytes < settings.generationBytes();
  }

  /** The agent's entries that have been taken and are not held yet. Do not change the sets. */
  public EntryRanges underWay(int agent) {
    return underWay.get(agent);
  }

  /**
   * Takes the blocks into the next segment, and has that written soon. The caller minds {@link
   * #hasRoom}.
   *
   * @param nowHeld gets those that are held from then on, and synced. A block is not among them if
   *     any of its numbers has been appended or has expired meanwhile
   * @return false if it has taken none, because they are few or some numbers are held already
   */
  public boolean take(List<ShippedBlock> blocks, Consumer<List<ShippedBlock>> nowHeld) {
    long bytes = bytesOf(blocks);
    if (bytes <= (deliveries.isEmpty() ? settings.generationBytes() / LEAST_SHARE : 0)) {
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
    gather(bytes);
    return true;
  }

  private void gather(long bytes) {
    long generation = catalog.active().number();
    if (generation != gatheringGeneration) {
      gatheringGeneration = generation;
      gatheredBytes = 0;
      loop.schedule(GATHER_MICROS, () -> writeSoon(generation));
    }
    underWayBytes += bytes;
    gatheredBytes += bytes;
    if (gatheredBytes >= settings.generationBytes() / 2) {
      writeSoon(generation);
    }
  }

  /** No more blocks are on their way, so those that have been taken need not wait for any. */
  public void writeSoon() {
    writeSoon(gatheringGeneration);
  }

  private void writeSoon(long generation) {
    dueGeneration = Math.max(dueGeneration, generation);
    closeIfDue();
  }

  private static long bytesOf(List<ShippedBlock> blocks) {
    return blocks.stream().mapToLong(ShippedBlock::length).sum();
  }

  /** That generation's segment and index are durable, and the catalog reads from them. */
  void compacted(long generation) {
    while (!deliveries.isEmpty() && deliveries.getFirst().generation <= generation) {
      Delivery delivery = deliveries.removeFirst();
      underWayBytes -= bytesOf(delivery.blocks);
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
    closeIfDue();
  }

  /** As in a group commit, all that comes while one segment is written shares the next. */
  private void closeIfDue() {
    if (dueGeneration == catalog.active().number() && !catalog.isCompacting()) {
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
