package jigsaw.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of all that went into one journal file. Once handed to compaction it never changes.
 */
final class Generation implements JournalFrame.Records {
  /** Live events, a replay, a repair and markers may all be growing a block at once. */
  private static final int GROWING_BLOCKS = 6;

  /** What a block costs the heap beyond its entries, so that scattered input stays bounded. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  private final long number;
  private final long startedMs;
  private final ByAgent<List<OpenBlock>> blocks = new ByAgent<>(ArrayList::new);

  /** By agent, the block that took its last events: three cache misses nearer than its list. */
  private @Nullable OpenBlock[] latestEvents = {};

  private long weightBytes;

  Generation(long number, long startedMs) {
    this.number = number;
    this.startedMs = startedMs;
  }

  /** Adds events. Superseding ones start a block, which makes them the newest account. */
  @Override
  public void add(EventBatch batch, boolean supersedes) {
    int agent = batch.agent();
    if (agent >= latestEvents.length) {
      latestEvents = Arrays.copyOf(latestEvents, 2 * agent + 1);
    }
    for (int next = 0; next < batch.events().size(); ) {
      long seq = batch.firstSeq() + next;
      OpenBlock block = latestEvents[agent];
      if (block == null || supersedes || !block.takes(Log.EVENTS, seq)) {
        block = blockFor(agent, Log.EVENTS, seq, supersedes);
        latestEvents[agent] = block;
      }
      next = block.add(batch, next);
    }
  }

  @Override
  public void add(Marker marker, boolean supersedes) {
    blockFor(marker.agent(), Log.MARKERS, marker.window(), supersedes).add(marker);
  }

  void countJournaled(int bytes) {
    weightBytes += bytes;
  }

  /** Bounds both its journal's size and its memory. */
  long weightBytes() {
    return weightBytes;
  }

  long number() {
    return number;
  }

  long startedMs() {
    return startedMs;
  }

  int[] agents() {
    return blocks.agents();
  }

  /** Oldest first. */
  List<OpenBlock> blocksOf(int agent) {
    return Objects.requireNonNullElse(blocks.find(agent), List.of());
  }

  private OpenBlock blockFor(int agent, Log log, long entry, boolean fresh) {
    List<OpenBlock> own = blocks.get(agent);
    int oldest = fresh ? own.size() : Math.max(0, own.size() - GROWING_BLOCKS);
    for (int i = own.size() - 1; i >= oldest; i--) {
      if (own.get(i).takes(log, entry)) {
        return own.get(i);
      }
    }
    weightBytes += BLOCK_OVERHEAD_BYTES;
    own.add(new OpenBlock(log, entry));
    return own.getLast();
  }
}
