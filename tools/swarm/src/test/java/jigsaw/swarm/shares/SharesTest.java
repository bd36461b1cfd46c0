package jigsaw.swarm.shares;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.check.Checker;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class SharesTest {
  @Test
  void onceEveryJamIsOverTheSharesAreThoseOfCheck() {
    Scenario scenario = scenario(Preset.STANDARD, 120, 600_000);
    Mission mission = scenario.mission();
    Endings checked = new Endings(mission);
    Checker checker = new Checker(mission, record -> checked.accept(record, Long.MAX_VALUE));
    recorded(scenario).forEach(line -> checker.accept(line.agent(), line.event()));
    checker.finish();

    Shares shares = Shares.of(scenario, (_, _) -> {}, _ -> {});

    assertThat(shares.faults()).isEmpty();
    for (int rule = 0; rule < 3; rule++) {
      ObjectNode row = shares.hours().get(rule);
      double clear =
          checked.share(
              rule,
              _ -> true,
              scenario.workload().liveFromMs(),
              mission.endsMs(),
              Endings.Mark.CLEAR.bit());
      assertThat(row.path("clear").asDouble()).isEqualTo(Math.rint(1000 * clear) / 10).isPositive();
      assertThat(row.path("prompt").asDouble()).isLessThan(row.path("decided").asDouble());
      assertThat(row.path("sample").asDouble()).isLessThanOrEqualTo(row.path("ideal").asDouble());
    }
  }

  @Test
  void aRangeKeepsADarkRobotFromTheOtherWorkAreas() {
    assertThat(cellsAwaited(Preset.FIELD)).isGreaterThan(cellsAwaited(Preset.SHIFT) + 20);
  }

  @Test
  void aShiftHasTheFaultsOfTheFieldAndHandsInWhatWasLost() {
    Scenario shift = scenario(Preset.SHIFT, 250, 7_200_000);
    assertThat(shift.links()).isEqualTo(scenario(Preset.FIELD, 250, 7_200_000).links());
    List<Event> blinds = new ArrayList<>();
    List<TraceLine.Recorded> handedIn = new ArrayList<>();
    recorded(shift)
        .forEach(
            line -> {
              if (line.event().type() == EventType.BLIND) {
                assertThat(line.event().label()).isEqualTo(line.agent() % 3 == 0 ? "" : "position");
                blinds.add(line.event());
              } else if (line.event().label().matches("late|recovered")) {
                handedIn.add(line);
              }
            });
    assertThat(handedIn)
        .anyMatch(line -> line.event().label().equals("recovered"))
        .allMatch(line -> line.agent() % 3 == 0)
        .filteredOn(line -> line.event().label().equals("late"))
        .extracting(line -> LateRecord.unwrapped(line.event()).timeMs())
        .isNotEmpty()
        .allMatch(
            atMs ->
                blinds.stream().anyMatch(blind -> blind.timeMs() <= atMs && atMs <= blind.value()));
  }

  private static double cellsAwaited(Preset preset) {
    Shares shares = Shares.of(scenario(preset, 250, 1_800_000), (_, _) -> {}, _ -> {});
    assertThat(shares.faults()).isEmpty();
    return shares.worstHour("crowding").path("awaited").asDouble();
  }

  private static Stream<TraceLine.Recorded> recorded(Scenario scenario) {
    TraceSource trace = scenario.trace();
    return Stream.generate(trace::next)
        .takeWhile(line -> line != null)
        .filter(TraceLine.Recorded.class::isInstance)
        .map(TraceLine.Recorded.class::cast);
  }

  private static Scenario scenario(Preset preset, int agents, long durationMs) {
    return new Scenario(
        preset
            .workload(1, 1_799_128_800_000L)
            .withAgents(agents)
            .withEventsPerS(1)
            .withDurationMs(durationMs));
  }
}
