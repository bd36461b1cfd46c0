package jigsaw.evidence.store.format;

import java.util.ArrayList;
import java.util.List;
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

  private final List<EncodedBatch> batches = new ArrayList<>();
  private final LogKind log;
  private final long first;
  private long last;
  private int bytes;

  /** How many batches the times cover. */
  private int timed;

  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs;

  /** How many batches are known to have no late record. */
  private int timely;

  /** It keeps the view, as {@link #add} does. */
  OpenBlock(EncodedBatch batch) {
    log = batch.log();
    first = batch.first();
    add(batch);
  }

  boolean takes(EncodedBatch batch) {
    return batch.first() == last + 1
        && batch.log() == log
        && batch.last() - first < FULL_EVENTS
        && bytes + batch.length() <= FULL_BYTES;
  }

  void add(EncodedBatch batch) {
    batches.add(batch);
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
    batches.forEach(marker -> markers.raw(marker.bytes(), marker.offset(), marker.length()));
    return markers;
  }

  public EventBatch events(long fromSeq, long throughSeq) {
    EncodedBatch head = batches.getFirst();
    if (fromSeq == first && throughSeq == head.last()) {
      ByteReader rows = head.rows();
      return EventBatch.ofEncoded(head.agent(), first, head.count(), rows.raw(rows.remaining()));
    }
    return join(fromSeq, throughSeq).toBatch(head.agent(), fromSeq);
  }

  private EventRun join(long fromSeq, long throughSeq) {
    EventRun run = new EventRun();
    for (EncodedBatch batch : batches) {
      long from = Math.max(fromSeq, batch.first());
      long through = Math.min(throughSeq, batch.last());
      if (from <= through) {
        run.add(batch.rows(), from - batch.first(), (int) (through - from + 1));
      }
    }
    return run;
  }

  /** Packs its events, in the one pass that also finds their times. */
  public void pack(EventColumns columns, ByteWriter out) {
    columns.clear();
    for (EncodedBatch batch : batches) {
      columns.add(batch.rows(), batch.count());
    }
    columns.pack(out);
    minTimeMs = columns.minTimeMs();
    maxTimeMs = columns.maxTimeMs();
    timed = batches.size();
    timely = columns.mayHaveLateRecords() ? 0 : batches.size();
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
    if (log != LogKind.EVENTS || timely == batches.size()) {
      return minTimeMs();
    }
    return events(first, last).events().stream()
        .mapToLong(event -> LateRecord.unwrapped(event).timeMs())
        .reduce(minTimeMs(), Math::min);
  }

  private void findTimes() {
    if (log == LogKind.EVENTS && timed < batches.size()) {
      EventRun added = join(batches.get(timed).first(), last);
      minTimeMs = Math.min(minTimeMs, added.minTimeMs());
      maxTimeMs = Math.max(maxTimeMs, added.maxTimeMs());
      timed = batches.size();
    }
  }
}
