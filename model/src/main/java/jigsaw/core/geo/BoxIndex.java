package jigsaw.core.geo;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of many numbered boxes meet a target. Neighbours in a roster are mostly neighbours on
 * the map, so one box around each run of numbers passes most of them over. Each box is asked for
 * when it is first needed, and kept until it is forgotten.
 */
public final class BoxIndex {
  public static final int NONE = -1;

  private static final int RUN = 16;

  private final IntFunction<Box> source;
  private final @Nullable Box[] boxes;
  private final @Nullable Box[] runs;

  public BoxIndex(int count, IntFunction<Box> source) {
    this.source = source;
    boxes = new Box[count];
    runs = new Box[Math.ceilDiv(count, RUN)];
  }

  public Box get(int number) {
    Box box = boxes[number];
    if (box == null) {
      box = source.apply(number);
      boxes[number] = box;
    }
    return box;
  }

  /** The first number in {@code [from, to)} whose box meets the target, or {@link #NONE}. */
  public int next(int from, int to, Box target) {
    for (int number = from; number < to; ) {
      int run = number / RUN;
      int runEnd = Math.min(to, (run + 1) * RUN);
      if (around(run).intersects(target)) {
        for (; number < runEnd; number++) {
          if (get(number).intersects(target)) {
            return number;
          }
        }
      }
      number = runEnd;
    }
    return NONE;
  }

  /** That box has changed. */
  public void forget(int number) {
    boxes[number] = null;
    runs[number / RUN] = null;
  }

  public void forgetAll() {
    Arrays.fill(boxes, null);
    Arrays.fill(runs, null);
  }

  private Box around(int run) {
    Box all = runs[run];
    if (all == null) {
      all = get(run * RUN);
      for (int number = run * RUN + 1; number < Math.min(boxes.length, (run + 1) * RUN); number++) {
        all = all.union(get(number));
      }
      runs[run] = all;
    }
    return all;
  }
}
