package jigsaw.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;

/**
 * What RocksDB holds of one agent. It is saved now and then, so that recovery reads only the
 * numbers that the saved copy lacks.
 */
final class RocksSummary {
  private static final int FORMAT = 1;
  private static final long SPAN_MS = 20_000;

  final RangeSet events = new RangeSet();
  final RangeSet windows = new RangeSet();

  /** Appended and not yet in the database, oldest first. */
  final List<EventBatch> unsyncedBatches = new ArrayList<>(2);

  final List<Marker> unsyncedMarkers = new ArrayList<>(1);
  long lastCommit;
  int eventsSinceSaved;

  /** For each span of time, the numbers of the batches that have an event in it. */
  private final NavigableMap<Long, RangeSet> bySpan = new TreeMap<>();

  void add(EventBatch batch) {
    events.add(batch.firstSeq(), batch.lastSeq());
    long previous = -1;
    for (Event event : batch.events()) {
      long span = event.timeMs() / SPAN_MS;
      if (span != previous) {
        bySpan.computeIfAbsent(span, _ -> new RangeSet()).add(batch.firstSeq(), batch.lastSeq());
        previous = span;
      }
    }
  }

  RangeSet numbersAround(long fromMs, long toMs) {
    RangeSet numbers = new RangeSet();
    if (fromMs <= toMs) {
      bySpan.subMap(fromMs / SPAN_MS, true, toMs / SPAN_MS, true).values().forEach(numbers::addAll);
    }
    return numbers;
  }

  void write(ByteWriter out) {
    events.write(out.u8(FORMAT));
    windows.write(out);
    bySpan.forEach((span, numbers) -> numbers.write(out.varint(span)));
  }

  void restore(ByteReader in) {
    in.version(FORMAT, "an agent's summary");
    events.addAll(RangeSet.read(in));
    windows.addAll(RangeSet.read(in));
    while (in.remaining() > 0) {
      bySpan.put(in.varint(), RangeSet.read(in));
    }
  }
}
