package jigsaw.agent.spool;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.RangeSet;

/** The events that an agent still holds, in chunks that are dropped whole. */
final class HeldEvents {
  private static final int CHUNK_BYTES = 512;

  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private final ByteWriter tail = new ByteWriter();
  private Event tailLast = EventCodec.ORIGIN;
  private int tailCount;
  private long chunkBytes;

  /** Adds the event that follows the last one added, given also as bytes relative to that one. */
  void add(Event event, byte[] encoded, int offset, int length) {
    if (tailCount == 0) {
      EventCodec.write(event, EventCodec.ORIGIN, tail);
    } else {
      tail.raw(encoded, offset, length);
    }
    tailLast = event;
    tailCount++;
    if (tail.size() >= CHUNK_BYTES) {
      closeTail();
    }
  }

  void add(Chunk chunk) {
    chunks.put(chunk.firstSeq(), chunk);
    chunkBytes += chunk.bytes().length;
  }

  long bytes() {
    return chunkBytes + tail.size();
  }

  /** All that is held, in order. Later changes do not affect the result. */
  List<Chunk> chunks() {
    List<Chunk> all = new ArrayList<>(chunks.values());
    if (tailCount > 0) {
      all.add(tailChunk());
    }
    return all;
  }

  /** The chunk with this event, which must be held. */
  Chunk holding(long seq) {
    return tailCount > 0 && seq > tailLast.seq() - tailCount
        ? tailChunk()
        : Objects.requireNonNull(chunks.floorEntry(seq)).getValue();
  }

  /** The first number of the newest chunks that hold events from that time on. */
  long firstSeqSince(long timeMs) {
    long firstSeq = tailCount > 0 ? tailLast.seq() - tailCount + 1 : Long.MAX_VALUE;
    for (Chunk chunk : chunks.descendingMap().values()) {
      if (chunk.lastTimeMs() < timeMs) {
        break;
      }
      firstSeq = chunk.firstSeq();
    }
    return firstSeq;
  }

  /** Drops the chunks that touch {@code [first, last]} and lie wholly in the set. */
  void release(long first, long last, RangeSet done) {
    Long start = chunks.floorKey(first);
    Iterator<Chunk> candidates =
        chunks.subMap(start == null ? first : start, true, last, true).values().iterator();
    while (candidates.hasNext()) {
      Chunk chunk = candidates.next();
      if (done.containsAll(chunk.firstSeq(), chunk.lastSeq())) {
        chunkBytes -= chunk.bytes().length;
        candidates.remove();
      }
    }
  }

  void closeTail() {
    if (tailCount > 0) {
      add(tailChunk());
      tail.clear();
      tailLast = EventCodec.ORIGIN;
      tailCount = 0;
    }
  }

  private Chunk tailChunk() {
    return new Chunk(tailLast.seq() - tailCount + 1, tailCount, tailLast.timeMs(), tail.toBytes());
  }
}
