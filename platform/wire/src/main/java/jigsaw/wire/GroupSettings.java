package jigsaw.wire;

/**
 * Timing and sizes of a group. All members use the same.
 *
 * @param heartbeatMs a leader is given up after five of these, and an election after three; raise
 *     it to half the longest round trip in a cluster that spans regions
 * @param entriesPerSnapshot how many entries pass between snapshots, and are replayed after a
 *     restart
 * @param shrinkAfterMs how long a member is silent before the other two go on as a pair. Only then
 *     can one of them restart without it; but from then on its return needs them both
 */
public record GroupSettings(int heartbeatMs, int entriesPerSnapshot, int shrinkAfterMs) {
  private static final int SHRINK_AFTER_MS = 10_000;

  private static final int UNHURRIED_ENTRIES = 2000;

  /** A shard's entries are small, so their bytes and their work mostly bring a snapshot sooner. */
  public static final GroupSettings DEFAULT = new GroupSettings(30, 8000);

  public GroupSettings {
    if (heartbeatMs < 1 || entriesPerSnapshot < 1 || shrinkAfterMs < 1) {
      throw new IllegalArgumentException("a group's times and sizes must be positive");
    }
  }

  public GroupSettings(int heartbeatMs, int entriesPerSnapshot) {
    this(heartbeatMs, entriesPerSnapshot, SHRINK_AFTER_MS);
  }

  /** For a group whose elections no verdict waits for. Heartbeats are nearly all that it costs. */
  public GroupSettings unhurried() {
    return new GroupSettings(
        Math.max(heartbeatMs, 50), Math.min(entriesPerSnapshot, UNHURRIED_ENTRIES), shrinkAfterMs);
  }
}
