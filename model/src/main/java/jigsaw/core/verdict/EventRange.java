package jigsaw.core.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** An agent's events from one number to another, both included. */
public record EventRange(int agent, long first, long last) {
  /** The same events, ordered by agent and number, with touching ranges joined. */
  public static List<EventRange> joined(Collection<EventRange> ranges) {
    List<EventRange> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingInt(EventRange::agent).thenComparingLong(EventRange::first));
    List<EventRange> result = new ArrayList<>();
    for (EventRange range : sorted) {
      EventRange before = result.isEmpty() ? null : result.getLast();
      if (before != null && before.agent == range.agent && range.first <= before.last + 1) {
        result.set(
            result.size() - 1,
            new EventRange(range.agent, before.first, Math.max(before.last, range.last)));
      } else {
        result.add(range);
      }
    }
    return result;
  }

  public void write(ByteWriter out) {
    out.varint(agent).varint(first).varint(last - first);
  }

  public static EventRange read(ByteReader in) {
    int agent = in.index();
    long first = in.varint();
    return new EventRange(agent, first, first + in.varint());
  }

  /**
   * Joined ranges, in at most so many or one for each agent. The agents with the most are named
   * from their first event to their last, across the holes in their logs. That suits a total: the
   * events that have arrived prove it, and the rest can only add to it.
   */
  public static List<EventRange> bridged(List<EventRange> joined, int most) {
    if (joined.size() <= most) {
      return joined;
    }
    List<List<EventRange>> byAgent =
        new ArrayList<>(
            joined.stream()
                .collect(
                    Collectors.groupingBy(EventRange::agent, TreeMap::new, Collectors.toList()))
                .values());
    byAgent.sort(Comparator.comparingInt(own -> -own.size()));
    List<EventRange> named = new ArrayList<>();
    int excess = joined.size() - most;
    for (List<EventRange> own : byAgent) {
      named.addAll(
          excess > 0
              ? List.of(
                  new EventRange(own.getFirst().agent, own.getFirst().first, own.getLast().last))
              : own);
      excess -= own.size() - 1;
    }
    return joined(named);
  }
}
