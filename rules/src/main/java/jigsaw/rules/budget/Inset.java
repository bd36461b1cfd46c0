package jigsaw.rules.budget;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Amounts;
import jigsaw.core.spec.Tolerance;

/**
 * How much of a second's total is stamped too far from its edges for a clock error to cross them.
 * Only large emissions are counted, so for most totals it is {@link #NONE}, which costs nothing.
 *
 * @param afterStart cannot have happened in the second before
 * @param beforeEnd cannot have happened in the second after
 */
public record Inset(long afterStart, long beforeEnd) {
  static final Inset NONE = new Inset(0, 0);

  /** A larger error crosses both edges from anywhere, and none needs no allowance. */
  static boolean mattersUnder(Tolerance tolerance) {
    return tolerance.clockMs() > 0 && tolerance.clockMs() < 1000;
  }

  boolean isNone() {
    return afterStart == 0 && beforeEnd == 0;
  }

  Inset plus(long amount, long stampMs, long clockMs) {
    long offsetMs = stampMs % 1000;
    return new Inset(
        Amounts.plus(afterStart, offsetMs > clockMs ? amount : 0),
        Amounts.plus(beforeEnd, offsetMs + clockMs < 999 ? amount : 0));
  }

  /** That of the larger of two replicas' totals. At each edge, as much may cross as in either. */
  Inset merged(long total, Inset other, long otherTotal) {
    long most = Math.max(total, otherTotal);
    return new Inset(
        most - Math.max(total - afterStart, otherTotal - other.afterStart),
        most - Math.max(total - beforeEnd, otherTotal - other.beforeEnd));
  }

  void write(ByteWriter out) {
    out.varint(afterStart).varint(beforeEnd);
  }

  static Inset read(long total, ByteReader in) {
    return new Inset(Math.clamp(in.varint(), 0, total), Math.clamp(in.varint(), 0, total));
  }
}
