package jigsaw.rules.shared.presence;

import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Renumbering;
import org.jspecify.annotations.Nullable;

/**
 * Times at which an agent was inside a cell in every history within the tolerance. It travels as a
 * near fact, since it proves no Violation and can wait for the agent's coverage.
 */
record SurePresence(Presence times) implements Fact {
  private static final long OWN_KEYS = 1L << 62;

  @Override
  public int rule() {
    return times.rule();
  }

  @Override
  public int place() {
    return times.place();
  }

  @Override
  public long fromMs() {
    return times.fromMs();
  }

  @Override
  public long throughMs() {
    return times.throughMs();
  }

  @Override
  public long firstThroughMs() {
    return times.firstThroughMs();
  }

  @Override
  public long key() {
    return times.key() ^ OWN_KEYS;
  }

  @Override
  public Fact merge(Fact other) {
    return of(times.merge(((SurePresence) other).times));
  }

  @Override
  public Fact under(int changeNumber) {
    return of(times.under(changeNumber));
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    Fact left = times.standing(laterOrders);
    return left == null ? null : of(left);
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return of(times.renumbered(to));
  }

  static SurePresence of(Fact presence) {
    return new SurePresence((Presence) presence);
  }

  /** A presence with no stays comes first, which tells it from a possible one. */
  @Override
  public void write(Columns columns, ByteWriter out) {
    times.with(List.of()).write(columns, out);
    times.write(columns, out);
  }
}
