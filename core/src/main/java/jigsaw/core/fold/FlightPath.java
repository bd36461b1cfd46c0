package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.Folder;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/** Under a tolerance, gives the rules each stretch of one agent's path, from where it started. */
record FlightPath(Mission mission, int agent, List<Folder> folders) {
  /**
   * What says where the agent was when it began to count. It has no fix if nothing does.
   *
   * @param early its last event before that, if any
   */
  static Event opening(Mission mission, int agent, @Nullable Event early) {
    Fix start = mission.agents().get(agent).start();
    if (early != null && early.hasFix() && (start == null || early.type() == EventType.OFF)) {
      return early;
    }
    return start == null
        ? Event.position(mission.countsFromMs(agent), 0, 0)
        : Event.position(start.timeMs(), start.latE7(), start.lonE7());
  }

  /** Takes new events, with their neighbours in the log if those were folded earlier. */
  void fold(EventBatch batch, @Nullable Event before, @Nullable Event after) {
    if (mission.tolerance().isNone()) {
      return;
    }
    List<Event> path = new ArrayList<>(batch.events().size() + 2);
    if (before != null) {
      path.add(before);
    }
    path.addAll(batch.events());
    if (after != null) {
      path.add(after);
    }
    int early = 0;
    while (early < path.size() && !counts(path.get(early))) {
      early++;
    }
    if (early == path.size()) {
      return;
    }
    boolean opens = early > 0 || batch.firstSeq() == 1;
    if (opens) {
      Event opening = opening(mission, agent, early == 0 ? null : path.get(early - 1));
      path.subList(0, early).clear();
      path.addFirst(opening);
    }
    give(path, 0, opens);
  }

  /** The log is sealed with that event, or with none, and the next is not before that time. */
  void sealed(@Nullable Event last, long untilMs) {
    if (mission.tolerance().isNone()) {
      return;
    }
    if (last != null && counts(last)) {
      give(List.of(last), untilMs, false);
    } else {
      give(List.of(opening(mission, agent, last)), untilMs, true);
    }
  }

  private void give(List<Event> path, long untilMs, boolean opens) {
    for (Folder folder : folders) {
      folder.moved(agent, path, untilMs, opens);
    }
  }

  private boolean counts(Event event) {
    return event.timeMs() >= mission.countsFromMs(agent);
  }
}
