package jigsaw.evidence.store.format;

import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.EventRun;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogKind;

/** A block in memory: consecutive batches, which stay where they lie until they are read. */
public final class OpenBlock implements Block {
  // A block grows only up to these, which bounds what a read must decode to reach one entry.
  private static final int FULL_EVENTS = 512;
  private static final int FULL_BYTES = 8 << 10;

  private final BatchPages pages;
  private final LogKind log;
  private final long first;
  private long last;
  private int bytes;

  /** Where its batches lie on the pages. */
  private int[] addresses = new int[2];

  private int batches;

  /** How many batches the times cover. */
  private int timed;

  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs;

  /** How many batches are known to have no late record. */
  private int timely;

  OpenBlock(BatchPages pages, int address, EncodedBatch batch) {
    this.pages = pages;
    log = batch.log();
    first = batch.first();
    add(address, batch);
  }

  boolean takes(EncodedBatch batch) {
    return batch.first() == last + 1
        && batch.log() == log
        && batch.last() - first < FULL_EVENTS
        && bytes + batch.length() <= FULL_BYTES;
  }

  void add(int address, EncodedBatch batch) {
    if (batches == addresses.length) {
      addresses = Arrays.copyOf(addresses, 4 * batches);
    }
    addresses[batches++] = address;
    last = batch.last();
    bytes += batch.length();
  }

  /** The length of its batches, which {@link #payload} does not exceed. */
  public int bytes() {
    return bytes;
  }

  /** All its entries, in the form that its segment will hold unless they are packed. */
  public ByteWriter payload() {
    if (log == LogKind.EVENTS) {
      return join(first, last).rows();
    }
    ByteWriter markers = new ByteWriter(bytes);
    EncodedBatch marker = new EncodedBatch();
    for (int i = 0; i < batches; i++) {
      pages.view(addresses[i], marker);
      markers.raw(marker.bytes(), marker.offset(), marker.length());
    }
    return markers;
  }

  public EventBatch events(long fromSeq, long throughSeq) {
    EncodedBatch head = pages.view(addresses[0], new EncodedBatch());
    if (fromSeq == first && throughSeq == head.last()) {
      ByteReader rows = head.rows();
      return EventBatch.ofEncoded(head.agent(), first, head.count(), rows.raw(rows.remaining()));
    }
    return join(fromSeq, throughSeq).toBatch(head.agent(), fromSeq);
  }

  private EventRun join(long fromSeq, long throughSeq) {
    EventRun run = new EventRun();
    EncodedBatch batch = new EncodedBatch();
    for (int i = batchHolding(fromSeq, batch); i < batches; i++) {
      pages.view(addresses[i], batch);
      long from = Math.max(fromSeq, batch.first());
      long through = Math.min(throughSeq, batch.last());
      if (from <= through) {
        run.add(batch.rows(), from - batch.first(), (int) (through - from + 1));
      }
      if (batch.last() >= throughSeq) {
        break;
      }
    }
    return run;
  }

  /**
   * On a radio each urgent frame arrives on several links, and every repeat is compared with what
   * is stored. A block may then have hundreds of batches, and looking at each is a cache miss.
   */
  private int batchHolding(long seq, EncodedBatch view) {
    int low = 0;
    int high = seq <= first ? 0 : batches - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pages.view(addresses[middle], view).last() < seq) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Packs its events, in the one pass that also finds their times. */
  public void pack(EventColumns columns, ByteWriter out) {
    columns.clear();
    EncodedBatch batch = new EncodedBatch();
    for (int i = 0; i < batches; i++) {
      pages.view(addresses[i], batch);
      columns.add(batch.rows(), batch.count());
    }
    columns.pack(out);
    minTimeMs = columns.minTimeMs();
    maxTimeMs = columns.maxTimeMs();
    timed = batches;
    timely = columns.mayHaveLateRecords() ? 0 : batches;
  }

  @Override
  public LogKind log() {
    return log;
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long last() {
    return last;
  }

  @Override
  public long minTimeMs() {
    findTimes();
    return log == LogKind.EVENTS ? minTimeMs : 0;
  }

  @Override
  public long maxTimeMs() {
    findTimes();
    return maxTimeMs;
  }

  @Override
  public long earliestMs() {
    if (log != LogKind.EVENTS || timely == batches) {
      return minTimeMs();
    }
    return events(first, last).events().stream()
        .mapToLong(event -> LateRecord.unwrapped(event).timeMs())
        .reduce(minTimeMs(), Math::min);
  }

  private void findTimes() {
    if (log == LogKind.EVENTS && timed < batches) {
      EventRun added = join(pages.view(addresses[timed], new EncodedBatch()).first(), last);
      minTimeMs = Math.min(minTimeMs, added.minTimeMs());
      maxTimeMs = Math.max(maxTimeMs, added.maxTimeMs());
      timed = batches;
    }
  }
}
