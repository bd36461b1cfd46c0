package jigsaw.evidence.state;

/**
 * Keeps one agent from filling the disks that all share. What counts is how densely it records, so
 * an ordinary backlog of any length is never held up. Dates are the agent's word, so all its sparse
 * frames together get no more than the rate since the mission began. Nor may they run ahead of the
 * rate by more than a small part of the room that the disk has left.
 */
public final class Quota {
  public static final long BYTES_PER_MS = 128;
  private static final long BURST_BYTES = 16 << 20;

  /** For what an agent records before the mission begins. */
  private static final long HEAD_START_MS = 3_600_000;

  /** An agent has a quota at each of its three nodes, and each stores all: an eighth together. */
  private static final int PARTS_OF_THE_ROOM = 24;

  private static final long LEAST_PART_BYTES = 1 << 20;

  private final Bucket all = new Bucket();
  private final Bucket dense = new Bucket();
  private long sparseBytes;

  /** Counts frames whose events span that long; false, and counts nothing, if there is no room. */
  public boolean take(int bytes, long spanMs, long missionAgeMs, long diskRoomBytes, long nowMs) {
    if (!all.take(bytes, Math.max(LEAST_PART_BYTES, diskRoomBytes / PARTS_OF_THE_ROOM), nowMs)) {
      return false;
    }
    long earnedBytes = BYTES_PER_MS * (Math.max(0, missionAgeMs) + HEAD_START_MS);
    if (bytes / BYTES_PER_MS < spanMs && sparseBytes + bytes <= earnedBytes) {
      sparseBytes += bytes;
      return true;
    }
    boolean fits = dense.take(bytes, BURST_BYTES, nowMs);
    all.usedBytes -= fits ? 0 : bytes;
    return fits;
  }

  /** It drains at the rate. */
  private static final class Bucket {
    private long usedBytes;
    private long usedAtMs;

    boolean take(int bytes, long mostBytes, long nowMs) {
      if (usedBytes > 0) {
        usedBytes = Math.max(0, usedBytes - BYTES_PER_MS * (nowMs - usedAtMs));
      }
      usedAtMs = nowMs;
      boolean fits = usedBytes + bytes <= mostBytes;
      usedBytes += fits ? bytes : 0;
      return fits;
    }
  }
}
