package jigsaw.agent;

import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.spool.OpenAction;
import jigsaw.agent.spool.OpenDoubt.Cause;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Spool;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/**
 * Follows each action from its record until its source says that it is over. The deed may come at
 * any moment in between, so the source vouches for no later time meanwhile.
 *
 * <p>A source that is still there times its own action, and sends a blind if that overran. So a
 * line that no longer names the action ends it with no doubt, however late it comes.
 */
final class OpenActions {
  private final Spool spool;
  private final Staging staging;
  private final OpenDoubts open;
  private final SourceDoubts doubts;
  private final UnreportedActions reported;
  private final long withinMs;

  OpenActions(
      GroupParts group,
      SpooledLog log,
      OpenDoubts open,
      SourceDoubts doubts,
      UnreportedActions reported) {
    this.open = open;
    this.doubts = doubts;
    this.reported = reported;
    spool = group.spool();
    staging = log.staging();
    withinMs = allowedMs(group.mission().tolerance());
  }

  /** How long after its record an action may take place. */
  static long allowedMs(Tolerance tolerance) {
    return Math.max(RobotClock.SLACK_MS, tolerance.clockMs());
  }

  /** The action that the line leaves open, which the caller stores with the line's source. */
  @Nullable OpenAction openAfter(Line line) {
    SourceState source = staging.source(line.source());
    OpenAction was = source == null ? null : source.action();
    long saidMs = line.claims().actingMs();
    if (saidMs == SourceClaims.NOT_ACTING) {
      if (was != null) {
        syncSoon();
      }
      return null;
    }
    long agoMs = Math.max(0, line.timing().saidMs() - saidMs);
    return was != null && was.saidMs() == saidMs
        ? was
        : new OpenAction(saidMs, Math.max(0, line.earliestMs() - agoMs));
  }

  /** A line that still names an action after the tolerance shows an overrun, so none need wait. */
  void doubtIfOverdue(Line line) {
    SourceState source = staging.source(line.source());
    if (source != null && noteIfOverran(source, line.timeMs())) {
      doubts.doubtSilence(source, line.timeMs(), reported.reportedBy(source));
    }
  }

  /** One that names no action ends whichever is open. One that names an earlier one came late. */
  void hangUp(Line hangUp) {
    SourceState source = staging.source(hangUp.source());
    OpenAction action = source == null ? null : source.action();
    long saidMs = hangUp.claims().actingMs();
    if (action != null && (saidMs == SourceClaims.NOT_ACTING || saidMs == action.saidMs())) {
      endBy(hangUp.source(), hangUp.timeMs());
    }
  }

  /** Any open action of that source was over by then, and nobody can say that it was sooner. */
  void endBy(String name, long untilMs) {
    SourceState source = staging.source(name);
    if (source == null || source.action() == null) {
      return;
    }
    if (noteIfOverran(source, untilMs)) {
      Event blind = doubts.owed(source.throughMs(), untilMs, 0, reported.reportedBy(source));
      if (blind != null) {
        doubts.raise(Cause.MISSED, name, blind);
      }
    }
    staging.put(source.through(untilMs).withNoAction());
    syncSoon();
  }

  /** The note keeps the source's next word from ending the doubt about its silence. */
  private boolean noteIfOverran(SourceState source, long untilMs) {
    OpenAction action = source.action();
    if (action == null || untilMs - action.sinceMs() <= withinMs) {
      return false;
    }
    Concerns concerns = reported.reportedBy(source);
    Event whole = Event.blind(action.sinceMs(), 0, 0, untilMs, concerns);
    open.note(Cause.MISSED, source.name(), whole, 0, 0);
    return true;
  }

  /** Until the action's end is synced, a crash of the agent would leave it open. */
  private void syncSoon() {
    spool.whenSynced(false, () -> {});
  }
}
