package jigsaw.agent.link;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the session that carries new data. */
final class Failover {
  /** A replica that was left gets its agents back gradually, and only after it has had time. */
  private static final long AWAY_MS = 10_000;

  /** A node that has just started is busy with repair and with compiling, and slow to answer. */
  private static final long WARM_UP_MS = 15_000;

  /** When every replica is slow, resending adds to their load, so patience doubles up to this. */
  private static final int MAX_DOUBLINGS = 5;

  private final Replicas replicas;
  private final RandomGenerator random;
  private @Nullable Session active;
  private long awayUntilMs = Long.MIN_VALUE;
  private long warmUpMs;
  private int doublings;

  Failover(Replicas replicas, RandomGenerator random) {
    this.replicas = replicas;
    this.random = random;
  }

  @Nullable Session active() {
    return active;
  }

  boolean wantsHome(long nowMs) {
    return nowMs >= awayUntilMs;
  }

  /** Stretches a wait after replicas have been late in turn. */
  long stretch(long waitMs) {
    return waitMs << Math.max(0, doublings - 1);
  }

  void answeredInTime() {
    doublings = 0;
  }

  /**
   * Leaves a closed or silent session for a better one, and returns home when it is time.
   *
   * @return whether what was last sent must be sent again
   */
  boolean review(long nowMs) {
    if (active != null && active.healthy(nowMs) && replicas.open().contains(active)) {
      Session home = replicas.home();
      if (home != null
          && !home.awaitsPong()
          && !home.equals(active)
          && wantsHome(nowMs)
          && nowMs >= home.dialledMs + warmUpMs) {
        // So that it holds no acknowledgement until it has shown that it works.
        home.ping();
        active = home;
      }
      return false;
    }
    Session next = replicas.bestBut(active, nowMs);
    if (next == null && replicas.open().contains(active)) {
      return false;
    }
    if (next == null && !replicas.open().isEmpty()) {
      next = replicas.open().getFirst();
    }
    moveTo(next, nowMs);
    return next != null;
  }

  /** A replica says that the node is silent or slow. If it is in use, it must now answer soon. */
  void suspect(int node) {
    if (active != null
        && active.node == node
        && replicas.open().contains(active)
        && !active.awaitsPong()) {
      active.ping();
    }
  }

  /**
   * Leaves a node that finds the input future-dated for one that has not. Returns whether it did.
   */
  boolean leaveIfTurnedAway(long nowMs) {
    Session next = replicas.bestBut(active, nowMs);
    if (active == null || nowMs >= active.turnedAwayUntilMs) {
      return false;
    }
    if (next == null || nowMs < next.turnedAwayUntilMs) {
      replicas.hurryStandby(nowMs);
      return false;
    }
    moveTo(next, nowMs);
    return true;
  }

  /** An acknowledgement is late. Returns whether another session has taken over. */
  boolean late(long nowMs) {
    for (Session session : replicas.open()) {
      if (!session.awaitsPong()) {
        session.ping();
      }
    }
    Session next = replicas.bestBut(active, nowMs);
    if (next == null || nowMs - next.askedMs() >= next.patienceMs()) {
      replicas.hurryStandby(nowMs);
      return false;
    }
    doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
    moveTo(next, nowMs);
    return true;
  }

  private void moveTo(@Nullable Session next, long nowMs) {
    if (active != null) {
      awayUntilMs = nowMs + AWAY_MS + random.nextLong(AWAY_MS);
      warmUpMs = WARM_UP_MS + random.nextLong(WARM_UP_MS);
    }
    if (next == null) {
      // With every link gone, the replica that answers first is no warmer than home.
      warmUpMs = 0;
    }
    active = next;
  }
}
