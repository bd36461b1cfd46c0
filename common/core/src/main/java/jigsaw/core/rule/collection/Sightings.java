package jigsaw.core.rule.collection;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;

/**
 * The first and the last collect of one kind for a site in one period. The lookback is a period
 * long, so those between them prove nothing more.
 */
record Sightings(int rule, int place, int kind, long period, Sighting first, Sighting last)
    implements Fact {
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
    return period << 20 | kind;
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
        other.last.timeMs() > last.timeMs() ? other.last : last);
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    boolean two = !last.equals(first);
    first.write(columns, out.varint(kind));
    out.bool(two);
    if (two) {
      last.write(columns, out);
    }
  }
}
