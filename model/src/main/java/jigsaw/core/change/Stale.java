package jigsaw.core.change;

/**
 * One thing that an order has changed, and so a part of the derived state that no longer holds.
 * Nothing that was derived for a time before {@link #fromMs} is affected.
 */
public sealed interface Stale {
  long fromMs();

  /** The place has no facts yet, and its lookback must be folded from stored evidence. */
  record PlaceAdded(int rule, int place, long fromMs) implements Stale {}

  /** The place gets no more verdicts. */
  record PlaceEnded(int rule, int place, long fromMs) implements Stale {}

  /** Coverage that does not name this log excuses no place. */
  record AgentJoined(int agent, long fromMs) implements Stale {}

  /** The agent's reach, its doubts and its breaches of limits went by an earlier roster row. */
  record LimitsChanged(int agent, long fromMs) implements Stale {}

  /**
   * The agent's stays and doubts end here, and it owes no later marker.
   *
   * @param lost whether what it owes from before is no longer awaited either
   */
  record ServiceEnded(int agent, long fromMs, boolean lost) implements Stale {}

  /**
   * The agent's stays and doubts end where it is stood down, and its reach begins anew where it
   * resumes.
   */
  record ServingPeriodsChanged(int agent, long fromMs) implements Stale {}

  /** The agent's seals, and the stays and Clears that rest on them, may be a thief's. */
  record KeyStolen(int agent, long fromMs) implements Stale {}

  /** The mission's last window is another. {@code fromMs} is the earlier of the two ends. */
  record EndMoved(long fromMs) implements Stale {}
}
