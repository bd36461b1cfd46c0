package jigsaw.squad;

import jigsaw.host.Loop;

/**
 * Whether this stripe can vouch that it has folded all that its peers offered, and that what it had
 * to report is committed, with no unusual delay. While all of a squad's replicas can, one speaks
 * for them and they seldom compare their logs. This changes when things are sent, never what is
 * acknowledged or decided.
 */
final class Steadiness {
  /** A wait for a peer or the disk that is longer than this is unusual. */
  static final long USUAL_WAIT_MS = 150;

  private static final long RECOVERY_MS = 1000;

  private final Loop loop;
  private long upsetMs;

  Steadiness(Loop loop) {
    this.loop = loop;
    upset();
  }

  /** Something was lost, is late or is being repaired. */
  void upset() {
    upsetMs = nowMs();
  }

  boolean isSteady() {
    return nowMs() - upsetMs > RECOVERY_MS;
  }

  private long nowMs() {
    return Math.floorDiv(loop.monotonicNanos(), 1_000_000);
  }
}
