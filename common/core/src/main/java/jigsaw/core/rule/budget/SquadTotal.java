package jigsaw.core.rule.budget;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Hindsight;
import jigsaw.core.report.Renumbering;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has seen its squad emit in a zone during one second. Never an increment.
 *
 * @param large the part of the total that came in emissions which are urgent by their size
 * @param changeNumber see {@link jigsaw.core.rule.Rule#changeNumberFor}
 */
public record SquadTotal(
    int rule, int place, int squad, long second, long total, long large, int changeNumber)
    implements Fact {
  /** For a zone at which every agent counts. */
  public SquadTotal(int rule, int place, int squad, long second, long total, long large) {
    this(rule, place, squad, second, total, large, Hindsight.NOT_STATED);
  }

  @Override
  public Fact under(int version) {
    return new SquadTotal(
        rule, place, squad, second, total, large, Hindsight.restated(changeNumber, version));
  }

  @Override
  public @Nullable Fact standing(Hindsight hindsight) {
    return fromMs() < hindsight.outdatedFromMs(changeNumber) ? this : null;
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
  public long key() {
    return second << 24 | squad;
  }

  @Override
  public Fact merge(Fact other) {
    return ((SquadTotal) other).total > total ? other : this;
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
        Hindsight.restated(changeNumber, Hindsight.ANY_VERSION));
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    columns.source.write(squad, out);
    columns.second.write(second, out);
    out.varint(total << 1 | (large > 0 ? 1 : 0));
    if (large > 0) {
      out.varint(large);
    }
    if (changeNumber != Hindsight.NOT_STATED) {
      out.varint(changeNumber);
    }
  }
}
