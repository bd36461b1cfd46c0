package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.agent.mission.AllowedActions;
import jigsaw.agent.repair.Advice;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

/** What the sources report, and the doubt about each allowed action that none of them does. */
final class UnreportedActions {
  private final Staging staging;
  private final Recorder recorder;
  private final SourceDoubts doubts;
  private final Advice advice;
  private final AllowedActions allowed;
  private final ReportedTimes times;
  private final long silenceMs;

  private @Nullable Concerns unreported;
  private long unreportedThroughMs;

  UnreportedActions(
      GroupParts group, SpooledLog log, Recorder recorder, SourceDoubts doubts, Advice advice) {
    this.recorder = recorder;
    this.doubts = doubts;
    this.advice = advice;
    staging = log.staging();
    times = new ReportedTimes(log);
    silenceMs = group.settings().silenceMs();
    allowed = new AllowedActions(staging, group.mission(), log.agent(), advice::latestMission);
  }

  void follow(RosterHistory latest, boolean isClustersWord) {
    allowed.follow(latest, isClustersWord);
  }

  /** The blinds that must be logged before that time, for actions that no source reports. */
  List<Event> doubtOfUnreported(long timeMs) {
    Concerns reported = reportedAt(timeMs);
    List<Event> due =
        reported == null ? List.of() : allowed.catchUp(reported, recorder.completeMs());
    Concerns concerns = unreportedOf(reported, timeMs);
    times.note(Math.min(recorder.completeMs(), timeMs), reported, concerns);
    if (!Objects.equals(concerns, unreported)) {
      unreported = concerns;
      unreportedThroughMs = 0;
    }
    Event blind =
        concerns == null
            ? null
            : doubts.owed(unreportedThroughMs, timeMs, SourceDoubts.AHEAD_MS, concerns);
    if (blind != null) {
      unreportedThroughMs = blind.value();
      due = new ArrayList<>(due);
      due.add(blind);
      if (!blind.hidesPosition()) {
        advice.unreported(Concerns.of(blind), timeMs);
      }
    }
    if (!due.isEmpty()) {
      due.forEach(recorder.doubts()::noteLasting);
    }
    return due;
  }

  /**
   * A source is about to report more. Its numbers vouch only for what it had said that it reports,
   * however far the log has come.
   */
  void doubtUnreported(long sinceMs, long untilMs) {
    Concerns concerns = catchUpUntil(untilMs);
    Event blind = concerns == null ? null : doubts.owed(sinceMs, untilMs, 0, concerns);
    if (blind != null) {
      doubts.raise(Cause.LASTING, Line.UNNUMBERED, blind);
    }
  }

  /**
   * A source's first word on what it reports was lost, so between these times it was taken to
   * report everything. It has now said otherwise, which holds also for the time that the log has
   * passed.
   */
  void doubtWhatWasAssumed(long sinceMs, long untilMs) {
    Concerns reported = reportedAt(untilMs);
    Concerns concerns =
        reported == null || reported.isAll() ? null : allowed.beyond(reported, sinceMs, untilMs);
    if (concerns != null && sinceMs < untilMs) {
      doubts.raise(Cause.LASTING, Line.UNNUMBERED, Event.blind(sinceMs, 0, 0, untilMs, concerns));
    }
  }

  /**
   * Raises the doubt for what changes of the mission have newly allowed, and returns what no source
   * reports from the log's end until that time, if anything.
   */
  @Nullable Concerns catchUpUntil(long untilMs) {
    Concerns reported = reportedAt(untilMs);
    if (reported != null) {
      allowed
          .catchUp(reported, recorder.completeMs())
          .forEach(blind -> doubts.raise(Cause.LASTING, Line.UNNUMBERED, blind));
    }
    Concerns concerns = unreportedOf(reported, untilMs);
    times.noteUntil(recorder.completeMs(), untilMs, reported, concerns);
    return concerns;
  }

  Concerns reportedBy(SourceState source) {
    return reportedBy(source.name(), source.concerns());
  }

  /** One that names nothing reports every action, and the position unless another gives that. */
  Concerns reportedBy(String name, Concerns named) {
    boolean locates = staging.locator() == null || name.equals(staging.locator());
    return named.isAll() && !locates ? allowed.everyAction() : named;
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
      if (!source.ended() || timeMs <= source.throughMs() + (source.isNumbered() ? silenceMs : 0)) {
        reported = reported == null ? source.concerns() : reported.and(source.concerns());
      }
    }
    return reported;
  }
}
