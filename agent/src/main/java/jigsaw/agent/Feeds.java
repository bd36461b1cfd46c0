package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Merges an agent's lines into one log in time order, and gives each its fate: it is stored, or a
 * blind stands for it. The log goes no further than its {@link Sources} have vouched.
 */
final class Feeds {
  /** One stuck feed keeps the others' events from the cluster for this long, and is then blind. */
  static final long PATIENCE_MS = 30_000;

  /** At a late first start, the first feed to speak waits this long for others. */
  private static final long GATHER_MS = 3000;

  /** After a stall, what has queued up on every connection is read within this. */
  private static final long DRAIN_MS = 500;

  /** Stands in the queue for a line that says that the robot has not moved. */
  private static final String STILL = "alive";

  /** An event of that time has been in the queue since then. */
  private record Wait(long timeMs, long sinceMs) {}

  private final Recorder recorder;
  private final SpooledLog log;
  private final Staging staging;
  private final OffPromise off;
  private final Sources sources;
  private final LongSupplier clockMs;
  private final LongSupplier presentMs;
  private final long countsFromMs;
  private final Tolerance tolerance;
  private final Deque<Wait> waits = new ArrayDeque<>(0);
  private boolean heard;
  private long heardMs;
  private long fixedMs;
  private long gathersUntilMs;
  private long drainsUntilMs;
  private long nextWaitingMs = Long.MAX_VALUE;

  /** The latest fix, if it could not be dated. It holds once the robot says that it has stayed. */
  private @Nullable Event undatedFix;

  Feeds(GroupParts group, SpooledLog log, Recorder recorder, Advice advice) {
    this.recorder = recorder;
    this.log = log;
    staging = log.staging();
    clockMs = group.clockMs();
    presentMs = group::presentMs;
    countsFromMs = group.mission().countsFromMs(log.agent());
    tolerance = group.mission().tolerance();
    off = new OffPromise(log, recorder);
    sources = new Sources(group, log, recorder, off, advice, this::doubt);
  }

  void follow(Mission latest) {
    sources.follow(latest);
  }

  /** A run began to listen at that time, or before. */
  void restart(boolean afterUncleanStop, long timeMs) {
    off.restart(afterUncleanStop, timeMs);
    recorder.restart(timeMs);
    sources.restart(timeMs);
    heard = false;
    undatedFix = null;
    waits.clear();
    staging.queued().forEach(this::await);
  }

  /** A trace has spoken, at that time. It is the only source, and its events are in order. */
  void hearTrace(long timeMs) {
    if (!heard) {
      heard = true;
      sources.hear(Line.of(Line.Kind.VOUCH, timeMs), false);
    }
  }

  /** Returns the event as stamped and numbered, or null if there is no room for it. */
  @Nullable Event recordTrace(Event event) {
    long timeMs = Math.min(event.timeMs(), clockMs.getAsLong());
    hearTrace(timeMs);
    Event recorded = recorder.record(event);
    if (recorded == null) {
      off.end(timeMs);
    } else {
      off.hear(recorded, recorded.timeMs());
    }
    return recorded;
  }

  long countsFromMs() {
    return countsFromMs;
  }

  /** Takes a line that has just come. */
  Receipt take(Line said) {
    Line line = plain(said);
    if (recorder.hasRoom() || line.mustFit()) {
      return admit(line);
    }
    // A numbered feed may send the line again, and its next number shows if it has not, but only
    // as far back as its last word. Any other line is lost now.
    boolean unread = line.kind() == Line.Kind.LOST;
    undatedFix = unread || line.hasEvent() ? null : undatedFix;
    boolean gapShows =
        line.isNumbered() && line.kind() == Line.Kind.EVENT && !sources.isBehindItsFeed(line);
    if (unread || (line.hasEvent() && !gapShows)) {
      off.end(line.earliestMs());
      if (unread || !StandIns.isAction(line.event())) {
        sources.loseFix(line.timeMs());
      }
      recorder.refuse(unread ? Concerns.ALL : Concerns.of(line.event()), line.timeMs());
    }
    return Receipt.FULL;
  }

  /** Takes a line that has been answered already, and so must not be refused for lack of room. */
  Receipt admit(Line said) {
    Line line = plain(said);
    Receipt receipt = Receipt.NOTED;
    if (line.isHangUp()) {
      sources.hangUp(line);
    } else if (line.kind() == Line.Kind.OPEN) {
      sources.open(line);
    } else if (line.kind() == Line.Kind.LOST || line.kind() == Line.Kind.FINAL) {
      receipt = lose(line);
    } else {
      if (isFirstOfLateStart(line) && line.isNumbered()) {
        gathersUntilMs = presentMs.getAsLong() + GATHER_MS;
      }
      heard = true;
      sources.hear(line, presentMs.getAsLong() < gathersUntilMs);
      releaseThrough(Math.min(horizonMs(), line.earliestMs()));
      receipt = line.hasEvent() ? place(line) : noteSignOfLife(line);
      heardMs = Math.max(heardMs, line.earliestMs());
    }
    release();
    return receipt;
  }

  /** Lines that waited are still to come, and the earliest of them has that time. */
  void expect(long timeMs) {
    nextWaitingMs = timeMs;
  }

  /** Lines that waited go on coming. The pause before them was no feed's fault. */
  void resume() {
    long nowMs = presentMs.getAsLong();
    for (int left = waits.size(); left > 0; left--) {
      waits.add(new Wait(waits.removeFirst().timeMs, nowMs));
    }
  }

  /** The agent has stood still, so one client's lines must not overtake another's unread ones. */
  void drain() {
    drainsUntilMs = staging.sources().size() > 1 ? presentMs.getAsLong() + DRAIN_MS : 0;
  }

  /** Nothing from the last complete moment until that time can be relied on. */
  void doubtUntil(long untilMs) {
    doubt(Event.blind(Math.min(recorder.completeMs(), untilMs), 0, 0, untilMs));
  }

  boolean isOff() {
    return off.lasts();
  }

  /** The number after which this line's event will probably come. */
  long forecastSeq(Line line) {
    boolean blind =
        !heard
            && !line.isNumbered()
            && !off.lasts()
            && (log.floorMs() > 0 || isFirstOfLateStart(line));
    return log.lastSeq() + staging.queuedEvents() + (blind ? 1 : 0);
  }

  /** Logs what every source has passed, and gives up on a feed that holds the others too long. */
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
      if (presentMs.getAsLong() - waits.getFirst().sinceMs >= PATIENCE_MS
          || (crowded && waits.getLast().timeMs - waits.getFirst().timeMs >= PATIENCE_MS)) {
        sources.giveUpBefore(waits.getFirst().timeMs);
      }
      sources.passStuckFeeds(waits.getLast().timeMs);
    }
    long horizonMs = horizonMs();
    // Lines that cannot be dated all wait at one time. Up to this, logging them seals no window.
    releaseThrough(
        crowded ? Math.max(horizonMs, Math.max(countsFromMs, log.floorMs())) : horizonMs);
    Event next = staging.first();
    long completeMs =
        Math.min(Math.min(horizonMs, sources.placedThroughMs(heardMs)), clockMs.getAsLong());
    if (completeMs > log.completeMs() && (next == null || next.timeMs() > completeMs)) {
      requireReporters(completeMs);
      recorder.markComplete(completeMs, false);
    }
    if (next != null) {
      // The until of an off or a blind must not let a marker pass what still waits.
      log.retract(Math.max(next.timeMs(), log.floorMs()));
    }
  }

  /** No feed will speak again in this run, so those that hold up an event are given up on now. */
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
    return line.kind() == Line.Kind.FIX && off.foretells(line.event(), tolerance)
        ? new Line(
            Line.Kind.VOUCH,
            line.event(),
            line.timing(),
            line.feed(),
            line.number(),
            line.concerns(),
            line.client())
        : line;
  }

  private boolean isFirstOfLateStart(Line line) {
    return !heard
        && log.floorMs() == 0
        && Math.max(line.timeMs(), clockMs.getAsLong()) > countsFromMs;
  }

  private Receipt lose(Line line) {
    if (line.kind() == Line.Kind.FINAL) {
      // No other feed will come, and those that came have vouched for their part.
      gathersUntilMs = 0;
      release();
    }
    long untilMs = Math.min(line.timeMs(), clockMs.getAsLong());
    undatedFix = null;
    sources.loseFix(untilMs);
    // Once a log's service has ended its clock stands still, and a later loss is outside the log.
    if (line.timeMs() - untilMs <= RobotClock.SLACK_MS || recorder.completeMs() < untilMs) {
      long earliestMs = Math.min(line.earliestMs(), untilMs);
      off.end(earliestMs);
      log.retract(Math.max(earliestMs, log.floorMs()));
      boolean late = line.kind() == Line.Kind.LOST && recorder.isLate(line.earliestMs());
      long fromMs = late ? line.earliestMs() : recorder.completeMs();
      doubt(Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs)));
    }
    sources.passAll(untilMs);
    if (line.kind() == Line.Kind.FINAL) {
      sources.giveUpBefore(staging.lastQueuedMs());
      sources.passStuckFeeds(staging.lastQueuedMs());
    }
    return Receipt.of(log.lastSeq() + staging.queuedEvents());
  }

  private Receipt noteSignOfLife(Line line) {
    if (line.kind() == Line.Kind.ALIVE && line.isDated() && !off.lasts() && sources.locates(line)) {
      Event fix = undatedFix;
      undatedFix = null;
      store(
          fix != null && line.timeMs() >= fix.timeMs()
              ? Event.position(line.timeMs(), fix.latE7(), fix.lonE7())
              : new Event(0, line.timeMs(), EventType.OTHER, 0, 0, 0, STILL, "", ""));
    }
    return Receipt.NOTED;
  }

  private Receipt place(Line line) {
    Event event = line.event();
    undatedFix = null;
    boolean fixes = event.hasFix() && event.type() != EventType.BLIND;
    fixedMs = fixes ? Math.max(fixedMs, event.timeMs()) : fixedMs;
    if (line.isDated()) {
      return Receipt.of(store(event));
    }
    undatedFix = fixes && event.timeMs() >= fixedMs ? event : null;
    long fromMs = Math.max(line.earliestMs(), Math.min(countsFromMs, event.timeMs()));
    return Receipt.undated(store(StandIns.of(event, fromMs, event.timeMs())));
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

  /** An off is in no hurry: the feed that it waits for may only have been shut down first. */
  private void await(Event event) {
    if (event.type() != EventType.OFF
        && (waits.isEmpty() || event.timeMs() > waits.getLast().timeMs)) {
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
    if (isStill(event) && recorder.isFixOutdated()) {
      recordOwn(
          Event.blind(
              log.floorMs(), 0, 0, Math.max(log.floorMs(), event.timeMs()), Concerns.POSITION));
    }
    if (isStill(event)) {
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
    sources.doubtOfUnheardChanges(timeMs).forEach(this::recordOwn);
    Event blind = sources.doubtOfUnreported(timeMs);
    if (blind != null && !recorder.putsOff(blind)) {
      recordOwn(blind);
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
    long nowMs = presentMs.getAsLong();
    // A stall may have been timed by a clock that was far ahead, and has since been put right.
    boolean drains = nowMs < drainsUntilMs && drainsUntilMs - nowMs <= 2 * DRAIN_MS;
    boolean holds = drains || nowMs < gathersUntilMs;
    return holds ? Long.MIN_VALUE : Math.min(nextWaitingMs, sources.throughMs());
  }
}
