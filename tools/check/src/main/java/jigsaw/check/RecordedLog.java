package jigsaw.check;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.Marker;
import jigsaw.core.log.MutableEvent;
import jigsaw.summary.SquadFold;

/**
 * One agent's log as a trace gives it: numbered, marked, and kept as far back as event requests
 * look. It is held as bytes, which take a tenth of the room of events and are no work for the
 * collector.
 */
final class RecordedLog {
  private static final byte[] UNSIGNED = new byte[Marker.SIGNATURE_BYTES];

  /** Roughly what a stretch takes beside its events. */
  private static final int STRETCH_BYTES = 100;

  /** Folded events, none of which is dated outside those times. */
  private record Stretch(long firstMs, long lastMs, long firstSeq, int count, byte[] encoded) {}

  private final int agent;
  private final MutableEvent previous = new MutableEvent();
  private final ByteWriter unfolded = new ByteWriter();
  private final DigestChain chain;

  /** By their last time, and then their first number. */
  private final NavigableSet<Stretch> folded =
      new TreeSet<>(Comparator.comparingLong(Stretch::lastMs).thenComparingLong(Stretch::firstSeq));

  private long foldedBytes;
  private long foldedSeq;
  private int count;
  private long firstMs = Long.MAX_VALUE;
  private long lastMs;

  RecordedLog(int agent, long windowMs) {
    this.agent = agent;
    this.chain = new DigestChain(windowMs);
  }

  void record(Event event) {
    EventCodec.write(event, count++ == 0 ? EventCodec.ORIGIN : previous, unfolded);
    previous.set(event);
    firstMs = Math.min(firstMs, event.timeMs());
    lastMs = Math.max(lastMs, event.timeMs());
  }

  /** Folds what was recorded, with a marker for the window. The run is only room to decode in. */
  void foldThrough(long window, SquadFold fold, DecodedRun run) {
    fold(fold, run);
    fold.fold(new Marker(agent, window, foldedSeq, chain.close(), true, UNSIGNED));
  }

  /** The same without a marker. */
  void fold(SquadFold fold, DecodedRun run) {
    if (count > 0) {
      Stretch stretch = new Stretch(firstMs, lastMs, foldedSeq + 1, count, unfolded.toBytes());
      folded.add(stretch);
      foldedBytes += stretch.encoded.length + STRETCH_BYTES;
      EventBatch batch = batchOf(stretch);
      run.open(batch);
      chain.addAll(run);
      fold.fold(batch);
      foldedSeq += count;
      count = 0;
      firstMs = Long.MAX_VALUE;
      unfolded.clear();
    }
  }

  /** Records all that the other has recorded, and never folded. */
  void recordAll(RecordedLog other) {
    EventBatch.ofEncoded(agent, 1, other.count, other.unfolded.toBytes())
        .events()
        .forEach(this::record);
  }

  long foldedBytes() {
    return foldedBytes;
  }

  void scan(long fromMs, long toMs, Consumer<EventBatch> batches) {
    for (Stretch stretch : folded.tailSet(new Stretch(0, fromMs, 0, 0, new byte[0]))) {
      if (stretch.firstMs >= toMs) {
        break;
      }
      batches.accept(batchOf(stretch));
    }
  }

  void forgetBefore(long timeMs) {
    while (!folded.isEmpty() && folded.getFirst().lastMs < timeMs) {
      foldedBytes -= folded.removeFirst().encoded.length + STRETCH_BYTES;
    }
  }

  private EventBatch batchOf(Stretch stretch) {
    return EventBatch.ofEncoded(agent, stretch.firstSeq, stretch.count, stretch.encoded);
  }
}
