package jigsaw.agent;

import java.util.HashMap;
import java.util.Map;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;

/**
 * Gives a robot's lines the cluster's time. While it is not sure of that, they wait in the spool,
 * because a stamp in the log cannot be taken back.
 */
final class Timekeeper implements ClusterTime {
  /**
   * A sign of life with no time of its own is dated back by the feed's lag, so that it does not
   * pass events that are still on their way. This bounds that lag.
   */
  private static final long MAX_LAG_MS = 2000;

  /** While stamps may be off by more than the tolerance, doubt is recorded this far ahead. */
  private static final long LOOSE_AHEAD_MS = 5000;

  private final RobotClock clock;
  private final StallDetector stalls;
  private final Staging staging;
  private final Feeds feeds;
  private final Recorder recorder;
  private final long startSteadyMs;

  /** Among the lines that wait, the latest time of each feed. */
  private final Map<String, Long> latestMs = new HashMap<>();

  /**
   * How many of the waiting bytes are from earlier runs, whose clocks nobody can check any more.
   */
  private int earlierBytes;

  private boolean begun;
  private boolean overflowed;
  private long waitingEvents;
  private long lagMs;
  private long looseUntilMs;

  /**
   * {@code dated} says that its run had had the cluster's time, so it is at least roughly right.
   */
  private record Waiting(Line line, boolean dated) {
    byte[] encode() {
      return new ByteWriter().raw(line.encode()).bool(dated).toBytes();
    }

    static Waiting read(ByteReader in) {
      return new Waiting(Line.read(in), in.bool());
    }
  }

  Timekeeper(Loop loop, RobotClock clock, Staging staging, Feeds feeds, Recorder recorder) {
    this.clock = clock;
    stalls = new StallDetector(loop, clock);
    this.staging = staging;
    this.feeds = feeds;
    this.recorder = recorder;
    startSteadyMs = clock.steadyMs();
    earlierBytes = staging.undatedBytes();
    for (ByteReader in = new ByteReader(staging.undated()); in.remaining() > 0; ) {
      waitingEvents += Waiting.read(in).line.kind() == Line.Kind.EVENT ? 1 : 0;
    }
    // Lines from earlier runs will be logged after a blind, which takes a number too.
    waitingEvents += earlierBytes > 0 ? 1 : 0;
    feeds.begin(startSteadyMs);
  }

  @Override
  public boolean isSure() {
    return clock.isSure();
  }

  @Override
  public boolean wantsSample() {
    return clock.wantsSample();
  }

  @Override
  public Receipt take(Line line) {
    long nowMs = clock.steadyMs();
    if (line.ownTime() && line.timeMs() > nowMs + RobotClock.SLACK_MS) {
      if (line.kind() == Line.Kind.EVENT) {
        pass(doubtOf(line, nowMs, nowMs));
      }
      return Receipt.refused("it is dated " + (line.timeMs() - nowMs) + " ms ahead of the clock");
    }
    long earliestMs = stalls.earliestArrivalMs();
    if (!line.ownTime()
        && earliestMs < nowMs - RobotClock.SLACK_MS
        && line.kind() != Line.Kind.LOST) {
      return takeUntimely(line, earliestMs, nowMs);
    }
    long timeMs = line.ownTime() ? Math.min(line.timeMs(), nowMs) : nowMs;
    if (!line.isNumbered() && line.kind() == Line.Kind.EVENT) {
      lagMs = Math.min(nowMs - timeMs, MAX_LAG_MS);
    } else if (!line.isNumbered() && line.kind() == Line.Kind.ALIVE && !line.ownTime()) {
      timeMs -= lagMs;
    }
    return pass(line.at(Math.max(0, timeMs)));
  }

  @Override
  public void close() {
    stalls.close();
  }

  /** Takes a line that has no time of its own and was written at an unknown moment of a stall. */
  private Receipt takeUntimely(Line line, long fromMs, long untilMs) {
    if (line.kind() != Line.Kind.EVENT) {
      return pass(line.at(fromMs));
    }
    Receipt receipt = pass(doubtOf(line, fromMs, untilMs));
    return receipt.refusal() != null
        ? receipt
        : Receipt.refused("it has no time, and waited up to " + (untilMs - fromMs) + " ms");
  }

  @Override
  public boolean heard(long clusterMs, long roundTripMs) {
    long oldOffsetMs = clock.offsetMs();
    long staleFromMs = clock.staleFromMs();
    RobotClock.Reading reading = clock.sample(clusterMs, roundTripMs);
    if (reading == RobotClock.Reading.UNSURE) {
      return false;
    }
    if (reading == RobotClock.Reading.STEPPED) {
      feeds.take(Line.of(Line.Kind.LOST, clock.nowMs()));
    }
    if (!begun || staging.undatedBytes() > 0 || overflowed) {
      release(oldOffsetMs, reading == RobotClock.Reading.DRIFTED ? staleFromMs : Long.MAX_VALUE);
    }
    return true;
  }

  private Receipt pass(Line steady) {
    Line line = steady.shifted(clock.offsetMs());
    if (clock.isSure()) {
      return log(line);
    }
    if (overflowed || !recorder.hasRoomToWait()) {
      overflowed = true;
      return Receipt.FULL;
    }
    long floorMs = latestMs.getOrDefault(line.feed(), 0L);
    if (!line.isNumbered()
        && line.kind() == Line.Kind.EVENT
        && line.timeMs() < floorMs - RobotClock.SLACK_MS) {
      stage(doubtOf(line, floorMs, clock.nowMs()));
      return Receipt.late(floorMs - line.timeMs());
    }
    latestMs.put(line.feed(), Math.max(floorMs, line.timeMs()));
    stage(line);
    if (line.kind() != Line.Kind.EVENT && line.kind() != Line.Kind.LOST) {
      return Receipt.NOTED;
    }
    waitingEvents++;
    return Receipt.of(feeds.forecastSeq(line) + waitingEvents);
  }

  private void stage(Line line) {
    staging.addUndated(new Waiting(line, clock.wasEverSure()).encode());
  }

  private Receipt log(Line line) {
    long looseMs = clock.looseByMs();
    if (looseMs > 0 && line.kind() != Line.Kind.END && line.timeMs() + looseMs >= looseUntilMs) {
      looseUntilMs = line.timeMs() + looseMs + LOOSE_AHEAD_MS;
      feeds.doubtUntil(looseUntilMs);
    }
    return feeds.take(line);
  }

  /** A blind in place of a refused line. It keeps that line's number, so the feed shows no gap. */
  private static Line doubtOf(Line refused, long fromMs, long untilMs) {
    return refused.with(Feeds.doubtOf(refused.event(), fromMs, untilMs));
  }

  /**
   * Logs the waiting lines, with their times corrected. They were dated with the old offset, or
   * with none at the start of an earlier run. Drift is steady, so the correction for it grows from
   * zero at {@code driftFromMs} on the steady clock.
   */
  private void release(long oldOffsetMs, long driftFromMs) {
    byte[] lines = staging.undated();
    staging.clearUndated();
    if (!begun) {
      long startMs = startSteadyMs + clock.offsetMs();
      feeds.begin(startMs);
      releaseEarlier(new ByteReader(lines, 0, earlierBytes), startMs);
    }
    ByteReader in = new ByteReader(lines, earlierBytes, lines.length - earlierBytes);
    while (in.remaining() > 0) {
      Line line = Waiting.read(in).line;
      long byMs = clock.offsetMs() - oldOffsetMs;
      if (driftFromMs < clock.steadyMs()) {
        long driftedMs = Math.max(0, line.timeMs() - oldOffsetMs - driftFromMs);
        byMs = byMs * driftedMs / (clock.steadyMs() - driftFromMs);
      }
      log(line.shifted(byMs));
    }
    if (overflowed) {
      feeds.take(Line.of(Line.Kind.LOST, clock.nowMs()));
    }
    begun = true;
    overflowed = false;
    earlierBytes = 0;
    waitingEvents = 0;
    latestMs.clear();
  }

  /**
   * Logs the lines of earlier runs, assuming that their clock was as wrong as this run's. If it was
   * not, even their numbers do not show when something was lost, so all that time is in doubt.
   */
  private void releaseEarlier(ByteReader in, long startMs) {
    if (in.remaining() == 0) {
      return;
    }
    long fromMs = recorder.completeMs();
    feeds.doubtBeforeStart();
    while (in.remaining() > 0) {
      Waiting waiting = Waiting.read(in);
      Line line = waiting.line.shifted(waiting.dated ? 0 : clock.offsetMs());
      if (line.timeMs() >= fromMs && line.timeMs() <= startMs) {
        feeds.take(line);
      }
    }
    feeds.begin(startMs);
  }
}
