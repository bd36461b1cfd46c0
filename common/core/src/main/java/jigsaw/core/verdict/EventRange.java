package jigsaw.core.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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
}
