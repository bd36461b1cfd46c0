package jigsaw.swarm.bench;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import jigsaw.judge.Timing;

/** Percentiles of some waits, by nearest rank. They are NaN if there are none. */
public record Spread(String of, int samples, double p50Ms, double p99Ms, double worstMs) {
  public static Spread of(String of, Stream<Timing.Wait> waits) {
    double[] ms = waits.mapToDouble(Timing.Wait::ms).sorted().toArray();
    return new Spread(of, ms.length, rank(ms, 50), rank(ms, 99), rank(ms, 100));
  }

  /** The largest of that figure among those that have samples, or NaN. */
  public static double worst(List<Spread> spreads, ToDoubleFunction<Spread> figure) {
    return spreads.stream()
        .filter(spread -> spread.samples() > 0)
        .mapToDouble(figure)
        .max()
        .orElse(Double.NaN);
  }

  static double percentile(DoubleStream values, int percent) {
    return rank(values.sorted().toArray(), percent);
  }

  private static double rank(double[] sorted, int percent) {
    return sorted.length == 0
        ? Double.NaN
        : sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
  }
}
