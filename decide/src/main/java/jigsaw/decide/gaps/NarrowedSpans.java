package jigsaw.decide.gaps;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;

/**
 * For each agent, the times from a doubt's beginning to the fix that narrowed it. If its key was
 * stolen within such a span, windows from before the theft rest on what the thief signed.
 *
 * <p>A list for each place would be more exact, but would grow with agents times places.
 */
public final class NarrowedSpans {
  /** Beyond so many, the two closest are joined. That can only question more windows. */
  private static final int MOST_FOR_AN_AGENT = 32;

  private final Map<Integer, RangeSet> byAgent = new TreeMap<>();

  public void add(int agent, long fromMs, long fixMs) {
    RangeSet spans = byAgent.computeIfAbsent(agent, _ -> new RangeSet());
    spans.add(fromMs, fixMs);
    if (spans.rangeCount() > MOST_FOR_AN_AGENT) {
      int later =
          IntStream.range(1, spans.rangeCount())
              .boxed()
              .min(Comparator.comparingLong(i -> spans.first(i) - spans.last(i - 1)))
              .orElseThrow();
      spans.add(spans.first(later - 1), spans.last(later));
    }
  }

  /** The beginning of the span that holds that time, or the time itself if none does. */
  public long beginningMs(int agent, long timeMs) {
    RangeSet spans = byAgent.getOrDefault(agent, new RangeSet()).within(0, timeMs);
    return spans.contains(timeMs) ? spans.first(spans.rangeCount() - 1) : timeMs;
  }

  public void write(ByteWriter out) {
    out.list(byAgent.entrySet(), (own, to) -> own.getValue().write(to.varint(own.getKey())));
  }

  public void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      byAgent.put(in.index(), RangeSet.read(in));
    }
  }
}
