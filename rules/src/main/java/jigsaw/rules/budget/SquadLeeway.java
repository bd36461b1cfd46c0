package jigsaw.rules.budget;

import java.util.function.LongBinaryOperator;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.Rule;
import jigsaw.rules.shared.shortfall.PlaceHome;

/**
 * A squad's share of a zone's room. A second's total grows with every frame for two seconds, so the
 * squad reports it once, when it is complete, unless it passes the share or the zone demands it. As
 * with an {@linkplain ZoneLeeway agent's share}, the shard can work out the sum of all shares from
 * totals that it has, and demands them while the zone still has that much room.
 */
final class SquadLeeway {
  /** From a second's start until its agents have sent what they held of it. */
  static final long HELD_MS = 2100;

  /** So many seconds may be held back at once, the present one among them. */
  static final int HELD_SECONDS = ZoneLeeway.NEWEST_SECONDS_AGO;

  /** So many seconds after an emission, the shares that it has earned are at their greatest. */
  static final int PEAK_SECONDS = ZoneLeeway.NEWEST_SECONDS_AGO + HELD_SECONDS - 1;

  private static final long LEAST_LOOKBACK_MS = ZoneLeeway.LEAST_LOOKBACK_MS + 1000 * HELD_SECONDS;

  private SquadLeeway() {}

  static boolean appliesTo(Rule rule, int zone) {
    return rule.withinMs() >= LEAST_LOOKBACK_MS && PlaceHome.of(rule, zone).sendsDemands();
  }

  /**
   * The most that is held back of a second, given the sums of the seconds in {@code [from, to)}.
   */
  static long shareOf(long second, LongBinaryOperator sums) {
    return sums.applyAsLong(
            second - ZoneLeeway.OLDEST_SECONDS_AGO, second - ZoneLeeway.NEWEST_SECONDS_AGO + 1)
        / ZoneLeeway.SHARE_DIVISOR;
  }

  /** The most that is held back in all during that second. */
  static long mostHeldIn(long second, LongBinaryOperator sums) {
    long most = 0;
    for (int ago = 0; ago < HELD_SECONDS; ago++) {
      most = Amounts.plus(most, shareOf(second - ago, sums));
    }
    return most;
  }

  /** What the lookbacks of the held seconds had, and the lookback of that second no longer has. */
  static long passedWhileHeld(long second, long lookbackSeconds, LongBinaryOperator sums) {
    long first = second + 1 - lookbackSeconds;
    return sums.applyAsLong(first + 1 - HELD_SECONDS, first);
  }

  /**
   * A quick bound on the squads' and the agents' shares together, during that second or a later
   * one. An emission counts towards the share of each held second, and towards its agent's.
   */
  static long boundOnAllShares(long second, LongBinaryOperator sums) {
    long oldest = second + 1 - HELD_SECONDS - ZoneLeeway.OLDEST_SECONDS_AGO;
    return Amounts.times(
        sums.applyAsLong(oldest, second + 1),
        Math.ceilDiv(HELD_SECONDS + 1, ZoneLeeway.SHARE_DIVISOR));
  }
}
