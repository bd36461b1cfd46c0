package jigsaw.shard.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.api.feed.FeedBlock;

/**
 * The newest committed records of a shard's feed, in memory. Readers get them from here as soon as
 * they are committed, while the {@link Ledger} is written afterwards on another thread. The Raft
 * loop owns it.
 */
public final class FeedTail {
  private static final int MOST_BYTES = 4 << 20;
  private static final int MOST_BLOCKS = 1024;

  private final NavigableMap<Long, FeedBlock> blocks = new TreeMap<>();
  private long bytes;
  private long end;

  /** The position after the last record. */
  public long end() {
    return end;
  }

  public void add(EncodedRecords records, long decidedMs) {
    records.numbered(end, decidedMs).forEach(this::keep);
  }

  /** Takes the blocks that the ledger has gained, and the position that it has reached. */
  public void follow(List<FeedBlock> gained, long ledgerEnd) {
    long first = gained.isEmpty() ? ledgerEnd : gained.getFirst().firstPosition();
    if (first != end) {
      restartAt(first);
    }
    gained.forEach(this::keep);
  }

  /** Forgets its records, which may be of another history than the ledger's. */
  public void restartAt(long position) {
    blocks.clear();
    bytes = 0;
    end = position;
  }

  /** A page from the block that holds the position, or nothing if that is not in memory. */
  public List<FeedBlock> from(long position) {
    Long first = blocks.floorKey(position);
    List<FeedBlock> page = new ArrayList<>();
    if (first != null && position < end) {
      long pageBytes = 0;
      for (FeedBlock block : blocks.tailMap(first, true).values()) {
        page.add(block);
        pageBytes += block.payload().length;
        if (pageBytes >= Ledger.PAGE_BYTES
            || block.endPosition() - position >= Ledger.PAGE_RECORDS) {
          break;
        }
      }
    }
    return page;
  }

  private void keep(FeedBlock block) {
    while (bytes > MOST_BYTES || blocks.size() >= MOST_BLOCKS) {
      bytes -= blocks.pollFirstEntry().getValue().payload().length;
    }
    blocks.put(block.firstPosition(), block);
    bytes += block.payload().length;
    end = block.endPosition();
  }
}
