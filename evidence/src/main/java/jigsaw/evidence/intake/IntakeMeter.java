package jigsaw.evidence.intake;

import jigsaw.wire.Timings;
import jigsaw.wire.agent.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far a stripe is behind its agents, whatever the cause, and from that sets their
 * credit. The lag rises at once and falls by halves, so that agents are seldom told of a change.
 */
final class IntakeMeter {
  private static final long HALF_LIFE_MS = 1000;

  private static final int LIVE_WINDOW_BYTES = 16 << 10;

  /** Some minutes of one agent's backlog. */
  private static final int REPLAY_WINDOW_BYTES = 32 << 10;

  /** A fleet's backlog waits on its agents, where what is urgent still goes first. */
  private static final int CROWDED_REPLAY_WINDOW_BYTES = 4 << 10;

  private static final long CROWDED_BYTES = 2 << 20;

  /** A backlog may queue for this long before its stripe counts as behind. */
  private static final long USUAL_REPLAY_WAIT_MS = 1000;

  /** Times one frame of a lane at a time. */
  private static final class Probe {
    @Nullable Session session;

    /** The frame is done when its session has released this much. */
    long throughBytes;

    long sinceMs;

    long waitMs(Lane lane, long nowMs) {
      if (session != null && (!session.isOpen() || session.hasReleased(lane, throughBytes))) {
        session = null;
      }
      return session == null ? 0 : nowMs - sinceMs;
    }
  }

  private final Probe live = new Probe();
  private final Probe replay = new Probe();
  private long lagMs;
  private long lagSetMs;
  private long latestWaitMs;
  private long replayBytes;

  /** About how long live frames wait, or 0 while the stripe keeps up. */
  long lagMs() {
    return lagMs;
  }

  /** The same for operators. What agents are told has a bound, and this has none. */
  long behindMs() {
    return lagMs < Timings.MOST_LAG_MS ? lagMs : Math.max(lagMs, latestWaitMs);
  }

  /** How far an agent may be ahead of what has been dealt with. */
  int windowBytes(Lane lane) {
    if (lane == Lane.LIVE) {
      return LIVE_WINDOW_BYTES;
    }
    return replayBytes < CROWDED_BYTES ? REPLAY_WINDOW_BYTES : CROWDED_REPLAY_WINDOW_BYTES;
  }

  /** Counts replay bytes that have arrived, or with a negative number those dealt with. */
  void addReplay(long bytes) {
    replayBytes += bytes;
  }

  /** Offers a frame, with which the session has sent that much, to be timed. */
  void time(Session session, Lane lane, long throughBytes, long nowMs) {
    Probe probe = lane == Lane.LIVE ? live : replay;
    if (probe.session == null) {
      probe.session = session;
      probe.throughBytes = throughBytes;
      probe.sinceMs = nowMs;
    }
  }

  /** Takes how late the loop is, as frames wait in their sockets for that long. */
  void tick(long nowMs, long loopLateMs) {
    long waitMs = Math.max(loopLateMs, live.waitMs(Lane.LIVE, nowMs));
    long replayWaitMs = replay.waitMs(Lane.REPLAY, nowMs);
    if (replayWaitMs > USUAL_REPLAY_WAIT_MS) {
      // Slower live batches are what leaves the backlog its share.
      waitMs =
          Math.max(waitMs, Math.max(2 * Timings.LEAST_LAG_MS, replayWaitMs - USUAL_REPLAY_WAIT_MS));
    }
    latestWaitMs = waitMs;
    if (waitMs > Math.max(Timings.BEHIND_MS, lagMs / 2)) {
      lagMs = Math.max(lagMs, Timings.LEAST_LAG_MS);
      while (lagMs < Math.min(waitMs, Timings.MOST_LAG_MS)) {
        lagMs *= 2;
      }
      lagSetMs = nowMs;
    } else if (lagMs > 0 && nowMs - lagSetMs >= HALF_LIFE_MS) {
      lagMs = lagMs == Timings.LEAST_LAG_MS ? 0 : lagMs / 2;
      lagSetMs = nowMs;
    }
  }
}
