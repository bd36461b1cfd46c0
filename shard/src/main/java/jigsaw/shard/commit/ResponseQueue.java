package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.report.EventResponse;

/** Event responses that wait for an entry, the newest window first. */
final class ResponseQueue {
  private final int entryRanges;
  private final NavigableMap<Long, Deque<EventResponse>> waiting = new TreeMap<>();

  ResponseQueue(int entryRanges) {
    this.entryRanges = entryRanges;
  }

  void add(EventResponse response) {
    waiting.computeIfAbsent(response.window(), _ -> new ArrayDeque<>()).add(response);
  }

  boolean hasBefore(long window) {
    return waiting.lowerKey(window) != null;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** As many as one entry may hold. */
  List<EventResponse> take() {
    List<EventResponse> taken = new ArrayList<>();
    for (int ranges = 0; !waiting.isEmpty() && ranges < entryRanges; ) {
      Deque<EventResponse> newest = waiting.lastEntry().getValue();
      taken.add(newest.remove());
      if (newest.isEmpty()) {
        waiting.pollLastEntry();
      }
      ranges += 4 + taken.getLast().events().size();
    }
    return taken;
  }
}
