package jigsaw.wire.report;

/**
 * Spaces out the messages to a shard that has become slow. A message costs a leader as much as
 * dozens of facts, so one that is behind should get the same facts in fewer. The gap adds at most
 * an eighth to a wait that is long already, and nothing while the shard keeps up.
 */
public final class SendPacer {
  /** A busy shard may commit this much later than an idle one. */
  private static final long USUAL_EXCESS_MS = 100;

  /** Whatever could complete a Violation leaves each tier within 250 ms. */
  private static final long LONGEST_GAP_MS = 200;

  /** So few unconfirmed messages burden nobody. */
  private static final int FREE_MESSAGES = 8;

  private long quickestMs = Long.MAX_VALUE;
  private long latestMs;
  private long sentMs = Long.MIN_VALUE / 2;

  /** The shard has confirmed a message after so long. */
  public void onConfirmed(long tookMs) {
    quickestMs = Math.min(quickestMs, tookMs);
    latestMs = tookMs;
  }

  /** What was measured says nothing of a new leader. */
  public void reset() {
    quickestMs = Long.MAX_VALUE;
    latestMs = 0;
    sentMs = Long.MIN_VALUE / 2;
  }

  public void onSent(long nowMs) {
    sentMs = nowMs;
  }

  /**
   * How much longer than usual the shard takes, or 0.
   *
   * @param waitMs the age of the oldest message that it has not confirmed
   */
  public long slownessMs(long waitMs) {
    // A shard that has been slow from its first answer on must not pass for a distant one.
    long usualMs = Math.min(quickestMs, LONGEST_GAP_MS) + USUAL_EXCESS_MS;
    return Math.max(0, Math.max(waitMs, latestMs) - usualMs);
  }

  public boolean maySend(int unconfirmed, long waitMs, long nowMs) {
    return unconfirmed < FREE_MESSAGES
        || nowMs - sentMs >= Math.min(slownessMs(waitMs) / 8, LONGEST_GAP_MS);
  }
}
