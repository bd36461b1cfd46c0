package jigsaw.operator.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.trace.LogLines;
import org.junit.jupiter.api.Test;

/** A backtest says Clear only where the stored logs are whole and can be believed. */
class BacktestGapsTest {
  private static final Mission MISSION = SignedFlight.MISSION;
  private static final int FIRST = SignedFlight.FIRST;

  private final SignedFlight flight =
      new SignedFlight((agent, window) -> agent == 0 && window == FIRST + 6);
  private final List<String> log = flight.lines(0, FIRST);

  @Test
  void anEventBeyondAGapStillProves() {
    assertThat(answers(Map.of())).isEqualTo("CCCCCCVC");
    log.remove(4);
    assertThat(answers(Map.of())).isEqualTo("CCUUUUVU");
  }

  @Test
  void expiredEvidenceIsUnknown() {
    log.subList(0, 4).clear();
    log.addFirst(LogLines.of(flight.leg(0, FIRST + 1).trueBase()));
    assertThat(answers(Map.of())).isEqualTo("UUCCCCVC");
  }

  @Test
  void nothingIsSealedOnceAnAgentHasGivenTwoAccounts() {
    assertThat(answers(Map.of(0, MISSION.startOf(FIRST + 3)))).isEqualTo("CCCUUUVU");
  }

  @Test
  void aStoredAgentLeavesOnlyTheLostTimeUnknown() {
    log.clear();
    Backtest backtest = backtestOf(MISSION.withStored(agent -> agent == 0));
    backtest.noteLost(MISSION.startOf(FIRST + 2), MISSION.startOf(FIRST + 4));

    assertThat(answers(backtest, Map.of())).isEqualTo("CCUUCCCC");
  }

  private static Backtest backtestOf(Mission mission) {
    return new Backtest(
        TestWitness.terms(mission),
        mission,
        mission.startOf(FIRST),
        mission.startOf(SignedFlight.END));
  }

  private String answers(Map<Integer, Long> twoAccountsFromMs) {
    return answers(backtestOf(MISSION), twoAccountsFromMs);
  }

  private String answers(Backtest backtest, Map<Integer, Long> twoAccountsFromMs) {
    return backtest
        .run(agent -> agent == 0 ? log : flight.lines(agent, FIRST), twoAccountsFromMs)
        .stream()
        .filter(run -> run.rule() != Verdict.LIMITS)
        .map(
            run ->
                run.answer()
                    .name()
                    .substring(0, 1)
                    .repeat((int) ((run.toMs() - run.fromMs()) / MISSION.windowMs())))
        .collect(Collectors.joining());
  }
}
