package jigsaw.rules.separation;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventView;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import org.jspecify.annotations.Nullable;

/**
 * The box around some of one agent's fixes. It is rounded outwards, to about a metre and a half.
 *
 * @param steps what it stands for: {@code 2n} is the fix of event {@code n}, and {@code 2n + 1} the
 *     way from there to the next event. The set is never changed
 * @param south with the next three, in units of {@link #GRID_E7}
 * @param lowM with {@code highM}, the whole metres above the sea that hold the fixes. They are
 *     {@link #NO_BOUND_M} apart from zero if a fix has no height
 * @param untilMs the end of the last of its ways
 * @param longestMs the time that the longest of them took
 */
record FixExtent(
    RangeSet steps,
    int south,
    int north,
    int west,
    int east,
    int lowM,
    int highM,
    long firstMs,
    long lastMs,
    long untilMs,
    long longestMs) {
  static final int GRID_E7 = 128;
  static final int NO_BOUND_M = 1_000_000;

  /** Grows a box fix by fix. */
  static final class Builder {
    private final RangeSet steps = new RangeSet();
    private int south = Integer.MAX_VALUE;
    private int north = Integer.MIN_VALUE;
    private int west = Integer.MAX_VALUE;
    private int east = Integer.MIN_VALUE;
    private int lowM = NO_BOUND_M;
    private int highM = -NO_BOUND_M;
    private long firstMs = Long.MAX_VALUE;
    private long lastMs;
    private long untilMs;
    private long longestMs;

    /** {@code nextMs} is the stamp of the next event, or -1 to add the fix without its way. */
    void add(EventView fix, double amslM, long nextMs) {
      steps.add(2 * fix.seq(), 2 * fix.seq() + (nextMs < 0 ? 0 : 1));
      south = Math.min(south, fix.latE7());
      north = Math.max(north, fix.latE7());
      west = Math.min(west, fix.lonE7());
      east = Math.max(east, fix.lonE7());
      lowM = Math.min(lowM, Double.isNaN(amslM) ? -NO_BOUND_M : (int) Math.floor(amslM));
      highM = Math.max(highM, Double.isNaN(amslM) ? NO_BOUND_M : (int) Math.ceil(amslM));
      firstMs = Math.min(firstMs, fix.timeMs());
      lastMs = Math.max(lastMs, fix.timeMs());
      untilMs = Math.max(untilMs, Math.max(fix.timeMs() + 1, nextMs));
      longestMs = Math.max(longestMs, nextMs - fix.timeMs());
    }

    /** Null if it has had no fix. */
    @Nullable FixExtent build() {
      return steps.isEmpty()
          ? null
          : new FixExtent(
              steps,
              Math.floorDiv(south, GRID_E7),
              Math.floorDiv(north, GRID_E7) + 1,
              Math.floorDiv(west, GRID_E7),
              Math.floorDiv(east, GRID_E7) + 1,
              lowM,
              highM,
              firstMs,
              lastMs,
              untilMs,
              longestMs);
    }
  }

  FixExtent union(FixExtent other) {
    RangeSet both = steps.copy();
    both.addAll(other.steps);
    return new FixExtent(
        both,
        Math.min(south, other.south),
        Math.max(north, other.north),
        Math.min(west, other.west),
        Math.max(east, other.east),
        Math.min(lowM, other.lowM),
        Math.max(highM, other.highM),
        Math.min(firstMs, other.firstMs),
        Math.max(lastMs, other.lastMs),
        Math.max(untilMs, other.untilMs),
        Math.max(longestMs, other.longestMs));
  }

  void write(Columns columns, ByteWriter out) {
    steps.write(out);
    columns.writePosition(south, west, out);
    out.varint((long) north - south).varint((long) east - west);
    boolean hasHeights = highM < NO_BOUND_M;
    out.varint(hasHeights ? 1L + highM - lowM : 0);
    if (hasHeights) {
      out.signed(lowM);
    }
    columns.timeMs.write(firstMs, out);
    out.varint(lastMs - firstMs).varint(untilMs - lastMs).varint(longestMs);
  }

  static FixExtent read(Columns columns, ByteReader in) {
    RangeSet steps = RangeSet.read(in);
    if (steps.isEmpty()) {
      throw new MalformedException("a box stands for no fix");
    }
    int south = columns.readLat(in);
    int west = columns.readLon(in);
    int north = south + in.index();
    int east = west + in.index();
    int levels = in.index();
    int lowM = levels == 0 ? -NO_BOUND_M : (int) in.signed();
    int highM = levels == 0 ? NO_BOUND_M : lowM + levels - 1;
    long firstMs = columns.timeMs.read(in);
    long lastMs = firstMs + in.varint();
    return new FixExtent(
        steps,
        south,
        north,
        west,
        east,
        lowM,
        highM,
        firstMs,
        lastMs,
        lastMs + in.varint(),
        in.varint());
  }
}
