package jigsaw.core.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
  private final int agent;
  private final DigestChain chain;
  private final Deque<Event> emits = new ArrayDeque<>();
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
          emits.add(event);
        }
      }
      fold.fold(new EventBatch(agent, unfolded));
      unfolded = new ArrayList<>(unfolded.size());
    }
    fold.fold(
        new Marker(agent, window, lastSeq, chain.close(), true, new byte[Marker.SIGNATURE_BYTES]));
  }

  void scanEmits(Consumer<EventBatch> batches) {
    emits.forEach(emit -> batches.accept(new EventBatch(agent, List.of(emit))));
  }

  void forgetBefore(long timeMs) {
    while (!emits.isEmpty() && emits.getFirst().timeMs() < timeMs) {
      emits.removeFirst();
    }
  }
}
