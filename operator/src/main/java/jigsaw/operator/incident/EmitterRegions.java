package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.geo.Box;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The regions that may have a part in a broken total. Its record names only enough events to prove
 * it, so these are the regions of all agents whose roster rows let them add to it.
 */
final class EmitterRegions {
  /** A place, once so many changes of the mission have come into force. */
  private record Terms(int rule, int place, long changes) {}

  /** By region, the earliest time at which one of its agents can have been there. */
  private final Map<Terms, Map<String, Long>> reachedMs = new HashMap<>();

  private @Nullable Rulebook rulebook;

  /** Empty for a rule whose records name everybody who takes part. */
  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  List<String> of(Mission mission, Verdict violation) {
    if (rulebook == null || rulebook.mission() != mission) {
      rulebook = new Rulebook(mission);
      reachedMs.clear();
    }
    Rulebook book = rulebook;
    if (book.rules().get(violation.rule()).summary().unnamedMs() == 0) {
      return List.of();
    }
    long toMs = violation.toMs();
    long changes = mission.history().changesFromMs().stream().filter(ms -> ms < toMs).count();
    return reachedMs
        .computeIfAbsent(
            new Terms(violation.rule(), violation.place(), changes), _ -> reached(book, violation))
        .entrySet()
        .stream()
        .filter(region -> region.getValue() <= toMs)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Map<String, Long> reached(Rulebook book, Verdict violation) {
    Mission mission = book.mission();
    Rule rule = book.rules().get(violation.rule());
    long lastMs = violation.toMs() - 1;
    Box target = rule.places().shape(violation.place()).box();
    Map<String, Long> earliest = new TreeMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      RosterHistory rows = mission.rosterHistory(agent);
      AgentSpec limits = rows.loosestDuring(0, lastMs);
      String region = rows.at(lastMs).region();
      long bestMs = earliest.getOrDefault(region, Reach.NEVER);
      // Distances to an outline are costly, and few agents are nearer than all before them.
      if (mission.joinsMs(agent) <= lastMs
          && rule.concerns(limits)
          && bestMs > mission.startsMs()
          && (bestMs == Reach.NEVER
              || book.reach().box(limits, limits.start(), bestMs).intersects(target))) {
        long atMs =
            book.reach()
                .earliestMs(limits, limits.start(), rule, violation.place(), Mission.NO_END);
        earliest.merge(region, atMs, Math::min);
      }
    }
    return earliest;
  }
}
