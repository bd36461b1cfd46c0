package jigsaw.agent;

import jigsaw.agent.repair.Advice;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Doubts each pause in the lines that have no numbers. They may be relayed by something that loses
 * them, such as a message broker, and then only the gap between their times shows the loss.
 */
final class Pauses {
  private final Staging staging;
  private final OffPromise off;
  private final SourceDoubts doubts;
  private final UnreportedActions reported;
  private final Advice advice;
  private final long countsFromMs;

  /** A longer gap is a pause. */
  private final long silenceMs;

  /** A trace is a finished log, which states its own gaps. */
  private final boolean playsTrace;

  /** The source has spoken in this run, and nothing but a pause would show what it loses. */
  private boolean watching;

  private long wordMs;

  /** Its last word, or the time until which doubt stands for its silence. */
  private long throughMs;

  /** The other sources' events have waited for it too long, and wait no more until it speaks. */
  private boolean givenUp;

  Pauses(
      GroupParts group,
      SpooledLog log,
      OffPromise off,
      SourceDoubts doubts,
      UnreportedActions reported,
      Advice advice) {
    this.advice = advice;
    this.off = off;
    this.doubts = doubts;
    this.reported = reported;
    staging = log.staging();
    countsFromMs = group.mission().countsFromMs(log.agent());
    Tolerance tolerance = group.mission().tolerance();
    silenceMs = tolerance.isNone() ? group.settings().silenceMs() : tolerance.silenceMs();
    playsTrace = group.robotClock().isTrusted();
  }

  /** A new run has doubt of its own for the time before its first line. */
  void restart() {
    watching = false;
  }

  /** Takes an unnumbered line, before the spool has what that says of its source. */
  void hear(Line line) {
    if (playsTrace || line.hasWrongTime()) {
      return;
    }
    SourceState source = watchedSource();
    if (source != null && line.timeMs() - quietSinceMs() > silenceMs) {
      var _ = doubtUntil(source, line.timeMs(), 0);
    }
    watching = !line.claims().has(SourceClaims.Flag.SHOWS_LOSSES);
    givenUp = false;
    wordMs = Math.max(wordMs, line.timeMs());
    throughMs = Math.max(throughMs, wordMs);
  }

  /** The other sources must not take the log past this time, since a pause may have begun. */
  long throughMs() {
    return staging.sources().size() > 1 && watchedSource() != null
        ? Math.max(throughMs, quietSinceMs())
        : Long.MAX_VALUE;
  }

  /** An event of that time has waited for so long. */
  void giveUpIfSilent(long eventMs, long waitedMs) {
    givenUp |= throughMs() < eventMs && waitedMs >= Math.min(silenceMs, Merge.PATIENCE_MS);
  }

  /** No more lines will come, so the gap until that time is as long as it will get. */
  void endAt(long timeMs) {
    if (timeMs - quietSinceMs() > silenceMs) {
      givenUp = true;
    } else {
      pass(timeMs);
    }
  }

  /** If it has been given up on, doubt stands for its word until that time. */
  void passIfGivenUp(long timeMs) {
    SourceState source = watchedSource();
    if (givenUp && source != null && doubtUntil(source, timeMs, SourceDoubts.AHEAD_MS)) {
      advice.unnumberedLinesPause(timeMs);
    }
  }

  /** Its word is not needed up to then. */
  void pass(long timeMs) {
    throughMs = Math.max(throughMs, timeMs);
  }

  /** Returns whether that takes a new blind. */
  private boolean doubtUntil(SourceState source, long timeMs, long aheadMs) {
    Concerns concerns = reported.reportedBy(source);
    Event blind = doubts.owed(Math.max(throughMs, countsFromMs), timeMs, aheadMs, concerns);
    pass(timeMs);
    // The recorder doubts the position in any silence.
    if (blind == null || concerns.equals(Concerns.POSITION)) {
      return false;
    }
    pass(blind.value());
    doubts.raise(Cause.MISSED, Line.UNNUMBERED, blind);
    return true;
  }

  /** Time before the robot's service is no pause, and nor is an off that began in good time. */
  private long quietSinceMs() {
    long sinceMs = Math.max(wordMs, countsFromMs);
    return off.beganMs() - sinceMs <= silenceMs ? Math.max(sinceMs, off.coversMs()) : sinceMs;
  }

  private @Nullable SourceState watchedSource() {
    SourceState source = watching ? staging.source(Line.UNNUMBERED) : null;
    return source == null || source.ended() || source.recordsFirst() ? null : source;
  }
}
