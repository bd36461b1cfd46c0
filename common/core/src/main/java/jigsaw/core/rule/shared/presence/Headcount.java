package jigsaw.core.rule.shared.presence;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.core.log.RangeSet;

/** How many agents were inside at each time, given the milliseconds in which each was. */
public final class Headcount {
  /** From a time on, so many were inside; before it, they had spent so long there in all. */
  private record Level(long heads, long earlierMs) {}

  private final NavigableMap<Long, Level> levels = new TreeMap<>();

  public Headcount(Collection<RangeSet> inside) {
    NavigableMap<Long, Integer> changes = new TreeMap<>();
    for (RangeSet times : inside) {
      for (int i = 0; i < times.rangeCount(); i++) {
        changes.merge(times.first(i), 1, Integer::sum);
        changes.merge(times.last(i) + 1, -1, Integer::sum);
      }
    }
    long heads = 0;
    for (Map.Entry<Long, Integer> change : changes.entrySet()) {
      heads += change.getValue();
      levels.put(change.getKey(), new Level(heads, totalBefore(change.getKey())));
    }
  }

  /** The milliseconds with more than so many inside. */
  public RangeSet above(long most) {
    RangeSet crowded = new RangeSet();
    levels.forEach(
        (fromMs, level) -> {
          if (level.heads > most) {
            crowded.add(fromMs, Objects.requireNonNull(levels.higherKey(fromMs)) - 1);
          }
        });
    return crowded;
  }

  /** The time that all of them spent inside during {@code [fromMs, toMs)}. */
  public long totalMs(long fromMs, long toMs) {
    return totalBefore(toMs) - totalBefore(fromMs);
  }

  private long totalBefore(long timeMs) {
    Map.Entry<Long, Level> last = levels.floorEntry(timeMs);
    return last == null
        ? 0
        : last.getValue().earlierMs + last.getValue().heads * (timeMs - last.getKey());
  }
}
