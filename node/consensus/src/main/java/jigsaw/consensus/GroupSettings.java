package jigsaw.consensus;

/**
 * Timing and sizes of a group. All members use the same.
 *
 * @param heartbeatMs a leader is given up after five of these, and an election after three; raise
 *     it to half the longest round trip in a cluster that spans regions
 * @param entriesPerSnapshot how many entries pass between snapshots, and are replayed after a
 *     restart
 */
public record GroupSettings(int heartbeatMs, int entriesPerSnapshot) {
  public static final GroupSettings DEFAULT = new GroupSettings(30, 2000);

  public GroupSettings {
    if (heartbeatMs < 1 || entriesPerSnapshot < 1) {
      throw new IllegalArgumentException("heartbeatMs and entriesPerSnapshot must be positive");
    }
  }

  /** For a group whose elections no verdict waits for. Heartbeats are nearly all that it costs. */
  public GroupSettings unhurried() {
    return new GroupSettings(Math.max(heartbeatMs, 50), entriesPerSnapshot);
  }
}
