package jigsaw.store;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;

/** A block in memory, already in the form that its segment will hold. */
final class OpenBlock implements Block {
  /** Bounds what a read must decode to reach one entry. */
  private static final int FULL_BYTES = 4096;

  private final Log log;
  private final long first;
  private final ByteWriter payload = new ByteWriter();
  private long last;
  private long minTimeMs;
  private long maxTimeMs;

  // Numbers, not the event, so that the collector need not keep every agent's last event alive.
  private long lastTimeMs;
  private int lastLatE7;
  private int lastLonE7;

  OpenBlock(Log log, long first) {
    this.log = log;
    this.first = first;
    this.last = first - 1;
  }

  boolean takes(Log entryLog, long number) {
    return number == last + 1 && entryLog == log && !isFull();
  }

  /**
   * Adds events from the index on until it is full, and returns the index of the first left out.
   */
  int add(EventBatch batch, int from) {
    Event previous = Event.position(lastTimeMs, lastLatE7, lastLonE7);
    if (last < first) {
      minTimeMs = Long.MAX_VALUE;
    }
    int next = batch.writeRun(from, previous, FULL_BYTES, payload);
    for (int index = from; index < next; index++) {
      previous = batch.events().get(index);
      minTimeMs = Math.min(minTimeMs, previous.timeMs());
      maxTimeMs = Math.max(maxTimeMs, previous.timeMs());
    }
    last += next - from;
    lastTimeMs = previous.timeMs();
    lastLatE7 = previous.latE7();
    lastLonE7 = previous.lonE7();
    return next;
  }

  void add(Marker marker) {
    marker.write(payload);
    last++;
  }

  ByteWriter payload() {
    return payload;
  }

  private boolean isFull() {
    return payload.size() >= FULL_BYTES;
  }

  @Override
  public Log log() {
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
    return minTimeMs;
  }

  @Override
  public long maxTimeMs() {
    return maxTimeMs;
  }
}
