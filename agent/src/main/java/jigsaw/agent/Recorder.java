package jigsaw.agent;

import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import jigsaw.agent.spool.AgentLog;
import jigsaw.agent.spool.Spool;
import jigsaw.core.fold.AgentMonitor;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Urgency;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/**
 * Stamps, numbers and marks in one order, so that nothing is written behind a marker, and no window
 * is marked before the log is complete through its end or says that it is not.
 */
final class Recorder {
  private final Mission mission;
  private final AgentSettings settings;
  private final LongSupplier clockMs;
  private final Spool spool;
  private final AgentLog log;
  private final AgentMonitor monitor;
  private final BiConsumer<Event, Urgency> appended;

  /** Actions may have gone unrecorded since the last moment vouched for. */
  private boolean doubt;

  Recorder(
      GroupParts group, AgentLog log, AgentMonitor monitor, BiConsumer<Event, Urgency> appended) {
    mission = group.mission();
    settings = group.settings();
    clockMs = group.clockMs();
    spool = group.spool();
    this.log = log;
    this.monitor = monitor;
    this.appended = appended;
    // Whatever happened while the library was not running is unknown, however it stopped.
    // A clock that has stepped back must not hide that.
    doubt = log.floorMs() > 0 || clockMs.getAsLong() > log.vouchedMs();
  }

  /** Returns the event as stamped and numbered, or null if there is no room for it. */
  @Nullable Event record(Event event) {
    long nowMs = nowMs();
    long timeMs = Math.clamp(event.timeMs(), log.floorMs(), nowMs);
    if (!hasRoom()) {
      doubt = true;
      // An off that this event would have broken vouches for nothing after it.
      log.retract(timeMs);
      return null;
    }
    declareDoubt(timeMs);
    return append(event, timeMs);
  }

  /** The feed works, and has had nothing to record up to now. */
  void alive() {
    long nowMs = nowMs();
    if (hasRoom()) {
      declareDoubt(nowMs);
    }
    if (!doubt && !silentAt(nowMs)) {
      log.vouch(nowMs);
    }
  }

  /** Marks every window that has ended and is accounted for. */
  void markEndedWindows() {
    long nowMs = clockMs.getAsLong();
    if (!hasRoom() || !windowEndedBy(nowMs)) {
      return;
    }
    if (doubt || silentAt(nowMs)) {
      declareDoubt(nowMs);
      // The feed is still not heard, so the time from now on is in doubt too.
      doubt = nowMs >= log.vouchedMs();
    }
    markThrough(Math.min(nowMs, log.vouchedMs()));
  }

  boolean windowEndedBy(long timeMs) {
    long window = log.nextWindow();
    return window <= log.lastWindow() && mission.endOf(window) <= timeMs;
  }

  private long nowMs() {
    return Math.max(clockMs.getAsLong(), log.floorMs());
  }

  private boolean hasRoom() {
    return spool.accepting() && (log.heldBytes() < settings.spoolBytes() || log.allAcknowledged());
  }

  private boolean silentAt(long nowMs) {
    return nowMs - log.vouchedMs() > settings.silenceMs();
  }

  private void declareDoubt(long untilMs) {
    if ((doubt || silentAt(untilMs)) && untilMs >= log.vouchedMs()) {
      long fromMs = Math.max(log.vouchedMs(), log.floorMs());
      append(Event.blind(fromMs, 0, 0, untilMs), fromMs);
    }
    doubt = false;
  }

  private Event append(Event event, long timeMs) {
    markThrough(timeMs);
    Event numbered = spool.append(log, event, timeMs);
    appended.accept(numbered, monitor.observe(numbered));
    return numbered;
  }

  private void markThrough(long timeMs) {
    while (windowEndedBy(timeMs)) {
      spool.mark(log, monitor.withinLimits(log.nextWindow()));
    }
  }
}
