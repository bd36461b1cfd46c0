package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Held movements in the order of their keys. Each new fact is held against hundreds of them, so
 * their circles and times also lie side by side in one array, where nearly all are dismissed.
 */
final class PackedMovements {
  private static final int LAT = 0;
  private static final int LON = 1;
  private static final int REACH = 2;
  private static final int FROM = 3;
  private static final int UNTIL = 4;
  private static final int ROW = 5;

  /** Less than a unit of latitude, by more than the Earth's curve matters within a degree. */
  private static final double LEAST_M_IN_A_UNIT = 0.0108;

  private static final double DEGREE_E7 = 1e7;

  private final List<HeldMovement> all = new ArrayList<>();
  private long[] keys = new long[2];
  private double[] rows = new double[2 * ROW];

  /** None has ever told of a later time. */
  private long untilMs = Long.MIN_VALUE;

  List<HeldMovement> all() {
    return Collections.unmodifiableList(all);
  }

  @Nullable HeldMovement get(long key) {
    int at = Arrays.binarySearch(keys, 0, all.size(), key);
    return at < 0 ? null : all.get(at);
  }

  /** Holds it in place of any with its key. */
  void put(HeldMovement added) {
    int size = all.size();
    int at = Arrays.binarySearch(keys, 0, size, added.fact.key());
    if (at >= 0) {
      all.set(at, added);
    } else {
      at = -at - 1;
      if (size == keys.length) {
        keys = Arrays.copyOf(keys, 2 * size);
        rows = Arrays.copyOf(rows, 2 * size * ROW);
      }
      System.arraycopy(keys, at, keys, at + 1, size - at);
      System.arraycopy(rows, at * ROW, rows, (at + 1) * ROW, (size - at) * ROW);
      all.add(at, added);
    }
    writeRow(at);
  }

  void removeIf(Predicate<HeldMovement> isOver) {
    if (all.removeIf(isOver)) {
      for (int at = 0; at < all.size(); at++) {
        writeRow(at);
      }
    }
  }

  private void writeRow(int at) {
    HeldMovement one = all.get(at);
    keys[at] = one.fact.key();
    rows[at * ROW + LAT] = one.latE7;
    rows[at * ROW + LON] = one.lonE7;
    rows[at * ROW + REACH] = one.reachM;
    rows[at * ROW + FROM] = (double) one.fromMs;
    rows[at * ROW + UNTIL] = (double) one.untilMs;
    untilMs = Math.max(untilMs, one.untilMs);
  }

  /** Gives those that tell of some time in {@code [fromMs, toMs)}. */
  void forEachDuring(long fromMs, long toMs, Consumer<HeldMovement> found) {
    for (int at = 0; fromMs < untilMs && at < all.size(); at++) {
      if (all.get(at).overlaps(fromMs, toMs)) {
        found.accept(all.get(at));
      }
    }
  }

  /** The same, but only those that {@linkplain HeldMovement#comesWithin come so near} to this. */
  void forEachWithin(
      double metres, HeldMovement one, long fromMs, long toMs, Consumer<HeldMovement> found) {
    if (untilMs <= fromMs) {
      return;
    }
    double eastM = LEAST_M_IN_A_UNIT * Math.cos(Math.toRadians(one.latE7 / DEGREE_E7));
    for (int at = 0, row = 0; at < all.size(); at++, row += ROW) {
      double withinM = metres + one.reachM + rows[row + REACH];
      double eastE7 = Math.abs(rows[row + LON] - one.lonE7);
      if (Math.abs(rows[row + LAT] - one.latE7) * LEAST_M_IN_A_UNIT <= withinM
          && (eastE7 * eastM <= withinM || eastE7 > DEGREE_E7)
          && rows[row + FROM] <= (double) toMs
          && (double) fromMs <= rows[row + UNTIL]
          && all.get(at).overlaps(fromMs, toMs)
          && one.comesWithin(metres, all.get(at))) {
        found.accept(all.get(at));
      }
    }
  }
}
