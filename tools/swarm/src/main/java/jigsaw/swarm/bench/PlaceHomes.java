package jigsaw.swarm.bench;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.region.Sharing;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Timing;

/** Which region owns each place of a run, and whether others can reach it. */
final class PlaceHomes {
  private final Mission whole;
  private final Sharing sharing;
  private final Map<List<Integer>, Boolean> shared = new ConcurrentHashMap<>();

  PlaceHomes(Mission mission) {
    MissionSplit split = new MissionSplit(mission, MissionSplit.regionsOf(mission));
    whole = split.whole();
    sharing = new Sharing(whole, split.territory());
  }

  String of(int rule, int place) {
    return rule == Verdict.LIMITS ? whole.homeOfAgent(place) : whole.homeOfPlace(rule, place);
  }

  boolean isAtBorder(Timing.Wait wait) {
    return shared.computeIfAbsent(
        List.of(wait.rule(), wait.place()),
        _ ->
            sharing.ofPlace(wait.rule(), wait.place()).stream()
                .anyMatch(region -> !region.equals(of(wait.rule(), wait.place()))));
  }
}
