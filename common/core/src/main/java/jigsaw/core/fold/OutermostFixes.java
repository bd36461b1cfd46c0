package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;

/**
 * Follows a log in order, to find the few fixes that a later breach of limits could name. For an
 * agent below its top speed those are the last few. For one that cannot move they may be years old.
 */
public final class OutermostFixes {
  private final long countsFromMs;
  private final SpeedCheck speed;
  private final RosterHistory rows;

  /** Those that were outermost under an earlier roster row. The fixes between them are gone. */
  private final List<Event> ofEarlierRows = new ArrayList<>();

  private long latestMs;

  public OutermostFixes(Mission mission, int agent) {
    countsFromMs = mission.countsFromMs(agent);
    speed = new SpeedCheck(mission.rosterHistory(agent), mission.positionErrorM(), () -> null);
    rows = mission.rosterHistory(agent);
  }

  /** Goes on from a base, before any other event. */
  public void accept(LogBase base) {
    base.carriedEvents().forEach(this::accept);
    base.carriedEvents().stream()
        .filter(event -> event.hasFix() && base.keptEvents().contains(event.seq()))
        .filter(fix -> fix.timeMs() >= countsFromMs && fix.timeMs() < rows.amendedMs())
        .forEach(ofEarlierRows::add);
  }

  public void accept(Event event) {
    if (event.hasFix() && event.timeMs() >= countsFromMs) {
      if (rows.service().standDowns().separate(latestMs, Math.max(latestMs, event.timeMs()))) {
        speed.forget();
        ofEarlierRows.clear();
      }
      latestMs = Math.max(latestMs, event.timeMs());
      if (rows.service().standDowns().holds(event.timeMs())) {
        return;
      }
      speed.check(event, true);
      // A fix that was reached in good time forbids all that the earlier one does.
      ofEarlierRows.removeIf(earlier -> SpeedCheck.aheadM(rows, earlier, event) < 0);
      if (event.type() == EventType.OFF && event.value() > event.timeMs()) {
        speed.check(event.stamped(event.seq(), event.value()), true);
      }
    }
  }

  /** Their numbers, in order. */
  public List<Long> seqs() {
    return Stream.concat(ofEarlierRows.stream(), speed.outermost().stream())
        .map(Event::seq)
        .filter(seq -> seq > 0)
        .sorted()
        .distinct()
        .toList();
  }
}
