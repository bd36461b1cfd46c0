package jigsaw.agent.link;

import java.util.random.RandomGenerator;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/** When an agent wants one more link: its first at once, a standby soon, a third in a crowd. */
final class LinkDemand {
  private static final int WANTED = 2;
  private static final long THIRD_LINK_LINGER_MS = 15_000;

  private final RandomGenerator random;
  private long standbyFromMs = FailureDetector.NEVER;
  private long standbySpreadMs = Timings.STANDBY_SPREAD_MS;
  private long allUntilMs = Long.MIN_VALUE;
  private long lastHandshakeMs;
  private long hurriedFromMs = FailureDetector.NEVER;

  LinkDemand(RandomGenerator random) {
    this.random = random;
  }

  void onWelcome(long handshakeMs) {
    lastHandshakeMs = handshakeMs;
    standbySpreadMs = Timings.STANDBY_SPREAD_MS;
  }

  /** A node has closed an open link. */
  void onBroken() {
    standbySpreadMs = Timings.BROKEN_SPREAD_MS;
  }

  void wantAll(boolean wanted, long nowMs) {
    allUntilMs =
        wanted ? FailureDetector.NEVER : Math.min(allUntilMs, nowMs + THIRD_LINK_LINGER_MS);
  }

  boolean wantsAll(long nowMs) {
    return nowMs < allUntilMs;
  }

  /**
   * From when another link is wanted. A standby is in no hurry while the only link answers, and
   * least of all if its node is behind. A slow handshake is the sign of a fleet that is calling all
   * at once, so even a hurried call first waits as long as the last one took.
   */
  long callFromMs(long nowMs, int usable, @Nullable ReplicaLink active) {
    if (usable != 1 || active == null) {
      standbyFromMs = FailureDetector.NEVER;
      hurriedFromMs = FailureDetector.NEVER;
      return usable >= WANTED && !wantsAll(nowMs) ? FailureDetector.NEVER : nowMs;
    }
    if (standbyFromMs == FailureDetector.NEVER) {
      standbyFromMs =
          nowMs
              + 2 * lastHandshakeMs
              + random.nextLong(Timings.STANDBY_SPREAD_MS / 4, standbySpreadMs);
    }
    if (!active.health().answers() || active.gate.holding()) {
      hurriedFromMs = Math.min(hurriedFromMs, nowMs + lastHandshakeMs);
    } else {
      hurriedFromMs = FailureDetector.NEVER;
    }
    boolean behind = active.detector.lagMs() > 0;
    return Math.min(
        Math.min(hurriedFromMs, active.detector.urgentLateFromMs() + lastHandshakeMs),
        standbyFromMs + (behind ? Timings.HOLD_DOWN_MS : 0));
  }
}
