package jigsaw.consensus.timing;

/** Spaces out a remedy that may not help: the pause doubles for as long as it is wanted again. */
public final class DoublingPause {
  private final long firstPauseNanos;
  private long pauseNanos;
  private long takenNanos;

  public DoublingPause(long firstPauseNanos) {
    this.firstPauseNanos = firstPauseNanos;
  }

  /** Whether the remedy may be taken now. If so, it counts as taken. */
  public boolean take(long nowNanos) {
    long sinceNanos = nowNanos - takenNanos;
    if (pauseNanos > 0 && sinceNanos < pauseNanos) {
      return false;
    }
    pauseNanos = pauseNanos > 0 && sinceNanos < 4 * pauseNanos ? 2 * pauseNanos : firstPauseNanos;
    takenNanos = nowNanos;
    return true;
  }
}
