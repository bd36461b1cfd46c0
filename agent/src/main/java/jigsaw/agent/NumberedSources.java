package jigsaw.agent;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.LongSupplier;
import jigsaw.agent.spool.OpenAction;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import org.jspecify.annotations.Nullable;

/**
 * Counts the lines of the sources that number them. Such a source vouches by its numbers, also for
 * the time in which it was not heard, and a number that it skips is doubt.
 */
final class NumberedSources {
  private static final int MAX_SOURCES = 64;

  private final Staging staging;
  private final Recorder recorder;
  private final OffPromise off;
  private final OpenDoubts open;
  private final SourceDoubts doubts;
  private final UnreportedActions reported;
  private final PositionSource locator;
  private final LongSupplier clockMs;
  private final long countsFromMs;

  NumberedSources(
      GroupParts group,
      SpooledLog log,
      Recorder recorder,
      SourceDoubts doubts,
      UnreportedActions reported,
      PositionSource locator) {
    this.recorder = recorder;
    this.doubts = doubts;
    this.reported = reported;
    this.locator = locator;
    staging = log.staging();
    off = recorder.off();
    open = recorder.doubts();
    clockMs = group.clockMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
  }

  /**
   * Returns whether the line is its source's latest word, and not one that it had skipped.
   *
   * @param said the line before its time was widened
   * @param showsClock whether it shows how its source's clock stands now
   * @param action the one that it leaves open, beyond whose time it vouches for nothing
   */
  boolean count(Line line, Line said, boolean showsClock, @Nullable OpenAction action) {
    SourceState was = staging.source(line.source());
    if (was == null && !makeRoom()) {
      long fromMs = Math.min(recorder.completeMs(), line.timeMs());
      doubts.raise(Cause.LASTING, Line.UNNUMBERED, Event.blind(fromMs, 0, 0, line.timeMs()));
      return false;
    }
    long before = line.number() - (line.takesOwnNumber() ? 1 : 0);
    if (was == null) {
      // What it numbered before its first line may be of any time, whatever the others have said.
      long sinceMs = before > 0 ? countsFromMs : recorder.completeMs();
      was = SourceState.of(line.source(), 0, Math.min(sinceMs, line.earliestMs()), Concerns.ALL);
    } else if (before < was.number() && open.awaits(line)) {
      open.fill(line);
      return false;
    }
    Concerns concerns = Objects.requireNonNullElse(line.concerns(), was.concerns());
    if (before != was.number()) {
      doubtSkip(line, was, concerns, before);
    }
    long vouchedMs =
        action == null ? line.earliestMs() : Math.min(line.earliestMs(), action.sinceMs());
    long wordMs = Math.max(was.wordMs(), said.hasWrongTime() ? 0 : vouchedMs);
    NumbersId id = line.claims().numbersId();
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
            showsClock ? said.shiftMs() : was.shiftMs(),
            showsClock ? said.timing().setting() : was.setting(),
            id == null ? was.numbersId() : id.hash(),
            action));
    open.heard(was.name(), wordMs);
    return true;
  }

  /** A source may report some things later than others, so what it lost may be of any time. */
  private void doubtSkip(Line line, SourceState was, Concerns concerns, long before) {
    long untilMs = line.cameMs(clockMs.getAsLong());
    long fromMs = line.hasEvent() ? Math.min(was.throughMs(), line.earliestMs()) : was.throughMs();
    Concerns lost = reported.reportedBy(was.name(), concerns);
    lost = was.number() == 0 ? lost : lost.and(reported.reportedBy(was));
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
      locator.clear();
    }
    Event blind = Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs) + 1, lost);
    doubts.raiseNoted(blind);
    // Doubt about its silence may have stood for the first part of that time.
    Event whole = blind.stamped(0, Math.min(fromMs, was.wordMs()));
    if (before < was.number()) {
      open.forgetNumbers(was.name(), line.number());
    }
    // After its counter has gone back, the log may have the lines of those numbers.
    if (before > was.number() && was.number() == was.highest()) {
      open.note(Cause.SKIP, was.name(), whole, was.number() + 1, before);
    } else {
      open.note(Cause.MISSED, was.name(), whole, 0, 0);
    }
  }

  /** If there are too many, it forgets the source that ended first. */
  private boolean makeRoom() {
    if (staging.sources().stream().filter(SourceState::isNumbered).count() < MAX_SOURCES) {
      return true;
    }
    SourceState ended =
        staging.sources().stream()
            .filter(source -> source.isNumbered() && source.ended())
            .min(Comparator.comparingLong(SourceState::throughMs))
            .orElse(null);
    if (ended != null) {
      locator.forget(ended);
    }
    return ended != null;
  }
}
