package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.store.format.AgentBlocks;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.JournalFrame;
import jigsaw.evidence.store.format.OpenBlock;

/**
 * All that went into one journal file, in its order of arrival. Each batch points back to its
 * agent's previous one, so adding is a copy, and an agent's blocks are built only for a read or for
 * the segment. Once handed to compaction it never changes.
 */
final class Generation implements JournalFrame.Records {
  /** What a block costs beyond its entries, so that scattered input stays bounded. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  private final long number;
  private final long startedMs;

  /** For each batch, whether it supersedes, and its record. */
  private final ByteWriter batches;

  // Batches are numbered from 1. Their links lie apart from their bytes, so that following them
  // does not wait for one cache miss after another.
  private int[] offsets;
  private int[] previousOfAgent;
  private int count;

  /** By agent, the number of its latest batch, or 0. */
  private int[] latest = {};

  private final ByAgent<AgentBlocks> read = new ByAgent<>(AgentBlocks::new);

  /** Blocks from peers, which are in no journal. They count only once the segment has them. */
  private final List<ShippedBlock> shipped = new ArrayList<>();

  private long overheadBytes;

  Generation(long number, long startedMs) {
    this(number, startedMs, new ByteWriter(), new int[16], new int[16]);
  }

  private Generation(long number, long startedMs, ByteWriter bytes, int[] offsets, int[] links) {
    this.number = number;
    this.startedMs = startedMs;
    this.batches = bytes;
    this.offsets = offsets;
    this.previousOfAgent = links;
  }

  /** A new generation in the memory of this one, which nobody may read any more. */
  Generation reuseFor(long nextNumber, long nowMs) {
    batches.clear();
    return new Generation(nextNumber, nowMs, batches, offsets, previousOfAgent);
  }

  @Override
  public void add(EncodedBatch batch, boolean supersedes) {
    add(batch, supersedes, false);
  }

  /** Adds a batch, which {@code continues} its log if the entry before it is held. */
  void add(EncodedBatch batch, boolean supersedes, boolean continues) {
    int agent = batch.agent();
    if (supersedes || !continues || !has(agent)) {
      overheadBytes += BLOCK_OVERHEAD_BYTES;
    }
    if (agent >= latest.length) {
      latest = Arrays.copyOf(latest, 2 * agent + 1);
    }
    if (++count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
      previousOfAgent = Arrays.copyOf(previousOfAgent, 2 * count);
    }
    offsets[count] = batches.size();
    previousOfAgent[count] = latest[agent];
    latest[agent] = count;
    batch.writeRecord(batches.bool(supersedes));
  }

  void addShipped(List<ShippedBlock> blocks) {
    shipped.addAll(blocks);
    overheadBytes += BLOCK_OVERHEAD_BYTES;
  }

  List<ShippedBlock> shipped() {
    return shipped;
  }

  /** Bounds both its journal's size and its memory. */
  long weightBytes() {
    return batches.size() + overheadBytes;
  }

  long number() {
    return number;
  }

  long startedMs() {
    return startedMs;
  }

  int[] agents() {
    return IntStream.range(0, latest.length).filter(this::has).toArray();
  }

  /** The agent's blocks, oldest first, kept for the next read. Only for the loop. */
  List<OpenBlock> blocksOf(int agent) {
    return has(agent) ? complete(read.get(agent), agent) : List.of();
  }

  /** The same blocks built afresh, which another thread may do during compaction. */
  List<OpenBlock> buildBlocksOf(int agent) {
    return complete(new AgentBlocks(), agent);
  }

  boolean has(int agent) {
    return agent < latest.length && latest[agent] > 0;
  }

  private List<OpenBlock> complete(AgentBlocks known, int agent) {
    int missing = 0;
    for (int at = latest[agent]; at > known.latestBatch; at = previousOfAgent[at]) {
      missing++;
    }
    byte[] bytes = batches.array();
    int[] starts = new int[missing];
    boolean[] supersedes = new boolean[missing];
    for (int i = missing - 1, at = latest[agent]; i >= 0; i--, at = previousOfAgent[at]) {
      starts[i] = offsets[at] + 1;
      // Reading all the flags first fetches the batches into the cache side by side.
      supersedes[i] = bytes[offsets[at]] != 0;
    }
    for (int i = 0; i < missing; i++) {
      ByteReader in = new ByteReader(bytes, starts[i], batches.size() - starts[i]);
      known.add(new EncodedBatch().readRecord(bytes, in), supersedes[i]);
    }
    known.latestBatch = latest[agent];
    return known.blocks;
  }
}
