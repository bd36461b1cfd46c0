package jigsaw.squad;

/** Another node that shares squads with this stripe. */
final class Peer {
  /** Twenty missed heartbeats. */
  private static final long SILENCE_MS = 1000;

  final int node;

  /** The run of that node that was last heard. */
  long incarnation;

  long lastHeardMs = Long.MIN_VALUE / 2;

  /** What it last said of {@link PeerChannels#mayHaveMissedBlocks}. */
  boolean mayHaveMissedBlocks;

  Peer(int node) {
    this.node = node;
  }

  boolean isHeard(long nowMs) {
    return nowMs - lastHeardMs < SILENCE_MS;
  }
}
