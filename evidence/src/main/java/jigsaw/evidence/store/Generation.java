package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.store.format.AgentBlocks;
import jigsaw.evidence.store.format.BatchPages;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.OpenBlock;

/** All that went into one journal file. Once handed to compaction it never changes. */
final class Generation {
  /** What a block costs beyond its entries, so that scattered input stays bounded. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  private final long number;
  private final long startedMs;

  /** Shared by all the generations of a store, so that memory is not given up and taken again. */
  private final Deque<ByteWriter> freePages;

  private final BatchPages batches;
  private final ByAgent<AgentBlocks> read = new ByAgent<>(AgentBlocks::new);

  /** Blocks from peers, which are in no journal. They count only once the segment has them. */
  private final List<ShippedBlock> shipped = new ArrayList<>();

  private long overheadBytes;

  Generation(long number, long startedMs) {
    this(number, startedMs, new ArrayDeque<>());
  }

  private Generation(long number, long startedMs, Deque<ByteWriter> freePages) {
    this.number = number;
    this.startedMs = startedMs;
    this.freePages = freePages;
    batches = new BatchPages(freePages);
  }

  Generation next(long nowMs) {
    return new Generation(number + 1, nowMs, freePages);
  }

  /** Leaves up to that much of its memory to later generations. Nobody may read it any more. */
  void release(long mostBytes) {
    batches.release(mostBytes);
  }

  /** Adds a batch, which {@code continues} its log if the entry before it is held. */
  void add(EncodedBatch batch, boolean supersedes, boolean continues) {
    if (supersedes || !continues || !has(batch.agent())) {
      overheadBytes += BLOCK_OVERHEAD_BYTES;
    }
    batches.add(batch, supersedes);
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
    return batches.bytes() + overheadBytes;
  }

  long number() {
    return number;
  }

  long startedMs() {
    return startedMs;
  }

  int[] agents() {
    return batches.agents();
  }

  /** The agent's blocks, oldest first, kept for the next read. Only for the loop. */
  List<OpenBlock> blocksOf(int agent) {
    return has(agent) ? batches.complete(read.get(agent), agent) : List.of();
  }

  /** The same blocks built afresh, which another thread may do during compaction. */
  List<OpenBlock> buildBlocksOf(int agent) {
    return batches.complete(new AgentBlocks(), agent);
  }

  boolean has(int agent) {
    return batches.has(agent);
  }
}
