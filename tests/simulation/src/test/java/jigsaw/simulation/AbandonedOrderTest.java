package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/**
 * An eastern robot stands beside a western one, in a western cell for one at which a squad has a
 * permit. West prepares for a move between squads, which east abandons in a cut.
 */
class AbandonedOrderTest {
  private static final AgentSpec ROBOT = Borderland.agent("e-1", "east", Borderland.BORDER_M, 50);
  private static final AgentSpec PERMITTED = ROBOT.withGroups("permitted", "east");
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aPermitThatWasNeverLeftStillHolds() {
    assertThat(answersWhenAbandoning(PERMITTED, ROBOT, HOUR_MS)).containsOnly(Answer.CLEAR);
  }

  @Test
  void aPermitThatWasNeverGainedClearsNothing() {
    assertThat(answersWhenAbandoning(ROBOT, PERMITTED, HOUR_MS)).containsOnly(Answer.VIOLATION);
  }

  /** Seed 22007200115, with orders in regions, has a tag that is given at the second try. */
  @Test
  void aPermitThatEndsInTheCutHoldsUntilThen() {
    List<Answer> answers = answersWhenAbandoning(PERMITTED, ROBOT, 5 * ThreeRegions.WINDOW_MS);

    assertThat(answers).hasSize(6).endsWith(Answer.VIOLATION);
    assertThat(answers.subList(0, 5)).containsOnly(Answer.CLEAR);
  }

  private static List<Answer> answersWhenAbandoning(
      AgentSpec row, AgentSpec abandoned, long permitMs) {
    ThreeRegions regions = new ThreeRegions(1, missionWith(row, permitMs), SummedZone.MOST_GUESTS);
    regions.intoNextWindow(10_500);
    int guest = new Roster(regions.slice("west")).agentNamed(row.name());
    RosterHistory known = regions.slice("west").rosterHistory(guest);

    CompletableFuture<AuditEntry> order = regions.give("east", BorderOrdersTest.row(abandoned));
    regions.await(() -> !regions.slice("west").rosterHistory(guest).equals(known));
    regions.cutOff("west");
    regions.world.runFor(3 * ThreeRegions.WINDOW_MS);
    assertThat(order).isCompletedExceptionally();
    long healedMs = regions.world.wallMs();
    // East's facts come before its word on the order.
    regions
        .world
        .network()
        .dropIf((from, to, topic, _) -> from / 3 != to / 3 && !topic.startsWith("border"));
    regions.world.network().heal();
    regions.world.runFor(3000);
    regions.world.network().dropIf((_, _, _, _) -> false);
    regions.world.runFor(2 * ThreeRegions.WINDOW_MS);

    return regions.place(regions.any("west"), 0, "cell").headMap(healedMs).values().stream()
        .map(Verdict::answer)
        .toList();
  }

  private static Mission missionWith(AgentSpec row, long permitMs) {
    Mission plain = Borderland.mission();
    Permit permit =
        new Permit(
            "work", List.of(PERMITTED.squad()), plain.startsMs(), plain.startsMs() + permitMs);
    RuleSpec crowding =
        plain
            .rules()
            .getLast()
            .withPlaces(
                List.of(
                    Borderland.place("cell", Borderland.BORDER_M, 1)
                        .inRegion("west")
                        .withPermits(List.of(permit))));
    return plain
        .withRules(List.of(crowding))
        .withAgents(
            List.of(
                Borderland.agent("w-1", "west", 0, 300),
                Borderland.agent("w-2", "west", Borderland.BORDER_M, 50),
                row,
                Borderland.agent("e-2", "east", Borderland.EAST_M, 300)
                    .withGroups(PERMITTED.squad(), "east"),
                Borderland.agent("f-1", "far", Borderland.FAR_M, 300)));
  }
}
