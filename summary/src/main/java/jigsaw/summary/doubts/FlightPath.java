package jigsaw.summary.doubts;

import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.rule.Track;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/** Under a tolerance, gives the rules each stretch of one agent's path, from where it started. */
public record FlightPath(Mission mission, int agent, long countsFromMs, Track[] tracks) {
  /**
   * What says where the agent was when it began to count. It has no fix if nothing does.
   *
   * @param early its last event before that, if any
   */
  static Event opening(Mission mission, int agent, @Nullable EventView early) {
    Fix start = mission.startingFix(agent);
    if (early != null
        && !isOfAnotherServingPeriod(mission, agent, early)
        && early.hasFix()
        && (start == null || early.type() == EventType.OFF)) {
      return early.toEvent();
    }
    return start == null
        ? Event.position(mission.countsFromMs(agent), 0, 0)
        : Event.position(start.timeMs(), start.latE7(), start.lonE7());
  }

  /** Whether the agent may have been carried since that event, which is from before it counts. */
  static boolean isOfAnotherServingPeriod(Mission mission, int agent, EventView early) {
    return mission
        .service(agent)
        .standDowns()
        .separate(early.timeMs(), mission.countsFromMs(agent));
  }

  /** That event is the first of a serving period, which began with no fix at that time. */
  public void resume(long resumedMs, EventView first) {
    if (!mission.tolerance().isNone()) {
      give(Event.position(0, 0, 0).stamped(first.seq(), resumedMs), null, first, true);
    }
  }

  /** Takes new events, with their neighbours in the log if those were folded earlier. */
  public void fold(DecodedRun run, @Nullable EventView before, @Nullable EventView after) {
    if (mission.tolerance().isNone()) {
      return;
    }
    if (before != null && counts(before)) {
      give(before, run, after, false);
    } else if (counts(run.first())) {
      boolean opens =
          before != null
              || (run.first().seq() == 1
                  && run.first().timeMs()
                      <= mission.service(agent).standDowns().promiseEndMs(countsFromMs));
      give(opens ? opening(mission, agent, before) : null, run, after, opens);
    } else if (after != null && counts(after)) {
      give(opening(mission, agent, run.last()), null, after, true);
    }
  }

  /** The events between these two say nothing of the position. */
  public void bridge(Event fix, EventView next) {
    if (!mission.tolerance().isNone()) {
      give(fix, null, next, false);
    }
  }

  /** The log is sealed with that event, or with none, and the next is not before that time. */
  public void sealed(@Nullable Event last, long untilMs) {
    if (mission.tolerance().isNone()) {
      return;
    }
    for (Track track : tracks) {
      if (last != null && counts(last)) {
        track.movedOn(last, untilMs, false);
      } else {
        track.movedOn(opening(mission, agent, last), untilMs, true);
      }
    }
  }

  private void give(
      @Nullable EventView before,
      @Nullable DecodedRun run,
      @Nullable EventView after,
      boolean opens) {
    for (Track track : tracks) {
      track.moved(before, run, after, opens);
    }
  }

  private boolean counts(EventView event) {
    return event.timeMs() >= countsFromMs;
  }
}
