package jigsaw.rules.shared.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.rules.shared.presence.CellState.Visit;

/** Visits to one cell, ordered so that those of a span are found without a look at the others. */
final class Visits {
  private static final Comparator<Visit> ORDER =
      Comparator.comparingInt(Visit::agent).thenComparingLong(one -> one.stay().fromMs());

  private final List<Visit> all;

  /** By visit, the latest end of it and its agent's earlier ones. */
  private final long[] reachesMs;

  /** Where each agent's visits begin, and where the last one's end. */
  private final List<Integer> starts = new ArrayList<>();

  /** It takes the list over. */
  Visits(List<Visit> all) {
    this.all = all;
    all.sort(ORDER);
    reachesMs = new long[all.size()];
    for (int i = 0; i < all.size(); i++) {
      reachesMs[i] = all.get(i).stay().toMs();
      if (i == 0 || all.get(i).agent() != all.get(i - 1).agent()) {
        starts.add(i);
      } else {
        reachesMs[i] = Math.max(reachesMs[i], reachesMs[i - 1]);
      }
    }
    starts.add(all.size());
  }

  /** For each agent, the milliseconds in which it was inside. */
  Collection<RangeSet> inside() {
    List<RangeSet> inside = new ArrayList<>();
    for (int agent = 1; agent < starts.size(); agent++) {
      RangeSet times = new RangeSet();
      all.subList(starts.get(agent - 1), starts.get(agent))
          .forEach(one -> times.add(one.stay().fromMs(), one.stay().toMs() - 1));
      inside.add(times);
    }
    return inside;
  }

  /** Those that overlap {@code [fromMs, toMs)}, by agent and time. */
  List<Visit> during(long fromMs, long toMs) {
    List<Visit> found = new ArrayList<>();
    for (int agent = 1; agent < starts.size(); agent++) {
      for (int i = first(agent, at -> reachesMs[at] > fromMs), end = firstFrom(agent, toMs);
          i < end;
          i++) {
        if (all.get(i).stay().toMs() > fromMs) {
          found.add(all.get(i));
        }
      }
    }
    return found;
  }

  /** When the first visit from that time on begins, or {@link Mission#NO_END}. */
  long nextBeginningMs(long fromMs) {
    long nextMs = Mission.NO_END;
    for (int agent = 1; agent < starts.size(); agent++) {
      int next = firstFrom(agent, fromMs);
      if (next < starts.get(agent)) {
        nextMs = Math.min(nextMs, all.get(next).stay().fromMs());
      }
    }
    return nextMs;
  }

  private int firstFrom(int agent, long timeMs) {
    return first(agent, at -> all.get(at).stay().fromMs() >= timeMs);
  }

  /** Where those of the n-th agent's visits begin that pass the test, which are its last. */
  private int first(int agent, IntPredicate test) {
    int low = starts.get(agent - 1);
    for (int high = starts.get(agent); low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
