package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.filter.Airspace;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.Tolerance;
import jigsaw.rules.shared.presence.StaySummary;
import org.jspecify.annotations.Nullable;

/**
 * Makes legs and boxes of one agent's events. Folding and answering a request both go through here,
 * so a box stands for exactly the legs that its details give.
 */
final class Legs {
  private final MovementSummary summary;
  private final Rule rule;
  private final Mission mission;
  private final Tolerance tolerance;
  private final int agent;
  private final RosterHistory rows;

  Legs(MovementSummary summary, int agent) {
    this.summary = summary;
    this.agent = agent;
    rule = summary.rule;
    mission = rule.mission();
    tolerance = mission.tolerance();
    rows = mission.rosterHistory(agent);
  }

  /** Whether the event goes into a box. A request would find a late record's content instead. */
  static boolean isOrdinary(EventView event) {
    return event.isRoutine() && !LateRecord.mayBeOne(event);
  }

  /**
   * The same for the way between two events. Without a tolerance, no way is of any account. One
   * into the next window would widen a box after its own window may have been settled.
   */
  boolean isOrdinary(EventView from, EventView to) {
    long tookMs = to.timeMs() - from.timeMs();
    return !tolerance.isNone()
        && to.seq() == from.seq() + 1
        && tookMs >= 0
        && tookMs <= tolerance.silenceMs()
        && mission.windowOf(from.timeMs()) == mission.windowOf(to.timeMs())
        && isOrdinary(from)
        && isOrdinary(to)
        && !rows.service().standDowns().separate(from.timeMs(), to.timeMs());
  }

  double speedMps(long fromMs, long throughMs) {
    return rows.loosestDuring(fromMs, throughMs).maxSpeedMps();
  }

  /** How far the agent can get from a fix in so long after a stamp, given that its clock is off. */
  double travelM(long stampMs, long ms) {
    return speedMps(stampMs, stampMs + ms) * (double) (ms + tolerance.clockMs()) / 1000;
  }

  /** Any place that is further than this from a fix is out of the agent's way for so long. */
  double marginM(long stampMs, long ms) {
    return tolerance.isNone() ? 0 : tolerance.outerFixM() + travelM(stampMs, ms);
  }

  /** The fix as a leg of one instant, or null if it could not have got to the place in so long. */
  @Nullable Leg at(int place, EventView fix, long ms) {
    long stampMs = fix.timeMs();
    AgentSpec row = rows.loosestDuring(stampMs, stampMs + ms);
    Airspace airspace = rule.narrowing().airspace(place);
    double asideM = rule.places().shape(place).distanceM(fix.latE7(), fix.lonE7());
    double errorM = tolerance.isNone() ? 0 : tolerance.outerFixM();
    double wayM =
        airspace == null
            ? Math.max(0, asideM - errorM)
            : airspace.leastWayM(fix, row, asideM, errorM);
    if (wayM > (tolerance.isNone() ? 0 : travelM(stampMs, ms))
        || (asideM > 0 && StaySummary.isFencedOff(rule, summary.reach, place, row, List.of(fix)))) {
      return null;
    }
    Leg.Proof proof =
        asideM > 0 || wayM > 0
            ? Leg.Proof.NONE
            : airspace == null || airspace.holds(fix, rows.at(stampMs), 0)
                ? Leg.Proof.SURE
                : Leg.Proof.UNCERTAIN;
    return new Leg(
        fix.seq(),
        stampMs,
        stampMs,
        stampMs + 1,
        fix.latE7(),
        fix.lonE7(),
        heightAt(place, fix),
        (long) (100 * wayM),
        proof,
        false);
  }

  private double heightAt(int place, EventView fix) {
    return summary.spacing(place).hasVertical() ? fix.height().amslM() : Double.NaN;
  }

  /**
   * Gives the box for each second of these consecutive events.
   *
   * @param firstNew with {@code endNew}, the positions of those that have not been folded before
   * @param inside whether all the fixes are known to lie in the place, which has no layers
   */
  void summarise(
      int place,
      List<? extends EventView> events,
      int firstNew,
      int endNew,
      boolean inside,
      Consumer<Movement> found) {
    for (int from = 0, to; from < events.size(); from = to) {
      to = endOfSecond(events, from);
      FixExtent.Builder box = new FixExtent.Builder();
      for (int i = from; i < to; i++) {
        EventView fix = events.get(i);
        long nextMs = nextMs(events, i);
        if ((nextMs >= 0 || (firstNew <= i && i < endNew && isOrdinary(fix)))
            && (inside || at(place, fix, Math.max(0, nextMs - fix.timeMs())) != null)) {
          box.add(fix, heightAt(place, fix), nextMs);
        }
      }
      FixExtent extent = box.build();
      if (extent != null) {
        found.accept(
            new Movement(
                rule.index(),
                place,
                agent,
                extent.firstMs() / 1000,
                0,
                extent,
                List.of(),
                Movement.NO_STEPS,
                Movement.NO_STEPS,
                List.of()));
      }
    }
  }

  /** Gives the details for each second of these events, which are in order and may have gaps. */
  void detail(int place, List<? extends EventView> events, Consumer<Movement> found) {
    for (int from = 0, to; from < events.size(); from = to) {
      to = endOfSecond(events, from);
      List<Leg> legs = new ArrayList<>(to - from);
      RangeSet answered = new RangeSet();
      for (int i = from; i < to; i++) {
        EventView fix = events.get(i);
        long nextMs = nextMs(events, i);
        if (isOrdinary(fix)) {
          // An order may have made a way that was boxed no ordinary one, and it is answered even
          // so.
          boolean followed = i + 1 < events.size() && events.get(i + 1).seq() == fix.seq() + 1;
          answered.add(2 * fix.seq(), 2 * fix.seq() + (followed ? 1 : 0));
          Leg leg = at(place, fix, Math.max(0, nextMs - fix.timeMs()));
          if (leg != null) {
            legs.add(leg.until(Math.max(leg.untilMs(), nextMs)));
          }
        }
      }
      if (!answered.isEmpty()) {
        found.accept(
            new Movement(
                rule.index(),
                place,
                agent,
                events.get(from).timeMs() / 1000,
                0,
                null,
                legs,
                answered,
                Movement.NO_STEPS,
                List.of()));
      }
    }
  }

  /** The stamp of the event after that one, or -1 if no ordinary way leads there. */
  private long nextMs(List<? extends EventView> events, int index) {
    return index + 1 < events.size() && isOrdinary(events.get(index), events.get(index + 1))
        ? events.get(index + 1).timeMs()
        : -1;
  }

  private static int endOfSecond(List<? extends EventView> events, int from) {
    long second = events.get(from).timeMs() / 1000;
    int to = from + 1;
    while (to < events.size() && events.get(to).timeMs() / 1000 == second) {
      to++;
    }
    return to;
  }
}
