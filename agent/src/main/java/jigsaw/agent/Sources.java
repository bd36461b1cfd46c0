package jigsaw.agent;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.spool.OpenAction;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

/**
 * Who vouches for what. The log passes a time only if each source has vouched for it, and some
 * source reports each action that the roster allows; for the rest this raises doubt.
 */
final class Sources {
  /**
   * One that records first does nothing unheard, and is awaited only to keep its lines in order.
   */
  private static final long SHORT_PATIENCE_MS = 3000;

  private final Staging staging;
  private final OffPromise off;
  private final OpenDoubts open;
  private final Advice advice;
  private final SourceDoubts doubts;
  private final PositionSource locator;
  private final UnreportedActions reported;
  private final OpenActions actions;
  private final SourceIdentities identities;
  private final NumberedSources numbered;
  private final UnnumberedSource unnumbered;
  private final Pauses pauses;
  private final ClockChanges clockChanges;
  private final LongSupplier clockMs;
  private final long datedWithinMs;
  private final long countsFromMs;

  /** The sources that have been given up on, until they speak again. */
  private final Set<String> stuck = new HashSet<>();

  private boolean heard;

  /** Each blind that it raises goes to {@code blinds}, and has been noted in {@link OpenDoubts}. */
  Sources(
      GroupParts group, SpooledLog log, Recorder recorder, Advice advice, Consumer<Event> blinds) {
    this.advice = advice;
    off = recorder.off();
    open = recorder.doubts();
    staging = log.staging();
    doubts = new SourceDoubts(staging, recorder, blinds);
    locator = new PositionSource(staging);
    reported = new UnreportedActions(group, log, recorder, doubts, advice);
    actions = new OpenActions(group, log, open, doubts, reported);
    identities = new SourceIdentities(group, log, open, doubts, reported, actions, advice);
    numbered = new NumberedSources(group, log, recorder, doubts, reported, locator);
    unnumbered = new UnnumberedSource(group, log, recorder, doubts, reported, locator, actions);
    pauses = new Pauses(group, log, off, doubts, reported, advice);
    clockMs = group.clockMs();
    clockChanges = new ClockChanges(staging.firstSetting(group.robotClock().setting()));
    datedWithinMs = group.robotClock().datedWithinMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
  }

  PositionSource locator() {
    return locator;
  }

  void follow(RosterHistory latest, boolean isClustersWord) {
    reported.follow(latest, isClustersWord);
  }

  /** A run began to listen at that time, or before. */
  void restart(long timeMs) {
    heard = false;
    stuck.clear();
    unnumbered.restart(timeMs);
    identities.restart(timeMs);
    pauses.restart();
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
  Line hear(Line told, boolean alone) {
    Line said = FirstLines.unlessClockIsWrong(told, datedWithinMs);
    SourceState source = staging.source(said.source());
    long shiftMs = source == null ? SourceState.NO_SHIFT : source.shiftMs();
    ClockChanges.Judged judged = said.isNumbered() ? judge(said, source) : null;
    Line line = open.widenIfOutdated(judged == null ? said : judged.line());
    doubtBefore(line, source, alone);
    boolean firstSeen = shiftMs == SourceState.NO_SHIFT && showsClock(said);
    OpenAction action = actions.openAfter(line);
    if (judged == null) {
      pauses.hear(line);
      boolean newShift = firstSeen || hasOtherClock(line, shiftMs);
      unnumbered.describe(line, newShift ? line.shiftMs() : shiftMs, action);
    }
    if (judged == null || numbered.count(line, said, judged.isNew(), action)) {
      stuck.remove(line.source());
    }
    if (staging.isRelayed() && line.concerns() != null) {
      long untilMs = Math.min(line.timeMs(), clockMs.getAsLong());
      staging
          .relayed()
          .concernsCame(line.source())
          .ifPresent(sinceMs -> reported.doubtWhatWasAssumed(sinceMs, untilMs));
    }
    actions.doubtIfOverdue(line);
    // What it missed before its clock was first seen may be dated by any.
    if (hasOtherClock(said, shiftMs)
        || (firstSeen && said.isNumbered() && said.timing().corrected())) {
      open.noteOtherClock(said.source(), shiftMs, said.shiftMs());
    }
    if (source == null && line.isNumbered()) {
      identities.doubtBeforeBirth(line, !alone && staging.sources().size() > 1);
    }
    line = open.unsureIfOfOtherClock(line);
    if (line.hasEvent()) {
      off.hear(line.event(), line.earliestMs());
      locator.hear(line);
    }
    if (line.isNumbered()) {
      unnumbered.doubtUnlessStillExcused();
    }
    doubts.logRaised();
    return line;
  }

  void doubtAbsence(Line absence) {
    identities.doubtAbsence(absence);
    doubts.logRaised();
  }

  void hangUp(Line hangUp) {
    actions.hangUp(hangUp);
    doubts.logRaised();
  }

  /** Whether the line is dated before its own source's last word. */
  boolean isBehindItsSource(Line line) {
    SourceState source = staging.source(line.source());
    return source == null || line.earliestMs() < source.throughMs();
  }

  /** The time that every awaited source has reached. */
  long throughMs() {
    long throughMs = pauses.throughMs();
    // This runs several times for each line, so it makes no iterator.
    List<SourceState> all = staging.sources();
    for (int i = 0; i < all.size(); i++) {
      SourceState source = all.get(i);
      throughMs = isAwaited(source) ? Math.min(throughMs, source.throughMs()) : throughMs;
    }
    return throughMs;
  }

  /** An event of that time has waited so long, which may be too long for those that hold it up. */
  void giveUpOnSlow(long eventMs, long waitedMs) {
    pauses.giveUpIfSilent(eventMs, waitedMs);
    stopAwaiting(eventMs, waitedMs);
  }

  /** No source will speak again, so none that is short of that time is waited for. */
  void giveUpBefore(long timeMs) {
    pauses.endAt(timeMs);
    stopAwaiting(timeMs, Merge.PATIENCE_MS);
  }

  /** Puts doubt in place of the word of each source that has been given up on. */
  void passStuckSources(long timeMs) {
    for (SourceState silent : staging.sources()) {
      if (stuck.contains(silent.name())
          && isAwaited(silent)
          && doubts.doubtSilence(silent, timeMs, reported.reportedBy(silent))) {
        advice.silent(silent, timeMs);
      }
    }
    pauses.passIfGivenUp(timeMs);
    doubts.logRaised();
  }

  /** Everything is in doubt up to then, so no source's word is needed. */
  void passAll(long timeMs) {
    pauses.pass(timeMs);
    staging.sources().stream()
        .filter(this::isAwaited)
        .forEach(source -> staging.put(source.through(timeMs)));
  }

  /** The blinds that must be logged before that time, for actions that no source reports. */
  List<Event> doubtOfUnreported(long timeMs) {
    return reported.doubtOfUnreported(timeMs);
  }

  /** Raises the doubt for the time before the line, if its source does not vouch for that. */
  private void doubtBefore(Line line, @Nullable SourceState source, boolean alone) {
    if (!heard) {
      heard = true;
      unnumbered.closeGapBetweenRuns(line, alone);
    } else if (!line.isNumbered() && (source == null || source.ended())) {
      unnumbered.doubtBeforeFirstWord(line, alone);
    }
    if (source != null && line.isNumbered()) {
      identities.doubtIfOtherNumbers(line, source);
    }
    long untilMs = Math.min(line.timeMs(), clockMs.getAsLong());
    if (source != null && reportsMore(line, source)) {
      reported.doubtUnreported(source.ended() ? source.throughMs() : 0, untilMs);
    } else if (source == null && line.isNumbered() && !alone && !staging.sources().isEmpty()) {
      // Only the sources of a first start vouch for the time before their first line.
      reported.doubtUnreported(countsFromMs, untilMs);
    }
  }

  private static boolean reportsMore(Line line, SourceState was) {
    return was.ended()
        ? line.isNumbered() && line.kind() != Line.Kind.END
        : line.concerns() != null && !line.concerns().equals(was.concerns());
  }

  private ClockChanges.Judged judge(Line said, @Nullable SourceState known) {
    SourceState source =
        known != null ? known : SourceState.of(said.source(), 0, countsFromMs, Concerns.ALL);
    ClockChanges.Judged judged = clockChanges.judge(said, source, known == null);
    if (judged.clockWasSet()) {
      open.outdate(said.source());
    }
    return judged;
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

  private void stopAwaiting(long timeMs, long waitedMs) {
    for (SourceState source : staging.sources()) {
      long patienceMs = source.doesNothingUnheard() ? SHORT_PATIENCE_MS : Merge.PATIENCE_MS;
      if (isAwaited(source) && source.throughMs() < timeMs && waitedMs >= patienceMs) {
        stuck.add(source.name());
      }
    }
  }

  private boolean isAwaited(SourceState source) {
    return source.action() != null
        || (source.isNumbered()
            && !source.ended()
            && !(source.recordsFirst() && stuck.contains(source.name())));
  }
}
