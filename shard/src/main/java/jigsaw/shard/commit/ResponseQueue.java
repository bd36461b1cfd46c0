package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.core.report.EventResponse;

/** Event responses that wait for an entry. */
final class ResponseQueue {
  private static final int ENTRY_RANGES = 32 << 10;

  private final Deque<EventResponse> waiting = new ArrayDeque<>();

  void add(EventResponse response) {
    waiting.add(response);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** As many as one entry may hold. */
  List<EventResponse> take() {
    List<EventResponse> taken = new ArrayList<>();
    for (int ranges = 0; !waiting.isEmpty() && ranges < ENTRY_RANGES; ) {
      taken.add(waiting.remove());
      ranges += 4 + taken.getLast().events().size();
    }
    return taken;
  }
}
