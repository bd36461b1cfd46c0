package jigsaw.operator.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.rule.EventLookup;
import jigsaw.core.rule.Measure;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;

/**
 * Two of an agent's fixes that lie further apart than its speed allows.
 *
 * @param fromSeq 0 for its position in the roster
 */
record Leap(long fromSeq, long toSeq, Measure measure) {
  /** The one among the events that a breach of the speed limit names, if they are still stored. */
  static Optional<Leap> behind(Verdict violation, Rulebook rulebook, EventLookup lookup) {
    Mission mission = rulebook.mission();
    int agent = violation.place();
    List<Event> fixes = new ArrayList<>();
    Fix start = mission.agents().get(agent).start();
    if (start != null) {
      fixes.add(Event.position(mission.countsFromMs(agent), start.latE7(), start.lonE7()));
    }
    for (EventRange range : violation.events()) {
      if (range.agent() == agent) {
        lookup.read(range, fixes::add);
      }
    }
    fixes.removeIf(event -> !event.hasFix());
    // The roster's position explains it only if no two fixes do.
    return IntStream.range(1, fixes.size())
        .mapToObj(i -> between(fixes.get(i - 1), fixes.get(i), agent, rulebook))
        .filter(leap -> leap.measure.used() > leap.measure.limit())
        .max(Comparator.comparing(leap -> leap.fromSeq > 0));
  }

  private static Leap between(Event from, Event to, int agent, Rulebook rulebook) {
    long earlierMs = Math.min(from.timeMs(), to.timeMs());
    long apartMs = Math.abs(to.timeMs() - from.timeMs());
    double metres = Geo.distanceM(from.latE7(), from.lonE7(), to.latE7(), to.lonE7());
    AgentSpec limits =
        rulebook.mission().rosterHistory(agent).loosestDuring(earlierMs, earlierMs + apartMs);
    double allowedM = rulebook.reach().allowanceM(limits, apartMs);
    return new Leap(
        from.seq(),
        to.seq(),
        Measure.of(
            metres,
            allowedM,
            "fix #%d lies %,.0f m from %s, %,.3f s apart; its limits allow %,.0f m",
            to.seq(),
            metres,
            from.seq() == 0 ? "its roster position" : "fix #" + from.seq(),
            (double) apartMs / 1000,
            allowedM));
  }
}
