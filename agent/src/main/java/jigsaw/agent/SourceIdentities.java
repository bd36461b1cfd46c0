package jigsaw.agent;

import java.util.function.LongSupplier;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;

/**
 * Numbers show a crash only to the extent that their source has kept them. So they vouch for no
 * time before their {@link NumbersId} was born, and another id is doubt since the last word.
 */
final class SourceIdentities {
  /** A birth that seems to lie this far back was more likely read from a clock that was unset. */
  private static final long OLDEST_BIRTH_MS = 365L * 86_400_000;

  private final Staging staging;
  private final OpenDoubts open;
  private final SourceDoubts doubts;
  private final UnreportedActions reported;
  private final OpenActions actions;
  private final Advice advice;
  private final LongSupplier clockMs;
  private final long countsFromMs;

  private long startMs;

  SourceIdentities(
      GroupParts group,
      SpooledLog log,
      OpenDoubts open,
      SourceDoubts doubts,
      UnreportedActions reported,
      OpenActions actions,
      Advice advice) {
    this.open = open;
    this.doubts = doubts;
    this.reported = reported;
    this.actions = actions;
    this.advice = advice;
    staging = log.staging();
    clockMs = group.clockMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
  }

  /** A run began to listen at that time, or before. */
  void restart(long timeMs) {
    startMs = timeMs;
  }

  /** Takes a line of a known source, before it is counted. */
  void doubtIfOtherNumbers(Line line, SourceState was) {
    NumbersId id = line.claims().numbersId();
    if (id == null || goesOn(was, id, line)) {
      return;
    }
    long untilMs = line.cameMs(clockMs.getAsLong());
    open.forgetFirstStart(was.name());
    actions.endBy(was.name(), untilMs);
    // A source that records first does nothing while it is dead.
    if (!(was.recordsFirst() && line.recordsFirst())
        && doubtAbsence(was, untilMs)
        && !id.isStated()) {
      advice.noNumbersId(was.name());
    }
  }

  /** Takes a line with which 0.7.0 noted that a source had returned, and which has waited since. */
  void doubtAbsence(Line absence) {
    SourceState was = staging.source(absence.source());
    if (was != null && !was.recordsFirst() && absence.number() <= was.number()) {
      var _ = doubtAbsence(was, Math.min(absence.timeMs(), clockMs.getAsLong()));
    }
  }

  /**
   * Takes the first line of a source, once it is counted. An earlier run of its program may have
   * crashed unheard, and have lost its numbers.
   *
   * @param othersVouch other sources were heard before it, so this run would have heard it too
   */
  void doubtBeforeBirth(Line first, boolean othersVouch) {
    NumbersId id = first.claims().numbersId();
    SourceState source = staging.source(first.source());
    if (id == null || source == null || source.recordsFirst()) {
      return;
    }
    long bornMs = id.bornMs() + first.shiftMs();
    boolean believed = id.isStated() && first.timeMs() - bornMs < OLDEST_BIRTH_MS;
    long untilMs = Math.min(believed ? bornMs : first.timeMs(), first.cameMs(clockMs.getAsLong()));
    untilMs = othersVouch ? Math.min(untilMs, startMs) : untilMs;
    Concerns concerns = reported.reportedBy(source);
    Event blind = doubts.owed(countsFromMs, untilMs, 0, concerns);
    // The recorder doubts the position in any silence.
    if (blind != null && !concerns.equals(Concerns.POSITION)) {
      doubts.raise(Cause.BEFORE_FIRST_START, source.name(), blind);
    }
  }

  /** A spool of 0.7.0 has no ids. There, numbers go on if they are older than the last word. */
  private static boolean goesOn(SourceState was, NumbersId id, Line line) {
    return was.numbersId() == SourceState.NO_ID
        ? id.isStated() && id.bornMs() + line.shiftMs() <= was.wordMs()
        : was.numbersId() == id.hash();
  }

  /** Returns whether that takes a new blind. */
  private boolean doubtAbsence(SourceState was, long untilMs) {
    if (was.ended()) {
      return false;
    }
    Concerns concerns = reported.reportedBy(was);
    Event blind = doubts.owed(was.throughMs(), untilMs, 0, concerns);
    if (blind != null || was.wordMs() < was.throughMs()) {
      // Its next word would otherwise end the doubt about its silence.
      Event whole = Event.blind(was.wordMs(), 0, 0, Math.max(untilMs, was.wordMs()), concerns);
      open.note(Cause.MISSED, was.name(), whole, 0, 0);
    }
    if (blind != null) {
      doubts.raiseNoted(blind);
    }
    return blind != null;
  }
}
