package jigsaw.swarm.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.bench.Truth;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTraceTest {
  /** A rehearsal stops its leader after seven seconds. */
  private static final long UNDISTURBED_MS = 7000;

  /** The millisecond in which it starts decides which agent throws which dice. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 23, 49})
  void itBreaksEveryRuleBeforeTheOutageButNoLimit(int phaseMs) {
    long liveFromMs = 1_799_128_800_000L + phaseMs;
    RehearsalTrace trace = new RehearsalTrace(liveFromMs, liveFromMs + 10_000);
    Mission mission = trace.mission();
    Oracle oracle = new Oracle(Truth.read(mission, List.of(() -> trace)).trace());
    int windows = Math.toIntExact(mission.windowOf(liveFromMs + UNDISTURBED_MS));

    assertThat(List.of(0, 1, 2))
        .allMatch(
            rule ->
                IntStream.range(0, mission.rules().get(rule).places().size())
                    .anyMatch(place -> !oracle.broken(rule, place).get(0, windows).isEmpty()));
    assertThat(IntStream.range(0, mission.agents().size()))
        .allMatch(agent -> oracle.breaches(agent).isEmpty());
  }
}
