package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventColumns;

/** Sorts one agent's batches, in their order of arrival, into blocks of consecutive entries. */
public final class AgentBlocks {
  /** Live events, a replay, a repair and markers may all be growing a block at once. */
  private static final int GROWING_BLOCKS = 6;

  /** A longer batch is split. Agents seldom send one. */
  private static final int MOST_BATCH_BYTES = 16 << 10;

  /** Oldest first. */
  public final List<OpenBlock> blocks = new ArrayList<>();

  /** The number, in its generation, of the latest batch that it has taken. */
  public int latestBatch;

  /** Keeps the view. A batch that supersedes starts a block, which makes it the newest account. */
  public void add(EncodedBatch batch, boolean supersedes) {
    if (batch.count() > EventColumns.MOST_EVENTS
        || (batch.length() > MOST_BATCH_BYTES && batch.count() > 1)) {
      EventBatch events = batch.events();
      long middle = batch.first() + batch.count() / 2;
      add(EncodedBatch.of(events.slice(batch.first(), middle - 1)), supersedes);
      add(EncodedBatch.of(events.slice(middle, batch.last())), supersedes);
      return;
    }
    int oldest = supersedes ? blocks.size() : Math.max(0, blocks.size() - GROWING_BLOCKS);
    for (int i = blocks.size() - 1; i >= oldest; i--) {
      if (blocks.get(i).takes(batch)) {
        blocks.get(i).add(batch);
        return;
      }
    }
    blocks.add(new OpenBlock(batch));
  }
}
