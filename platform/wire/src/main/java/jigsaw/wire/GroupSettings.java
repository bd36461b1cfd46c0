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

  /**
   * A follower keeps a tenth of this many entries in its heap after a snapshot, however large they
   * are, and no snapshot can come sooner than that. So a greater number loosens the heap's bound.
   */
  public static final GroupSettings DEFAULT = new GroupSettings(30, 2000);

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
    return new GroupSettings(Math.max(heartbeatMs, 50), entriesPerSnapshot, shrinkAfterMs);
  }
}
