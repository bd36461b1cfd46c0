package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.summary.retention.AgedLog;
import org.jspecify.annotations.Nullable;

/** One agent's log after its base, read straight from the segments on the background worker. */
final class SegmentLog implements AgedLog {
  private final int agent;
  private final SegmentReader segments;
  private final long agedGeneration;
  private final Consumer<StoredBlock> damaged;
  private final long baseSeq;

  /** By their first number, the runs of entries for which a block is the newest account. */
  private final NavigableMap<Long, Run> events = new TreeMap<>();

  private final NavigableMap<Long, Run> markerRuns = new TreeMap<>();
  private final Deque<Marker> markers = new ArrayDeque<>();
  private @Nullable EventBatch batch;

  private record Run(StoredBlock block, long first, long last) {}

  /** What lies in {@code agedGeneration} or an earlier one is aged. */
  SegmentLog(
      int agent,
      @Nullable LogBase base,
      List<IndexFile> indexes,
      SegmentReader segments,
      long agedGeneration,
      Consumer<StoredBlock> damaged) {
    this.damaged = damaged;
    this.agent = agent;
    this.segments = segments;
    this.agedGeneration = agedGeneration;
    baseSeq = base == null ? 0 : base.lastSeq();
    RangeSet wantedEvents = RangeSet.of(baseSeq + 1, Long.MAX_VALUE - 1);
    RangeSet wantedWindows =
        RangeSet.of(base == null ? 0 : base.marker().window() + 1, Long.MAX_VALUE - 1);
    // One index beyond the aged ones shows what follows them. The rest would only cost time.
    long aged = indexes.stream().filter(index -> index.firstGeneration() <= agedGeneration).count();
    for (IndexFile index :
        indexes.subList(0, (int) Math.min(aged + 1, indexes.size())).reversed()) {
      for (StoredBlock block : index.blocksOf(agent).reversed()) {
        boolean ofEvents = block.log() == LogKind.EVENTS;
        take(block, ofEvents ? wantedEvents : wantedWindows, ofEvents ? events : markerRuns);
      }
    }
  }

  private static void take(StoredBlock block, RangeSet wanted, Map<Long, Run> runs) {
    RangeSet own = wanted.within(block.first(), block.last());
    for (int i = 0; i < own.rangeCount(); i++) {
      runs.put(own.first(i), new Run(block, own.first(i), own.last(i)));
    }
    wanted.remove(block.first(), block.last());
  }

  private @Nullable ByteReader payload(StoredBlock block) {
    ByteReader in = segments.payload(agent, block);
    if (in == null) {
      damaged.accept(block);
    }
    return in;
  }

  @Override
  public long agedThroughSeq() {
    long seq = baseSeq;
    for (Run run : events.values()) {
      if (run.first != seq + 1 || run.block.generation() > agedGeneration) {
        break;
      }
      seq = run.last;
    }
    return seq;
  }

  @Override
  public @Nullable Marker nextAgedMarker() {
    Map.Entry<Long, Run> next = markerRuns.firstEntry();
    if (markers.isEmpty() && next != null && next.getValue().block.generation() <= agedGeneration) {
      Run run = next.getValue();
      ByteReader in = payload(run.block);
      // A marker that cannot be read may be needed for a proof, so the log ends here until it is
      // repaired.
      if (in != null) {
        markerRuns.pollFirstEntry();
        for (long window = run.block.first(); window <= run.last; window++) {
          markers.add(Marker.read(agent, in));
        }
        markers.removeIf(marker -> marker.window() < run.first);
      }
    }
    return markers.poll();
  }

  @Override
  public @Nullable Event event(long seq) {
    if (batch == null || seq < batch.firstSeq() || seq > batch.lastSeq()) {
      Map.Entry<Long, Run> entry = events.floorEntry(seq);
      Run run = entry == null || entry.getValue().last < seq ? null : entry.getValue();
      ByteReader in = run == null ? null : payload(run.block);
      if (run == null || in == null) {
        return null;
      }
      batch = EvidenceReader.decode(agent, run.block, in, seq, run.last);
    }
    return batch.events().get((int) (seq - batch.firstSeq()));
  }
}
