package jigsaw.swarm.generate.fleet;

import java.util.List;
import java.util.SplittableRandom;

/** A place to collect from, beside a lane. */
public final class Site {
  public static final List<String> KINDS =
      List.of("imagery", "coordinates", "radio_metadata", "floor_plans");
  public static final long WITHIN_MS = 6 * 3_600_000L;

  /** How far south of its stop it lies. */
  public static final double SETBACK_M = 30;

  public final int index;
  public final String name;
  public final Stop stop;

  /** The kind that routine work never collects here, so that it never breaks the rule. */
  public final int sparedKind;

  /** Whether a planted task has it; routine work then leaves it alone. */
  public boolean taken;

  Site(int index, SplittableRandom random) {
    this.index = index;
    this.name = "site-" + (index + 1);
    this.stop = Stop.random(random);
    this.sparedKind = random.nextInt(KINDS.size());
  }

  public boolean isWithin(double rangeM, double x, double y) {
    double east = x - stop.x();
    double north = y - (stop.y() - SETBACK_M);
    return east * east + north * north <= rangeM * rangeM;
  }
}
