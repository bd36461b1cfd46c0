package jigsaw.agent;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

/**
 * Who vouches for what. The log passes a time only if each source has vouched for it, and some
 * source reports each action that the roster allows; for the rest this raises doubt.
 *
 * <p>A source vouches by its numbers, also for the time in which it was not heard. The lines that
 * have none are one source. They come by a way that loses nothing while the agent runs, so only the
 * time between two runs is in doubt.
 */
final class Sources {

  /** Lasting doubt covers this much of the future, so that not every event needs a new blind. */
  private static final long AHEAD_MS = 2000;

  private static final int MAX_SOURCES = 64;

  private final SpooledLog log;
  private final Staging staging;
  private final Recorder recorder;
  private final OffPromise off;
  private final OpenDoubts doubts;
  private final Advice advice;
  private final Consumer<Event> blinds;
  private final AllowedActions allowed;
  private final ClockChanges clockChanges;
  private final LongSupplier clockMs;
  private final long silenceMs;
  private final long datedWithinMs;
  private final long countsFromMs;
  private final Set<String> stuck = new HashSet<>();
  private final List<Event> raised = new ArrayList<>(0);

  private boolean heard;
  private long startMs;
  private @Nullable String unsettled;
  private long placedMs;
  private long lostMs;
  private @Nullable Concerns unreported;
  private long unreportedThroughMs;

  /** The doubt about the time between two runs, which stands if an off turns out to end sooner. */
  private @Nullable Event excused;

  /** Each blind that it raises goes to {@code blinds}, and has been noted in {@code doubts}. */
  Sources(
      GroupParts group, SpooledLog log, Recorder recorder, Advice advice, Consumer<Event> blinds) {
    this.log = log;
    this.recorder = recorder;
    this.advice = advice;
    this.blinds = blinds;
    off = recorder.off();
    doubts = recorder.doubts();
    staging = log.staging();
    clockMs = group.clockMs();
    clockChanges = new ClockChanges(staging.firstSetting(group.robotClock().setting()));
    silenceMs = group.settings().silenceMs();
    datedWithinMs = group.robotClock().datedWithinMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
    allowed = new AllowedActions(staging, group.mission(), log.agent(), advice::latestMission);
  }

  void follow(RosterHistory latest, boolean isClustersWord) {
    allowed.follow(latest, isClustersWord);
  }

  /** A run began to listen at that time, or before. */
  void restart(long timeMs) {
    startMs = timeMs;
    heard = false;
    stuck.clear();
    clockChanges.restart(timeMs);
  }

  /** Whether any line has come in this run. */
  boolean isHeard() {
    return heard;
  }

  /**
   * Takes a source's word, and raises the doubt that must come before it.
   *
   * @param alone whether it may have begun late, with no other source having vouched for the past
   * @return the line, with a wider time if its source's clock has changed
   */
  Line hear(Line said, boolean alone) {
    SourceState source = staging.source(said.source());
    long shiftMs = source == null ? SourceState.NO_SHIFT : source.shiftMs();
    ClockChanges.Judged judged = said.isNumbered() ? judge(said, source) : null;
    Line line = doubts.widenIfOutdated(judged == null ? said : judged.line());
    if (!heard) {
      heard = true;
      closeGapBetweenRuns(line, alone);
    } else if (!line.isNumbered() && (source == null || source.ended())) {
      doubtBeforeFirstWord(line, alone);
    }
    if (source != null && reportsMore(line, source)) {
      doubtUnreported(source.ended() ? source.throughMs() : 0, line);
    } else if (source == null && line.isNumbered() && !alone && !staging.sources().isEmpty()) {
      // Only the sources of a first start vouch for the time before their first line.
      doubtUnreported(countsFromMs, line);
    }
    if (judged != null) {
      count(line, said, judged.isNew());
    } else {
      describe(line, shiftMs);
    }
    // What it missed before its clock was first seen may be dated by any.
    boolean firstSeen = shiftMs == SourceState.NO_SHIFT && said.timing().corrected();
    if (hasOtherClock(said, shiftMs) || (firstSeen && said.isNumbered() && showsClock(said))) {
      doubts.noteOtherClock(said.source(), shiftMs, said.shiftMs());
    }
    line = doubts.unsureIfOfOtherClock(line);
    if (line.hasEvent()) {
      off.hear(line.event(), line.earliestMs());
      if (placesRobot(line)) {
        place(line);
      } else if (StandIns.isAction(line.event()) && !line.event().hasFix() && locates(line)) {
        // Its "not moved" is now since an action that may have been anywhere.
        locate(null);
      }
    }
    if (excused != null && line.isNumbered() && off.coversMs() < excused.value()) {
      long fromMs = Math.min(Math.max(off.beganMs(), off.coversMs()), excused.value());
      raise(Cause.MISSED, Line.UNNUMBERED, excused.stamped(0, fromMs));
      excused = null;
    }
    logDoubts();
    return line;
  }

  /** A source that records first does nothing while it is dead, and a skip has doubt of its own. */
  void doubtAbsence(Line absence) {
    SourceState was = staging.source(absence.source());
    if (was == null || was.ended() || was.recordsFirst() || absence.number() > was.number()) {
      return;
    }
    long untilMs = Math.min(absence.timeMs(), clockMs.getAsLong());
    Event blind = owed(was.throughMs(), untilMs, 0, reportedBy(was));
    if (blind != null || was.wordMs() < was.throughMs()) {
      // Its next word would otherwise end the doubt about its silence.
      Event whole =
          Event.blind(was.wordMs(), 0, 0, Math.max(untilMs, was.wordMs()), reportedBy(was));
      doubts.note(Cause.MISSED, was.name(), whole, 0, 0);
    }
    if (blind != null) {
      blinds.accept(blind);
    }
  }

  /** Whether the line's source can say that the robot has not moved. */
  boolean locates(Line line) {
    SourceState source = staging.source(line.source());
    if (source == null || staging.locator() == null || !followsLastFix(line)) {
      return false;
    }
    return source.concerns().isAll()
        ? source.name().equals(staging.locator())
        : source.concerns().position();
  }

  /** Whether the source's last fix had no sure time, and holds since this sign of life. */
  boolean settles(Line line) {
    boolean settles = line.source().equals(unsettled) && followsLastFix(line);
    if (settles) {
      locate(line.source());
    }
    return settles;
  }

  /** A fix up to that time may be lost, so no earlier one that comes late may be repeated. */
  void loseFix(long timeMs) {
    lostMs = Math.max(lostMs, timeMs);
  }

  /** Whether the line is dated before its own source's last word. */
  boolean isBehindItsSource(Line line) {
    SourceState source = staging.source(line.source());
    return source == null || line.earliestMs() < source.throughMs();
  }

  /** The time that every numbered source has reached. */
  long throughMs() {
    long throughMs = Long.MAX_VALUE;
    for (SourceState source : staging.sources()) {
      throughMs = isAwaited(source) ? Math.min(throughMs, source.throughMs()) : throughMs;
    }
    return throughMs;
  }

  /**
   * The sources that are short of that time are not waited for until they speak again.
   *
   * @param costsNothing only those that record first, which do nothing unheard
   */
  void giveUpBefore(long timeMs, boolean costsNothing) {
    for (SourceState source : staging.sources()) {
      if (isAwaited(source)
          && source.throughMs() < timeMs
          && (source.recordsFirst() || !costsNothing)) {
        stuck.add(source.name());
      }
    }
  }

  /** Puts doubt in place of the word of each source that has been given up on. */
  void passStuckSources(long timeMs) {
    for (SourceState silent : staging.sources()) {
      if (stuck.contains(silent.name()) && !silent.recordsFirst()) {
        Event blind = owed(silent.throughMs(), timeMs, AHEAD_MS, reportedBy(silent));
        staging.put(silent.through(blind == null ? timeMs : Math.max(timeMs, blind.value())));
        if (blind != null) {
          raise(Cause.SILENCE, silent.name(), blind);
          advice.silent(silent, timeMs);
        }
      }
    }
    logDoubts();
  }

  /** Everything is in doubt up to then, so no source's word is needed. */
  void passAll(long timeMs) {
    staging.sources().stream()
        .filter(this::isAwaited)
        .forEach(source -> staging.put(source.through(timeMs)));
  }

  /** The blinds that must be logged before that time, for actions that no source reports. */
  List<Event> doubtOfUnreported(long timeMs) {
    Concerns reported = reportedAt(timeMs);
    List<Event> due =
        reported == null ? List.of() : allowed.catchUp(reported, recorder.completeMs());
    Concerns concerns = unreportedOf(reported, timeMs);
    if (!Objects.equals(concerns, unreported)) {
      unreported = concerns;
      unreportedThroughMs = 0;
    }
    Event blind = concerns == null ? null : owed(unreportedThroughMs, timeMs, AHEAD_MS, concerns);
    if (blind != null) {
      unreportedThroughMs = blind.value();
      due = new ArrayList<>(due);
      due.add(blind);
      if (!blind.hidesPosition()) {
        advice.unreported(Concerns.of(blind), timeMs);
      }
    }
    due.forEach(doubts::noteLasting);
    return due;
  }

  private ClockChanges.Judged judge(Line said, @Nullable SourceState known) {
    SourceState source =
        known != null ? known : SourceState.of(said.source(), 0, countsFromMs, Concerns.ALL);
    ClockChanges.Judged judged = clockChanges.judge(said, source, known == null);
    if (judged.clockWasSet()) {
      doubts.outdate(said.source());
    }
    return judged;
  }

  private void count(Line line, Line said, boolean isNew) {
    SourceState was = staging.source(line.source());
    if (was == null && !makeRoom()) {
      long fromMs = Math.min(recorder.completeMs(), line.timeMs());
      raise(Cause.LASTING, Line.UNNUMBERED, Event.blind(fromMs, 0, 0, line.timeMs()));
      return;
    }
    long before = line.number() - (line.takesOwnNumber() ? 1 : 0);
    if (was == null) {
      // What it numbered before its first line may be of any time, whatever the others have said.
      long sinceMs = before > 0 ? countsFromMs : recorder.completeMs();
      was = SourceState.of(line.source(), 0, Math.min(sinceMs, line.earliestMs()), Concerns.ALL);
    } else if (before < was.number() && doubts.awaits(line)) {
      doubts.fill(line);
      return;
    }
    stuck.remove(was.name());
    Concerns concerns = Objects.requireNonNullElse(line.concerns(), was.concerns());
    if (before != was.number()) {
      doubtSkip(line, was, concerns, before);
    }
    long wordMs = Math.max(was.wordMs(), said.hasWrongTime() ? 0 : line.earliestMs());
    staging.put(
        new SourceState(
            was.name(),
            line.number(),
            Math.max(was.highest(), line.number()),
            wordMs,
            Math.max(was.throughMs(), wordMs),
            concerns,
            line.isSignOfLife() ? line.recordsFirst() : was.recordsFirst(),
            line.kind() == Line.Kind.END,
            isNew ? said.shiftMs() : was.shiftMs(),
            isNew ? said.timing().setting() : was.setting()));
    doubts.heard(was.name(), wordMs);
  }

  /** A source may report some things later than others, so what it lost may be of any time. */
  private void doubtSkip(Line line, SourceState was, Concerns concerns, long before) {
    long ageMs = line.timing().ageMs();
    long cameMs = ageMs == Line.Timing.UNTOLD ? Long.MAX_VALUE : line.timeMs() + ageMs;
    long untilMs = Math.clamp(clockMs.getAsLong(), line.timeMs(), cameMs);
    long fromMs = line.hasEvent() ? Math.min(was.throughMs(), line.earliestMs()) : was.throughMs();
    Concerns lost = reportedBy(was.name(), concerns);
    lost = was.number() == 0 ? lost : lost.and(reportedBy(was));
    if (was.recordsFirst() && line.recordsFirst()) {
      // It did nothing that was not answered, but a fix waits for no answer.
      if (!lost.position()) {
        return;
      }
      lost = Concerns.POSITION;
    }
    if (untilMs >= off.beganMs() && lost.position()) {
      off.end(fromMs);
    } else if (untilMs >= off.beganMs()) {
      off.suspend(fromMs);
    }
    if (lost.position()) {
      // Its "not moved" is since a fix that may be lost, whatever fix another source has given.
      locate(null);
    }
    Event blind = Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs) + 1, lost);
    raised.add(blind);
    // Doubt about its silence may have stood for the first part of that time.
    Event whole = blind.stamped(0, Math.min(fromMs, was.wordMs()));
    if (before < was.number()) {
      doubts.forgetNumbers(was.name(), line.number());
    }
    // After its counter has gone back, the log may have the lines of those numbers.
    if (before > was.number() && was.number() == was.highest()) {
      doubts.note(Cause.SKIP, was.name(), whole, was.number() + 1, before);
    } else {
      doubts.note(Cause.MISSED, was.name(), whole, 0, 0);
    }
  }

  /** If there are too many, it forgets the source that ended first. */
  private boolean makeRoom() {
    if (staging.sources().stream().filter(Sources::isNumbered).count() < MAX_SOURCES) {
      return true;
    }
    SourceState ended =
        staging.sources().stream()
            .filter(source -> isNumbered(source) && source.ended())
            .min(Comparator.comparingLong(SourceState::throughMs))
            .orElse(null);
    if (ended != null) {
      forget(ended);
    }
    return ended != null;
  }

  /** Whether the line's clock stands otherwise to the cluster's than by that shift. */
  private boolean hasOtherClock(Line line, long shiftMs) {
    return showsClock(line)
        && shiftMs != SourceState.NO_SHIFT
        && Math.abs(line.shiftMs() - shiftMs) > datedWithinMs;
  }

  private static boolean showsClock(Line line) {
    return line.isDated()
        && line.timing().ageMs() != Line.Timing.UNTOLD
        && (line.ownTime() || line.hasEvent());
  }

  private void describe(Line line, long lastShiftMs) {
    boolean isFirst = lastShiftMs == SourceState.NO_SHIFT && showsClock(line);
    long shiftMs = isFirst || hasOtherClock(line, lastShiftMs) ? line.shiftMs() : lastShiftMs;
    SourceState was = staging.source(Line.UNNUMBERED);
    boolean ends = line.kind() == Line.Kind.END;
    Concerns concerns = was == null || was.ended() ? Concerns.ALL : was.concerns();
    concerns = Objects.requireNonNullElse(line.concerns(), concerns);
    boolean first = line.isSignOfLife() ? line.recordsFirst() : was != null && was.recordsFirst();
    if (was == null
        || was.ended()
        || ends
        || shiftMs != was.shiftMs()
        || first != was.recordsFirst()
        || !concerns.equals(was.concerns())) {
      long timeMs = line.timeMs();
      staging.put(
          new SourceState(
              Line.UNNUMBERED, 0, 0, timeMs, timeMs, concerns, first, ends, shiftMs, 0));
    }
  }

  /** Lines with no numbers that were written while no agent listened have left no trace. */
  private void closeGapBetweenRuns(Line first, boolean alone) {
    SourceState earlier = staging.source(Line.UNNUMBERED);
    boolean wasOpen = earlier != null && !earlier.ended();
    if (!first.isNumbered()) {
      doubtBeforeFirstWord(first, alone && !wasOpen);
    }
    if (earlier != null && wasOpen) {
      // An earlier release took such lines on its socket too, where they could be lost at any time.
      long untilMs = earlier.number() > 0 ? clockMs.getAsLong() : heardFromMs(first);
      Concerns concerns = reportedBy(earlier);
      boolean didNothing = earlier.recordsFirst() && first.recordsFirst() && !first.isNumbered();
      if (!didNothing || concerns.position()) {
        concerns = didNothing ? Concerns.POSITION : concerns;
        doubtGap(untilMs, concerns);
        excused = off.coversMs() < untilMs ? null : Event.blind(0, 0, 0, untilMs, concerns);
      }
      forget(earlier);
    }
  }

  /** It may report more than any source before it, but it does not vouch for the past. */
  private void doubtBeforeFirstWord(Line first, boolean alone) {
    long untilMs = heardFromMs(first);
    Concerns reported = reportedAt(untilMs);
    catchUp(reported);
    boolean prompt =
        log.floorMs() == 0 && Math.max(startMs, first.timeMs() - silenceMs) <= countsFromMs;
    Concerns unvouched = alone ? Concerns.ALL : unreportedOf(reported, untilMs);
    if (unvouched != null && !prompt) {
      doubtGap(untilMs, unvouched);
    }
  }

  private void catchUp(@Nullable Concerns reported) {
    if (reported != null) {
      allowed
          .catchUp(reported, recorder.completeMs())
          .forEach(blind -> raise(Cause.LASTING, Line.UNNUMBERED, blind));
    }
  }

  private static boolean reportsMore(Line line, SourceState was) {
    return was.ended()
        ? line.isNumbered() && line.kind() != Line.Kind.END
        : line.concerns() != null && !line.concerns().equals(was.concerns());
  }

  /** Its numbers vouch only for what it had said that it reports, however far the log has come. */
  private void doubtUnreported(long sinceMs, Line line) {
    long untilMs = Math.min(line.timeMs(), clockMs.getAsLong());
    Concerns reported = reportedAt(untilMs);
    catchUp(reported);
    Concerns concerns = unreportedOf(reported, untilMs);
    Event blind = concerns == null ? null : owed(sinceMs, untilMs, 0, concerns);
    if (blind != null) {
      raise(Cause.LASTING, Line.UNNUMBERED, blind);
    }
  }

  /** Whatever time a line has, the agent has listened only since its start. */
  private long heardFromMs(Line line) {
    return Math.min(Math.max(line.timeMs(), startMs), clockMs.getAsLong());
  }

  private void doubtGap(long untilMs, Concerns concerns) {
    Event blind = owed(0, untilMs, 0, concerns);
    long fromMs = recorder.completeMs();
    if (blind == null
        && off.coversMs() <= fromMs
        && (untilMs >= log.completeMs() || fromMs == log.floorMs())) {
      // A clock that has stepped back must not hide the gap.
      blind = Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs), concerns);
    }
    if (blind != null) {
      raise(Cause.MISSED, Line.UNNUMBERED, blind);
    }
  }

  /** The doubt for a silence between these times, less what the log or an off accounts for. */
  private @Nullable Event owed(long sinceMs, long timeMs, long aheadMs, Concerns concerns) {
    long fromMs = Math.max(sinceMs, recorder.completeMs());
    fromMs = fromMs >= off.beganMs() ? Math.max(fromMs, off.coversMs()) : fromMs;
    if (fromMs >= timeMs) {
      return null;
    }
    boolean endsInOff = timeMs >= off.beganMs() && timeMs <= off.coversMs();
    return Event.blind(fromMs, 0, 0, endsInOff ? off.beganMs() : timeMs + aheadMs, concerns);
  }

  private void raise(Cause cause, String source, Event blind) {
    doubts.note(cause, source, blind, 0, 0);
    raised.add(blind);
  }

  /** The earliest goes first, since the log's end follows each and no doubt can begin before it. */
  private void logDoubts() {
    if (!raised.isEmpty()) {
      List<Event> due = raised.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList();
      raised.clear();
      due.forEach(blinds);
    }
  }

  private boolean followsLastFix(Line line) {
    return placedMs >= lostMs - RobotClock.SLACK_MS
        && line.timeMs() >= placedMs - RobotClock.SLACK_MS;
  }

  /**
   * After a fix with no sure time, the log's last may be an older one, and must not be repeated.
   */
  private void place(Line fix) {
    if (!fix.isDated()) {
      locate(null);
      unsettled = fix.source();
    } else if (staging.locator() != null || fix.timeMs() >= placedMs - RobotClock.SLACK_MS) {
      locate(fix.source());
    }
    placedMs = Math.max(placedMs, fix.timeMs());
  }

  private void locate(@Nullable String source) {
    unsettled = null;
    staging.setLocator(source);
  }

  /** A position does, and so does any other fix of the source that answers for the position. */
  private boolean placesRobot(Line line) {
    Event event = line.event();
    if (!event.hasFix() || event.type() == EventType.BLIND) {
      return false;
    }
    SourceState source = staging.source(line.source());
    return event.type() == EventType.POSITION
        || (source != null
            && (source.concerns().isAll() ? !line.isNumbered() : source.concerns().position()));
  }

  private @Nullable Concerns unreportedOf(@Nullable Concerns reported, long timeMs) {
    if (reported == null || reported.isAll()) {
      return reported == null ? Concerns.ALL : null;
    }
    return allowed.beyond(reported, Math.min(recorder.completeMs(), timeMs), timeMs);
  }

  private @Nullable Concerns reportedAt(long timeMs) {
    Concerns reported = null;
    for (SourceState source : staging.sources()) {
      // The sources of a robot that shuts down end one after another.
      if (!source.ended() || timeMs <= source.throughMs() + (isNumbered(source) ? silenceMs : 0)) {
        reported = reported == null ? source.concerns() : reported.and(source.concerns());
      }
    }
    return reported;
  }

  private Concerns reportedBy(SourceState source) {
    return reportedBy(source.name(), source.concerns());
  }

  /** One that names nothing reports every action, and the position unless another gives that. */
  private Concerns reportedBy(String name, Concerns named) {
    boolean locates = staging.locator() == null || name.equals(staging.locator());
    return named.isAll() && !locates ? allowed.everyAction() : named;
  }

  private void forget(SourceState source) {
    staging.remove(source.name());
    if (source.name().equals(staging.locator())) {
      locate(null);
    }
  }

  private boolean isAwaited(SourceState source) {
    return isNumbered(source)
        && !source.ended()
        && !(source.recordsFirst() && stuck.contains(source.name()));
  }

  private static boolean isNumbered(SourceState source) {
    return !source.name().equals(Line.UNNUMBERED);
  }
}
