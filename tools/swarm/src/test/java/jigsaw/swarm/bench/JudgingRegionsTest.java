package jigsaw.swarm.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Fault;
import jigsaw.judge.Judge;
import jigsaw.judge.LinkHistory;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.Portion;
import org.junit.jupiter.api.Test;

/**
 * The judge asks only about the agents in a place's range. These wrong verdicts show that it still
 * asks about all that matter, whichever region they belong to.
 */
class JudgingRegionsTest {
  private static final Workload LOAD =
      new Workload(Preset.REGIONS, 5, 1_800_000_000_000L, 40_000, 300, 2);
  private static final Scenario SCENARIO = new Scenario(LOAD);
  private static final Mission MISSION = SCENARIO.mission();
  private static final PlaceHomes HOMES = new PlaceHomes(MISSION);
  private static final long WINDOW = MISSION.windowOf(LOAD.liveFromMs()) + 1;
  private static final int CROWDING =
      MISSION.rules().stream().map(RuleSpec::type).toList().indexOf("occupancy");

  private Truth truth = Truth.of(SCENARIO, Portion.WHOLE);

  /** An agent that is in a cell during the window. */
  private record Visit(int cell, int agent) {
    boolean crossesABorder() {
      return !MISSION.agents().get(agent).region().equals(HOMES.of(CROWDING, cell));
    }
  }

  @Test
  void aClearIsEarlyWhileAnAgentOfTheRegionIsJammed() {
    Visit own = visit(false);
    assertThat(isEarly(own.cell, _ -> false)).isFalse();
    assertThat(isEarly(own.cell, agent -> agent == own.agent)).isTrue();
  }

  @Test
  void aClearIsEarlyWhileAGuestFromAcrossTheBorderIsJammed() {
    Visit guest = visit(true);
    assertThat(isEarly(guest.cell, _ -> false)).isFalse();
    assertThat(isEarly(guest.cell, agent -> agent == guest.agent)).isTrue();
  }

  @Test
  void aFarAgentThatIsJammedBlocksOnlyIfItHasLeftItsRange() {
    Visit near = visit(false);
    int far = MISSION.agents().size() / 2;
    assertThat(isEarly(near.cell, agent -> agent == far)).isFalse();

    Event there = truth.trace().log(near.agent).event(2);
    truth = Truth.read(MISSION, List.of(() -> SCENARIO.bursts(agent -> agent != far, 3_600_000)));
    truth.trace().add(far, Event.position(LOAD.liveFromMs(), there.latE7(), there.lonE7()));
    assertThat(isEarly(near.cell, agent -> agent == far)).isTrue();
  }

  @Test
  void aClearOfABreachThatTwoRegionsMadeIsFalse() {
    Oracle oracle = new Oracle(truth.trace());
    List<Verdict> wrong = new ArrayList<>();
    for (int rule = 0; rule < MISSION.rules().size(); rule++) {
      for (int place = 0; place < MISSION.rules().get(rule).places().size(); place++) {
        BitSet broken = oracle.broken(rule, place);
        long window = MISSION.firstWindow() + broken.nextSetBit(0);
        if (!broken.isEmpty() && regionsOf(oracle.pieces(rule).contributors(place, window)) > 1) {
          wrong.add(Verdict.clear(subject(rule, place, window), false));
        }
      }
    }
    assertThat(wrong).isNotEmpty();
    assertThat(count(Fault.FALSE_CLEAR, wrong, truth.links(), LOAD.endsMs() + 60_000))
        .isEqualTo(wrong.size());
  }

  @Test
  void aViolationAtABorderThatNobodyBrokeIsFalse() {
    Verdict.Subject about = subject(CROWDING, visit(true).cell, WINDOW);
    Verdict wrong = Verdict.violation(about, Evidence.COMPLETE, List.of(), List.of());
    assertThat(count(Fault.FALSE_VIOLATION, List.of(wrong), truth.links(), LOAD.endsMs()))
        .isEqualTo(1);
  }

  private boolean isEarly(int cell, IntPredicate jammed) {
    LinkHistory links = new LinkHistory(MISSION.agents().size());
    IntStream.range(0, MISSION.agents().size())
        .filter(jammed)
        .forEach(agent -> links.set(agent, MISSION.endOf(WINDOW) - 1, LinkHistory.State.JAM, 0));
    Verdict clear = Verdict.clear(subject(CROWDING, cell, WINDOW), false);
    return count(Fault.EARLY_CLEAR, List.of(clear), links, MISSION.endOf(WINDOW) + 500) > 0;
  }

  private long count(Fault fault, List<Verdict> shown, LinkHistory links, long atMs) {
    List<Run.Seen> feed = shown.stream().map(one -> new Run.Seen((double) atMs, one)).toList();
    Run run =
        new Run(
            links.earliest(),
            links.latest(),
            LOAD.liveFromMs(),
            Run.PROMISED_WAIT_MS,
            List.of(feed),
            List.of(),
            shown);
    return Judge.judgeVerdicts(new Oracle(truth.trace()), run).findings().count(fault);
  }

  /** The first in a cell that nobody breaks. */
  private Visit visit(boolean acrossABorder) {
    Oracle oracle = new Oracle(truth.trace());
    return IntStream.range(0, MISSION.rules().get(CROWDING).places().size())
        .filter(cell -> oracle.broken(CROWDING, cell).isEmpty())
        .boxed()
        .flatMap(
            cell ->
                oracle
                    .pieces(CROWDING)
                    .contributors(cell, WINDOW)
                    .mapToObj(agent -> new Visit(cell, agent)))
        .filter(visit -> visit.crossesABorder() == acrossABorder)
        .findFirst()
        .orElseThrow();
  }

  private static long regionsOf(IntStream agents) {
    return agents.mapToObj(agent -> MISSION.agents().get(agent).region()).distinct().count();
  }

  private static Verdict.Subject subject(int rule, int place, long window) {
    return new Verdict.Subject(rule, place, MISSION.startOf(window), MISSION.endOf(window));
  }
}
