package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.OpenDoubt;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Merges an agent's lines into one log in time order, and gives each its fate: it is stored, or a
 * blind stands for it. The log goes no further than its {@link Sources} have vouched.
 */
final class Merge {
  /**
   * One stuck source keeps the others' events from the cluster for this long, and is then blind.
   */
  static final long PATIENCE_MS = 30_000;

  /** At a late first start, the first source to speak waits this long for others. */
  private static final long GATHER_MS = 3000;

  /** Stands in the queue for a line that says that the robot has not moved. */
  private static final String STILL = "alive";

  /** An event of that time has been in the queue since then. */
  private record Wait(long timeMs, long sinceMs) {}

  private final Recorder recorder;
  private final SpooledLog log;
  private final Staging staging;
  private final OffPromise off;
  private final Sources sources;
  private final OpenDoubts doubts;
  private final LongSupplier clockMs;
  private final LongSupplier presentMs;
  private final long countsFromMs;
  private final Tolerance tolerance;
  private final Deque<Wait> waits = new ArrayDeque<>(0);

  private long heardMs;
  private long fixedMs;
  private long gathersUntilMs;

  private long nextWaitingMs = Long.MAX_VALUE;

  /** The latest fix, if it could not be dated. It holds once its source says that it has stayed. */
  private @Nullable Line undatedFix;

  private Height offHeight = Height.UNKNOWN;

  Merge(GroupParts group, SpooledLog log, Recorder recorder, Advice advice) {
    this.recorder = recorder;
    this.log = log;
    staging = log.staging();
    clockMs = group.clockMs();
    presentMs = group::presentMs;
    countsFromMs = group.mission().countsFromMs(log.agent());
    tolerance = group.mission().tolerance();
    off = recorder.off();
    doubts = recorder.doubts();
    sources = new Sources(group, log, recorder, advice, this::doubt);
  }

  void follow(RosterHistory latest, boolean isClustersWord) {
    sources.follow(latest, isClustersWord);
  }

  /** A run began to listen at that time, or before. */
  void restart(boolean afterUncleanStop, long timeMs) {
    off.restart(afterUncleanStop, timeMs);
    recorder.restart(timeMs);
    sources.restart(timeMs);

    undatedFix = null;
    waits.clear();
    staging.queued().forEach(this::await);
  }

  long countsFromMs() {
    return countsFromMs;
  }

  /** Takes a line that has just come. */
  Receipt take(Line said) {
    Line line = plain(said);
    if (recorder.hasRoom() || line.kind() == Line.Kind.FINAL) {
      return admit(line);
    }
    // A numbered source may send the line again, and its next number shows if it has not, but only
    // as far back as its last word. Any other line is lost now.
    boolean unread = line.kind() == Line.Kind.LOST;
    undatedFix = unread || line.hasEvent() ? null : undatedFix;
    boolean gapShows =
        line.isNumbered() && line.kind() == Line.Kind.EVENT && !sources.isBehindItsSource(line);
    if (unread || (line.hasEvent() && !gapShows)) {
      off.end(line.earliestMs());
      if (unread || !StandIns.isAction(line.event())) {
        sources.locator().loseFix(line.timeMs());
      }
      recorder.refuse(unread ? Concerns.ALL : Concerns.of(line.event()), line.timeMs());
    }
    return Receipt.FULL;
  }

  /** Takes a line that has been answered already, and so must not be refused for lack of room. */
  Receipt admit(Line said) {
    Receipt receipt =
        switch (said.kind()) {
          case LOST, FINAL -> lose(said);
          case HANG_UP -> {
            sources.hangUp(said);
            yield Receipt.NOTED;
          }
          default -> hear(plain(said));
        };
    release();
    return receipt;
  }

  private Receipt hear(Line said) {
    if (said.isNumbered() && isFirstOfLateStart(said)) {
      gathersUntilMs = presentMs.getAsLong() + GATHER_MS;
    }
    Line line = sources.hear(said, isGathering());
    releaseThrough(Math.min(horizonMs(), line.earliestMs()));
    heardMs = Math.max(heardMs, line.earliestMs());
    if (line.hasEvent()) {
      return place(line);
    }
    if (line.kind() == Line.Kind.ALIVE) {
      noteStill(line);
    } else if (line.kind() == Line.Kind.TRACKED && staging.first() == null) {
      recorder.stayedUntil(line.timeMs());
    } else if (line.kind() == Line.Kind.RECOVERED && line.isDated()) {
      recover(line);
    }
    return Receipt.NOTED;
  }

  /** Takes a fix that no source vouches by. It enters the log once they have all passed it. */
  Receipt takeExtraFix(Event fix) {
    if (!recorder.hasRoom()) {
      return Receipt.FULL;
    }
    off.hear(fix, fix.timeMs());
    long seq = store(fix);
    release();
    return Receipt.of(seq);
  }

  /** Lines that waited are still to come, and the earliest of them has that time. */
  void expect(long timeMs) {
    nextWaitingMs = timeMs;
  }

  /** Lines that waited go on coming. The pause before them was no source's fault. */
  void resume() {
    long nowMs = presentMs.getAsLong();
    for (int left = waits.size(); left > 0; left--) {
      waits.add(new Wait(waits.removeFirst().timeMs, nowMs));
    }
  }

  /** Nothing from the last complete moment until that time can be relied on. */
  void doubtUntil(long untilMs) {
    doubtForGood(Event.blind(Math.min(recorder.completeMs(), untilMs), 0, 0, untilMs));
  }

  boolean isOff() {
    return off.lasts();
  }

  /** The number after which this line's event will probably come. */
  long forecastSeq(Line line) {
    boolean blind =
        !sources.isHeard()
            && !line.isNumbered()
            && !off.lasts()
            && (log.floorMs() > 0 || isFirstOfLateStart(line));
    return log.lastSeq() + staging.queuedEvents() + (blind ? 1 : 0);
  }

  /** Logs what every source has passed, and gives up on a source that holds the others too long. */
  void release() {
    long throughMs = sources.throughMs();
    while (!waits.isEmpty() && waits.getFirst().timeMs <= throughMs) {
      waits.removeFirst();
    }
    // Lines that waited for the time come all at once, so their room must stand for patience.
    boolean crowded = nextWaitingMs != Long.MAX_VALUE && recorder.isQueueLong();
    if (crowded) {
      gathersUntilMs = 0;
    }
    if (!waits.isEmpty() && recorder.hasRoomInLog()) {
      long waitedMs =
          Math.max(
              presentMs.getAsLong() - waits.getFirst().sinceMs,
              crowded ? waits.getLast().timeMs - waits.getFirst().timeMs : 0);
      sources.giveUpOnSlow(waits.getFirst().timeMs, waitedMs);
      sources.passStuckSources(waits.getLast().timeMs);
    }
    long horizonMs = horizonMs();
    // Lines that cannot be dated all wait at one time. Up to this, logging them seals no window.
    releaseThrough(
        crowded ? Math.max(horizonMs, Math.max(countsFromMs, log.floorMs())) : horizonMs);
    Event next = staging.first();
    long completeMs = Math.min(Math.min(horizonMs, heardMs), clockMs.getAsLong());
    if (completeMs > log.completeMs() && (next == null || next.timeMs() > completeMs)) {
      requireReporters(completeMs);
      recorder.markComplete(completeMs, false);
    }
    if (next == null || next.timeMs() > completeMs) {
      recorder.declareRecovered(completeMs);
    }
    if (next == null) {
      recorder.repeatOff();
    } else {
      // The until of an off or a blind must not let a marker pass what still waits.
      log.retract(Math.max(next.timeMs(), log.floorMs()));
    }
  }

  /** No source will speak again in this run, so those that hold up an event are given up on now. */
  void stopWaiting() {
    release();
    if (!waits.isEmpty() && recorder.hasRoomInLog()) {
      sources.giveUpBefore(waits.getLast().timeMs);
      release();
    }
  }

  static boolean isStill(Event event) {
    return event.type() == EventType.OTHER && event.label().equals(STILL) && !event.hasFix();
  }

  /** A sign of life from where the robot has promised to stay is no return from its off. */
  private Line plain(Line line) {
    if (line.event().type() == EventType.OFF) {
      offHeight = line.event().height();
    }
    return line.kind() == Line.Kind.FIX
            && line.event().height().metresFrom(offHeight) <= 2 * tolerance.heightM()
            && off.foretells(line.event(), tolerance)
        ? line.as(Line.Kind.VOUCH)
        : line;
  }

  private boolean isFirstOfLateStart(Line line) {
    return !sources.isHeard()
        && log.floorMs() == 0
        && Math.max(line.timeMs(), clockMs.getAsLong()) > countsFromMs;
  }

  private Receipt lose(Line line) {
    if (line.isAbsence()) {
      sources.doubtAbsence(line);
      return Receipt.NOTED;
    }
    if (line.kind() == Line.Kind.FINAL) {
      // No other source will come, and those that came have vouched for their part.
      gathersUntilMs = 0;
      release();
    }
    long untilMs = Math.min(line.timeMs(), clockMs.getAsLong());
    undatedFix = null;
    sources.locator().loseFix(untilMs);
    // Once a log's service has ended its clock stands still, and a later loss is outside the log.
    if (line.timeMs() - untilMs <= RobotClock.SLACK_MS || recorder.completeMs() < untilMs) {
      long earliestMs = Math.min(line.earliestMs(), untilMs);
      off.end(earliestMs);
      log.retract(Math.max(earliestMs, log.floorMs()));
      boolean late = line.kind() == Line.Kind.LOST && recorder.isLate(line.earliestMs());
      long fromMs = late ? line.earliestMs() : recorder.completeMs();
      doubtForGood(Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs)));
    }
    sources.passAll(untilMs);
    if (line.kind() == Line.Kind.FINAL) {
      sources.giveUpBefore(staging.lastQueuedMs());
      sources.passStuckSources(staging.lastQueuedMs());
    }
    return Receipt.of(log.lastSeq() + staging.queuedEvents());
  }

  private void recover(Line line) {
    if (line.claims().has(SourceClaims.Flag.FIRST_START)) {
      doubts.recoverFirstStart(line.source());
    } else {
      doubts.recover(line.source(), line.event());
    }
    long untilMs = Math.min(line.event().value(), clockMs.getAsLong()) + RobotClock.SLACK_MS;
    if (off.lasts() && horizonMs() < untilMs && doubts.haveEndedFrom(off.beganMs())) {
      off.resume();
      if (off.beganMs() < untilMs && untilMs < off.coversMs()) {
        // With nothing in the queue, a source that closed at the off would be awaited until its
        // end.
        store(still(untilMs));
      }
    }
  }

  private static Event still(long timeMs) {
    return new Event(0, timeMs, EventType.OTHER, 0, 0, 0, STILL, "", "");
  }

  private void noteStill(Line line) {
    if (!line.isDated() || off.lasts()) {
      return;
    }
    Line fix = undatedFix;
    if (fix != null
        && fix.source().equals(line.source())
        && line.timeMs() >= fix.timeMs()
        && sources.locator().settles(line)) {
      undatedFix = null;
      store(
          Event.position(line.timeMs(), fix.event().latE7(), fix.event().lonE7())
              .at(fix.event().height()));
    } else if (sources.locator().locates(line)) {
      store(still(line.timeMs()));
    }
  }

  private Receipt place(Line line) {
    Event event = line.event();
    undatedFix = null;
    boolean fixes = event.hasFix() && event.type() != EventType.BLIND;
    fixedMs = fixes ? Math.max(fixedMs, event.timeMs()) : fixedMs;
    if (line.isDated()) {
      if (event.type() == EventType.BLIND) {
        doubts.note(OpenDoubt.Cause.MISSED, line.source(), event, 0, 0);
      }
      return Receipt.of(store(event));
    }
    // An action with a time of its own may be reported late, and so lie before an earlier fix.
    boolean inOrder = !line.ownTime() || event.type() == EventType.POSITION;
    undatedFix = fixes && inOrder && event.timeMs() >= fixedMs ? line : null;
    long fromMs = Math.max(line.earliestMs(), Math.min(countsFromMs, event.timeMs()));
    Event standIn = StandIns.of(event, fromMs, event.timeMs());
    doubts.noteLasting(standIn);
    return Receipt.undated(store(standIn));
  }

  private void doubtForGood(Event blind) {
    doubts.noteLasting(blind);
    doubt(blind);
  }

  /** Records a blind as soon as its turn comes. */
  private void doubt(Event blind) {
    long returnsMs = Math.max(off.beganMs(), off.coversMs());
    // An off that still waits would follow the blind in the log, and hold beyond it.
    boolean endsOff =
        staging.first() != null
            && log.floorMs() <= off.beganMs()
            && blind.timeMs() < off.beganMs()
            && returnsMs < blind.value();
    doubtInTurn(blind);
    if (endsOff) {
      doubtInTurn(blind.stamped(0, returnsMs));
    }
  }

  private void doubtInTurn(Event blind) {
    if (recorder.putsOff(blind)) {
      return;
    }
    if (staging.first() == null && blind.timeMs() <= horizonMs()) {
      requireReporters(blind.timeMs());
      recordOwn(blind);
    } else {
      enqueue(blind);
    }
  }

  /** Returns the event's number, which is a forecast if it has to wait. */
  private long store(Event event) {
    if (staging.first() == null && event.timeMs() <= horizonMs()) {
      record(event);
    } else {
      enqueue(event);
    }
    return log.lastSeq() + staging.queuedEvents();
  }

  private void enqueue(Event event) {
    staging.enqueue(event);
    await(event);
  }

  private void await(Event event) {
    if (waits.isEmpty() || event.timeMs() > waits.getLast().timeMs) {
      waits.add(new Wait(event.timeMs(), presentMs.getAsLong()));
    }
  }

  private void releaseThrough(long throughMs) {
    for (Event next; (next = staging.first()) != null && next.timeMs() <= throughMs; ) {
      staging.dequeue();
      record(next);
    }
  }

  private void record(Event event) {
    if (isStill(event)) {
      heardMs = Math.max(heardMs, event.timeMs());
      recorder.stayedUntil(event.timeMs());
    }
    requireReporters(event.timeMs());
    if (isStill(event)) {
      recorder.repeatFix(event.timeMs());
      recorder.markComplete(event.timeMs(), true);
    } else if (off.isStanding(event)) {
      recorder.admitStandingOff(event);
    } else {
      recorder.admit(event);
    }
  }

  private void requireReporters(long timeMs) {
    for (Event blind : sources.doubtOfUnreported(timeMs)) {
      if (!recorder.putsOff(blind)) {
        recordOwn(blind);
      }
    }
  }

  private void recordOwn(Event blind) {
    if (recorder.hasRoomInLog()) {
      recorder.admit(blind);
    } else {
      recorder.record(blind);
    }
  }

  /** No line that is dated before this is still expected. */
  private long horizonMs() {
    return isGathering() ? Long.MIN_VALUE : Math.min(nextWaitingMs, sources.throughMs());
  }

  private boolean isGathering() {
    return gathersUntilMs > 0 && presentMs.getAsLong() < gathersUntilMs;
  }
}
