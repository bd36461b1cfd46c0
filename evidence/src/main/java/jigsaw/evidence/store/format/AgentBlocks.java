package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.List;

/** Sorts one agent's batches, in their order of arrival, into blocks of consecutive entries. */
public final class AgentBlocks {
  /** Live events, a replay, a repair and markers may all be growing a block at once. */
  private static final int GROWING_BLOCKS = 6;

  /** Oldest first. */
  final List<OpenBlock> blocks = new ArrayList<>(4);

  /** The number, on its pages, of the latest batch that it has taken. */
  int latestBatch;

  void add(BatchPages pages, int address, EncodedBatch batch, boolean supersedes) {
    int oldest = supersedes ? blocks.size() : Math.max(0, blocks.size() - GROWING_BLOCKS);
    for (int i = blocks.size() - 1; i >= oldest; i--) {
      if (blocks.get(i).takes(batch)) {
        blocks.get(i).add(address, batch);
        return;
      }
    }
    blocks.add(new OpenBlock(pages, address, batch));
  }
}
