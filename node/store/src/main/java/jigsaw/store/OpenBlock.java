package jigsaw.store;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventRun;
import jigsaw.core.log.LogKind;

/** A block in memory, in the form that its segment will hold unless it is packed. */
final class OpenBlock implements Block {
  /** Bounds what a read must decode to reach one entry. */
  private static final int FULL_BYTES = 4096;

  private final LogKind log;
  private final long first;
  private final EventRun run = new EventRun();
  private long last;

  OpenBlock(LogKind log, long first) {
    this.log = log;
    this.first = first;
    this.last = first - 1;
  }

  boolean takes(LogKind entryLog, long number) {
    return number == last + 1 && entryLog == log && payload().size() < FULL_BYTES;
  }

  /** Takes events until it is full or the source is empty. */
  void addEvents(EventRun.Source events) {
    last += run.take(events, FULL_BYTES);
  }

  void addMarker(EncodedBatch marker) {
    payload().raw(marker.bytes(), marker.offset(), marker.length());
    last++;
  }

  ByteWriter payload() {
    return run.rows();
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
    return log == LogKind.EVENTS ? run.minTimeMs() : 0;
  }

  @Override
  public long maxTimeMs() {
    return run.maxTimeMs();
  }
}
