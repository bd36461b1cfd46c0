package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;

/**
 * Reads the lines that waited, once the cluster's time is known, and gives each the interval in
 * which it happened. A sleep or an earlier run can make that wide.
 */
final class Dating {
  /** The clock as it was just before the pong. Drift is steady from that time on, if any. */
  record Before(boolean everSure, long offsetMs, long leaptMs, long driftFromMs) {}

  /** Hears what waited, in the order in which it came. */
  interface Listener {
    /** A run began at that time, or before. */
    default void started(boolean afterUncleanStop, long timeMs) {}

    /** Nothing but lines that may have drifted vouches for the time until then. */
    default void drifted(long untilMs) {}

    void said(Line line);
  }

  private final RobotClock clock;
  private final Before before;
  private final long offsetMs;
  private final long nowSteadyMs;
  private final long floorMs;
  private final long startMs;

  /** Earlier runs lie between the log's floor and this run's start. */
  Dating(RobotClock clock, Before before, long floorMs, long startSteadyMs) {
    this.clock = clock;
    this.before = before;
    offsetMs = clock.offsetMs();
    nowSteadyMs = clock.steadyMs();
    startMs = startSteadyMs + offsetMs;
    this.floorMs = Math.min(floorMs, startMs);
  }

  void read(byte[] waiting, int earlierBytes, Listener listener) {
    boolean sameClock = false;
    boolean drifted = false;
    for (ByteReader in = new ByteReader(waiting); in.remaining() > 0; ) {
      boolean earlier = in.position() < earlierBytes;
      boolean first = in.position() == 0;
      Waiting next = Waiting.read(in);
      if (earlier && first && next instanceof Waiting.Said) {
        // That run's start is in the log already, but who was connected to it is forgotten.
        listener.started(false, floorMs);
      }
      if (next instanceof Waiting.Started run) {
        sameClock = !earlier || clock.continues(run.boot(), run.originMs());
        listener.started(run.afterUncleanStop(), sameClock ? run.timeMs() + offsetMs : startMs);
      } else if (next instanceof Waiting.Said said) {
        Line line = said.line();
        if (!earlier || (sameClock && said.leaptMs() == 0)) {
          listener.said(onThisClock(said));
        } else if (said.dated() && said.leaptMs() == 0 && line.timeMs() <= startMs) {
          if (!drifted) {
            drifted = true;
            listener.drifted(startMs);
          }
          listener.said(line);
        } else {
          listener.said(line.shifted(startMs - line.timeMs()).spread(startMs - floorMs));
        }
      }
    }
  }

  /**
   * A leap of the system clock may have been a sleep, which moves the offset, or a setting, which
   * does not. The offsets before and after bound that in between.
   */
  private Line onThisClock(Waiting.Said said) {
    Line line = said.line();
    long mostMs = offsetMs - before.offsetMs;
    if (before.driftFromMs < nowSteadyMs) {
      long driftedMs = Math.max(0, line.timeMs() - before.offsetMs - before.driftFromMs);
      return line.shifted(mostMs * driftedMs / (nowSteadyMs - before.driftFromMs));
    }
    long leastMs = mostMs - (before.leaptMs - said.leaptMs());
    if (before.everSure && leastMs < mostMs) {
      leastMs = Math.max(leastMs, 0);
      mostMs = Math.min(mostMs, said.leaptMs());
    }
    long widthMs = Math.abs(mostMs - leastMs);
    return widthMs <= clock.datedWithinMs()
        ? line.shifted((leastMs + mostMs) / 2)
        : line.shifted(Math.max(leastMs, mostMs)).spread(line.timing().spreadMs() + widthMs);
  }
}
