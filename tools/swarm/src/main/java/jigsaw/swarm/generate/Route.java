package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.swarm.generate.fleet.Assignment;

/** Where an agent is at each moment: straight lines between timed points of its work area. */
final class Route {
  /** Its stays in cells. */
  final List<Assignment> visits = new ArrayList<>();

  private long[] timesMs = new long[32];
  private float[] xs = new float[32];
  private float[] ys = new float[32];
  private int size;

  /** Adds a point that is no earlier than the last. */
  void add(long timeMs, double x, double y) {
    if (size == timesMs.length) {
      timesMs = Arrays.copyOf(timesMs, 2 * size);
      xs = Arrays.copyOf(xs, 2 * size);
      ys = Arrays.copyOf(ys, 2 * size);
    }
    timesMs[size] = timeMs;
    xs[size] = (float) x;
    ys[size] = (float) y;
    size++;
  }

  /** How far it ever gets from its start. */
  double furthestM() {
    return IntStream.range(0, size)
        .mapToDouble(i -> Math.hypot(xs[i] - xs[0], ys[i] - ys[0]))
        .max()
        .orElse(0);
  }

  /** A new follower, at the route's start. */
  Follower follow() {
    return new Follower();
  }

  /** Follows the route forwards in time. It copies its leg, since thousands take turns in cache. */
  final class Follower {
    double x = xs[0];
    double y = ys[0];
    private int leg;
    private long legFromMs;
    private long legToMs;
    private float fromX;
    private float fromY;
    private double xPerMs;
    private double yPerMs;

    Follower moveTo(long timeMs) {
      if (timeMs >= legToMs) {
        findLeg(timeMs);
      }
      long elapsedMs = Math.max(0, timeMs - legFromMs);
      x = fromX + elapsedMs * xPerMs;
      y = fromY + elapsedMs * yPerMs;
      return this;
    }

    private void findLeg(long timeMs) {
      while (leg + 1 < size && timesMs[leg + 1] <= timeMs) {
        leg++;
      }
      int end = Math.min(leg + 1, size - 1);
      legFromMs = timesMs[leg];
      legToMs = end == leg ? Long.MAX_VALUE : timesMs[end];
      fromX = xs[leg];
      fromY = ys[leg];
      double lengthMs = (double) Math.max(1, legToMs - legFromMs);
      xPerMs = (xs[end] - fromX) / lengthMs;
      yPerMs = (ys[end] - fromY) / lengthMs;
    }
  }
}
