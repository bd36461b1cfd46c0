package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventColumns;

/**
 * Batches in memory, in their order of arrival, on pages that never move or grow. Adding one is a
 * copy and makes no object. Each batch points back to its agent's previous one, so an agent's
 * blocks are built only for a read or for the segment.
 */
public final class BatchPages {
  private static final int OFFSET_BITS = 17;
  public static final int PAGE_BYTES = 1 << OFFSET_BITS;

  /** A longer batch is split. Agents seldom send one. */
  private static final int MOST_BATCH_BYTES = 16 << 10;

  /** Room for a record's flag, agent and length, and for what a writer reserves for a number. */
  private static final int HEAD_BYTES = 32;

  private final Deque<ByteWriter> freePages;

  /** On each, for each batch, whether it supersedes, and its record. */
  private final List<ByteWriter> pages = new ArrayList<>();

  private ByteWriter page = new ByteWriter(0);

  // Batches are numbered from 1. Their links lie apart from their bytes, so that following them
  // does not wait for one cache miss after another.
  private int[] addresses = new int[16];
  private int[] previousOfAgent = new int[16];
  private int count;
  private long recordBytes;

  /** By agent, the number of its latest batch, or 0. */
  private int[] latest = {};

  /** Takes its pages from these before it makes any. */
  public BatchPages(Deque<ByteWriter> freePages) {
    this.freePages = freePages;
  }

  /** Copies the batch. One that supersedes starts a block, which makes it the newest account. */
  public void add(EncodedBatch batch, boolean supersedes) {
    if (batch.count() > EventColumns.MOST_EVENTS
        || (batch.length() > MOST_BATCH_BYTES && batch.count() > 1)) {
      EventBatch events = batch.events();
      long middle = batch.first() + batch.count() / 2;
      add(EncodedBatch.of(events.slice(batch.first(), middle - 1)), supersedes);
      add(EncodedBatch.of(events.slice(middle, batch.last())), supersedes);
      return;
    }
    int agent = batch.agent();
    makeRoom(agent, HEAD_BYTES + batch.length());
    int offset = page.size();
    batch.writeRecord(page.bool(supersedes));
    recordBytes += page.size() - offset;
    addresses[++count] = (pages.size() - 1) << OFFSET_BITS | offset;
    previousOfAgent[count] = latest[agent];
    latest[agent] = count;
  }

  private void makeRoom(int agent, int bytes) {
    if (agent >= latest.length) {
      latest = Arrays.copyOf(latest, 2 * agent + 1);
    }
    if (count + 1 == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * addresses.length);
      previousOfAgent = Arrays.copyOf(previousOfAgent, addresses.length);
    }
    if (pages.isEmpty() || page.size() + bytes > PAGE_BYTES) {
      // A single entry that is longer than a page gets a longer one, to itself.
      boolean reuses = bytes <= PAGE_BYTES && !freePages.isEmpty();
      page = reuses ? freePages.removeLast() : new ByteWriter(Math.max(bytes, PAGE_BYTES));
      pages.add(page);
    }
  }

  /** Frees the pages, until that many bytes are free. Nobody may read them any more. */
  public void release(long mostFreeBytes) {
    for (ByteWriter used : pages) {
      if (used.array().length == PAGE_BYTES
          && (long) freePages.size() * PAGE_BYTES < mostFreeBytes) {
        used.clear();
        freePages.add(used);
      }
    }
    pages.clear();
  }

  /** Its records and their links. */
  public long bytes() {
    return recordBytes + 2L * Integer.BYTES * count;
  }

  public int[] agents() {
    return IntStream.range(0, latest.length).filter(this::has).toArray();
  }

  public boolean has(int agent) {
    return agent < latest.length && latest[agent] > 0;
  }

  /** Sorts the agent's batches that have come since the last call into the blocks. */
  public List<OpenBlock> complete(AgentBlocks known, int agent) {
    int missing = 0;
    for (int at = latest[agent]; at > known.latestBatch; at = previousOfAgent[at]) {
      missing++;
    }
    if (missing == 0) {
      return known.blocks;
    }
    int[] added = new int[missing];
    boolean[] supersedes = new boolean[missing];
    for (int i = missing - 1, at = latest[agent]; i >= 0; i--, at = previousOfAgent[at]) {
      added[i] = addresses[at];
      // Reading all the flags first fetches the batches into the cache side by side.
      supersedes[i] = pageOf(added[i])[added[i] % PAGE_BYTES] != 0;
    }
    EncodedBatch view = new EncodedBatch();
    for (int i = 0; i < missing; i++) {
      known.add(this, added[i], view(added[i], view), supersedes[i]);
    }
    known.latestBatch = latest[agent];
    return known.blocks;
  }

  /** Points the view at the batch with that address. */
  EncodedBatch view(int address, EncodedBatch view) {
    byte[] bytes = pageOf(address);
    int start = address % PAGE_BYTES + 1;
    return view.readRecord(bytes, new ByteReader(bytes, start, bytes.length - start));
  }

  private byte[] pageOf(int address) {
    return pages.get(address >>> OFFSET_BITS).array();
  }
}
