package jigsaw.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Seals;

/** When each node first reported each agent as sealed, from which a Clear must follow unmixed. */
final class ReportedSeals {
  private record Reported(int node, int agent, long sealedThroughMs) {}

  private final Stage stage;
  private final Map<Reported, Long> firstMs = new LinkedHashMap<>();

  ReportedSeals(Stage stage) {
    this.stage = stage;
  }

  void reported(int node, int agent, long sealedThroughMs) {
    firstMs.putIfAbsent(new Reported(node, agent, sealedThroughMs), stage.world().wallMs());
  }

  /** For each settled record and each squad, one node had reported all its agents within reach. */
  void check(Oracle oracle, List<Run.Seen> feed) {
    List<Seals> byNode =
        IntStream.range(0, stage.setup().nodeCount())
            .mapToObj(node -> new Seals(oracle, reportsOf(node), true))
            .toList();
    Roster roster = stage.setup().rulebook().roster();
    for (Run.Seen seen : feed) {
      Verdict verdict = seen.verdict();
      if (verdict.rule() != Verdict.LIMITS && verdict.settled()) {
        long window = stage.mission().windowOf(verdict.toMs() - 1);
        Set<Integer> incomplete = new TreeSet<>();
        IntStream.range(0, roster.squadCount()).forEach(incomplete::add);
        for (Seals seals : byNode) {
          incomplete.retainAll(
              oracle
                  .blockers(verdict.rule())
                  .mustAwait(verdict.place(), window, seals, (long) seen.atMs())
                  .mapToObj(roster::squadOf)
                  .toList());
        }
        if (!incomplete.isEmpty()) {
          stage
              .invariantChecker()
              .broken(Invariant.ONE_REPLICA_COMPLETES, "squads %s for %s", incomplete, seen);
        }
      }
    }
  }

  private Arrivals reportsOf(int node) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return 0;
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        for (Map.Entry<Reported, Long> entry : firstMs.entrySet()) {
          Reported said = entry.getKey();
          if (said.node == node && said.agent == agent && said.sealedThroughMs >= windowEndMs) {
            return entry.getValue();
          }
        }
        return NEVER;
      }
    };
  }
}
