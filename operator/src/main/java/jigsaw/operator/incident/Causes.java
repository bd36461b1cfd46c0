package jigsaw.operator.incident;

import jigsaw.core.verdict.Missing;

/** What an operator can do about each cause of missing evidence. */
public final class Causes {
  private enum Remedy {
    CHASE,
    NONE_LEFT,
    NONE_NEEDED
  }

  private Causes() {}

  /** Whether a verdict waits for it, so that chasing the agent helps. */
  public static boolean isAwaited(Missing.Cause cause) {
    return remedyOf(cause) == Remedy.CHASE;
  }

  /** Whether windows have been settled without it. A call that is too close lacks none. */
  public static boolean isLoss(Missing.Cause cause) {
    return remedyOf(cause) == Remedy.NONE_LEFT;
  }

  /** It has no default, so that no cause can block a verdict without anybody being told. */
  private static Remedy remedyOf(Missing.Cause cause) {
    return switch (cause) {
      case SILENT, REPLAYING, STRAYED, WRONG_DIGEST, TWO_ACCOUNTS, FOLDING, REVOKED_KEY ->
          Remedy.CHASE;
      case BLIND,
          NO_FIX,
          UNKNOWN_ACTION,
          REGION_CLOCK,
          DECLARED_LOST,
          EXPIRED,
          STOOD_DOWN,
          HISTORY_LOST,
          PARKED ->
          Remedy.NONE_LEFT;
      case TOO_CLOSE -> Remedy.NONE_NEEDED;
    };
  }
}
