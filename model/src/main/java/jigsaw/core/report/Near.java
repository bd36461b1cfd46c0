package jigsaw.core.report;

import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A fact that the log does not prove, but that may be true within the mission's tolerance. It can
 * prevent a Clear and never makes a Violation, so it may wait for the coverage that needs it.
 */
public record Near(Fact fact) implements Fact {
  /** The fact itself, or the one that it holds if it is near. */
  public static Fact unwrapped(Fact any) {
    return any instanceof Near near ? near.fact : any;
  }

  @Override
  public int rule() {
    return fact.rule();
  }

  @Override
  public int place() {
    return fact.place();
  }

  @Override
  public long fromMs() {
    return fact.fromMs();
  }

  @Override
  public long throughMs() {
    return fact.throughMs();
  }

  @Override
  public long firstThroughMs() {
    return fact.firstThroughMs();
  }

  /** It can lie as far ahead as an {@code off} reaches, and proves nothing there. */
  @Override
  public long bindsThroughMs(long nowMs) {
    return Math.min(throughMs(), nowMs);
  }

  @Override
  public long key() {
    return ~fact.key();
  }

  @Override
  public Fact merge(Fact other) {
    return new Near(fact.merge(((Near) other).fact));
  }

  @Override
  public Fact under(int changeNumber) {
    return new Near(fact.under(changeNumber));
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    Fact left = fact.standing(laterOrders.ignoringKeys());
    return left == null ? null : left.equals(fact) ? this : new Near(left);
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new Near(fact.renumbered(to));
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    fact.write(columns, out);
  }
}
