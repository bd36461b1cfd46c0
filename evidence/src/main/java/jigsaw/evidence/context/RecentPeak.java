package jigsaw.evidence.context;

/** The largest value of the last one to two periods. */
public final class RecentPeak {
  private final long periodMs;
  private long periodStartMs = Long.MIN_VALUE / 2;
  private long present;
  private long previous;

  public RecentPeak(long periodMs) {
    this.periodMs = periodMs;
  }

  /** Takes a value, and returns the peak. */
  public long add(long nowMs, long value) {
    if (nowMs - periodStartMs >= periodMs) {
      periodStartMs = nowMs;
      previous = present;
      present = 0;
    }
    present = Math.max(present, value);
    return Math.max(present, previous);
  }
}
