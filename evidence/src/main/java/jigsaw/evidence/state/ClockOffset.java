package jigsaw.evidence.state;

/**
 * An agent's clock minus the cluster's time. A reading that a jam has held up makes the clock look
 * slow, so a lower one counts only once a later one agrees with it.
 */
public final class ClockOffset {
  private static final long AGREES_WITHIN_MS = 250;

  /** What a jam has held up arrives together. */
  private static final long APART_MS = 500;

  private boolean known;
  private long offsetMs;
  private long doubtedMs;
  private long doubtedAtMs = Long.MAX_VALUE;

  public long ms() {
    return offsetMs;
  }

  public void read(long agentMs, long arrivedMs) {
    long readingMs = agentMs - arrivedMs;
    boolean agrees =
        doubtedAtMs != Long.MAX_VALUE && Math.abs(readingMs - doubtedMs) <= AGREES_WITHIN_MS;
    if (!known
        || readingMs >= offsetMs - AGREES_WITHIN_MS
        || (agrees && arrivedMs - doubtedAtMs >= APART_MS)) {
      known = true;
      offsetMs = readingMs;
      doubtedAtMs = Long.MAX_VALUE;
    } else if (!agrees) {
      doubtedMs = readingMs;
      doubtedAtMs = arrivedMs;
    }
  }
}
