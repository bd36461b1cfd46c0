package jigsaw.summary.limits;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDowns;

/**
 * Follows a log in order, to find the few fixes that a later breach of limits could name. For an
 * agent below its top speed those are the last few. For one that cannot move they may be years old.
 */
public final class OutermostFixes {
  private final long countsFromMs;
  private final SpeedCheck speed;
  private final StandDowns standDowns;

  private long latestMs;

  public OutermostFixes(Mission mission, int agent) {
    countsFromMs = mission.countsFromMs(agent);
    speed = new SpeedCheck(mission.rosterHistory(agent), mission.positionErrorM(), () -> null);
    standDowns = mission.service(agent).standDowns();
  }

  /** Goes on from a base, before any other event. */
  public void accept(LogBase base) {
    base.carriedEvents().forEach(this::accept);
  }

  public void accept(Event event) {
    if (event.hasFix() && event.timeMs() >= countsFromMs) {
      if (standDowns.separate(latestMs, Math.max(latestMs, event.timeMs()))) {
        speed.forget();
      }
      latestMs = Math.max(latestMs, event.timeMs());
      if (standDowns.holds(event.timeMs())) {
        return;
      }
      speed.check(event, true);
      if (event.type() == EventType.OFF && event.value() > event.timeMs()) {
        speed.check(event.stamped(event.seq(), event.value()), true);
      }
    }
  }

  /** Their numbers, in order. */
  public List<Long> seqs() {
    return speed.outermost().stream()
        .map(Event::seq)
        .filter(seq -> seq > 0)
        .sorted()
        .distinct()
        .toList();
  }
}
