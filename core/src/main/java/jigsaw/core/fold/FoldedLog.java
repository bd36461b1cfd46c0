package jigsaw.core.fold;

import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import org.jspecify.annotations.Nullable;

/** Which of one agent's events are folded, with the events at the ends of each range. */
final class FoldedLog {
  private final RangeSet numbers = new RangeSet();

  /** The events next to a gap. */
  private final NavigableMap<Long, Event> edges = new TreeMap<>();

  private @Nullable Event tail;

  RangeSet numbers() {
    return numbers;
  }

  /** The folded event with the highest number. */
  @Nullable Event tail() {
    return tail;
  }

  /** The event, if it is folded and a neighbour of it is not. */
  @Nullable Event edge(long seq) {
    return tail != null && tail.seq() == seq ? tail : edges.isEmpty() ? null : edges.get(seq);
  }

  /** Records events of which none is folded yet. */
  void add(EventBatch batch) {
    numbers.add(batch.firstSeq(), batch.lastSeq());
    if (numbers.rangeCount() == 1 && numbers.first(0) == 1) {
      edges.clear();
    } else {
      if (tail != null) {
        edges.put(tail.seq(), tail);
      }
      edges.put(batch.firstSeq(), batch.first());
      edges.put(batch.lastSeq(), batch.last());
      edges
          .subMap(batch.firstSeq() - 1, true, batch.lastSeq() + 1, true)
          .keySet()
          .removeIf(seq -> numbers.containsAll(seq - 1, seq + 1));
    }
    if (tail == null || batch.lastSeq() > tail.seq()) {
      tail = batch.last();
    }
  }

  /** Records all events up to this one, of which none after it is folded. */
  void skipTo(Event last) {
    numbers.add(1, last.seq());
    edges.clear();
    tail = last;
  }

  void write(ByteWriter out) {
    numbers.write(out);
    StoredEvents.writeOptional(tail, out.list(edges.values(), StoredEvents::write));
  }

  void restore(ByteReader in) {
    numbers.addAll(RangeSet.read(in));
    in.list(StoredEvents::read).forEach(edge -> edges.put(edge.seq(), edge));
    tail = StoredEvents.readOptional(in);
  }
}
