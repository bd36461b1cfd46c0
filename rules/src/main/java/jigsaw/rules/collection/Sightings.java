package jigsaw.rules.collection;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Renumbering;
import org.jspecify.annotations.Nullable;

/**
 * The first and the last collect of one kind for a site in one period. The lookback is a period
 * long, so those between them prove nothing more.
 *
 * @param changeNumber the version of the mission that tied them to the site
 */
record Sightings(
    int rule, int place, int kind, long period, Sighting first, Sighting last, int changeNumber)
    implements Fact {
  private static final int TWO = 1;
  private static final int VERSIONED = 2;

  static Sightings of(KindSummary summary, int place, int kind, Sighting seen, int changeNumber) {
    return new Sightings(
        summary.rule().index(),
        place,
        kind,
        summary.periodOf(seen.timeMs()),
        seen,
        seen,
        changeNumber);
  }

  static Sightings read(KindSummary summary, int place, Columns columns, ByteReader in) {
    int kind = in.index(summary.kinds().size());
    Sighting first = Sighting.read(columns, in);
    int parts = in.u8();
    Sighting last = (parts & TWO) != 0 ? Sighting.read(columns, in) : first;
    int changeNumber = (parts & VERSIONED) != 0 ? in.index() : LaterOrders.ANY_VERSION;
    return new Sightings(
        summary.rule().index(),
        place,
        kind,
        summary.periodOf(first.timeMs()),
        first,
        last,
        changeNumber);
  }

  @Override
  public Fact under(int version) {
    return new Sightings(rule, place, kind, period, first, last, version);
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    long outdatedMs = laterOrders.outdatedFromMs(changeNumber);
    if (first.timeMs() >= outdatedMs) {
      return null;
    }
    return last.timeMs() < outdatedMs
        ? this
        : new Sightings(rule, place, kind, period, first, first, changeNumber);
  }

  @Override
  public long fromMs() {
    return first.timeMs();
  }

  @Override
  public long throughMs() {
    return last.timeMs();
  }

  @Override
  public long firstThroughMs() {
    return first.timeMs();
  }

  @Override
  public long key() {
    // Those of different versions stay apart. Only a few can be on their way at once.
    return (period << 20 | kind) << 4 | (changeNumber & 15);
  }

  @Override
  public Fact merge(Fact fact) {
    Sightings other = (Sightings) fact;
    return new Sightings(
        rule,
        place,
        kind,
        period,
        other.first.timeMs() < first.timeMs() ? other.first : first,
        other.last.timeMs() > last.timeMs() ? other.last : last,
        Math.max(changeNumber, other.changeNumber));
  }

  /** What has been exported holds under every version. */
  @Override
  public Fact renumbered(Renumbering to) {
    return new Sightings(
        to.rule(),
        to.place(),
        kind,
        period,
        first.renumbered(to),
        last.renumbered(to),
        LaterOrders.ANY_VERSION);
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    boolean two = !last.equals(first);
    first.write(columns, out.varint(kind));
    boolean versioned = changeNumber != LaterOrders.ANY_VERSION;
    out.u8((two ? TWO : 0) | (versioned ? VERSIONED : 0));
    if (two) {
      last.write(columns, out);
    }
    if (versioned) {
      out.varint(changeNumber);
    }
  }
}
