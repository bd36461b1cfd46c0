package jigsaw.rules.separation;

import jigsaw.core.geo.Geo;
import jigsaw.core.rule.Outlook;
import org.jspecify.annotations.Nullable;

/**
 * Foresees that two agents will soon be too near, so that the place's fixes can be hurried. It goes
 * by how they have just moved, since at their top speeds most places would always be hot.
 */
final class Approaches implements Outlook {
  /** A hint needs about this long to reach the agents and bring their fixes back. */
  private static final double NOTICE_S = 2;

  private static final double SPARE_M = 2;

  private final Traffic traffic;
  private final Spacing spacing;

  private long hotUntilMs;

  Approaches(Traffic traffic, Spacing spacing) {
    this.traffic = traffic;
    this.spacing = spacing;
  }

  @Override
  public boolean nearLimit(long nowMs) {
    return nowMs < hotUntilMs;
  }

  /** Takes a sighting that has just been added to the traffic. */
  void note(HeldMovement one) {
    long untilMs = one.fromMs + 1000 + (long) (1000 * NOTICE_S);
    if (untilMs > hotUntilMs && one.fact instanceof Movement) {
      traffic.forEachWithin(
          spacing.groundM() + 2 * NOTICE_S * one.speedMps,
          one,
          one.fromMs,
          other -> {
            if (untilMs > hotUntilMs && approaches(one, other)) {
              hotUntilMs = untilMs;
            }
          });
    }
  }

  private boolean approaches(HeldMovement one, HeldMovement other) {
    HeldMovement oneBefore = before(one);
    HeldMovement otherBefore = before(other);
    double closingMps =
        oneBefore == null || otherBefore == null
            ? one.speedMps + other.speedMps
            : Math.max(0, apartM(oneBefore, otherBefore) - apartM(one, other));
    double aheadM = SPARE_M + NOTICE_S * closingMps;
    return apartM(one, other) - one.spreadM - other.spreadM < spacing.groundM() + aheadM
        && one.roughly().getFirst().heightGapM(other.roughly().getFirst())
            < spacing.verticalM() + SPARE_M + (one.speedMps + other.speedMps) / 4;
  }

  /** The same agent a second earlier, if that is known. */
  private @Nullable HeldMovement before(HeldMovement one) {
    HeldMovement before =
        one.fact instanceof Movement movement ? traffic.of(one.agent, movement.second() - 1) : one;
    return before == null || before.spreadM < 0 ? null : before;
  }

  private static double apartM(HeldMovement one, HeldMovement other) {
    return Geo.distanceM(one.latE7, one.lonE7, other.latE7, other.lonE7);
  }
}
