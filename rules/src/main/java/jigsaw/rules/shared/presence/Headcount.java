package jigsaw.rules.shared.presence;

import java.util.Arrays;
import java.util.Collection;
import jigsaw.core.log.RangeSet;

/** How many agents were inside at each time, given the milliseconds in which each was. */
public final class Headcount {
  /** The times at which agents came or went, ascending. */
  private final long[] changesMs;

  /** By change, how many were inside from then on. */
  private final int[] heads;

  /** By change, how long all had spent inside before it. */
  private final long[] earlierMs;

  private int count;

  public Headcount(Collection<RangeSet> inside) {
    // Twice the time, and one more for an agent that comes.
    long[] moves = new long[2 * inside.stream().mapToInt(RangeSet::rangeCount).sum()];
    int filled = 0;
    for (RangeSet times : inside) {
      for (int i = 0; i < times.rangeCount(); i++) {
        moves[filled++] = 2 * times.first(i) + 1;
        moves[filled++] = 2 * (times.last(i) + 1);
      }
    }
    Arrays.sort(moves);
    changesMs = new long[moves.length];
    heads = new int[moves.length];
    earlierMs = new long[moves.length];
    int present = 0;
    for (long move : moves) {
      long timeMs = move >> 1;
      if (count == 0 || changesMs[count - 1] != timeMs) {
        earlierMs[count] = totalBefore(timeMs, count - 1);
        changesMs[count++] = timeMs;
      }
      present += (move & 1) == 1 ? 1 : -1;
      heads[count - 1] = present;
    }
  }

  /** The milliseconds with more than so many inside. */
  public RangeSet above(long most) {
    RangeSet crowded = new RangeSet();
    for (int i = 0; i + 1 < count; i++) {
      if (heads[i] > most) {
        crowded.add(changesMs[i], changesMs[i + 1] - 1);
      }
    }
    return crowded;
  }

  /** The time that all of them spent inside during {@code [fromMs, toMs)}. */
  public long totalMs(long fromMs, long toMs) {
    return totalBefore(toMs, changeBy(toMs)) - totalBefore(fromMs, changeBy(fromMs));
  }

  /** That span has the same total if it lies later by up to so much. */
  public long steadyForMs(long fromMs, long toMs) {
    int first = changeBy(fromMs);
    int last = changeBy(toMs);
    return headsAfter(first) == headsAfter(last)
        ? Math.min(untilNextMs(fromMs, first), untilNextMs(toMs, last))
        : 0;
  }

  /** The last change at or before that time, or -1. */
  private int changeBy(long timeMs) {
    int found = Arrays.binarySearch(changesMs, 0, count, timeMs);
    return found >= 0 ? found : -found - 2;
  }

  private int headsAfter(int change) {
    return change < 0 ? 0 : heads[change];
  }

  private long untilNextMs(long timeMs, int change) {
    return change + 1 < count ? changesMs[change + 1] - timeMs : Long.MAX_VALUE;
  }

  private long totalBefore(long timeMs, int change) {
    return change < 0 ? 0 : earlierMs[change] + heads[change] * (timeMs - changesMs[change]);
  }
}
