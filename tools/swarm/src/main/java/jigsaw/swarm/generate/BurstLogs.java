package jigsaw.swarm.generate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/**
 * Agents' logs and link lines in slices of time that begin at multiples of their length. A slice
 * gives its link lines and then one agent after another, so each agent's state is fetched once.
 */
final class BurstLogs implements TraceSource {
  private final List<EventLog> logs;
  private final Deque<TraceLine> links;
  private final long endsMs;
  private final int sliceMs;
  private long sliceFromMs;
  private int turn;

  BurstLogs(
      List<EventLog> logs,
      List<? extends TraceLine> links,
      long startsMs,
      long endsMs,
      int sliceMs) {
    this.logs = logs;
    this.links = new ArrayDeque<>(links);
    this.endsMs = endsMs;
    this.sliceMs = sliceMs;
    sliceFromMs = startsMs - startsMs % sliceMs;
  }

  @Override
  public @Nullable TraceLine next() {
    for (; sliceFromMs < endsMs; sliceFromMs += sliceMs, turn = 0) {
      long untilMs = Math.min(endsMs, sliceFromMs + sliceMs);
      if (turn == 0 && !links.isEmpty() && links.getFirst().timeMs() < untilMs) {
        return links.removeFirst();
      }
      for (; turn < logs.size(); turn++) {
        EventLog log = logs.get(turn);
        if (log.nextMs() < untilMs) {
          return log.next();
        }
      }
    }
    return null;
  }
}
