package jigsaw.operator.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.StatedMission;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Settings;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** Neither the cluster's orders nor the period's start changes what a backtest says of a window. */
class BacktestHistoryTest {
  private static final Mission MISSION = SignedFlight.MISSION;
  private static final int FIRST = SignedFlight.FIRST;
  private static final long LATER_MS = 86_400_000;

  private final SignedFlight visit =
      new SignedFlight((agent, window) -> agent == 0 && window == FIRST);

  @Test
  void theDraftsTagsCountFromTheStartAlsoIfTheClusterHasThemByNow() {
    Mission untagged =
        MISSION.withRules(
            List.of(
                MISSION
                    .rules()
                    .getFirst()
                    .with(Settings.AGENTS, new SettingValue.Kinds(List.of("drone")))));
    Mission draft =
        untagged.withAgents(
            untagged.agents().stream().map(row -> row.withTags(List.of("drone"))).toList());
    Mission ran = Amendment.apply(untagged, draft, LATER_MS).mission();

    assertThat(answers(visit, ran, draft, FIRST)).contains(Answer.VIOLATION);
  }

  @Test
  void aPermitThatAnExportNoLongerListsStillCoversWhatItDid() {
    Mission first =
        permitting(
            new Permit(
                "monday",
                List.of(MISSION.agents().getFirst().name()),
                0,
                MISSION.startOf(FIRST + 1)));
    Mission next =
        permitting(
            new Permit(
                "tuesday", List.of(MISSION.agents().getFirst().name()), LATER_MS, 2 * LATER_MS));
    Mission ran = Amendment.apply(first, next, LATER_MS).mission();

    assertThat(answers(visit, ran, StatedMission.latest(ran), FIRST)).containsOnly(Answer.CLEAR);
    assertThat(answers(visit, first, MISSION, FIRST)).contains(Answer.VIOLATION);
  }

  @Test
  void anEarlyReturnBeforeThePeriodEndsThePromisedStay() {
    SignedFlight parked =
        new SignedFlight(
            (_, _) -> false,
            fix ->
                fix.seq() == 2
                    ? Event.off(fix.timeMs(), SignedFlight.INSIDE, fix.lonE7(), LATER_MS)
                        .stamped(2, fix.timeMs())
                    : fix);

    assertThat(answers(parked, MISSION, MISSION, FIRST + 5)).containsOnly(Answer.CLEAR);
  }

  private static Mission permitting(Permit permit) {
    return MISSION.withRules(
        List.of(
            MISSION.rules().getFirst().withEachPlace(cell -> cell.withPermits(List.of(permit)))));
  }

  private static List<Answer> answers(SignedFlight flight, Mission ran, Mission draft, int from) {
    return new Backtest(
            TestWitness.terms(ran), draft, MISSION.startOf(from), MISSION.startOf(SignedFlight.END))
        .run(agent -> flight.lines(agent, FIRST), Map.of()).stream()
            .filter(run -> run.rule() != Verdict.LIMITS)
            .map(Verdict::answer)
            .toList();
  }
}
