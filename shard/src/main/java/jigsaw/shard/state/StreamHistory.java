package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.wire.report.StreamPosition;

/** How far the shard has taken each source's present stream, and the last few before it. */
public final class StreamHistory {
  /** A stripe whose checkpoint has gone unused for more streams than this folds anew. */
  private static final int REMEMBERED = 32;

  private final NavigableMap<Source, List<StreamPosition>> oldestFirst = new TreeMap<>();

  StreamPosition positionOf(Source source) {
    List<StreamPosition> streams = oldestFirst.get(source);
    return streams == null ? StreamPosition.NONE : streams.getLast();
  }

  /** Whether all that the source had reported up to that position is part of this state. */
  boolean includes(Source source, StreamPosition position) {
    return oldestFirst.getOrDefault(source, List.of(StreamPosition.NONE)).stream()
        .anyMatch(held -> held.includes(position));
  }

  /**
   * Goes on to that report, if it is its stream's next. The leader sends reports in order, but
   * across leaders the log can repeat or skip one.
   */
  boolean take(Entry.StreamReport next) {
    boolean isNext =
        next.follows(positionOf(next.source())) && includes(next.source(), next.base());
    if (isNext) {
      advance(next.source(), next.base(), next.position());
    }
    return isNext;
  }

  StreamHistory copy() {
    StreamHistory copy = new StreamHistory();
    oldestFirst.forEach(
        (source, streams) -> copy.oldestFirst.put(source, new ArrayList<>(streams)));
    return copy;
  }

  /** {@code base} is what a new stream goes on from. */
  void advance(Source source, StreamPosition base, StreamPosition position) {
    List<StreamPosition> streams = oldestFirst.computeIfAbsent(source, _ -> new ArrayList<>());
    if (!streams.isEmpty() && streams.getLast().stream() == position.stream()) {
      streams.removeLast();
    } else {
      // A node that keeps crashing starts from one checkpoint each time, so that one stays young.
      streams.sort(Comparator.comparing(held -> held.stream() == base.stream()));
      if (streams.size() == REMEMBERED) {
        streams.removeFirst();
      }
    }
    streams.add(position);
  }

  void write(ByteWriter out) {
    out.varint(oldestFirst.size());
    oldestFirst.forEach(
        (source, streams) -> {
          source.write(out);
          out.list(streams, StreamPosition::write);
        });
  }

  void restore(ByteReader in) {
    oldestFirst.clear();
    for (int left = in.count(); left > 0; left--) {
      oldestFirst.put(Source.read(in), new ArrayList<>(in.list(StreamPosition::read)));
    }
  }
}
