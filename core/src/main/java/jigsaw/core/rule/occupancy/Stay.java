package jigsaw.core.rule.occupancy;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;

/**
 * An agent's proved presence in a cell during {@code [fromMs, toMs)}. An instant lasts 1 ms.
 *
 * @param open whether the agent was still inside at the last of the events
 */
record Stay(long fromMs, long toMs, long firstSeq, long lastSeq, boolean open) {
  /** Adds the stay to a list in time order, joined with those that the same events continue. */
  static void addTo(List<Stay> stays, Stay added) {
    int at = stays.size();
    for (int i = at - 1; i >= 0 && stays.get(i).toMs >= added.fromMs; i--) {
      if (stays.get(i).touches(added)) {
        added = added.joined(stays.remove(i));
        at--;
      }
    }
    while (at > 0 && stays.get(at - 1).endsAfter(added)) {
      at--;
    }
    stays.add(at, added);
  }

  Stay prolongedTo(long untilMs) {
    return new Stay(fromMs, untilMs, firstSeq, lastSeq, open);
  }

  /**
   * Whether the other is a separate visit within the same instants, and so proves no more. One that
   * is open may go on beyond them, unless this visit came after it.
   */
  boolean eclipses(Stay other) {
    return !touches(other)
        && fromMs <= other.fromMs
        && other.toMs <= toMs
        && (!other.open || other.lastSeq < firstSeq);
  }

  boolean isContinuedBy(Stay other) {
    return open && touches(other);
  }

  boolean covers(Stay other) {
    return touches(other) && equals(joined(other));
  }

  void write(Columns columns, ByteWriter out) {
    columns.timeMs.write(fromMs, out);
    columns.seq.write(firstSeq, out);
    out.varint(toMs - fromMs).varint((lastSeq - firstSeq) << 1 | (open ? 1 : 0));
  }

  static Stay read(Columns columns, ByteReader in) {
    long fromMs = columns.timeMs.read(in);
    long firstSeq = columns.seq.read(in);
    long toMs = fromMs + in.varint();
    long rest = in.varint();
    return new Stay(fromMs, toMs, firstSeq, firstSeq + (rest >>> 1), (rest & 1) != 0);
  }

  private boolean endsAfter(Stay other) {
    return toMs > other.toMs || (toMs == other.toMs && lastSeq > other.lastSeq);
  }

  private boolean touches(Stay other) {
    return fromMs <= other.toMs
        && other.fromMs <= toMs
        && firstSeq <= other.lastSeq + 1
        && other.firstSeq <= lastSeq + 1;
  }

  private Stay joined(Stay other) {
    return new Stay(
        Math.min(fromMs, other.fromMs),
        Math.max(toMs, other.toMs),
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq),
        (open && lastSeq >= other.lastSeq) || (other.open && other.lastSeq >= lastSeq));
  }
}
