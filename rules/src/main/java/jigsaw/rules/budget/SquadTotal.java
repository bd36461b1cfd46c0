package jigsaw.rules.budget;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Renumbering;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has seen its squad emit in a zone during one second. Never an increment.
 *
 * @param large the part of the total that came in emissions which are urgent by their size
 * @param changeNumber see {@link jigsaw.core.rule.Rule#changeNumberFor}
 */
public record SquadTotal(
    int rule,
    int place,
    int squad,
    long second,
    long total,
    long large,
    int changeNumber,
    Inset inset)
    implements Fact {
  /** In place of the large part, which is otherwise left out if it is this. */
  static final int INSET_FOLLOWS = 0;

  public SquadTotal(
      int rule, int place, int squad, long second, long total, long large, int changeNumber) {
    this(rule, place, squad, second, total, large, changeNumber, Inset.NONE);
  }

  /** For a zone at which every agent counts. */
  public SquadTotal(int rule, int place, int squad, long second, long total, long large) {
    this(rule, place, squad, second, total, large, LaterOrders.NOT_STATED);
  }

  @Override
  public Fact under(int version) {
    return new SquadTotal(
        rule,
        place,
        squad,
        second,
        total,
        large,
        LaterOrders.restated(changeNumber, version),
        inset);
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    return fromMs() < laterOrders.outdatedFromMs(changeNumber) ? this : null;
  }

  @Override
  public long fromMs() {
    return second * 1000;
  }

  @Override
  public long throughMs() {
    return second * 1000 + 999;
  }

  @Override
  public boolean isMinor() {
    return large == 0;
  }

  @Override
  public long heldUntilMs() {
    return fromMs() + SquadLeeway.HELD_MS;
  }

  @Override
  public long key() {
    // Those of different versions stay apart. Only a few can be on their way at once.
    long version = changeNumber == LaterOrders.NOT_STATED ? 0 : changeNumber & 15;
    return keyOf(second, squad) | version << 20;
  }

  static long keyOf(long second, int squad) {
    return second << 24 | squad;
  }

  /** A copy in another second, under a number that no squad has. */
  SquadTotal movedBy(long seconds, int standIn) {
    return new SquadTotal(rule, place, standIn, second + seconds, total, 0, changeNumber);
  }

  SquadTotal with(Inset other) {
    return other.equals(inset)
        ? this
        : new SquadTotal(rule, place, squad, second, total, large, changeNumber, other);
  }

  @Override
  public Fact merge(Fact other) {
    SquadTotal that = (SquadTotal) other;
    return (that.total > total ? that : this).with(inset.merged(total, that.inset, that.total));
  }

  @Override
  public Fact renumbered(Renumbering to) {
    return new SquadTotal(
        to.rule(),
        to.place(),
        to.squad(squad),
        second,
        total,
        large,
        LaterOrders.restated(changeNumber, LaterOrders.ANY_VERSION),
        inset);
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    columns.source.write(squad, out);
    columns.second.write(second, out);
    boolean more = large > 0 || !inset.isNone();
    out.varint(total << 1 | (more ? 1 : 0));
    if (!inset.isNone()) {
      inset.write(out.varint(INSET_FOLLOWS));
    }
    if (more) {
      out.varint(large);
    }
    if (changeNumber != LaterOrders.NOT_STATED) {
      out.varint(changeNumber);
    }
  }
}
