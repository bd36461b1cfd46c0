package jigsaw.core.rule.occupancy;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Fix;

/**
 * An agent's proved presence in a cell during {@code [fromMs, toMs)}. An instant lasts 1 ms.
 *
 * @param seenToMs the end of what its events show. The rest rests on a marker or on an `off`
 * @param open whether the agent was still inside at the last of the events
 */
record Stay(long fromMs, long seenToMs, long toMs, long firstSeq, long lastSeq, boolean open) {
  /** No stay is this long, so in place of a length it says that two follow. */
  private static final int TWO_LENGTHS = 0;

  /** One that events show from end to end. */
  Stay(long fromMs, long toMs, long firstSeq, long lastSeq, boolean open) {
    this(fromMs, toMs, toMs, firstSeq, lastSeq, open);
  }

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
    return new Stay(fromMs, seenToMs, untilMs, firstSeq, lastSeq, open);
  }

  /** Without what was only promised for the time after the agent's service. */
  Stay inServiceUntil(long leavesMs) {
    return toMs <= leavesMs
        ? this
        : new Stay(fromMs, seenToMs, Math.max(seenToMs, leavesMs), firstSeq, lastSeq, open);
  }

  /** A sealed event is older than its marker, and the last one is no later than the anchor. */
  Stay seenWithin(Coverage sealed) {
    if (lastSeq > sealed.sealedSeq() || sealed.fault() != null) {
      return this;
    }
    Fix anchor = sealed.anchor();
    long boundMs = sealed.markedEndMs();
    if (open && lastSeq == sealed.sealedSeq() && anchor != null) {
      boundMs = Math.min(boundMs, anchor.timeMs() + 1);
    }
    return boundMs >= seenToMs
        ? this
        : new Stay(fromMs, Math.max(fromMs + 1, boundMs), toMs, firstSeq, lastSeq, open);
  }

  /**
   * Whether the other is a separate visit within the same instants, and so proves no more. One that
   * is open may go on beyond them, unless this visit came after it.
   */
  boolean eclipses(Stay other) {
    return !touches(other)
        && fromMs <= other.fromMs
        && other.toMs <= toMs
        && other.seenToMs <= seenToMs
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
    if (seenToMs < toMs) {
      out.varint(TWO_LENGTHS).varint(toMs - seenToMs);
    }
    out.varint(seenToMs - fromMs).varint((lastSeq - firstSeq) << 1 | (open ? 1 : 0));
  }

  static Stay read(Columns columns, ByteReader in) {
    long fromMs = columns.timeMs.read(in);
    long firstSeq = columns.seq.read(in);
    long lengthMs = in.varint();
    long promisedMs = 0;
    if (lengthMs == TWO_LENGTHS) {
      promisedMs = in.varint();
      lengthMs = in.varint();
    }
    long seenToMs = fromMs + lengthMs;
    long rest = in.varint();
    return new Stay(
        fromMs,
        seenToMs,
        seenToMs + promisedMs,
        firstSeq,
        firstSeq + (rest >>> 1),
        (rest & 1) != 0);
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
        Math.max(seenToMs, other.seenToMs),
        Math.max(toMs, other.toMs),
        Math.min(firstSeq, other.firstSeq),
        Math.max(lastSeq, other.lastSeq),
        (open && lastSeq >= other.lastSeq) || (other.open && other.lastSeq >= lastSeq));
  }
}
