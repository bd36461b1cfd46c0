package jigsaw.robot.mavlink.packet;

/**
 * Follows one component's packets. Their numbers have eight bits, so the next number proves that
 * none was lost only if it comes too soon for them to have come round.
 */
public final class PacketNumbers {
  /** Longer than a heartbeat's period. */
  public static final long MOST_SILENT_MS = 1500;

  private final long[] sentMs = new long[Frame.SEQUENCES];
  private long count;
  private int sequence;
  private long latestMs;

  /** Takes its next packet, and returns whether any may have been lost since the one before. */
  public boolean skips(Frame frame, long timeMs) {
    int slot = (int) (count % Frame.SEQUENCES);
    // It may have been sending twice as fast as in the last round.
    boolean mayHaveComeRound =
        count >= Frame.SEQUENCES && 2 * (timeMs - latestMs) > latestMs - sentMs[slot];
    boolean skips = (count > 0 && !frame.follows(sequence)) || mayHaveComeRound || isSilent(timeMs);
    count++;
    sequence = frame.sequence();
    latestMs = Math.max(latestMs, timeMs);
    sentMs[slot] = latestMs;
    return skips;
  }

  public boolean isSilent(long nowMs) {
    return count > 0 && nowMs - latestMs > MOST_SILENT_MS;
  }
}
