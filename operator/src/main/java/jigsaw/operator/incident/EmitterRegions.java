package jigsaw.operator.incident;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.BoxIndex;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The regions that may have a part in a broken total. Its record names only enough events to prove
 * it, so these are the regions of all agents whose roster rows let them add to it.
 */
final class EmitterRegions {
  /**
   * The agents' limits once so many changes of the mission have come into force, and where each can
   * have been by the horizon.
   */
  private record Reaches(long changes, long horizonMs, AgentSpec[] limits, BoxIndex boxes) {}

  private @Nullable Reaches reaches;
  private @Nullable Rulebook rulebook;

  /** Empty for a rule whose records name everybody who takes part. */
  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  List<String> of(Mission mission, Verdict violation) {
    if (rulebook == null || rulebook.mission() != mission) {
      rulebook = new Rulebook(mission);
      reaches = null;
    }
    Rulebook book = rulebook;
    if (book.rules().get(violation.rule()).summary().unnamedMs() == 0) {
      return List.of();
    }
    long lastMs = violation.toMs() - 1;
    Rule rule = book.rules().get(violation.rule());
    Box target = rule.places().shape(violation.place()).box();
    Reaches all = reachesBy(book, violation.toMs());
    int count = all.limits.length;
    Set<String> regions = new TreeSet<>();
    for (int agent = all.boxes.next(0, count, target);
        agent != BoxIndex.NONE;
        agent = all.boxes.next(agent + 1, count, target)) {
      AgentSpec limits = all.limits[agent];
      String region = mission.rosterHistory(agent).at(lastMs).region();
      // Distances to an outline are costly, so each region is settled by its first agent in reach.
      if (!regions.contains(region)
          && mission.joinsMs(agent) <= lastMs
          && rule.concerns(limits)
          && book.reach()
                  .earliestMs(limits, limits.start(), rule, violation.place(), violation.toMs())
              <= violation.toMs()) {
        regions.add(region);
      }
    }
    return List.copyOf(regions);
  }

  private Reaches reachesBy(Rulebook book, long toMs) {
    Mission mission = book.mission();
    long changes = mission.history().changesFromMs().stream().filter(ms -> ms < toMs).count();
    if (reaches == null || reaches.changes != changes || reaches.horizonMs < toMs) {
      // The horizon doubles, so the boxes are seldom made again and never much too wide.
      long horizonMs = toMs + Math.max(0, toMs - mission.startsMs());
      AgentSpec[] limits = new AgentSpec[mission.agents().size()];
      Arrays.setAll(limits, agent -> mission.rosterHistory(agent).loosestDuring(0, toMs - 1));
      BoxIndex boxes =
          new BoxIndex(
              limits.length,
              agent -> book.reach().box(limits[agent], limits[agent].start(), horizonMs));
      reaches = new Reaches(changes, horizonMs, limits, boxes);
    }
    return reaches;
  }
}
