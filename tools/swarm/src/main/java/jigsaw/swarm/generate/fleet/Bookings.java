package jigsaw.swarm.generate.fleet;

import java.util.Map;
import java.util.TreeMap;

/** Spans of time, none overlapping, for which a place or a link is taken. */
public final class Bookings {
  private final TreeMap<Long, Long> endOfStart = new TreeMap<>();

  public boolean isFree(long fromMs, long toMs) {
    Map.Entry<Long, Long> before = endOfStart.lowerEntry(toMs);
    return before == null || before.getValue() <= fromMs;
  }

  public void book(long fromMs, long toMs) {
    endOfStart.put(fromMs, toMs);
  }
}
