package jigsaw.store;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.EventRun;
import jigsaw.core.log.LogKind;

/** Sorts one agent's batches, in their order of arrival, into blocks of consecutive entries. */
final class AgentBlocks {
  /** Live events, a replay, a repair and markers may all be growing a block at once. */
  private static final int GROWING_BLOCKS = 6;

  /** Oldest first. */
  final List<OpenBlock> blocks = new ArrayList<>();

  /** The number, in its generation, of the latest batch that it has taken. */
  int latestBatch;

  /** A batch that supersedes starts a block, which makes it the newest account. */
  void add(EncodedBatch batch, boolean supersedes) {
    if (batch.isMarker()) {
      blockFor(LogKind.MARKERS, batch.first(), supersedes).addMarker(batch);
      return;
    }
    EventRun.Source events = new EventRun.Source(batch.bytes(), batch.offset(), batch.length());
    for (long seq = batch.first(); seq <= batch.last(); ) {
      OpenBlock block = blockFor(LogKind.EVENTS, seq, supersedes);
      block.addEvents(events);
      seq = block.last() + 1;
    }
  }

  private OpenBlock blockFor(LogKind log, long entry, boolean fresh) {
    int oldest = fresh ? blocks.size() : Math.max(0, blocks.size() - GROWING_BLOCKS);
    for (int i = blocks.size() - 1; i >= oldest; i--) {
      if (blocks.get(i).takes(log, entry)) {
        return blocks.get(i);
      }
    }
    blocks.add(new OpenBlock(log, entry));
    return blocks.getLast();
  }
}
