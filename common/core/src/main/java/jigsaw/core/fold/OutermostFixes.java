package jigsaw.core.fold;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;

/**
 * Follows a log in order, to find the few fixes that a later breach of limits could name. For an
 * agent below its top speed those are the last few. For one that cannot move they may be years old.
 */
public final class OutermostFixes {
  private final long countsFromMs;
  private final SpeedCheck speed;

  public OutermostFixes(Mission mission, int agent) {
    countsFromMs = mission.countsFromMs(agent);
    speed = new SpeedCheck(mission.rosterHistory(agent), mission.positionErrorM(), RangeSet::new);
  }

  public void accept(Event event) {
    if (event.hasFix() && event.timeMs() >= countsFromMs) {
      speed.check(event, true);
      if (event.type() == EventType.OFF && event.value() > event.timeMs()) {
        speed.check(event.stamped(event.seq(), event.value()), true);
      }
    }
  }

  /** Their numbers, in order. */
  public List<Long> seqs() {
    return speed.outermost().stream().map(Event::seq).filter(seq -> seq > 0).distinct().toList();
  }
}
