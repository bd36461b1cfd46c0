package jigsaw.decide.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.geo.Box;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Rule;
import jigsaw.core.verdict.Missing;

/** What one place lacks for one window. Asked again, it looks only at squads that have changed. */
public final class Blockers {
  private final Rule rule;
  private final int place;
  private final long window;
  private final FleetCoverage coverage;
  private final Map<Integer, List<Missing>> bySquad = new TreeMap<>();
  private long revision;

  public Blockers(Rule rule, int place, long window, FleetCoverage coverage) {
    this.rule = rule;
    this.place = place;
    this.window = window;
    this.coverage = coverage;
  }

  public long window() {
    return window;
  }

  /** A new list, by the coverage as it is now. */
  public List<Missing> missing() {
    update();
    List<Missing> missing = new ArrayList<>();
    bySquad.values().forEach(missing::addAll);
    return missing;
  }

  /** Returns whether any coverage had changed. */
  public boolean update() {
    if (revision == coverage.revision()) {
      return false;
    }
    Box target = FleetCoverage.targetOf(rule, place);
    for (int squad = coverage.nextChangedSince(revision, 0);
        squad != FleetCoverage.NO_SQUAD;
        squad = coverage.nextChangedSince(revision, squad + 1)) {
      List<Coverage> agents =
          coverage.isNear(squad, target)
              ? coverage.blockers(squad, rule, place, window)
              : List.of();
      if (agents.isEmpty()) {
        bySquad.remove(squad);
      } else {
        List<Missing> missing = new ArrayList<>();
        agents.forEach(agent -> missing.addAll(agent.missingThrough(rule.mission().endOf(window))));
        bySquad.put(squad, missing);
      }
    }
    revision = coverage.revision();
    return true;
  }
}
