package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Columns;

/**
 * A known position of an agent, and the time {@code [fromMs, untilMs)} in which it bounds where the
 * agent can have been. Usually that is a fix, and the time until the agent's next event.
 *
 * @param stampMs when the agent was there
 * @param amslM NaN if it is not known, or plays no part at the place
 * @param wayCm how far the agent had at least to go to be in the place, if the fix was as wrong as
 *     it may be
 * @param lastKnown whether the position is lost after it
 */
record Leg(
    long seq,
    long stampMs,
    long fromMs,
    long untilMs,
    int latE7,
    int lonE7,
    double amslM,
    long wayCm,
    Proof proof,
    boolean lastKnown) {
  /** What it is worth as one of a Violation's two fixes. The order is part of the stored format. */
  enum Proof {
    /** It lies outside the place, or only repeats what a fix says. */
    NONE,
    /** It lies in the place's outline, and its height may be in a layer or not. */
    UNCERTAIN,
    SURE
  }

  private static final int LAST_KNOWN = 4;
  private static final int HAS_HEIGHT = 8;

  /** Legs that are equal in this order tell of the same thing, and are merged. */
  private static final Comparator<Leg> ORDER =
      Comparator.comparingLong(Leg::seq)
          .thenComparingLong(Leg::stampMs)
          .thenComparingLong(Leg::fromMs)
          .thenComparingInt(Leg::latE7)
          .thenComparingInt(Leg::lonE7)
          .thenComparingDouble(Leg::amslM);

  /** The same position for another time, as no fix. */
  Leg bounding(long newStampMs, long newFromMs, long newUntilMs, boolean isLastKnown) {
    return new Leg(
        seq,
        newStampMs,
        newFromMs,
        newUntilMs,
        latE7,
        lonE7,
        amslM,
        wayCm,
        Proof.NONE,
        isLastKnown);
  }

  Leg until(long newUntilMs) {
    return new Leg(seq, stampMs, fromMs, newUntilMs, latE7, lonE7, amslM, wayCm, proof, lastKnown);
  }

  /** Both lists must be in order, as the result is. */
  static List<Leg> union(List<Leg> some, List<Leg> others) {
    if (some.isEmpty() || others.isEmpty()) {
      return some.isEmpty() ? others : some;
    }
    List<Leg> all = new ArrayList<>(some.size() + others.size());
    for (int i = 0, j = 0; i < some.size() || j < others.size(); ) {
      int order =
          i == some.size()
              ? 1
              : j == others.size() ? -1 : ORDER.compare(some.get(i), others.get(j));
      all.add(
          order < 0
              ? some.get(i++)
              : order > 0 ? others.get(j++) : some.get(i++).merged(others.get(j++)));
    }
    return all;
  }

  Leg merged(Leg other) {
    return new Leg(
        seq,
        stampMs,
        fromMs,
        Math.max(untilMs, other.untilMs),
        latE7,
        lonE7,
        amslM,
        Math.min(wayCm, other.wayCm),
        proof.compareTo(other.proof) >= 0 ? proof : other.proof,
        lastKnown || other.lastKnown);
  }

  static void writeAll(List<Leg> legs, Columns columns, ByteWriter out) {
    out.list(legs, (leg, to) -> leg.write(columns, to));
  }

  void write(Columns columns, ByteWriter out) {
    boolean hasHeight = !Double.isNaN(amslM);
    out.u8(proof.ordinal() | (lastKnown ? LAST_KNOWN : 0) | (hasHeight ? HAS_HEIGHT : 0));
    columns.seq.write(seq, out);
    columns.timeMs.write(fromMs, out);
    out.signed(stampMs - fromMs).varint(untilMs - fromMs);
    columns.writePosition(latE7, lonE7, out);
    if (hasHeight) {
      out.float64(amslM);
    }
    out.varint(wayCm);
  }

  static Leg read(Columns columns, ByteReader in) {
    int flags = in.index(2 * HAS_HEIGHT);
    if (flags % LAST_KNOWN >= Proof.values().length) {
      throw new MalformedException("a leg has the unknown form " + flags);
    }
    long seq = columns.seq.read(in);
    long fromMs = columns.timeMs.read(in);
    return new Leg(
        seq,
        fromMs + in.signed(),
        fromMs,
        fromMs + in.varint(),
        columns.readLat(in),
        columns.readLon(in),
        (flags & HAS_HEIGHT) != 0 ? in.float64() : Double.NaN,
        in.varint(),
        Proof.values()[flags % LAST_KNOWN],
        (flags & LAST_KNOWN) != 0);
  }
}
