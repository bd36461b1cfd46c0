package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.distance.DistanceOp;

/**
 * Makes up other truths that fit what a monitor received: agents rush at one place and do all they
 * can, in their undelivered tails and while blind, and events without a fix get one.
 */
final class GapFiller {
  private final Oracle oracle;
  private final Mission mission;
  private final Arrivals arrivals;
  private final Random random;

  GapFiller(Oracle oracle, Arrivals arrivals, Random random) {
    this.oracle = oracle;
    this.arrivals = arrivals;
    this.random = random;
    mission = oracle.mission();
  }

  /** A trace in which every agent keeps its limits. */
  Trace fillTowards(Geometry target) {
    Trace trace = new Trace(mission);
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      List<Event> log = received(agent);
      long markedMs = mission.startsMs();
      for (long w = mission.firstWindow(); w <= mission.lastWindow(); w++) {
        markedMs =
            arrivals.markerMs(agent, mission.endOf(w)) == Arrivals.NEVER
                ? markedMs
                : mission.endOf(w);
      }
      for (int i = 0; i < log.size(); i++) {
        Event event = log.get(i);
        if (!event.hasFix()) {
          log.remove(i);
          if (!tryAdding(agent, log, i, event, target)) {
            log.add(i, event);
          }
        }
        if (event.type() == EventType.BLIND) {
          long toMs =
              Math.min(
                  event.value(), i + 1 < log.size() ? log.get(i + 1).timeMs() : mission.endsMs());
          i = rush(agent, log, i + 1, event.timeMs(), toMs, target) - 1;
        }
      }
      rush(agent, log, log.size(), markedMs, mission.endsMs(), target);
      for (Event event : log) {
        trace.add(agent, event);
      }
    }
    return trace;
  }

  private List<Event> received(int agent) {
    return oracle.trace().log(agent).events().stream()
        .takeWhile(e -> arrivals.eventMs(agent, (int) e.seq(), e.timeMs()) != Arrivals.NEVER)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Inserts actions from this index on, and returns the index after them. */
  private int rush(
      int agent, List<Event> log, int firstIndex, long fromMs, long toMs, Geometry target) {
    int index = firstIndex;
    for (long t = fromMs; t < toMs; t += (t + 1) % 1000 == 0 ? 1 : 999 - t % 1000) {
      List<Event> actions = new ArrayList<>(List.of(Event.position(t, 0, 0)));
      for (String kind : mission.agents().get(agent).kinds()) {
        actions.add(Event.collect(t, 0, 0, kind, ""));
      }
      actions.add(Event.emit(t, 0, 0, Math.min(100, mission.agents().get(agent).maxEmit())));
      for (Event action : actions) {
        index += random.nextInt(5) > 0 && tryAdding(agent, log, index, action, target) ? 1 : 0;
      }
    }
    return index;
  }

  /** Inserts the action as near to the target as the agent's limits allow, if anywhere. */
  private boolean tryAdding(int agent, List<Event> log, int index, Event action, Geometry target) {
    Fix start = mission.agents().get(agent).start();
    Coordinate from =
        start == null
            ? new Coordinate(Field.lon(0), Field.lat(0))
            : new Coordinate(start.lonE7(), start.latE7());
    for (Event before : log.subList(0, index)) {
      from = before.hasFix() ? new Coordinate(before.lonE7(), before.latE7()) : from;
    }
    Coordinate to = DistanceOp.nearestPoints(target, target.getFactory().createPoint(from))[0];
    for (double share : new double[] {1, 0.7, 0.4, 0.2, 0.1, 0.03, 0}) {
      int lat = (int) Math.round(from.y + share * (to.y - from.y));
      int lon = (int) Math.round(from.x + share * (to.x - from.x));
      log.add(
          index,
          new Event(
              0,
              action.timeMs(),
              action.type(),
              lat,
              lon,
              action.value(),
              action.label(),
              action.site(),
              ""));
      if (oracle.breachesIn(agent, log).isEmpty()) {
        return true;
      }
      log.remove(index);
    }
    return false;
  }
}
