package jigsaw.squad.ingest;

/**
 * Keeps one agent from filling the disks that all share. What counts is how densely it records, so
 * an ordinary backlog of any length is never held up.
 */
public final class Quota {
  static final long BYTES_PER_MS = 128;
  private static final long BURST_BYTES = 16 << 20;

  private long usedBytes;
  private long usedAtMs;

  /** Counts frames whose events span that long; false, and counts nothing, if there is no room. */
  public boolean take(int bytes, long spanMs, long nowMs) {
    if (bytes / BYTES_PER_MS < spanMs) {
      return true;
    }
    if (usedBytes > 0) {
      usedBytes = Math.max(0, usedBytes - BYTES_PER_MS * (nowMs - usedAtMs));
    }
    usedAtMs = nowMs;
    boolean fits = usedBytes + bytes <= BURST_BYTES;
    usedBytes += fits ? bytes : 0;
    return fits;
  }
}
