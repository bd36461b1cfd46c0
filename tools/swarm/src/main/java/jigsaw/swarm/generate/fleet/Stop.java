package jigsaw.swarm.generate.fleet;

import java.util.SplittableRandom;

/**
 * A point on one of a work area's east-west lanes, in metres from the area's south-west corner.
 * Agents travel only along lanes, and cells lie between them, so nobody enters a cell by accident.
 */
public record Stop(double x, double y) {
  static final int LANES = 9;
  static final double LANE_GAP_M = 200;

  /** Where a lane runs; the same in both directions. */
  static double lane(int number) {
    return (number + 0.5) * LANE_GAP_M;
  }

  public static Stop random(SplittableRandom random) {
    return new Stop(random.nextDouble(lane(0), lane(LANES - 1)), lane(random.nextInt(LANES)));
  }

  /** A stop on the same lane, at most this far away. */
  public Stop near(double distanceM, SplittableRandom random) {
    return new Stop(
        Math.clamp(x + distanceM * random.nextDouble(-1, 1), lane(0), lane(LANES - 1)), y);
  }

  /** The x at which the way to the other stop turns north or south. */
  public double turnTowards(Stop other) {
    return y == other.y ? x : lane((int) ((x + other.x) / 2 / LANE_GAP_M));
  }

  public double wayM(Stop other) {
    double turn = turnTowards(other);
    return Math.abs(x - turn) + Math.abs(y - other.y) + Math.abs(turn - other.x);
  }
}
