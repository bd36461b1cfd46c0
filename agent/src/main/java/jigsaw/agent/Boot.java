package jigsaw.agent;

import java.util.function.LongSupplier;

/**
 * What the kernel says of this boot of the machine.
 *
 * @param id {@link #UNNAMED} if it cannot be told from any other
 * @param sleptMs how long it has been suspended in all, or {@link #UNTOLD}
 */
record Boot(long id, LongSupplier sleptMs) {
  static final long UNNAMED = 0;
  static final long UNTOLD = Long.MIN_VALUE;
  static final Boot UNKNOWN = new Boot(UNNAMED, () -> UNTOLD);

  /** Whether two answers of {@link #sleptMs} show that the machine was awake between them. */
  static boolean stayedAwake(long firstMs, long secondMs) {
    return firstMs != UNTOLD
        && secondMs != UNTOLD
        && Math.abs(secondMs - firstMs) <= RobotClock.SLACK_MS;
  }
}
