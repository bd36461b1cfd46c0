package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.verdict.Missing;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes one agent's track and doubts from its log. The line is broken wherever the log does not say
 * where the agent was, so that nothing is drawn that was not recorded.
 */
final class TrackTracer implements PeriodReader.Sink {
  static final int MOST_DOUBTS = 50;

  private record Lapse(Missing.Cause cause, long fromMs, long toMs, @Nullable Fix at) {}

  private final Mission mission;
  private final RosterHistory roster;
  private final Surroundings around;
  private final boolean named;
  private final List<List<Fix>> stretches = new ArrayList<>();
  private final List<Lapse> lapses = new ArrayList<>();
  private @Nullable Event previous;

  /** Where the log last put the agent. It may not have been drawn. */
  private @Nullable Fix latest;

  // What has come since that fix.
  private boolean broken;
  private boolean fixLost;

  /** Whether the track has been drawn to the period's end. */
  private boolean over;

  private long expiredThroughSeq;
  private double nearestM = Double.MAX_VALUE;
  private boolean expired;
  private boolean awaited;
  private boolean cut;

  TrackTracer(Mission mission, int agent, Surroundings around) {
    this.mission = mission;
    this.roster = mission.rosterHistory(agent);
    this.around = around;
    this.named = around.named().contains(roster.latest().name());
  }

  @Override
  public void expired(long firstSeq, long lastSeq) {
    expiredThroughSeq = lastSeq;
  }

  @Override
  public boolean accept(Event event) {
    long timeMs = event.timeMs();
    if (event.seq() > lastSeq() + 1) {
      broken = true;
      if (timeMs > around.fromMs()) {
        expired |= expiredThroughSeq > lastSeq();
        awaited |= expiredThroughSeq < event.seq() - 1;
      }
    } else {
      stayIfOff(timeMs);
    }
    if (event.hasFix()) {
      arrive(TimedFeatures.fixOf(event));
    } else if (event.type() != EventType.BLIND && !RecoveredSpan.isPlaceless(event)) {
      fixLost = true;
    }
    broken |= event.hidesPosition();
    Event told = LateRecord.unwrapped(event);
    if (told.type() == EventType.BLIND) {
      doubt(Missing.Cause.BLIND, told.timeMs(), told.value());
    }
    previous = event;
    return timeMs < around.toMs()
        && (isWanted()
            || timeMs < around.fromMs()
            || !event.hasFix()
            || !around.isBeyond(roster, TimedFeatures.fixOf(event), timeMs));
  }

  /** Call it once, after the last event. */
  void finish() {
    expired |= expiredThroughSeq > lastSeq();
    if (previous != null && previous.type() == EventType.OFF) {
      stayIfOff(Math.min(previous.value(), around.toMs()));
    }
    if (fixLost && previous != null) {
      doubt(Missing.Cause.NO_FIX, lastFixMs(), previous.timeMs());
    }
    endStretch();
  }

  boolean isWanted() {
    return named || nearestM <= Surroundings.NEAR_M;
  }

  /** Lower for an agent that has more to do with the incident. */
  double rank() {
    return named ? -1 : nearestM;
  }

  boolean hasExpiredEvents() {
    return expired;
  }

  /** Whether later events have arrived before some of the period. */
  boolean awaitsEvents() {
    return awaited;
  }

  boolean hasMoreDoubts() {
    return cut;
  }

  String name() {
    return roster.latest().name();
  }

  void addTo(TimedFeatures part) {
    for (List<Fix> stretch : stretches) {
      ObjectNode track =
          part.add(
                  TimedFeatures.Kind.TRACK,
                  TimedFeatures.lineOf(stretch),
                  stretch.getFirst().timeMs(),
                  stretch.getLast().timeMs())
              .put("agent", name())
              .put("squad", roster.at(around.fromMs()).squad())
              .put("named", named)
              .put(
                  "nearest_m", around.centre() == null ? null : Long.valueOf(Math.round(nearestM)));
      ArrayNode times = track.putArray("times");
      stretch.forEach(fix -> times.add(fix.timeMs()));
    }
    for (Lapse lapse : lapses) {
      ObjectNode at = lapse.at == null ? null : TimedFeatures.lineOf(List.of(lapse.at));
      part.add(TimedFeatures.Kind.DOUBT, at, lapse.fromMs, lapse.toMs)
          .put("agent", name())
          .put("cause", Json.word(lapse.cause));
    }
  }

  private long lastSeq() {
    return previous == null ? 0 : previous.seq();
  }

  private long lastFixMs() {
    return latest == null ? around.fromMs() : latest.timeMs();
  }

  /** An agent that is off stays where it is, unless it is stood down. */
  private void stayIfOff(long untilMs) {
    if (previous == null || previous.type() != EventType.OFF || !previous.hasFix()) {
      return;
    }
    long endMs = Math.min(untilMs, roster.service().standDowns().promiseEndMs(previous.timeMs()));
    for (long timeMs : new long[] {around.fromMs(), Math.min(endMs, around.toMs()), endMs}) {
      if (timeMs > lastFixMs() && timeMs <= endMs) {
        moveTo(new Fix(timeMs, previous.latE7(), previous.lonE7()), false);
      }
    }
  }

  private void arrive(Fix fix) {
    boolean carried = roster.service().standDowns().separate(lastFixMs(), fix.timeMs());
    boolean silent =
        latest != null && mission.silentFromMs(latest.timeMs(), fix.timeMs()) != Mission.NO_END;
    if (fixLost || (silent && !broken && !carried)) {
      doubt(Missing.Cause.NO_FIX, lastFixMs(), fix.timeMs());
    }
    // Fixes that are closer than a step are not all drawn, so a hole between them does not show.
    moveTo(
        fix,
        (broken || fixLost || silent || carried) && fix.timeMs() - lastFixMs() >= around.stepMs());
    broken = false;
    fixLost = false;
  }

  private void moveTo(Fix fix, boolean afterHole) {
    // A reader looks positions up by time, so a clock that ran backwards is not followed.
    if (over || (latest != null && fix.timeMs() < latest.timeMs())) {
      return;
    }
    if (fix.timeMs() >= around.fromMs()) {
      // RFC 7946 would draw a step over the antimeridian the long way round.
      boolean apart =
          afterHole
              || (latest != null
                  && Math.abs((double) fix.lonE7() - latest.lonE7()) > Geo.FULL_TURN / 2);
      over = lastFixMs() >= around.toMs() || (apart && fix.timeMs() >= around.toMs());
      if (apart || over || (stretches.isEmpty() && fix.timeMs() > around.fromMs())) {
        endStretch();
      }
      if (over) {
        return;
      }
      if (apart || stretches.isEmpty()) {
        stretches.add(new ArrayList<>());
        draw(fix);
      } else if (fix.timeMs() - stretches.getLast().getLast().timeMs() >= around.stepMs()) {
        draw(fix);
      }
    }
    latest = fix;
  }

  private void endStretch() {
    if (latest != null) {
      if (stretches.isEmpty()) {
        stretches.add(new ArrayList<>());
      }
      draw(latest);
    }
  }

  private void draw(Fix fix) {
    List<Fix> stretch = stretches.getLast();
    if (stretch.isEmpty() || !stretch.getLast().equals(fix)) {
      stretch.add(fix);
      nearestM = Math.min(nearestM, around.distanceM(fix.latE7(), fix.lonE7()));
    }
  }

  private void doubt(Missing.Cause cause, long fromMs, long toMs) {
    if (fromMs >= around.toMs() || toMs < Math.max(fromMs, around.fromMs())) {
      return;
    }
    Lapse last = lapses.isEmpty() ? null : lapses.getLast();
    if (last != null && last.cause == cause && last.fromMs <= fromMs && fromMs <= last.toMs) {
      lapses.set(
          lapses.size() - 1, new Lapse(cause, last.fromMs, Math.max(toMs, last.toMs), last.at));
    } else if (lapses.size() < MOST_DOUBTS) {
      lapses.add(new Lapse(cause, fromMs, toMs, latest));
    } else {
      cut = true;
    }
  }
}
