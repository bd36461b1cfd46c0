package jigsaw.agent;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.ImportedCollects;
import jigsaw.agent.repair.LateEvents;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.OpenDoubt;
import jigsaw.agent.spool.Spool;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.WaitingLines;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Height;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDowns;
import jigsaw.summary.AgentMonitor;
import org.jspecify.annotations.Nullable;

/**
 * Stamps, numbers and marks in one order, so that nothing is written behind a marker, and no window
 * is marked before the log is complete through its end or says that it is not.
 */
final class Recorder {
  /** Of a longer run of empty windows only the last is marked, which seals them all. */
  private static final long MOST_MARKERS_AT_ONCE = 1000;

  /** A robot that says each second that it has not moved gets a fix each time. */
  private static final long REPEAT_FIX_AFTER_MS = 750;

  /** A line that waits takes about this many times the room of its event in the log. */
  private static final int PAGED_BYTES_A_BYTE = 4;

  private final Mission mission;
  private final AgentSettings settings;
  private final LongSupplier clockMs;

  /**
   * The latest time that an event may carry. It keeps running after the log has ended, so that a
   * later event is not dated back into the log.
   */
  private final LongSupplier stampsMs;

  /** A trace is a finished log, to which nothing may be added. */
  private final boolean playsTrace;

  private final OffPromise off;
  private final OpenDoubts doubts;
  private final ImportedCollects imported;
  private final Spool spool;
  private final SpooledLog log;
  private final AgentMonitor monitor;
  private final BiConsumer<Event, Urgency> appended;

  /** What has been refused since the last complete moment, if anything. */
  private @Nullable Concerns refused;

  private long refusedFromMs = Long.MAX_VALUE;
  private long refusedMs;
  private StandDowns standDowns;

  /** From then on the agent writes nothing by itself. Its doubt waits for a real event. */
  private long retiredMs;

  /** The robot was where the log last put it until then. */
  private long placedMs;

  /** An event that could not be dated may be this late, and so be the return from an off. */
  private long undatedUntilMs;

  /** When the robot itself last gave a fix in this run. */
  private long fixedMs;

  /**
   * The event before the late records, actions or blinds that end the log, if they lack a fix but
   * deny none.
   */
  private @Nullable Event placeBefore;

  Recorder(
      GroupParts group, SpooledLog log, AgentMonitor monitor, BiConsumer<Event, Urgency> appended) {
    mission = group.mission();
    settings = group.settings();
    clockMs = group.clockMs();
    stampsMs = group.robotClock()::nowMs;
    playsTrace = group.robotClock().isTrusted();
    off = new OffPromise(log);
    doubts = new OpenDoubts(log, mission.countsFromMs(log.agent()));
    imported = new ImportedCollects(log.staging(), SensorRecord.slackMs(mission));
    spool = group.spool();
    this.log = log;
    this.monitor = monitor;
    this.appended = appended;
    standDowns = mission.service(log.agent()).standDowns();
    // An until makes the log complete so far, but says nothing of an event that comes before it.
    boolean promised = log.last().type() == EventType.OFF || log.last().hidesPosition();
    placedMs = promised ? log.floorMs() : log.completeMs();
    follow(mission.service(log.agent()));
  }

  OffPromise off() {
    return off;
  }

  OpenDoubts doubts() {
    return doubts;
  }

  /** The mission's end stops nothing here, since it may have been put off unheard. */
  void follow(ServicePeriod service) {
    retiredMs = service.leavesMs();
    standDowns = service.standDowns();
  }

  /** Keeps a blind of the agent's own for later, if it would begin after the robot's service. */
  boolean putsOff(Event blind) {
    boolean late = blind.timeMs() >= retiredMs && blind.extra().isEmpty();
    if (late) {
      owe(Concerns.of(blind), blind.value());
    }
    return late;
  }

  /** Returns the event as stamped and numbered, or null if there is no room for it. */
  @Nullable Event record(Event event) {
    if (!hasRoom()) {
      refuse(Concerns.of(event), Math.min(event.timeMs(), stampOf(event)));
      refusedMs = Math.max(refusedMs, event.type() == EventType.BLIND ? event.value() : 0);
      return null;
    }
    return admit(event);
  }

  /** Records an event for which room was found before. */
  Event admit(Event event) {
    long floorMs = log.floorMs();
    if (floorMs - event.timeMs() > RobotClock.SLACK_MS || precedesOff(event)) {
      return admitLate(event, floorMs);
    }
    long timeMs = Math.max(stampOf(event), floorMs);

    declareRefusals(timeMs);
    if (!event.hidesPosition() || timeMs > completeMs()) {
      declareSilence(timeMs);
    }
    fixedMs = event.hasFix() && event.type() != EventType.BLIND ? timeMs : fixedMs;
    return append(event, timeMs);
  }

  private Event admitLate(Event event, long endMs) {
    if (event.type() == EventType.COLLECT && imported.mayHaveForgotten(event)) {
      Event standIn = StandIns.of(event, event.timeMs(), event.timeMs());
      doubts.noteLasting(standIn);
      return appendLate(standIn, endMs);
    }
    boolean logged = event.type() == EventType.COLLECT && imported.claim(event);
    return logged ? log.last() : appendLate(event, endMs);
  }

  /**
   * Admits an off that nothing has followed. A late record promises nothing, so a late one is
   * logged again from the log's end, unless the log has put the robot elsewhere meanwhile.
   */
  void admitStandingOff(Event said) {
    Event last = lastPlace();
    boolean again =
        isLate(said.timeMs())
            && (said.value() == Event.NO_UNTIL || said.value() > log.floorMs())
            && (last.timeMs() <= said.timeMs()
                || !last.hasFix()
                || !said.hasFix()
                || Geo.distanceM(last.latE7(), last.lonE7(), said.latE7(), said.lonE7())
                    <= Math.min(2 * mission.tolerance().fixM(), mission.positionErrorM()));
    admit(said);
    if (again) {
      admit(said.stamped(0, log.floorMs()));
    }
  }

  /** Logs what has been recovered up to then, which is as far as every source has vouched. */
  void declareRecovered(long throughMs) {
    if (!log.staging().doubts().isEmpty()
        && refused == null
        && hasRoomInLog()
        && !(off.isFragile() && log.last().type() == EventType.OFF)) {
      for (OpenDoubt span : doubts.takeRecovered(Math.min(throughMs, completeMs()))) {
        declare(new RecoveredSpan(span.fromMs(), span.untilMs(), span.concerns()));
      }
      if (off.lasts() && !doubts.isAnyOpenFrom(off.beganMs(), List.of())) {
        off.resume();
      }
    }
  }

  /**
   * In the log any event ends an off. After records that speak only of the past, it is said again.
   */
  void repeatOff() {
    Event standing = off.inForce();
    long timeMs = log.floorMs();
    if (standing != null
        && !playsTrace
        && !off.isFragile()
        && refused == null
        && timeMs < Math.min(retiredMs, standDowns.promiseEndMs(standing.timeMs()))
        && OffPromise.isAboutThePast(log.last())) {
      append(standing.repeatedAt(timeMs), timeMs);
      log.retract(off.coversMs());
    }
  }

  /** Logs actions of a span that the log has passed, and then that it holds them all. */
  void recover(List<Event> missing, List<RecoveredSpan> spans, List<String> kinds) {
    // They are older than any fix of the log's end, and so deny none.
    fixedMs = Math.max(fixedMs, lastPlace().timeMs() + 1);
    missing.forEach(action -> imported.add(action, appendLate(action, log.floorMs()).seq()));
    spans.forEach(this::declare);
    List<RecoveredSpan> whole =
        spans.stream()
            .map(
                span ->
                    kinds.stream().allMatch(span.concerns()::collectionOf)
                        ? new RecoveredSpan(span.fromMs(), span.untilMs(), Concerns.COLLECT)
                        : span)
            .toList();
    if (!doubts.isAnyOpenFrom(off.beganMs(), whole)) {
      off.resume();
    }
    repeatOff();
  }

  private void declare(RecoveredSpan span) {
    long timeMs = Math.max(log.floorMs(), span.untilMs());
    if (timeMs < retiredMs) {
      Event last = lastPlace();
      append(span.at(vouchedAt(timeMs)), timeMs);
      placeBefore = log.last().hasFix() ? null : last;
    }
  }

  /** That time, with the last fix if the robot is known to have stayed there. */
  private Event vouchedAt(long timeMs) {
    Event last = lastPlace();
    boolean vouched =
        isPlaced(log.last())
            && last.type() != EventType.OFF
            && timeMs <= placedMs
            && timeMs < retiredMs;
    return vouched
        ? Event.position(timeMs, last.latE7(), last.lonE7()).at(last.height())
        : Event.position(timeMs, 0, 0);
  }

  /** Something of that time went unrecorded for lack of room. */
  void refuse(Concerns concerns, long timeMs) {
    noteRefusedFrom(Math.min(refusedFromMs, timeMs));
    owe(concerns, timeMs);
    // The lost event would have ended any off, so that off proves nothing from here on.
    log.retract(Math.max(timeMs, log.floorMs()));
  }

  /** A run began at that time. The one before may have ended with no room for its doubt. */
  void restart(long timeMs) {
    if (log.staging().refusedFromMs() != Long.MAX_VALUE) {
      refuse(Concerns.ALL, log.staging().refusedFromMs());
      owe(Concerns.ALL, timeMs);
    }
  }

  /** Sources vouch across a restart, so this must outlast one. */
  private void noteRefusedFrom(long timeMs) {
    refusedFromMs = timeMs;
    log.staging().setRefusedFrom(timeMs);
  }

  private void owe(Concerns concerns, long untilMs) {
    refused = refused == null ? concerns : refused.and(concerns);
    refusedMs = Math.max(refusedMs, untilMs);
  }

  /**
   * The sources have had nothing more to record up to that time.
   *
   * @param still whether the robot has not moved either
   */
  void markComplete(long throughMs, boolean still) {
    if (!hasRoomInLog() || throughMs < log.floorMs() || completeMs() >= retiredMs) {
      return;
    }
    long timeMs = Math.min(throughMs, retiredMs);
    declareRefusals(timeMs);
    if (still) {
      placedMs = Math.max(placedMs, timeMs);
    }
    declareSilence(timeMs);
    log.markComplete(timeMs);
  }

  /**
   * Logs the last fix again. Under a tolerance, a gap between fixes means that the robot may have
   * moved. So does a record without a fix.
   */
  void repeatFix(long timeMs) {
    Event last = lastPlace();
    boolean due =
        !isPlaced(log.last())
            || (!mission.tolerance().isNone() && timeMs >= last.timeMs() + REPEAT_FIX_AFTER_MS);
    if (due
        && isPlaced(last)
        && last.type() != EventType.OFF
        && refused == null
        && hasRoomInLog()
        && timeMs < retiredMs
        && timeMs >= log.floorMs()) {

      append(Event.repeatedFix(timeMs, last.latE7(), last.lonE7()).at(last.height()), timeMs);
    }
  }

  /** The robot has not moved up to then, so doubt that is logged before then can carry its fix. */
  void stayedUntil(long timeMs) {
    if (refused == null && hasRoomInLog()) {
      placedMs = Math.max(placedMs, Math.min(timeMs, retiredMs));
    }
  }

  /** The earliest time at which new doubt can begin. */
  long completeMs() {
    return Math.max(log.completeMs(), log.floorMs());
  }

  /** Marks every window that has ended and is accounted for. */
  void markEndedWindows() {
    if (hasRoomInLog() && refused == null) {
      markThrough(keepingPlace(Math.min(clockMs.getAsLong(), log.completeMs())));
    } else if (hasRoomInLog() && log.completeMs() >= retiredMs) {
      markThrough(Math.min(clockMs.getAsLong(), retiredMs));
    }
  }

  /**
   * Doubt that goes on, such as a camera's, can carry the last fix only until a marker follows
   * that. So the marker waits for the next fix, unless that is overdue.
   */
  private long keepingPlace(long throughMs) {
    boolean waits =
        log.last().type() == EventType.BLIND
            && isPlaced(log.last())
            && throughMs - placedMs <= settings.silenceMs()
            && throughMs < retiredMs
            && mission.windowOf(throughMs) <= log.lastWindow();
    return waits ? Math.min(throughMs, placedMs) : throughMs;
  }

  boolean hasRoomToWait() {
    WaitingLines waiting = log.staging().waiting();
    return spool.accepting()
        && waiting.tailBytes() < settings.memoryBytes()
        && log.backlogBytes() + waiting.pagedBytes() / PAGED_BYTES_A_BYTE < roomBytes();
  }

  /** Whether new lines must wait on disk, until events have moved there or been acknowledged. */
  boolean isMemoryFull() {
    return settings.memoryBytes() < settings.spoolBytes()
        && isBeyond(log.heldBytes(), settings.memoryBytes());
  }

  /** A page's lines cannot be refused, so they must not fill the spool. */
  boolean hasRoomForPage() {
    return spool.accepting() && !isMemoryFull() && hasRoomOnShelf();
  }

  /** Otherwise the next page must wait for acknowledgements. */
  boolean hasRoomOnShelf() {
    return !isBeyond(log.backlogBytes(), roomBytes() * 3 / 4);
  }

  private boolean isBeyond(long usedBytes, long mostBytes) {
    return usedBytes - log.staging().bytes() >= mostBytes && log.expectsAcknowledgement();
  }

  boolean hasRoom() {
    return spool.accepting() && (log.backlogBytes() < roomBytes() || log.allAcknowledged());
  }

  /** On a disk that is nearly full, the spool holds no more than a live robot needs. */
  private long roomBytes() {
    return spool.isDiskShort() ? AgentSettings.MIN_SPOOL_BYTES : settings.spoolBytes();
  }

  /** Whether an event of that time is too far behind the log's end to be moved up to it. */
  boolean isLate(long timeMs) {
    return log.floorMs() - timeMs > RobotClock.SLACK_MS;
  }

  /** Moved up to the log's end, however slightly, it would break the off there. */
  private boolean precedesOff(Event event) {
    Event last = lastPlace();
    return last.type() == EventType.OFF
        && event.type() != EventType.BLIND
        && event.type() != EventType.OFF
        && event.timeMs() < Math.min(last.timeMs(), off.beganMs());
  }

  /** Stamps it with the log's end, and returns the last event that it took. */
  private Event appendLate(Event event, long endMs) {
    Event last = lastPlace();
    Event nowhere = Event.position(endMs, 0, 0);
    Event assumed =
        isPlaced(last)
            ? Event.position(endMs, last.latE7(), last.lonE7()).at(last.height())
            : nowhere;
    boolean displaces =
        event.timeMs() >= Math.max(fixedMs, off.inForce() == null ? 0 : off.beganMs())
            && LateEvents.displaces(event, assumed, mission.tolerance());
    boolean vouched = vouchedAt(endMs).hasFix();
    if (StandIns.isAction(event) && LateRecord.holding(event, nowhere) == null) {
      doubts.noteLasting(StandIns.of(event, event.timeMs(), event.timeMs()));
    }
    LateEvents.of(event, vouched ? assumed : nowhere, displaces)
        .forEach(each -> append(each, endMs));
    placeBefore = displaces || vouched || log.last().hidesPosition() ? null : last;
    return log.last();
  }

  /** The same without the lines that wait, which only the log's progress can take away. */
  boolean hasRoomInLog() {
    return spool.accepting()
        && (log.backlogBytes() - log.staging().bytes() < settings.spoolBytes()
            || log.allAcknowledged());
  }

  /** Whether the lines that wait for a source take half of the spool's memory. */
  boolean isQueueLong() {
    return log.staging().bytes() > settings.memoryBytes() / 2;
  }

  private Event lastPlace() {
    return placeBefore == null ? log.last() : placeBefore;
  }

  private long stampOf(Event event) {
    return Math.max(Math.min(event.timeMs(), stampsMs.getAsLong()), log.floorMs());
  }

  private static boolean isOwnAction(Event event) {
    return StandIns.isAction(event) && LateRecord.heldBy(event) == null;
  }

  private static boolean isPlaced(Event last) {
    return last.hasFix() && !last.hidesPosition();
  }

  private void declareRefusals(long timeMs) {
    if (refused != null) {
      long sinceMs = Math.min(refusedFromMs, Math.min(completeMs(), timeMs));
      doubts.noteLasting(Event.blind(sinceMs, 0, 0, Math.max(timeMs, refusedMs), refused));
      if (isLate(refusedFromMs)) {
        appendLate(Event.blind(refusedFromMs, 0, 0, log.floorMs(), refused), log.floorMs());
      }
      noteRefusedFrom(Long.MAX_VALUE);
      long fromMs = Math.min(completeMs(), timeMs);
      append(Event.blind(fromMs, 0, 0, Math.max(timeMs, refusedMs), refused), fromMs);
      refused = null;
    }
  }

  /** A source that pauses has lost no action, but the robot may have been anywhere meanwhile. */
  private void declareSilence(long timeMs) {
    Event last = log.last();
    if (timeMs - placedMs > settings.silenceMs()
        && (last.type() != EventType.OFF || last.timeMs() < undatedUntilMs)
        && (log.lastSeq() == 0 || isPlaced(last))) {
      long fromMs = Math.max(placedMs, log.floorMs());
      append(Event.blind(fromMs, 0, 0, timeMs, Concerns.POSITION), fromMs);
    }
  }

  private Event append(Event event, long timeMs) {
    Event last = log.last();
    if (event.type() == EventType.BLIND && !event.hasFix() && !event.hidesPosition()) {
      // A blind without a fix would put the position in doubt too. So it is moved back to a time at
      // which the position is known, which is safe since doubt may always begin early. But
      // the agent's own blind must not break an off, as one with a fix would.
      if (isPlaced(last) && last.type() != EventType.OFF && log.floorMs() <= placedMs) {
        timeMs = log.floorMs();
        event =
            new Event(
                    0,
                    timeMs,
                    EventType.BLIND,
                    last.latE7(),
                    last.lonE7(),
                    event.value(),
                    event.label(),
                    "",
                    event.extra())
                .at(event.height().equals(Height.UNKNOWN) ? last.height() : Height.UNKNOWN);
      }
    }
    if (event.type() == EventType.BLIND && !event.extra().equals(event.height().addedTo(""))) {
      undatedUntilMs = Math.max(undatedUntilMs, event.value());
    }
    markThrough(timeMs);
    boolean deniesNoPlace =
        !event.hasFix()
            && (event.type() == EventType.BLIND ? !event.hidesPosition() : isOwnAction(event));
    placeBefore = deniesNoPlace ? lastPlace() : null;
    Event numbered = spool.append(log, event, timeMs);
    placedMs = Math.max(placedMs, timeMs);
    off.logged(numbered);
    if (event.type() == EventType.OFF) {

      // A robot often cuts its power right after an off, so this one cannot wait for a batch.
      spool.whenSynced(true, () -> {});
    }
    appended.accept(numbered, monitor.observe(numbered));
    return numbered;
  }

  private void markThrough(long timeMs) {
    while (log.windowEndedBy(timeMs)) {
      long window = log.nextWindow();
      long lastEnded = Math.min(mission.windowOf(timeMs) - 1, log.lastWindow());
      if (lastEnded - window > MOST_MARKERS_AT_ONCE && log.allMarked()) {
        window = lastEnded;
      }
      spool.mark(log, window, monitor.withinLimits(window));
    }
  }
}
