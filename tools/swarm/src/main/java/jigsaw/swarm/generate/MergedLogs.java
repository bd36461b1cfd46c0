package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/**
 * Agents' logs and link lines in time order. It takes a slice of time from every log and sorts it
 * into one bucket for each millisecond, which costs much less than a heap of thousands of logs.
 */
final class MergedLogs implements TraceSource {
  private final List<EventLog> logs;

  /** Each log's next time, so that a slice need not fetch the logs that have nothing in it. */
  private final long[] nextMs;

  private final Deque<TraceLine> links;
  private final long endsMs;
  private final List<List<TraceLine>> buckets = new ArrayList<>();
  private long nextSliceMs;
  private int bucket;
  private int taken;

  /** Within a millisecond, link lines come first, and then agents in the order of their logs. */
  MergedLogs(
      List<EventLog> logs,
      List<? extends TraceLine> links,
      long startsMs,
      long endsMs,
      int sliceMs) {
    this.logs = logs;
    nextMs = logs.stream().mapToLong(EventLog::nextMs).toArray();
    this.links = new ArrayDeque<>(links);
    this.endsMs = endsMs;
    for (int i = 0; i < sliceMs; i++) {
      buckets.add(new ArrayList<>());
    }
    nextSliceMs = startsMs;
    bucket = sliceMs;
  }

  @Override
  public @Nullable TraceLine next() {
    while (bucket < buckets.size() || takeSlice()) {
      List<TraceLine> lines = buckets.get(bucket);
      if (taken < lines.size()) {
        return lines.get(taken++);
      }
      lines.clear();
      taken = 0;
      bucket++;
    }
    return null;
  }

  private boolean takeSlice() {
    long fromMs = nextSliceMs;
    if (fromMs >= endsMs) {
      return false;
    }
    nextSliceMs = Math.min(endsMs, fromMs + buckets.size());
    while (!links.isEmpty() && links.getFirst().timeMs() < nextSliceMs) {
      buckets.get((int) (links.getFirst().timeMs() - fromMs)).add(links.removeFirst());
    }
    for (int i = 0; i < nextMs.length; i++) {
      for (; nextMs[i] < nextSliceMs; nextMs[i] = logs.get(i).nextMs()) {
        buckets.get((int) (nextMs[i] - fromMs)).add(logs.get(i).next());
      }
    }
    bucket = 0;
    return true;
  }
}
