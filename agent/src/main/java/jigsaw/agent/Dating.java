package jigsaw.agent;

import java.util.OptionalLong;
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

  /** An action that is older than this, and than the mission, more likely has a wrong time. */
  private static final long MISDATED_MS = 60_000;

  /** The same in a log that has not begun, which may still get the time before the mission. */
  private static final long MISDATED_AT_FIRST_MS = 365L * 86_400_000;

  private final RobotClock clock;
  private final Before before;
  private final long offsetMs;
  private final long nowSteadyMs;
  private final long floorMs;
  private final long startMs;
  private final long countsFromMs;

  /** Earlier runs lie between the log's floor and this run's start. */
  Dating(RobotClock clock, Before before, long floorMs, long startSteadyMs, long countsFromMs) {
    this.countsFromMs = countsFromMs;
    this.clock = clock;
    this.before = before;
    offsetMs = clock.offsetMs();
    nowSteadyMs = clock.steadyMs();
    startMs = startSteadyMs + offsetMs;
    this.floorMs = Math.min(floorMs, startMs);
  }

  /** The line has the cluster's time, which was so long ago when it came. */
  static boolean isMisdated(Line line, long ageMs, long logEndMs, long countsFromMs) {
    return line.hasEvent()
        && StandIns.isAction(line.event())
        && line.timeMs() < countsFromMs
        && ageMs > (logEndMs > countsFromMs ? MISDATED_MS : MISDATED_AT_FIRST_MS);
  }

  void read(byte[] waiting, int earlierBytes, Listener listener) {
    long logEndMs = floorMs;
    OptionalLong inheritedMs = shiftOfInherited(waiting);
    OptionalLong shiftMs = OptionalLong.empty();
    boolean drifted = false;
    for (ByteReader in = new ByteReader(waiting); in.remaining() > 0; ) {
      boolean earlier = in.position() < earlierBytes;
      boolean first = in.position() == 0;
      Waiting next = Waiting.read(in);
      if (earlier && first && !(next instanceof Waiting.Started)) {
        // That run's start is in the log already, but who was connected to it is forgotten.
        listener.started(false, floorMs);
      }
      Line unvouched = null;
      switch (next) {
        case Waiting.Started run -> {
          shiftMs = earlier ? shiftOf(run) : OptionalLong.of(0);
          long atMs = shiftMs.isEmpty() ? startMs : run.timeMs() + shiftMs.getAsLong() + offsetMs;
          listener.started(run.afterUncleanStop(), atMs);
        }
        case Waiting.Said(Line line, boolean dated, long leaptMs, long ageMs) -> {
          if (!earlier || (shiftMs.isPresent() && leaptMs == 0)) {
            Line timed = onThisClock(line.shifted(shiftMs.orElse(0)), leaptMs);
            if (isMisdated(timed, ageMs, logEndMs, countsFromMs)) {
              timed = onThisClock(line.shifted(ageMs + shiftMs.orElse(0)), leaptMs);
              timed = timed.with(StandIns.of(line.event(), timed.timeMs(), timed.timeMs()));
            }
            logEndMs = Math.max(logEndMs, timed.timeMs());
            listener.said(timed);
          } else if (dated && leaptMs == 0 && line.timeMs() <= startMs) {
            unvouched = isMisdated(line, ageMs, logEndMs, countsFromMs) ? undated(line) : line;
          } else {
            listener.said(undated(line));
          }
        }
        case Waiting.Inherited(Line line) -> {
          if (inheritedMs.isPresent()) {
            unvouched = onThisClock(line.shifted(inheritedMs.getAsLong()), 0);
          } else {
            listener.said(undated(line));
          }
        }
      }
      if (unvouched != null) {
        if (!drifted) {
          drifted = true;
          listener.drifted(startMs);
        }
        listener.said(unvouched);
      }
    }
  }

  private Line undated(Line line) {
    return line.shifted(startMs - line.timeMs()).spread(startMs - floorMs);
  }

  /** From an earlier run's steady clock to this one's, if that is known. */
  private OptionalLong shiftOf(Waiting.Started run) {
    RobotClock.Origin origin = clock.origin();
    return origin.continues(run.origin())
        ? OptionalLong.of(origin.timeMs() - run.origin().timeMs())
        : OptionalLong.empty();
  }

  /**
   * Inherited lines have only their time by the system clock. That is believed as a late line's is,
   * if they all fall between the log's end and the next run's start, in a boot that had never
   * slept.
   */
  private OptionalLong shiftOfInherited(byte[] waiting) {
    long firstMs = Long.MAX_VALUE;
    long lastMs = Long.MIN_VALUE;
    for (ByteReader in = new ByteReader(waiting); in.remaining() > 0; ) {
      Waiting next = Waiting.read(in);
      if (next instanceof Waiting.Inherited(Line line)) {
        firstMs = Math.min(firstMs, line.timeMs());
        lastMs = Math.max(lastMs, line.timeMs());
      } else if (next instanceof Waiting.Started run) {
        OptionalLong shiftMs = shiftOf(run);
        boolean fits =
            shiftMs.isPresent()
                && Boot.stayedAwake(0, run.origin().sleptMs())
                && firstMs >= run.origin().timeMs()
                && firstMs >= floorMs - shiftMs.getAsLong() - offsetMs
                && lastMs <= run.timeMs();
        return fits ? shiftMs : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  /**
   * A leap of the system clock may have been a sleep, which moves the offset, or a setting, which
   * does not. The offsets before and after bound that in between.
   */
  private Line onThisClock(Line line, long leaptMs) {
    long mostMs = offsetMs - before.offsetMs;
    if (before.driftFromMs < nowSteadyMs) {
      long driftedMs = Math.max(0, line.timeMs() - before.offsetMs - before.driftFromMs);
      return line.shifted(mostMs * driftedMs / (nowSteadyMs - before.driftFromMs));
    }
    long leastMs = mostMs - (before.leaptMs - leaptMs);
    if (before.everSure && leastMs < mostMs) {
      leastMs = Math.max(leastMs, 0);
      mostMs = Math.min(mostMs, leaptMs);
    }
    long widthMs = Math.abs(mostMs - leastMs);
    return widthMs <= clock.datedWithinMs()
        ? line.shifted((leastMs + mostMs) / 2)
        : line.shifted(Math.max(leastMs, mostMs)).spread(line.timing().spreadMs() + widthMs);
  }
}
