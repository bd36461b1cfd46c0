package jigsaw.agent.marker;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;

/**
 * Says when an agent looks for windows to mark. A fleet's markers fall due together, so each agent
 * has its own turn after a window's end. An agent in a crowd does not wait for it.
 */
public final class MarkerTimer {
  private static final long TURNS = 500;

  /**
   * How often to look again at a window that has ended and for which a source is not known to be
   * complete.
   */
  private static final long RETRY_MS = 50;

  /** A timer this long at most notices a clock that steps. */
  private static final long CLOCK_CHECK_MS = 2000;

  /** While the cluster's time is not known, it is asked for this often. */
  private static final long ASK_TIME_MS = 250;

  private final Mission mission;
  private final SpooledLog log;
  private final LongSupplier clockMs;
  private final LongSupplier spreadMs;
  private final boolean inGateway;
  private final Alarm alarm;

  /** Its place in the spread of the fleet's markers, of {@link #TURNS}. */
  private final long turn;

  private boolean awaitsLine;
  private boolean inCrowd;

  /** It runs {@code look} on the loop, which must then call it again to go on. */
  public MarkerTimer(
      Loop loop,
      RandomGenerator random,
      Mission mission,
      SpooledLog log,
      LongSupplier clockMs,
      LongSupplier spreadMs,
      boolean inGateway,
      Runnable look) {
    this.mission = mission;
    this.log = log;
    this.clockMs = clockMs;
    this.spreadMs = spreadMs;
    this.inGateway = inGateway;
    alarm = new Alarm(loop, look);
    turn = random.nextLong(TURNS);
  }

  /** Whether the agent's cell is near its limit, so that its marker may be what proves a crowd. */
  public boolean isInCrowd() {
    return inCrowd;
  }

  public void setInCrowd(boolean near) {
    inCrowd = near;
  }

  /** The agent has taken a line, before which it did or did not know the cluster's time. */
  public void afterLine(boolean knewTime) {
    if (awaitsLine) {
      awaitsLine = false;
      alarm.ringWithin(RETRY_MS);
    }
    if (!knewTime) {
      awaitClusterTime();
    } else if (inCrowd && log.windowEndedBy(clockMs.getAsLong())) {
      // The marker may prove the crowd, and may have waited for just this line.
      alarm.ringWithin(0);
    }
  }

  /** Nothing can be marked until the cluster's time is known. */
  public void awaitClusterTime() {
    alarm.ringWithin(ASK_TIME_MS);
  }

  /** Sets the timer for the next window that can be marked, if there is one. */
  public void schedule() {
    long nowMs = clockMs.getAsLong();
    if (log.windowEndedBy(nowMs)) {
      // A gateway may have thousands of robots that are behind, so each looks only after a line.
      awaitsLine = inGateway;
      alarm.ringWithin(awaitsLine ? CLOCK_CHECK_MS : RETRY_MS);
    } else if (log.nextWindow() <= log.lastWindow()) {
      long delayMs = Timings.MARKER_LEAST_DELAY_MS + spreadMs.getAsLong() * turn / TURNS;
      // Under a sealed off the next marker is far away, unless an event breaks the promise.
      long dueInMs = mission.endOf(mission.windowOf(nowMs)) + (inCrowd ? 0 : delayMs) - nowMs;
      long previousDueInMs = dueInMs - mission.windowMs();
      alarm.ringWithin(Math.min(previousDueInMs > 0 ? previousDueInMs : dueInMs, CLOCK_CHECK_MS));
    }
  }

  /** The timer stops with the mission's last window, but a later event may need a marker too. */
  public void scheduleAfterEnd() {
    if (log.owesMarkAfterEnd()) {
      schedule();
    }
  }

  public void stop() {
    alarm.stop();
  }
}
