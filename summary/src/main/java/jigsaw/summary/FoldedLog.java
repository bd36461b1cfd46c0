package jigsaw.summary;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.MutableEvent;
import jigsaw.core.log.RangeSet;
import jigsaw.summary.doubts.StoredEvents;
import org.jspecify.annotations.Nullable;

/** Which of one agent's events are folded, with the events at the ends of each range. */
final class FoldedLog {
  private final RangeSet numbers = new RangeSet();

  /** The folded event with the highest number. */
  private final MutableEvent tail = new MutableEvent();

  /** The other events next to a gap. */
  private final NavigableMap<Long, Event> edges = new TreeMap<>();

  RangeSet numbers() {
    return numbers;
  }

  long prefetch() {
    return numbers.max() + tail.prefetch();
  }

  @Nullable EventView tail() {
    return tail.isEmpty() ? null : tail;
  }

  /**
   * The event, if it is folded and a neighbour of it is not. The next {@link #add} may change it.
   */
  @Nullable EventView edge(long seq) {
    return seq >= tail.seq() ? (seq == tail.seq() ? tail() : null) : edges.get(seq);
  }

  /** The events next to a gap that come after that number, and the last. */
  List<Event> edgesAfter(long seq) {
    return tail.seq() <= seq
        ? List.of()
        : Stream.concat(edges.tailMap(seq, false).values().stream(), Stream.of(tail.toEvent()))
            .toList();
  }

  /** Records events of which none is folded yet. */
  void add(DecodedRun run) {
    long firstSeq = run.first().seq();
    long lastSeq = run.last().seq();
    numbers.add(firstSeq, lastSeq);
    if (firstSeq != tail.seq() + 1) {
      if (!tail.isEmpty() && firstSeq > tail.seq()) {
        edges.put(tail.seq(), tail.toEvent());
      }
      edges.put(firstSeq, run.first().toEvent());
      if (lastSeq < tail.seq()) {
        edges.put(lastSeq, run.last().toEvent());
      }
      edges
          .subMap(firstSeq - 1, true, lastSeq + 1, true)
          .keySet()
          .removeIf(seq -> numbers.containsAll(Math.max(1, seq - 1), seq + 1));
      if (numbers.containsAll(1, tail.seq()) && lastSeq < tail.seq()) {
        edges.clear();
      }
    }
    if (lastSeq > tail.seq()) {
      tail.set(run.last());
    }
  }

  /** Records all events up to this one, of which none after it is folded. */
  void skipTo(Event last) {
    numbers.add(1, last.seq());
    edges.clear();
    tail.set(last);
  }

  void write(ByteWriter out) {
    numbers.write(out);
    StoredEvents.write(tail, null, out.list(edges.values(), StoredEvents::write));
  }

  void restore(ByteReader in) {
    numbers.addAll(RangeSet.read(in));
    in.list(StoredEvents::read).forEach(edge -> edges.put(edge.seq(), edge));
    StoredEvents.read(tail, null, in);
  }
}
