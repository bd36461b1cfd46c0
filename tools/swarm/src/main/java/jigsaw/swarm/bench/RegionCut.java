package jigsaw.swarm.bench;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Answer;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.wire.Placement;

/** A span in which the first region's aggregators could not reach the mission tier. */
record RegionCut(Mission mission, long fromMs, long toMs) {
  /** What was on its way when the cut began may be on either side of it. */
  private static final long EDGE_MS = 2000;

  /** Gives the first region's squads to those nodes, and everything else to the others. */
  static Placement place(Mission mission, Placement even, List<Integer> edge) {
    List<Placement.Node> centre = even.nodes().subList(0, even.nodes().size() - edge.size());
    Placement central = PlacementPlanner.plan(mission, centre, even.stripes());
    Roster roster = new Roster(mission);
    List<List<Integer>> replicas =
        IntStream.range(0, roster.squadCount())
            .mapToObj(
                squad ->
                    isCutOff(mission, roster.members(squad).getFirst())
                        ? edge
                        : central.squadReplicas().get(squad))
            .toList();
    return new Placement(
        even.version(),
        even.nodes(),
        even.stripes(),
        replicas,
        central.shardMembers(),
        central.controlMembers(),
        central.shardOfPlace());
  }

  /** To the mission tier, the region is jammed. */
  Arrivals earliest(Arrivals atAggregators) {
    return held(atAggregators, fromMs + EDGE_MS, toMs - EDGE_MS);
  }

  Arrivals latest(Arrivals atAggregators) {
    return held(atAggregators, fromMs - EDGE_MS, toMs);
  }

  /** Whether windows that ended during the cut went Clear during it, for every rule. */
  boolean leftOtherPlacesAlone(List<Run.Seen> feed) {
    return IntStream.range(0, mission.rules().size())
        .allMatch(
            rule ->
                feed.stream()
                    .filter(seen -> seen.atMs() < (double) (toMs - EDGE_MS))
                    .map(Run.Seen::verdict)
                    .filter(verdict -> verdict.rule() == rule && verdict.answer() == Answer.CLEAR)
                    .anyMatch(verdict -> verdict.toMs() > fromMs + EDGE_MS));
  }

  private static boolean isCutOff(Mission mission, int agent) {
    return mission.agents().get(agent).region().equals(mission.agents().getFirst().region());
  }

  private Arrivals held(Arrivals base, long heldFromMs, long heldToMs) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return delay(agent, base.eventMs(agent, seq, eventTimeMs));
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return delay(agent, base.markerMs(agent, windowEndMs));
      }

      @Override
      public boolean returnsAt(int agent, long atMs) {
        return base.returnsAt(agent, atMs) || (atMs == heldToMs && isCutOff(mission, agent));
      }

      private long delay(int agent, long atMs) {
        return atMs >= heldFromMs && atMs < heldToMs && isCutOff(mission, agent) ? heldToMs : atMs;
      }
    };
  }
}
