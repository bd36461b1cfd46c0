package jigsaw.agent;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.news.BreachGuard;
import jigsaw.agent.news.WouldBreak;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Gives a robot's lines the cluster's time. While it is not sure of that, they wait in the spool,
 * because a stamp in the log cannot be taken back. They also wait while the log fills its memory.
 */
final class Timekeeper {
  /**
   * A sign of life with no time of its own is dated back by the source's lag, so that it does not
   * pass events that are still on their way. This bounds that lag.
   */
  private static final long MAX_LAG_MS = 2000;

  /** While stamps may be off by more than the tolerance, doubt is recorded this far ahead. */
  private static final long LOOSE_AHEAD_MS = 5000;

  /** Doubt for a late line that finds no room begins this early, so that few need a new one. */
  private static final long LOST_STEP_MS = 1000;

  /** While pages follow each other this quickly, the newest lines are worth waiting for. */
  private static final long NEXT_PAGE_MS = 500;

  private final Map<String, Concerns> named = new HashMap<>(0);

  /** By source, what its last sign of life said, also while that waits for the cluster's time. */
  private final Map<String, Boolean> recordsFirst = new HashMap<>(0);

  private final BreachGuard guard;
  private final RobotClock clock;

  private final ResentLines repeats;
  private final FirstLines firstLines;
  private final SpooledLog log;
  private final Staging staging;
  private final Merge merge;
  private final Recorder recorder;
  private final WaitingRoom room;
  private final Advice advice;
  private final LongConsumer holdBack;
  private final Runnable damage;
  private final long startSteadyMs;

  private boolean startNoted;
  private boolean overflowed;

  /** Since it overflowed, the earliest time from which a staged line says that all is lost. */
  private long lostFromMs;

  private long lagMs;
  private long looseUntilMs;

  /**
   * It tells {@code holdBack} how long nothing should be sent, and runs {@code damage} when lines
   * that waited on disk cannot be read.
   */
  Timekeeper(
      GroupParts group,
      SpooledLog log,
      Merge merge,
      Recorder recorder,
      Advice advice,
      BreachGuard guard,
      LongConsumer holdBack,
      Runnable damage) {
    this.advice = advice;
    this.guard = guard;
    this.damage = damage;
    this.holdBack = holdBack;
    clock = group.robotClock();
    this.log = log;
    this.merge = merge;
    this.recorder = recorder;
    staging = log.staging();

    repeats = new ResentLines(staging, clock, recorder.doubts());
    firstLines = new FirstLines(staging, clock);
    startSteadyMs = clock.steadyMs();
    room =
        new WaitingRoom(
            group, log, () -> clock.isSure() && recorder.hasRoomForPage(), new Release());
    if (clock.isTrusted()) {
      startNoted = true;
      merge.restart(staging.takeUncleanStop(), startSteadyMs);
    }
  }

  /** Whether events and markers may be stamped now. */
  boolean isSure() {
    return clock.isOfGateway() ? startIfEverSure() : clock.isSure() && room.isEmpty();
  }

  boolean wantsSample() {
    return clock.wantsSample();
  }

  /** Takes a line whose times are on the robot's steady clock. */
  Receipt take(Line given) {
    Line line = given.unconditional();
    if (clock.isOfGateway()) {
      return takeRelayed(line);
    }
    long nowMs = clock.steadyMs();
    ResentLines.Finding finding = repeats.find(line);
    if (finding == ResentLines.Finding.REPEAT && redescribes(line)) {
      // A greeting borrows the number and time of a line that is sent again, but is itself new.
      long number = repeats.lastNumberOf(line.source());
      return pass(line.as(Line.Kind.VOUCH).numbered(line.source(), number).takenAt(nowMs, 0));
    } else if (finding == ResentLines.Finding.REPEAT) {
      return Receipt.REPEAT;
    } else if (finding == ResentLines.Finding.REFUSED) {
      return Receipt.refused("its time was refused when it first came");
    }

    if (line.timeMs() > nowMs + RobotClock.SLACK_MS) {
      String cause = "it is dated " + (line.timeMs() - nowMs) + " ms ahead of the clock";
      Receipt receipt = line.hasEvent() ? refuse(line.at(nowMs), cause) : Receipt.refused(cause);
      if (line.hasEvent() && !receipt.mayRetry()) {
        repeats.rememberRefused(line);
      } else if (!line.hasEvent()
          && line.isSignOfLife()
          && line.concerns() != null
          && !line.concerns().equals(named.get(line.source()))) {
        // It vouches for no time, but still bounds what its source reports.
        pass(line.as(Line.Kind.VOUCH).takenAt(nowMs, Event.MAX_TIME_MS));
      }
      return receipt;
    }
    if (clock.isSure()
        && Dating.isMisdated(
            line.shifted(clock.offsetMs()),
            nowMs - line.timeMs(),
            log.floorMs(),
            merge.countsFromMs())) {
      return refuse(line.at(nowMs), "it is dated before the mission; 't' is in epoch milliseconds");
    }
    long spreadMs = line.timing().spreadMs();
    Line timed =
        line.with(OffPromise.allowingFor(clock.conversionErrorMs(), line.event()))
            .takenAt(nowMs, spreadMs > clock.datedWithinMs() ? spreadMs : 0);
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
    timed = firstLines.withKernelsWord(timed);
    boolean losesTime = !isSure() && !line.isHangUp() && firstLines.losesTime(timed);
    if (line.isSignOfLife() && (line.recordsFirst() || recordsFirst(line.source()))) {
      recordsFirst.put(line.source(), line.recordsFirst());
      guard.expectQuestions();
    } else if (given.claims().has(SourceClaims.Flag.UNLESS_BREACH)
        && line.kind() == Line.Kind.EVENT
        && recordsFirst(line.source())) {
      Receipt refusal = refuseIfBreach(line, timed);
      if (refusal != null) {
        return refusal;
      }
    }
    Receipt receipt = pass(timed);
    if (receipt.refusal() == null) {
      if ((losesTime || receipt.undated()) && isRefusedIfUndated(line)) {
        repeats.rememberRefused(line);
        return Receipt.refused(
            "the clock may have been set since its 't', so it is kept only as doubt; give it a 'clock_set'");
      }
      repeats.remember(line);
      if (line.hasEvent() && !receipt.undated()) {
        guard.note(timed.shifted(clock.offsetMs()).event());
      }
    }
    return receipt;
  }

  private boolean recordsFirst(String source) {
    SourceState known = staging.source(source);
    return recordsFirst.getOrDefault(source, known != null && known.recordsFirst());
  }

  /**
   * Returns null if the action may be recorded. One that was refused stays so if it comes again.
   */
  private @Nullable Receipt refuseIfBreach(Line line, Line timed) {
    WouldBreak breach = guard.check(timed.shifted(clock.offsetMs()).event());
    if (repeats.isKept(line.withoutAction())) {
      return breach == null
          ? Receipt.refused("it would have broken a rule when it first came")
          : Receipt.of(breach);
    } else if (breach == null) {
      return null;
    }
    Receipt receipt = pass(timed.withoutAction());
    if (receipt.refusal() != null) {
      return receipt;
    }
    repeats.remember(line.withoutAction());
    return Receipt.of(breach);
  }

  /** {@link RelayedInput} has judged the line's time, and has dropped it if it was a repeat. */
  private Receipt takeRelayed(Line line) {
    if (!startIfEverSure()) {
      throw new IllegalStateException("a gateway takes no line before it has the cluster's time");
    }
    Line timed =
        line.with(OffPromise.allowingFor(clock.conversionErrorMs(), line.event()))
            .takenAt(clock.nowMs(), line.timing().spreadMs());
    if (!line.isNumbered() && line.kind() == Line.Kind.FIX) {
      return merge.takeExtraFix(timed.event());
    }
    return namesOtherConcerns(timed) ? merge.admit(timed) : merge.take(timed);
  }

  /** A gateway's run begins with the first pong, which may have come to any of its agents. */
  private boolean startIfEverSure() {
    if (!startNoted && clock.wasEverSure()) {
      startNoted = true;
      merge.restart(staging.takeUncleanStop(), clock.nowMs());
    }
    return startNoted;
  }

  /**
   * A blind only grows wider. A fix with no time of its own had none to lose, and holds once its
   * source says that the robot has stayed.
   */
  private static boolean isRefusedIfUndated(Line line) {
    return line.hasEvent()
        && (StandIns.isAction(line.event())
            || (line.ownTime() && line.event().type() != EventType.BLIND));
  }

  /** See {@link RobotAgent#relyOnOwnClock}. */
  void relyOnOwnClock(long readingMs, long mostErrorMs) {
    long nowMs = clock.nowMs();
    if (!clock.isSure()) {
      noteStart();
      room.add(new Waiting.OwnClock(nowMs, clock.leaptMs(), readingMs, mostErrorMs));
    } else if (Math.abs(readingMs - nowMs) > mostErrorMs) {
      var _ = take(Line.of(Line.Kind.LOST, clock.steadyMs()));
    }
  }

  void close() {

    room.close();
  }

  /** Takes a node's answer, and returns whether the time is sure now. */
  boolean heard(long clusterMs, long roundTripMs) {
    if (clock.isTrusted()) {
      return true;
    }
    clock.noticeLeaps();
    if (clock.isOfGateway()) {
      clock.sample(clusterMs, roundTripMs);
      return startIfEverSure();
    }
    boolean everSure = clock.wasEverSure();
    long offsetMs = clock.offsetMs();
    long leaptMs = clock.leaptMs();
    long staleFromMs = clock.staleFromMs();
    RobotClock.Reading reading = clock.sample(clusterMs, roundTripMs);
    if (clock.isTooSlow(roundTripMs) && (!clock.isSure() || clock.looseByMs() > 0)) {
      advice.slowLink(clock.steadyMs());
    }
    if (reading == RobotClock.Reading.UNSURE) {
      return false;
    }
    if (reading == RobotClock.Reading.STEPPED) {
      merge.admit(Line.of(Line.Kind.LOST, clock.nowMs()));
    }
    noteStart();
    if (!everSure) {
      leaptMs += hiddenPauseMs();
    }
    long driftFromMs = reading == RobotClock.Reading.DRIFTED ? staleFromMs : Long.MAX_VALUE;
    Dating.Before before = new Dating.Before(everSure, offsetMs, leaptMs, driftFromMs);
    room.date(Dating.Terms.of(clock, before, log.floorMs(), startSteadyMs, merge.countsFromMs()));
    if (Math.abs(clock.offsetMs() - offsetMs) > clock.datedWithinMs()) {
      // It has dated the robot's own actions by a clock that was wrong.
      guard.restart();
    }
    return true;
  }

  /** There was none if an earlier run found the clock as wrong, and none before the log's end. */
  private long hiddenPauseMs() {
    long pauseMs = clock.hiddenPauseMs();
    boolean wasAsWrong =
        staging.sources().stream()
            .filter(source -> source.shiftMs() != SourceState.NO_SHIFT)
            .anyMatch(
                source -> Math.abs(source.shiftMs() - clock.slowMs()) <= clock.datedWithinMs());
    return wasAsWrong
        ? 0
        : Math.clamp(startSteadyMs + clock.offsetMs() - log.floorMs(), 0, pauseMs);
  }

  /** A blind takes the line's place and its number, so that its source shows no gap. */
  private Receipt refuse(Line line, String cause) {
    Receipt receipt = pass(line.with(StandIns.of(line.event(), line.timeMs(), line.timeMs())));
    return receipt.equals(Receipt.FULL) ? receipt : Receipt.refused(cause);
  }

  private Receipt pass(Line steady) {
    Line line = steady.shifted(clock.offsetMs());
    boolean sure = clock.isSure();
    boolean needsNoRoom = namesOtherConcerns(line) || line.isHangUp();
    if (sure && room.isEmpty() && !recorder.isMemoryFull()) {
      doubtIfLoose(line, clock.looseByMs());
      return needsNoRoom ? merge.admit(line) : merge.take(line);
    }
    noteStart();
    if (overflowed && recorder.hasRoomToWait()) {
      overflowed = false;
      stage(Line.of(Line.Kind.LOST, clock.nowMs()), sure);
    }
    if (line.kind() != Line.Kind.FINAL
        && !needsNoRoom
        && (overflowed || !recorder.hasRoomToWait())) {
      if (!overflowed) {
        overflowed = true;
        // It ends any off, so that the loss shows even if this run never learns the time.
        lostFromMs = clock.nowMs();
        stage(Line.of(Line.Kind.LOST, lostFromMs), sure);
      }
      if (line.takesNumber() && line.earliestMs() < lostFromMs - RobotClock.SLACK_MS) {
        long nowMs = clock.nowMs();
        lostFromMs = line.earliestMs() - LOST_STEP_MS;
        stage(Line.of(Line.Kind.LOST, nowMs).spread(nowMs - lostFromMs), sure);
      }
      return Receipt.FULL;
    }
    if (overflowed) {
      // The loss so far comes first, or this line would vouch for that time.
      stage(Line.of(Line.Kind.LOST, clock.nowMs()), sure);
    }
    stage(line, sure);
    if (!line.takesNumber()) {
      return Receipt.NOTED;
    }
    long seq = merge.forecastSeq(line) + room.events();
    return line.isDated() ? Receipt.of(seq) : Receipt.undated(seq);
  }

  private boolean redescribes(Line line) {
    SourceState was = staging.source(line.source());
    Concerns reported =
        named.getOrDefault(line.source(), was == null ? line.concerns() : was.concerns());
    return line.isSignOfLife()
        && ((line.concerns() != null && !line.concerns().equals(reported))
            || (was != null && was.recordsFirst() != line.recordsFirst()));
  }

  /** Such a sign of life is taken with no room, or its source would vouch for every action. */
  private boolean namesOtherConcerns(Line line) {

    Concerns concerns = line.concerns();
    return concerns != null
        && line.isSignOfLife()
        && !line.hasEvent()
        && !concerns.equals(named.put(line.source(), concerns));
  }

  private void noteStart() {
    if (!startNoted) {
      startNoted = true;
      room.add(new Waiting.Started(startSteadyMs, staging.takeUncleanStop(), clock.origin()));
    }
  }

  private void stage(Line line, boolean sure) {
    long ageMs = Math.max(0, clock.nowMs() - line.timeMs());
    room.add(
        sure
            ? new Waiting.Timed(line, clock.looseByMs())
            : new Waiting.Said(line, clock.wasEverSure(), clock.leaptMs(), ageMs));
  }

  private void doubtIfLoose(Line line, long looseMs) {
    boolean needsTime = line.hasEvent() || (line.kind() != Line.Kind.END && !merge.isOff());
    if (looseMs > 0 && needsTime && line.timeMs() + looseMs >= looseUntilMs) {
      looseUntilMs = line.timeMs() + looseMs + LOOSE_AHEAD_MS;
      merge.doubtUntil(looseUntilMs);
    }
  }

  private final class Release implements WaitingRoom.Exit {
    private long unvouchedMs;

    /** None overtakes another, since all have been answered as recorded. */
    @Override
    public void release(List<Dating.Dated> lines, boolean last) {
      long[] earliestAfterMs = new long[lines.size()];
      long earliestMs = Long.MAX_VALUE;
      for (int i = lines.size() - 1; i >= 0; i--) {
        earliestAfterMs[i] = earliestMs;
        if (lines.get(i) instanceof Dating.Timed(Line line, _) && line.takesNumber()) {
          earliestMs = Math.min(earliestMs, line.earliestMs());
        }
      }

      merge.resume();
      long nowMs = clock.nowMs();
      for (int i = 0; i < lines.size(); i++) {
        switch (lines.get(i)) {
          case Dating.Start(boolean unclean, long timeMs) -> merge.restart(unclean, timeMs);
          case Dating.Unvouched(long untilMs) -> doubtOnce(Math.min(untilMs, nowMs));
          case Dating.Timed(Line line, long looseMs) -> {
            merge.expect(earliestAfterMs[i]);
            doubtIfLoose(line, looseMs);
            merge.admit(line);
          }
        }
      }
      if (last && overflowed) {
        overflowed = false;
        merge.admit(Line.of(Line.Kind.LOST, clock.nowMs()));
      }
      holdBack.accept(!last && recorder.hasRoomOnShelf() ? NEXT_PAGE_MS : 0);
    }

    @Override
    public void damaged() {
      merge.restart(true, log.floorMs());
      merge.admit(Line.of(Line.Kind.LOST, clock.nowMs()));
      damage.run();
    }

    private void doubtOnce(long untilMs) {
      if (untilMs > unvouchedMs) {
        unvouchedMs = untilMs;
        merge.doubtUntil(untilMs);
      }
    }
  }
}
