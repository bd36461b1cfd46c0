package jigsaw.shard.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Reads places' chains of blocks, oldest first, a stretch at a time. A chain points backwards, so
 * it remembers where long chains' stretches lie and which times they cover. Any thread may call it.
 */
final class HistoryReader {
  private static final int STRETCH_BYTES = 256 << 10;
  private static final int USUAL_BLOCK_BYTES = 1024;

  /** The blocks from {@code newest} back to, and without, {@code earlier}. */
  private record Stretch(
      PlaceHistory.Link newest, PlaceHistory.Link earlier, long fromMs, long toMs, long bytes) {}

  private record Loaded(Stretch stretch, Deque<Verdict> records) {}

  private final LedgerFile file;

  /** By the newest block's offset. At most two entries for each {@link #STRETCH_BYTES}. */
  private final Map<Long, Stretch> known = new ConcurrentHashMap<>();

  HistoryReader(LedgerFile file) {
    this.file = file;
  }

  void read(PlaceHistory history, HistorySink sink) {
    long fromMs = Math.max(0, sink.span().fromMs());
    Deque<Stretch> stretches = new ArrayDeque<>();
    Loaded newest = null;
    for (PlaceHistory.Link link = history.earlier();
        link.toMs() > fromMs;
        link = stretches.getFirst().earlier()) {
      Stretch stretch = known.get(link.offset());
      if (stretch == null) {
        boolean first = stretches.isEmpty();
        Loaded loaded = load(link, first ? fromMs : 0, null, sink);
        stretch = loaded.stretch();
        newest = first ? loaded : newest;
        // A short one at the chain's end grows with the next block.
        if (!first || stretch.bytes() >= STRETCH_BYTES) {
          known.put(link.offset(), stretch);
          sink.offerEnd(sink.span().fromMs());
          if (sink.toMs() <= sink.span().fromMs()) {
            return;
          }
        }
      }
      stretches.addFirst(stretch);
    }
    for (Stretch stretch : stretches) {
      if (newest != null && newest.stretch().equals(stretch)) {
        newest.records().forEach(sink::add);
        continue;
      }
      if (stretch.fromMs() > sink.span().fromMs()) {
        sink.offerEnd(stretch.fromMs());
      }
      if (stretch.toMs() > fromMs && stretch.fromMs() < sink.toMs()) {
        load(stretch.newest(), 0, stretch.earlier(), sink).records().forEach(sink::add);
      }
    }
    history.records(sink.span().rule(), sink.span().place()).forEach(sink::add);
  }

  /** Reads back to {@code end}, or without one until it has a stretch or meets a known one. */
  private Loaded load(
      PlaceHistory.Link newest, long afterMs, PlaceHistory.@Nullable Link end, HistorySink sink) {
    Deque<Verdict> records = new ArrayDeque<>();
    PlaceHistory.Link link = newest;
    long bytes = 0;
    do {
      byte[] payload = file.require(link.offset(), USUAL_BLOCK_BYTES).getFirst().payload();
      PlaceHistory part = PlaceHistory.parse(payload);
      part.records(sink.span().rule(), sink.span().place()).reversed().forEach(records::addFirst);
      bytes += Math.max(payload.length, USUAL_BLOCK_BYTES);
      link = part.earlier();
    } while (end != null
        ? !link.equals(end)
        : link.toMs() > afterMs && bytes < STRETCH_BYTES && !known.containsKey(link.offset()));
    sink.onRead(bytes);
    long fromMs = records.stream().mapToLong(Verdict::fromMs).min().orElse(0);
    long toMs = records.stream().mapToLong(Verdict::toMs).max().orElse(0);
    return new Loaded(new Stretch(newest, link, fromMs, toMs, bytes), records);
  }
}
