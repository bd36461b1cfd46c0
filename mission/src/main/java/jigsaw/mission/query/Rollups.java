package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Sorts a scan's verdicts into the rules, mission, squads, regions or agents that they roll up to.
 */
final class Rollups implements Summary<List<Rollup>> {
  private final Mission mission;
  private final Rollup.Level level;
  private final Map<String, RollupSweep> sweeps = new TreeMap<>();

  Rollups(Selector selector, Rollup.Level level, Selection selection) {
    this.mission = selector.mission();
    this.level = level;
    for (int shard = 0; shard < selector.placement().shardCount(); shard++) {
      for (Selector.Place place : selector.chosen(selection, shard)) {
        if (selector.isOwner(shard, place)
            && (place.rule() != Verdict.LIMITS || isOfAgents(level))) {
          sweepOf(place.rule(), place.place()).expectPlace();
        }
      }
    }
  }

  static boolean isOfAgents(Rollup.Level level) {
    return level != Rollup.Level.RULE && level != Rollup.Level.MISSION;
  }

  @Override
  public void add(VerdictScan.Page page) {
    page.verdicts().forEach(verdict -> sweepOf(verdict.rule(), verdict.place()).add(verdict));
    page.unavailable().forEach(about -> sweepOf(about.rule(), about.place()).addUnavailable(about));
  }

  @Override
  public List<Rollup> finish() {
    List<Rollup> rollups = new ArrayList<>();
    sweeps.forEach((name, sweep) -> rollups.addAll(sweep.finish(level, name)));
    return rollups;
  }

  private RollupSweep sweepOf(int rule, int place) {
    String name =
        switch (level) {
          case RULE -> rule == Verdict.LIMITS ? "limits" : mission.rules().get(rule).name();
          case MISSION -> mission.name();
          case SQUAD -> mission.agents().get(place).squad();
          case AGENT -> mission.agents().get(place).name();
          case REGION -> mission.agents().get(place).region();
        };
    return sweeps.computeIfAbsent(name, key -> new RollupSweep());
  }
}
