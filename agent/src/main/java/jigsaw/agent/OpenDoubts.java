package jigsaw.agent;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.OpenDoubt;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;

/**
 * Remembers who could end each doubt about an action. A {@code recovered} event lifts all earlier
 * doubt of its span, so every blind must be noted here, and only a span that no open one touches is
 * ever given as recovered.
 */
final class OpenDoubts {
  /** Beyond this many, the oldest are taken as lasting. */
  private static final int MOST = 256;

  private final SpooledLog log;
  private final Staging staging;
  private final long countsFromMs;

  OpenDoubts(SpooledLog log, long countsFromMs) {
    this.log = log;
    this.countsFromMs = countsFromMs;
    staging = log.staging();
  }

  void noteLasting(Event blind) {
    note(Cause.LASTING, Line.UNNUMBERED, blind, 0, 0);
  }

  void note(Cause cause, String source, Event blind, long firstNumber, long lastNumber) {
    Concerns concerns = Concerns.of(blind);
    if (concerns.equals(Concerns.POSITION) && cause != Cause.SKIP) {
      return;
    }
    // The recorder may move a blind back to the log's end, so that it can carry a fix.
    long fromMs = Math.min(blind.timeMs(), Math.max(log.floorMs(), countsFromMs));
    long untilMs = Math.max(blind.timeMs(), blind.value());
    OpenDoubt doubt =
        new OpenDoubt(cause, source, fromMs, untilMs, actionsOf(concerns), firstNumber, lastNumber);
    for (OpenDoubt old : staging.doubts()) {
      if (old.during(fromMs, untilMs).equals(doubt) && touches(old, fromMs, untilMs)) {
        if (old.fromMs() > fromMs || old.untilMs() < untilMs) {
          replace(
              old, old.during(Math.min(old.fromMs(), fromMs), Math.max(old.untilMs(), untilMs)));
        }
        return;
      }
    }
    add(doubt);
  }

  /** The source has told all that it had up to then. */
  void heard(String source, long wordMs) {
    for (OpenDoubt doubt : staging.doubts()) {
      if (doubt.cause() == Cause.SILENCE
          && doubt.source().equals(source)
          && doubt.untilMs() <= wordMs) {
        replace(doubt, doubt.as(Cause.ENDED));
      }
    }
  }

  /** Whether the line is one that its source has skipped. */
  boolean awaits(Line line) {
    return line.takesOwnNumber()
        && of(Cause.SKIP, line.source()).stream().anyMatch(skip -> lacks(skip, line));
  }

  /** Takes a line that it {@link #awaits}. */
  void fill(Line line) {
    for (OpenDoubt skip : of(Cause.SKIP, line.source())) {
      if (lacks(skip, line)) {
        staging.removeDoubt(skip);
        if (skip.firstNumber() < line.number()) {
          add(skip.lacking(skip.firstNumber(), line.number() - 1));
        }
        if (line.number() < skip.lastNumber()) {
          add(skip.lacking(line.number() + 1, skip.lastNumber()));
        } else if (skip.firstNumber() == skip.lastNumber()) {
          add(skip.as(Cause.ENDED));
        }
      }
    }
  }

  /** The source's clock has been set. */
  void outdate(String source) {
    of(Cause.SKIP, source).forEach(skip -> replace(skip, skip.outdated()));
  }

  /**
   * The source's clock no longer shows what it did. So its own log may date what it has missed by
   * either clock, and can end none of that doubt. The shifts are as in {@link SourceState}.
   */
  void noteOtherClock(String source, long oldShiftMs, long newShiftMs) {
    for (OpenDoubt doubt : recoverableBy(source)) {
      add(doubt.as(Cause.LASTING));
      for (long shiftMs : new long[] {oldShiftMs, newShiftMs}) {
        boolean known = shiftMs != SourceState.NO_SHIFT;
        long fromMs = known ? doubt.fromMs() - ClockChanges.MOST_LATE_MS - shiftMs : 0;
        long untilMs = doubt.untilMs() - (known ? shiftMs : newShiftMs);
        add(doubt.as(Cause.OUTDATED_SKIP).during(Math.max(0, fromMs), Math.max(0, untilMs)));
      }
    }
  }

  /** An action that may be dated by such a clock has no sure time. Its true one is in doubt. */
  Line unsureIfOfOtherClock(Line line) {
    long saidMs = line.timing().saidMs();
    boolean unsure =
        !staging.doubts().isEmpty()
            && line.takesOwnNumber()
            && !line.timing().corrected()
            && line.ownTime()
            && line.isDated()
            && StandIns.isAction(line.event())
            && of(Cause.OUTDATED_SKIP, line.source()).stream()
                .anyMatch(times -> times.isOfOtherClock() && touches(times, saidMs, saidMs));
    return unsure ? line.spread(1) : line;
  }

  private static boolean mayBeKept(Line line) {
    return line.takesOwnNumber()
        && !line.timing().corrected()
        && line.timing().ageMs() > ClockChanges.FRESH_MS;
  }

  /**
   * A skipped line that may be dated by an earlier clock gets all the time in which it was missed.
   */
  Line widenIfOutdated(Line line) {
    // A fresh line with such a number comes from a counter that has begun anew.
    if (line.isNumbered() && mayBeKept(line)) {
      for (OpenDoubt skip : of(Cause.OUTDATED_SKIP, line.source())) {
        if (skip.firstNumber() <= line.number() && line.number() <= skip.lastNumber()) {
          long untilMs = Math.max(line.timeMs(), skip.untilMs());
          return line.at(untilMs).spread(untilMs - Math.min(line.earliestMs(), skip.fromMs()));
        }
      }
    }
    return line;
  }

  /** The source's counter has gone back, so the numbers that it skipped will mean other lines. */
  void forgetNumbers(String source, long number) {
    of(Cause.OUTDATED_SKIP, source).stream()
        .filter(skip -> number < skip.firstNumber())
        .forEach(skip -> replace(skip, skip.as(Cause.MISSED)));
    of(Cause.SKIP, source).forEach(skip -> replace(skip, skip.as(Cause.MISSED)));
  }

  /** The source says that it has now sent all its actions that this blind would put in doubt. */
  void recover(String source, Event span) {
    for (OpenDoubt doubt : recoverableBy(source)) {
      if (touches(doubt, span.timeMs(), span.value())
          && Concerns.of(span).includes(doubt.concerns())) {
        staging.removeDoubt(doubt);
        // Converting a time moves it a little, and so does the recorder.
        boolean begins =
            span.timeMs() - (span.timeMs() < doubt.untilMs() ? RobotClock.SLACK_MS : 0)
                <= doubt.fromMs();
        boolean ends = span.value() + RobotClock.SLACK_MS >= doubt.untilMs();
        if (!begins) {
          add(doubt.during(doubt.fromMs(), span.timeMs() - 1));
        }
        if (!ends) {
          add(doubt.during(span.value() + 1, doubt.untilMs()));
        }
        add(
            doubt
                .as(Cause.ENDED)
                .during(
                    begins ? doubt.fromMs() : span.timeMs(),
                    ends ? doubt.untilMs() : span.value()));
      }
    }
  }

  /** The source says that it has now sent all its actions from before its first start. */
  void recoverFirstStart(String source) {
    of(Cause.BEFORE_FIRST_START, source).forEach(doubt -> replace(doubt, doubt.as(Cause.ENDED)));
  }

  /** The source has lost its numbers, so what it takes for its first start is a later one. */
  void forgetFirstStart(String source) {
    of(Cause.BEFORE_FIRST_START, source).forEach(doubt -> replace(doubt, doubt.as(Cause.MISSED)));
  }

  /**
   * Takes the spans that are recovered. Every source must have vouched up to that time, or be in
   * doubt for it, and all that they have told of it must be in the log.
   */
  List<OpenDoubt> takeRecovered(long throughMs) {
    List<OpenDoubt> recovered = new ArrayList<>(0);
    for (OpenDoubt ended : staging.doubts()) {
      if (ended.cause() == Cause.ENDED && ended.untilMs() <= throughMs) {
        staging.removeDoubt(ended);
        RangeSet span = RangeSet.of(ended.fromMs(), ended.untilMs());
        for (OpenDoubt open : staging.doubts()) {
          if (open.cause() != Cause.ENDED
              && !open.isOfOtherClock()
              && overlap(open.concerns(), ended.concerns())) {
            span.remove(open.fromMs(), open.untilMs());
          }
        }
        for (int i = 0; i < span.rangeCount() && !ended.concerns().equals(Concerns.POSITION); i++) {
          recovered.add(ended.during(span.first(i), span.last(i)));
        }
      }
    }
    return recovered;
  }

  /** Whether an action of that time or later may still be missing, but for those of these spans. */
  boolean isAnyOpenFrom(long timeMs, List<RecoveredSpan> whole) {
    return staging.doubts().stream()
        .filter(
            doubt ->
                whole.stream()
                    .noneMatch(
                        span ->
                            span.concerns().includes(doubt.concerns())
                                && span.fromMs() <= Math.max(timeMs, doubt.fromMs())
                                && doubt.untilMs() <= span.untilMs()))
        .anyMatch(doubt -> !doubt.isOfOtherClock() && doubt.untilMs() >= timeMs);
  }

  /** Whether all doubt from then on has ended, though the log may not say so yet. */
  boolean haveEndedFrom(long timeMs) {
    return staging.doubts().stream()
        .allMatch(
            doubt ->
                doubt.cause() == Cause.ENDED || doubt.isOfOtherClock() || doubt.untilMs() < timeMs);
  }

  private void replace(OpenDoubt old, OpenDoubt next) {
    staging.removeDoubt(old);
    staging.addDoubt(next);
  }

  private void add(OpenDoubt doubt) {
    staging.addDoubt(doubt);
    if (staging.doubts().size() > MOST) {
      List<OpenDoubt> oldest =
          staging.doubts().stream()
              .sorted(Comparator.comparingLong(OpenDoubt::untilMs))
              .limit(2)
              .toList();
      oldest.forEach(staging::removeDoubt);
      long untilMs = oldest.getLast().untilMs();
      staging.addDoubt(
          new OpenDoubt(Cause.LASTING, Line.UNNUMBERED, 0, untilMs, Concerns.ALL, 0, 0));
    }
  }

  private List<OpenDoubt> recoverableBy(String source) {
    return Stream.of(Cause.MISSED, Cause.SKIP, Cause.OUTDATED_SKIP, Cause.BEFORE_FIRST_START)
        .flatMap(cause -> of(cause, source).stream())
        .filter(doubt -> !doubt.isOfOtherClock())
        .toList();
  }

  private List<OpenDoubt> of(Cause cause, String source) {
    if (staging.doubts().isEmpty()) {
      return List.of();
    }
    return staging.doubts().stream()
        .filter(doubt -> doubt.cause() == cause && doubt.source().equals(source))
        .toList();
  }

  /** A later line with such a number comes from a counter that has begun anew. */
  private static boolean lacks(OpenDoubt skip, Line line) {
    return skip.firstNumber() <= line.number()
        && line.number() <= skip.lastNumber()
        && line.earliestMs() <= skip.untilMs();
  }

  private static boolean touches(OpenDoubt doubt, long fromMs, long untilMs) {
    return doubt.fromMs() <= untilMs && fromMs <= doubt.untilMs();
  }

  private static Concerns actionsOf(Concerns concerns) {
    List<String> words = new ArrayList<>(concerns.words());
    return words.remove(Concerns.POSITION.label()) && !words.isEmpty()
        ? Concerns.of(words)
        : concerns;
  }

  private static boolean overlap(Concerns one, Concerns other) {
    return one.isAll()
        || other.isAll()
        || one.words().stream().anyMatch(word -> other.includes(new Concerns(word)))
        || other.words().stream().anyMatch(word -> one.includes(new Concerns(word)));
  }
}
