package jigsaw.core.check;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;

/**
 * One agent's log as a trace gives it: numbered, marked, and kept as far back as inquiries look.
 */
final class RecordedLog {
  private static final long SPAN_MS = 10_000;

  private final int agent;
  private final DigestChain chain;

  /** By the span of time that holds them. */
  private final NavigableMap<Long, List<Event>> emits = new TreeMap<>();

  private List<Event> unfolded = new ArrayList<>();
  private long lastSeq;

  RecordedLog(int agent, long windowMs) {
    this.agent = agent;
    this.chain = new DigestChain(windowMs);
  }

  void record(Event event) {
    lastSeq++;
    unfolded.add(event.seq() == lastSeq ? event : event.stamped(lastSeq, event.timeMs()));
  }

  /** Folds what was recorded, with a marker for the window. */
  void foldThrough(long window, SquadFold fold) {
    if (!unfolded.isEmpty()) {
      // Here and not as they are recorded, so that one agent's state stays in the cache.
      for (Event event : unfolded) {
        chain.add(event);
        if (event.type() == EventType.EMIT) {
          emits.computeIfAbsent(event.timeMs() / SPAN_MS, _ -> new ArrayList<>()).add(event);
        }
      }
      fold.fold(new EventBatch(agent, unfolded));
      unfolded = new ArrayList<>(unfolded.size());
    }
    fold.fold(
        new Marker(agent, window, lastSeq, chain.close(), true, new byte[Marker.SIGNATURE_BYTES]));
  }

  void scanEmits(long fromMs, long toMs, Consumer<EventBatch> batches) {
    for (List<Event> span :
        emits.subMap(Math.min(fromMs, toMs) / SPAN_MS, Math.ceilDiv(toMs, SPAN_MS)).values()) {
      span.forEach(emit -> batches.accept(new EventBatch(agent, List.of(emit))));
    }
  }

  void forgetBefore(long timeMs) {
    emits.headMap(timeMs / SPAN_MS).clear();
  }
}
