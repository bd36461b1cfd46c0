package jigsaw.agent;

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
 * All the lines that have no numbers, which count as one source. Those that were written while no
 * agent listened have left no trace, so the time between two runs is in doubt. {@link Pauses}
 * watches the time within a run.
 */
final class UnnumberedSource {
  private final SpooledLog log;
  private final Staging staging;
  private final Recorder recorder;
  private final OffPromise off;
  private final SourceDoubts doubts;
  private final UnreportedActions reported;
  private final PositionSource locator;
  private final OpenActions actions;
  private final LongSupplier clockMs;
  private final long silenceMs;
  private final long countsFromMs;

  private long startMs;

  /** The doubt about the time between two runs, which stands if an off turns out to end sooner. */
  private @Nullable Event excused;

  UnnumberedSource(
      GroupParts group,
      SpooledLog log,
      Recorder recorder,
      SourceDoubts doubts,
      UnreportedActions reported,
      PositionSource locator,
      OpenActions actions) {
    this.actions = actions;
    this.log = log;
    this.recorder = recorder;
    this.doubts = doubts;
    this.reported = reported;
    this.locator = locator;
    staging = log.staging();
    off = recorder.off();
    clockMs = group.clockMs();
    silenceMs = group.settings().silenceMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
  }

  /** A run began to listen at that time, or before. */
  void restart(long timeMs) {
    startMs = timeMs;
  }

  /** Stores what the line says of the source. The rest is as in {@link SourceState}. */
  void describe(Line line, long shiftMs, @Nullable OpenAction action) {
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
        || !Objects.equals(action, was.action())
        || !concerns.equals(was.concerns())) {
      long timeMs = action == null ? line.timeMs() : action.sinceMs();
      staging.put(
          new SourceState(
              Line.UNNUMBERED,
              0,
              0,
              timeMs,
              timeMs,
              concerns,
              first,
              ends,
              shiftMs,
              0,
              SourceState.NO_ID,
              action));
    }
    if (action == null) {
      recorder.doubts().heard(Line.UNNUMBERED, line.earliestMs());
    }
  }

  /** Takes a run's first line, of whatever source. {@code alone} is as in {@link Sources#hear}. */
  void closeGapBetweenRuns(Line first, boolean alone) {
    actions.endBy(Line.UNNUMBERED, heardFromMs(first));
    SourceState earlier = staging.source(Line.UNNUMBERED);
    boolean wasOpen = earlier != null && !earlier.ended();
    if (!first.isNumbered()) {
      doubtBeforeFirstWord(first, alone && !wasOpen);
    }
    if (earlier != null && wasOpen) {
      // An earlier release took such lines on its socket too, where they could be lost at any time.
      long untilMs = earlier.number() > 0 ? clockMs.getAsLong() : heardFromMs(first);
      Concerns concerns = reported.reportedBy(earlier);
      boolean didNothing = earlier.recordsFirst() && first.recordsFirst() && !first.isNumbered();
      if (!didNothing || concerns.position()) {
        concerns = didNothing ? Concerns.POSITION : concerns;
        doubtGap(untilMs, concerns);
        excused = off.coversMs() < untilMs ? null : Event.blind(0, 0, 0, untilMs, concerns);
      }
      locator.forget(earlier);
    }
  }

  /** It may report more than any source before it, but it does not vouch for the past. */
  void doubtBeforeFirstWord(Line first, boolean alone) {
    long untilMs = heardFromMs(first);
    Concerns unreported = reported.catchUpUntil(untilMs);
    boolean prompt =
        log.floorMs() == 0 && Math.max(startMs, first.timeMs() - silenceMs) <= countsFromMs;
    Concerns unvouched = alone ? Concerns.ALL : unreported;
    if (unvouched != null && !prompt) {
      doubtGap(untilMs, unvouched);
    }
  }

  /** Call it after each numbered line, which may have shown that an off ended between two runs. */
  void doubtUnlessStillExcused() {
    if (excused != null && off.coversMs() < excused.value()) {
      long fromMs = Math.min(Math.max(off.beganMs(), off.coversMs()), excused.value());
      doubts.raise(Cause.MISSED, Line.UNNUMBERED, excused.stamped(0, fromMs));
      excused = null;
    }
  }

  /** Whatever time a line has, the agent has listened only since its start. */
  private long heardFromMs(Line line) {
    return Math.min(Math.max(line.timeMs(), startMs), clockMs.getAsLong());
  }

  private void doubtGap(long untilMs, Concerns concerns) {
    Event blind = doubts.owed(0, untilMs, 0, concerns);
    long fromMs = recorder.completeMs();
    if (blind == null
        && off.coversMs() <= fromMs
        && (untilMs >= log.completeMs() || fromMs == log.floorMs())) {
      // A clock that has stepped back must not hide the gap.
      blind = Event.blind(fromMs, 0, 0, Math.max(fromMs, untilMs), concerns);
    }
    if (blind != null) {
      doubts.raise(Cause.MISSED, Line.UNNUMBERED, blind);
    }
  }
}
