package jigsaw.agent;

import java.util.stream.LongStream;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteReader;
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
  private final ResentLines repeats;
  private final SpooledLog log;
  private final Staging staging;
  private final Feeds feeds;
  private final Recorder recorder;
  private final long startSteadyMs;

  /** How many of the waiting bytes are from earlier runs. */
  private int earlierBytes;

  private boolean startNoted;
  private boolean overflowed;
  private long waitingEvents;
  private long lagMs;
  private long looseUntilMs;

  Timekeeper(Loop loop, RobotClock clock, SpooledLog log, Feeds feeds, Recorder recorder) {
    this.clock = clock;
    this.log = log;
    this.feeds = feeds;
    this.recorder = recorder;
    staging = log.staging();
    stalls = new StallDetector(loop, clock, feeds::drain);
    repeats = new ResentLines(staging, clock);
    startSteadyMs = clock.steadyMs();
    earlierBytes = staging.undatedBytes();
    for (ByteReader in = new ByteReader(staging.undated()); in.remaining() > 0; ) {
      // A start mostly leads to a blind, which takes a number too.
      Waiting next = Waiting.read(in);
      if (next instanceof Waiting.Inherited(Line line)) {
        repeats.rememberInherited(line);
      } else if (next instanceof Waiting.Said said && said.ageMs() == Waiting.Said.UNTOLD) {
        repeats.rememberInherited(said.line());
      }
      boolean numbered =
          switch (next) {
            case Waiting.Said said -> takesNumber(said.line());
            case Waiting.Inherited old -> takesNumber(old.line());
            case Waiting.Started _ -> true;
          };
      waitingEvents += numbered ? 1 : 0;
    }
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
    if (line.client() != Line.SOLE_CLIENT) {
      stalls.check();
    }
    long nowMs = clock.steadyMs();
    ResentLines.Finding finding = repeats.find(line);
    if (finding == ResentLines.Finding.REPEAT) {
      return Receipt.REPEAT;
    }
    if (line.timeMs() > nowMs + RobotClock.SLACK_MS) {
      String cause = "it is dated " + (line.timeMs() - nowMs) + " ms ahead of the clock";
      return line.hasEvent() ? refuse(line.at(nowMs), cause) : Receipt.refused(cause);
    }
    if (clock.isSure()
        && Dating.isMisdated(
            line.shifted(clock.offsetMs()),
            nowMs - line.timeMs(),
            log.floorMs(),
            feeds.countsFromMs())) {
      return refuse(line.at(nowMs), "it is dated before the mission; 't' is in epoch milliseconds");
    }
    long spreadMs = line.timing().spreadMs();
    Line timed =
        line.at(Math.clamp(line.timeMs(), 0, Math.max(0, nowMs)))
            .spread(spreadMs > clock.datedWithinMs() ? spreadMs : 0);
    if (finding == ResentLines.Finding.EITHER) {
      return refuse(
          timed, "it has the number of an earlier line, and no 't' that tells them apart");
    }
    if (!timed.isDated() && line.hasEvent() && StandIns.isAction(line.event())) {
      return refuse(timed, "it has no time, and waited up to " + spreadMs + " ms; give it a 't'");
    }
    if (!line.isNumbered() && line.hasEvent()) {
      lagMs = line.ownTime() ? Math.min(nowMs - timed.timeMs(), MAX_LAG_MS) : 0;
    } else if (!line.isNumbered() && line.kind() == Line.Kind.ALIVE && !line.ownTime()) {
      timed = timed.at(Math.max(0, timed.timeMs() - lagMs));
    }
    Receipt receipt = pass(timed);
    if (receipt.refusal() == null) {
      repeats.remember(line);
    }
    return receipt;
  }

  @Override
  public void close() {
    stalls.close();
  }

  @Override
  public boolean heard(long clusterMs, long roundTripMs) {
    // This notices a leap, so that the sample does not take it along unseen.
    var _ = clock.isSure();
    boolean everSure = clock.wasEverSure();
    long offsetMs = clock.offsetMs();
    long leaptMs = clock.leaptMs();
    long staleFromMs = clock.staleFromMs();
    RobotClock.Reading reading = clock.sample(clusterMs, roundTripMs);
    if (reading == RobotClock.Reading.UNSURE) {
      return false;
    }
    if (reading == RobotClock.Reading.STEPPED) {
      feeds.admit(Line.of(Line.Kind.LOST, clock.nowMs()));
    }
    noteStart();
    if (staging.undatedBytes() > 0) {
      long driftFromMs = reading == RobotClock.Reading.DRIFTED ? staleFromMs : Long.MAX_VALUE;
      release(new Dating.Before(everSure, offsetMs, leaptMs, driftFromMs));
    }
    return true;
  }

  /** A blind takes the line's place and its number, so that its feed shows no gap. */
  private Receipt refuse(Line line, String cause) {
    Receipt receipt = pass(line.with(StandIns.of(line.event(), line.timeMs(), line.timeMs())));
    return receipt.equals(Receipt.FULL) ? receipt : Receipt.refused(cause);
  }

  private Receipt pass(Line steady) {
    Line line = steady.shifted(clock.offsetMs());
    if (clock.isSure()) {
      doubtIfLoose(line);
      return feeds.take(line);
    }
    noteStart();
    if (!line.mustFit() && (overflowed || !recorder.hasRoomToWait())) {
      if (!overflowed) {
        overflowed = true;
        // It ends any off, so that the loss shows even if this run never learns the time.
        stage(Line.of(Line.Kind.LOST, line.timeMs()));
      }
      return Receipt.FULL;
    }
    stage(line);
    if (!takesNumber(line)) {
      return Receipt.NOTED;
    }
    long seq = feeds.forecastSeq(line) + ++waitingEvents;
    return line.isDated() ? Receipt.of(seq) : Receipt.undated(seq);
  }

  private static boolean takesNumber(Line line) {
    return line.hasEvent() || line.kind() == Line.Kind.LOST;
  }

  private void noteStart() {
    if (!startNoted) {
      startNoted = true;
      boolean unclean = staging.takeUncleanStop();
      staging.addUndated(new Waiting.Started(startSteadyMs, unclean, clock.origin()).encode());
    }
  }

  private void stage(Line line) {
    long ageMs = Math.max(0, clock.nowMs() - line.timeMs());
    staging.addUndated(
        new Waiting.Said(line, clock.wasEverSure(), clock.leaptMs(), ageMs).encode());
  }

  private void doubtIfLoose(Line line) {
    long looseMs = clock.looseByMs();
    boolean needsTime =
        line.hasEvent()
            || (line.kind() != Line.Kind.END && line.kind() != Line.Kind.OPEN && !feeds.isOff());
    if (looseMs > 0 && needsTime && line.timeMs() + looseMs >= looseUntilMs) {
      looseUntilMs = line.timeMs() + looseMs + LOOSE_AHEAD_MS;
      feeds.doubtUntil(looseUntilMs);
    }
  }

  /** Logs the waiting lines. None overtakes another, since all have been answered as recorded. */
  private void release(Dating.Before before) {
    byte[] waiting = staging.undated();
    staging.clearUndated();
    Dating dating = new Dating(clock, before, log.floorMs(), startSteadyMs, feeds.countsFromMs());
    long[] earliestMs = earliestFromEachOn(dating, waiting);
    dating.read(
        waiting,
        earlierBytes,
        new Dating.Listener() {
          private int next;

          @Override
          public void started(boolean afterUncleanStop, long timeMs) {
            feeds.restart(afterUncleanStop, timeMs);
          }

          @Override
          public void drifted(long untilMs) {
            feeds.doubtUntil(untilMs);
          }

          @Override
          public void said(Line line) {
            feeds.expect(earliestMs[++next]);
            doubtIfLoose(line);
            feeds.admit(line);
          }
        });
    if (overflowed) {
      feeds.admit(Line.of(Line.Kind.LOST, clock.nowMs()));
    }
    overflowed = false;
    earlierBytes = 0;
    waitingEvents = 0;
  }

  /** For each line, the earliest time of an event from that line on. It ends with no bound. */
  private long[] earliestFromEachOn(Dating dating, byte[] waiting) {
    LongStream.Builder each = LongStream.builder();
    dating.read(
        waiting,
        earlierBytes,
        line -> each.add(takesNumber(line) ? line.earliestMs() : Long.MAX_VALUE));
    long[] timesMs = each.add(Long.MAX_VALUE).build().toArray();
    for (int i = timesMs.length - 2; i >= 0; i--) {
      timesMs[i] = Math.min(timesMs[i], timesMs[i + 1]);
    }
    return timesMs;
  }
}
