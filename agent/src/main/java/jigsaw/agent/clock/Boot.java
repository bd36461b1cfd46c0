package jigsaw.agent.clock;

import java.util.function.LongSupplier;

/**
 * What the kernel says of this boot of the machine.
 *
 * @param id {@link #UNNAMED} if it cannot be told from any other
 * @param sleptMs how long it has been suspended in all, or {@link #UNTOLD}
 * @param virtual it can be paused, for a time that its kernel does not count
 * @param hostLeadMs of a virtual machine, how far its host's clock is ahead of the kernel's count,
 *     to the second, or {@link #UNTOLD}
 * @param unsetSinceMs the system clock has not been set since it showed that time, or {@link
 *     #UNTOLD}
 * @param settingMicros changes whenever the system clock is set, and at no other time
 */
public record Boot(
    long id,
    LongSupplier sleptMs,
    boolean virtual,
    LongSupplier hostLeadMs,
    long unsetSinceMs,
    LongSupplier settingMicros) {
  public static final long UNNAMED = 0;
  public static final long UNTOLD = Long.MIN_VALUE;
  static final Boot UNKNOWN = new Boot(UNNAMED, () -> UNTOLD, false, () -> UNTOLD, UNTOLD, () -> 0);

  /** Two readings of one setting differ by up to this. */
  private static final long SETTING_ERROR_MICROS = 50;

  /** Two readings of a clock of whole seconds differ by up to this. */
  private static final long HOST_ERROR_MS = 1500;

  /** So a pause this long may not show on it. */
  private static final long UNSEEN_BY_HOST_MS = HOST_ERROR_MS + 1000;

  /** Whether two answers of {@link #sleptMs} show that the machine was awake between them. */
  public static boolean stayedAwake(long firstMs, long secondMs) {
    return firstMs != UNTOLD
        && secondMs != UNTOLD
        && Math.abs(secondMs - firstMs) <= RobotClock.SLACK_MS;
  }

  /**
   * The longest that a pause has lasted, if two answers of {@link #hostLeadMs} show one; else 0.
   */
  static long pausedMs(long firstMs, long secondMs) {
    boolean shows = firstMs != UNTOLD && secondMs != UNTOLD && secondMs - firstMs > HOST_ERROR_MS;
    return shows ? secondMs - firstMs + HOST_ERROR_MS : 0;
  }

  /** The longest pause that may have gone unseen. A host's clock shows all but a short one. */
  long longestHiddenPauseMs() {
    if (!virtual) {
      return 0;
    }
    return hostLeadMs.getAsLong() == UNTOLD ? Long.MAX_VALUE : UNSEEN_BY_HOST_MS;
  }

  /** Names the system clock as it is now set, among those of all boots. */
  public long setting() {
    return id + settingMicros.getAsLong();
  }

  public static boolean isSameSetting(long one, long other) {
    return one - other <= SETTING_ERROR_MICROS && other - one <= SETTING_ERROR_MICROS;
  }
}
