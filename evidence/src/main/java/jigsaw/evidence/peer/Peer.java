package jigsaw.evidence.peer;

import jigsaw.wire.Timings;

/**
 * Another node that shares squads with this stripe. All parts of the stripe ask here whether it is
 * {@linkplain Timings#SILENT_MS silent} or {@linkplain Timings#DEAD_MS dead}.
 */
public final class Peer {
  public static final long SILENT_TICKS = Timings.SILENT_MS / Timings.STRIPE_TICK_MS;
  private static final long DEAD_TICKS = Timings.DEAD_MS / Timings.STRIPE_TICK_MS;
  private static final long HEARTBEAT_TICKS = Timings.PEER_HEARTBEAT_MS / Timings.STRIPE_TICK_MS;

  public final int node;

  /** The run of that node that was last heard. */
  long incarnation;

  /** The version of the mission in its last datagram. Under another than ours it is not heard. */
  int missionVersion;

  long lastHeardMs = Long.MIN_VALUE / 2;

  /** This stripe's ticks since then, so that its own pauses and load make no peer seem silent. */
  long unheardTicks = Long.MAX_VALUE / 2;

  /** Whether a live message could not be sent to it, and it has not been heard since. */
  boolean unreachable;

  /** What it last said of {@link PeerChannels#mayHaveMissedBlocks}. */
  boolean mayHaveMissedBlocks;

  Peer(int node) {
    this.node = node;
  }

  public long lastHeardMs() {
    return lastHeardMs;
  }

  public int missionVersion() {
    return missionVersion;
  }

  public boolean isUnreachable() {
    return unreachable;
  }

  /** Whether it is heard, and last said that it may have missed blocks. */
  public boolean mayHaveMissedBlocks(long nowMs) {
    return mayHaveMissedBlocks && isHeard(nowMs);
  }

  /** Whether its last heartbeat has come. */
  public boolean isPrompt() {
    return unheardTicks <= HEARTBEAT_TICKS;
  }

  public boolean isSilent() {
    return unheardTicks >= SILENT_TICKS;
  }

  /** Whether it has stayed silent for another heartbeat. */
  public boolean staysSilent() {
    return unheardTicks >= SILENT_TICKS + HEARTBEAT_TICKS;
  }

  /**
   * Whether it has been silent for so long that agents should go elsewhere. Time for which this
   * stripe was held up does not count, or an overload would send them all into new handshakes.
   */
  public boolean isGivenUp() {
    return unheardTicks >= DEAD_TICKS;
  }

  /** Whether it is not dead. This goes by the clock, since it decides what counts as a copy. */
  public boolean isHeard(long nowMs) {
    return nowMs - lastHeardMs < Timings.DEAD_MS;
  }
}
