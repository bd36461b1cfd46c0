package jigsaw.store;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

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

  /** For each batch: how far back its agent's previous one lies, whether it supersedes, itself. */
  private final ByteWriter batches;

  /** By agent, where its latest batch lies, or 0. */
  private int[] latestOffsets = {};

  private final ByAgent<AgentBlocks> read = new ByAgent<>(AgentBlocks::new);
  private long overheadBytes;

  Generation(long number, long startedMs) {
    this(number, startedMs, new ByteWriter());
  }

  private Generation(long number, long startedMs, ByteWriter memory) {
    this.number = number;
    this.startedMs = startedMs;
    memory.clear();
    batches = memory.u8(0);
  }

  /** A new generation in the memory of this one, which nobody may read any more. */
  Generation reuseFor(long nextNumber, long nowMs) {
    return new Generation(nextNumber, nowMs, batches);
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
    if (agent >= latestOffsets.length) {
      latestOffsets = Arrays.copyOf(latestOffsets, 2 * agent + 1);
    }
    int offset = batches.size();
    batch.writeRecord(batches.varint(offset - latestOffsets[agent]).bool(supersedes));
    latestOffsets[agent] = offset;
  }

  /** Bounds both its journal's size and its memory. */
  long weightBytes() {
    return batches.size() - 1 + overheadBytes;
  }

  long number() {
    return number;
  }

  long startedMs() {
    return startedMs;
  }

  int[] agents() {
    return IntStream.range(0, latestOffsets.length).filter(this::has).toArray();
  }

  /** The agent's blocks, oldest first, kept for the next read. Only for the loop. */
  List<OpenBlock> blocksOf(int agent) {
    return has(agent) ? complete(read.get(agent), agent) : List.of();
  }

  /** The same blocks built afresh, which another thread may do during compaction. */
  List<OpenBlock> buildBlocksOf(int agent) {
    return complete(new AgentBlocks(), agent);
  }

  private boolean has(int agent) {
    return agent < latestOffsets.length && latestOffsets[agent] > 0;
  }

  private List<OpenBlock> complete(AgentBlocks known, int agent) {
    if (known.latestOffset == latestOffsets[agent]) {
      return known.blocks;
    }
    int[] offsets = new int[32];
    int count = 0;
    for (int at = latestOffsets[agent]; at > known.latestOffset; at -= readerAt(at).index()) {
      if (count == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * count);
      }
      offsets[count++] = at;
    }
    EncodedBatch batch = new EncodedBatch();
    while (count > 0) {
      ByteReader in = readerAt(offsets[--count]);
      in.varint();
      boolean supersedes = in.bool();
      known.add(batch.readRecord(batches.array(), in), supersedes);
    }
    known.latestOffset = latestOffsets[agent];
    return known.blocks;
  }

  private ByteReader readerAt(int offset) {
    return new ByteReader(batches.array(), offset, batches.size() - offset);
  }
}
