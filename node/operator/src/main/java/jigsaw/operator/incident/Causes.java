package jigsaw.operator.incident;

import java.util.EnumSet;
import java.util.Set;
import jigsaw.core.verdict.Missing;

/** What an operator can do about each cause of missing evidence. */
public final class Causes {
  private static final Set<Missing.Cause> AWAITED =
      EnumSet.of(
          Missing.Cause.SILENT,
          Missing.Cause.REPLAYING,
          Missing.Cause.STRAYED,
          Missing.Cause.WRONG_DIGEST,
          Missing.Cause.TWO_ACCOUNTS,
          Missing.Cause.FOLDING);

  private static final Set<Missing.Cause> LOSSES =
      EnumSet.of(
          Missing.Cause.BLIND,
          Missing.Cause.NO_FIX,
          Missing.Cause.UNKNOWN_ACTION,
          Missing.Cause.DECLARED_LOST,
          Missing.Cause.EXPIRED);

  private Causes() {}

  /** Whether a verdict waits for it, so that chasing the agent helps. */
  public static boolean isAwaited(Missing.Cause cause) {
    return AWAITED.contains(cause);
  }

  /** Whether evidence is gone. A call that is too close lacks none. */
  public static boolean isLoss(Missing.Cause cause) {
    return LOSSES.contains(cause);
  }
}
