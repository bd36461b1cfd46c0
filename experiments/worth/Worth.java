import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.judge.Timing;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Pieces;
import jigsaw.judge.oracle.Seals;
import jigsaw.swarm.bench.Truth;
import jigsaw.swarm.generate.Preset;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.Workload;

/** Counts what four designs of monitor would say 2 s after each window's end, on one trace. */
final class Worth {
  /** One design's counts of place-windows. */
  private record Score(String design, LongAdder decided, LongAdder falseClears, LongAdder unreported) {
    Score(String design) {
      this(design, new LongAdder(), new LongAdder(), new LongAdder());
    }

    void count(boolean broken, boolean saysViolation, boolean saysClear) {
      decided.add(saysViolation || saysClear ? 1 : 0);
      falseClears.add(broken && !saysViolation && saysClear ? 1 : 0);
      unreported.add(broken && !saysViolation ? 1 : 0);
    }
  }

  private final Score alone = new Score("a monitor on each agent");
  private final Score central = new Score("central, ignoring gaps");
  private final Score fleet = new Score("scope: fleet");
  private final Score reach = new Score("scope: reach");
  private final LongAdder verdicts = new LongAdder();
  private final LongAdder violations = new LongAdder();

  void main(String[] args) {
    Workload workload = Preset.named(args[0]).workload(Long.parseLong(args[1]), 1_800_000_000_000L);
    Scenario scenario = new Scenario(workload);
    Mission mission = scenario.mission();
    Truth truth = Truth.read(mission, List.of(scenario::trace));
    Oracle oracle = new Oracle(truth.trace());
    Seals seals = new Seals(oracle, truth.links().earliest(), true);
    long firstWindow = mission.windowOf(workload.liveFromMs());
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      int judged = rule;
      IntStream.range(0, mission.rules().get(rule).places().size())
          .parallel()
          .forEach(place -> score(oracle, seals, judged, place, firstWindow));
    }
    System.out.printf("%s verdicts, %s of them Violations%n", verdicts, violations);
    for (Score score : List.of(alone, central, fleet, reach)) {
      System.out.printf(
          "%-24s decided %5.1f%%, false all-clears %5s, Violations not yet reported %5s%n",
          score.design, 100.0 * score.decided.sum() / verdicts.sum(), score.falseClears, score.unreported);
    }
  }

  private void score(Oracle oracle, Seals seals, int rule, int place, long firstWindow) {
    Mission mission = oracle.mission();
    Pieces pieces = oracle.pieces(rule);
    BitSet truth = oracle.broken(rule, place);
    for (long next = firstWindow; next <= mission.lastWindow(); next++) {
      long window = next;
      long atMs = mission.endOf(window) + Timing.PROMPT_MS;
      boolean broken = truth.get((int) (window - mission.firstWindow()));
      boolean proved = broken && pieces.broken(place, window, window, seals.heldAt(atMs)).get(0);
      boolean seenAlone =
          broken
              && pieces
                  .contributors(place, window)
                  .anyMatch(one -> pieces.broken(place, window, window, (agent, _) -> agent == one).get(0));
      verdicts.increment();
      violations.add(broken ? 1 : 0);
      alone.count(broken, seenAlone, true);
      central.count(broken, proved, true);
      fleet.count(broken, proved, IntStream.range(0, mission.agents().size()).allMatch(agent -> seals.sealedAtMs(agent, window) <= atMs));
      reach.count(broken, proved, oracle.blockers(rule).ideallyAwaited(place, window, seals, atMs).findAny().isEmpty());
    }
  }
}
