package jigsaw.swarm.generate;

import java.util.List;
import java.util.SplittableRandom;

/** A place to collect from, beside a lane. */
final class Site {
  static final List<String> KINDS =
      List.of("imagery", "coordinates", "radio_metadata", "floor_plans");
  static final long WITHIN_MS = 6 * 3_600_000L;

  /** How far south of its stop it lies. */
  static final double SETBACK_M = 30;

  final int index;
  final String name;
  final Stop stop;

  /** The kind that routine work never collects here, so that it never breaks the rule. */
  final int sparedKind;

  /** Whether a planted task has it; routine work then leaves it alone. */
  boolean taken;

  Site(int index, SplittableRandom random) {
    this.index = index;
    this.name = "site-" + (index + 1);
    this.stop = Stop.random(random);
    this.sparedKind = random.nextInt(KINDS.size());
  }

  boolean isWithin(double rangeM, double x, double y) {
    double east = x - stop.x();
    double north = y - (stop.y() - SETBACK_M);
    return east * east + north * north <= rangeM * rangeM;
  }
}
