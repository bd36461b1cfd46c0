package jigsaw.swarm.generate.fleet;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Uneven shares: rank r, from 0, weighs 1 / (r + 1)^exponent. */
public final class Zipf {
  private Zipf() {}

  /** A rank below {@code count}, for the exponent 1 in its continuous form. */
  public static int rank(int count, SplittableRandom random) {
    return Math.min(count, (int) StrictMath.pow(count + 1, random.nextDouble())) - 1;
  }

  /** Splits a total into parts of at least 2, largest first. The exponent 0 splits it evenly. */
  static int[] split(int total, int parts, double exponent) {
    double[] weights =
        IntStream.range(0, parts)
            .mapToDouble(rank -> StrictMath.pow(rank + 1, -exponent))
            .toArray();
    double unit = (total - 2.0 * parts) / Arrays.stream(weights).sum();
    int[] sizes = Arrays.stream(weights).mapToInt(weight -> 2 + (int) (weight * unit)).toArray();
    int left = total - Arrays.stream(sizes).sum();
    for (int i = 0; i < left; i++) {
      sizes[i % parts]++;
    }
    return sizes;
  }
}
