package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.Fleets;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.change.FilesBasis;
import jigsaw.core.change.StatedMission;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An order about an agent acts as it says, whatever earlier orders have made of that agent. */
class OrdersOfOneAgentTest {
  private static final long NOW_MS = 100_000;
  private static final long NEW_LOG_MS = 900_000;
  private static final long SOON = MissionChanges.SOON;

  /** About 1,100 m north of the first base. */
  private static final int FAR_E7 = 100_000;

  static Stream<Named<List<Administration.Change>>> orders() {
    return Stream.of(
        Named.of("a tag", List.of(editing(row -> row.withTags(List.of("drone"))))),
        Named.of("a range", List.of(editing(OrdersOfOneAgentTest::withShorterRange))),
        Named.of("a stand-down", List.of(servingPeriod(SOON).standDown(true, NOW_MS))),
        Named.of(
            "a resume",
            List.of(
                servingPeriod(SOON).standDown(true, NOW_MS),
                servingPeriod(300_000).resume(new Fix(0, 5, 5), 9))),
        Named.of("a retirement", List.of(MissionChanges.retire("a0", SOON))),
        Named.of("a planned retirement", List.of(MissionChanges.retire("a0", 300_000))));
  }

  @ParameterizedTest
  @MethodSource("orders")
  void aNewLogForLaterSwallowsNone(List<Administration.Change> orders) {
    Administration.Change enrolling =
        MissionChanges.enrolAgain("a0", "key", new Fix(0, FAR_E7, 0), NEW_LOG_MS);

    Mission plain = after(orders);
    Mission enrolled = after(Stream.concat(Stream.of(enrolling), orders.stream()).toList());

    for (long timeMs : List.of(200_000L, 400_000L)) {
      assertThat(servingAt(timeMs, enrolled)).isEqualTo(servingAt(timeMs, plain));
    }
    assertThat(servingAt(NEW_LOG_MS, enrolled))
        .hasSameSizeAs(servingAt(NEW_LOG_MS, plain))
        .allMatch(row -> row.rangeLimit() != null && row.rangeLimit().baseLatE7() == FAR_E7);
  }

  @Test
  void aRosterDoesNotClaimToMoveARangeThatGoesByAResume() {
    Administration.Change down = servingPeriod(SOON).standDown(true, NOW_MS);
    Administration.Change resume = servingPeriod(SOON).resume(new Fix(0, FAR_E7, 0), 500);

    assertThatThrownBy(() -> after(List.of(down, resume, movingTo(3 * FAR_E7))))
        .isInstanceOf(RefusedChangeException.class)
        .hasMessageContainingAll("a0", "agent resume", "--at");
    // The roster may follow the resume, and may move an agent that has had none.
    assertThat(after(List.of(down, resume, movingTo(FAR_E7 + 1000))).version()).isEqualTo(4);
    assertThat(servingAt(200_000, after(List.of(movingTo(FAR_E7)))))
        .extracting(AgentSpec::rangeLimit)
        .containsExactly(new RangeLimit(FAR_E7, 0, 300));
  }

  private static List<AgentSpec> servingAt(long timeMs, Mission mission) {
    return IntStream.range(0, mission.agents().size())
        .filter(log -> mission.agents().get(log).name().equals("a0"))
        .filter(log -> mission.joinsMs(log) <= timeMs && !mission.service(log).isOverBy(timeMs))
        .filter(log -> !mission.service(log).standDowns().holds(timeMs))
        .mapToObj(log -> mission.rosterHistory(log).at(timeMs))
        .toList();
  }

  private static AgentSpec withShorterRange(AgentSpec row) {
    return row.withRangeLimit(
        new RangeLimit(Objects.requireNonNull(row.rangeLimit()).baseLatE7(), 0, 50));
  }

  private static Administration.Change movingTo(int latE7) {
    return editing(row -> row.withRangeLimit(new RangeLimit(latE7, 0, 300)));
  }

  private static Administration.Change editing(UnaryOperator<AgentSpec> edit) {
    return new MissionApplication(
        current -> edited(StatedMission.latest(current), edit),
        new FilesBasis.Overwrite(),
        false,
        SOON);
  }

  private static Mission edited(Mission files, UnaryOperator<AgentSpec> edit) {
    return files.withAgents(
        files.agents().stream()
            .map(row -> row.name().equals("a0") ? edit.apply(row) : row)
            .toList());
  }

  private static StandDownOrders servingPeriod(long fromMs) {
    return new StandDownOrders(List.of("a0"), "", fromMs, _ -> Coverage.initial(first(), 0));
  }

  private static Mission first() {
    return edited(Fleets.mission(1), row -> row.withRangeLimit(new RangeLimit(0, 0, 300)));
  }

  private static Mission after(List<Administration.Change> orders) {
    Mission first = first();
    Configuration next =
        new Configuration(first, PlacementPlanner.plan(first, Fleets.nodes(3, 1), 1));
    for (Administration.Change order : orders) {
      next = order.applyTo(next, NOW_MS).next();
    }
    return Plans.eventual(next);
  }
}
