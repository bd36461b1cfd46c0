package jigsaw.swarm.generate;

import java.util.Arrays;

/** Where an agent is at each moment: straight lines between timed points of its work area. */
final class Route {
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

  /** A new follower, at the route's start. */
  Follower follow() {
    return new Follower();
  }

  /** Follows the route forwards in time. */
  final class Follower {
    double x = xs[0];
    double y = ys[0];
    private int at;

    Follower moveTo(long timeMs) {
      while (at + 1 < size && timesMs[at + 1] <= timeMs) {
        at++;
      }
      x = xs[at];
      y = ys[at];
      if (at + 1 < size && timeMs > timesMs[at]) {
        double share = (double) (timeMs - timesMs[at]) / (timesMs[at + 1] - timesMs[at]);
        x += share * (xs[at + 1] - x);
        y += share * (ys[at + 1] - y);
      }
      return this;
    }
  }
}
