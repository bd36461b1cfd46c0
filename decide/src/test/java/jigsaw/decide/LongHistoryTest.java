package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blinds and changes pile up over a shift, and must not be paid for at each place in full. */
class LongHistoryTest {
  private static final int AGENTS = 8;
  private static final int BLINDS = 100;
  private static final int IN_REACH = 50;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void blindsThatRunIntoEachOtherTakeLittleRoomAndKeepTheirWindows(boolean sealed) {
    List<PlaceSpec> sites =
        IntStream.range(0, 2500)
            .mapToObj(
                n -> new PlaceSpec("s" + n, Field.point(n < IN_REACH ? n : 200_000 + n, 0), 0))
            .toList();
    ScriptedShard shard =
        new ScriptedShard(
            missionWith(
                new RuleSpec(
                    "r", "collection", RuleSpec.Scope.REACH, sites, 3_600_000, List.of("a", "b"))));
    shard.decide(0);
    int emptyBytes = shard.restart();
    for (int agent = 0; agent < AGENTS; agent++) {
      shard.record(agent, Event.position(at(0), lat(0), lon(0)));
      for (int blind = 0; blind < BLINDS; blind++) {
        int second = 60 + 3 * (blind * AGENTS + agent);
        shard.record(agent, Event.blind(at(second), lat(0), lon(0), at(second + 1)));
        shard.record(agent, Event.position(at(second + 2), lat(0), lon(0)));
      }
      if (sealed) {
        shard.seal(2520, agent);
      }
      shard.decide(2523);
    }

    assertThat(shard.restart() - emptyBytes)
        .isLessThan((sealed ? 10 : 60) * AGENTS * BLINDS * IN_REACH);
    shard.seal(6180, IntStream.range(0, AGENTS).toArray());
    shard.decide(6183);
    assertThat(shard.verdict(0, 59).answer()).isEqualTo(Answer.CLEAR);
    for (int second : List.of(60, 3000, 6059)) {
      assertThat(shard.verdict(0, second).missing().stream().map(Missing::agent).distinct())
          .hasSize(AGENTS);
    }
    assertThat(shard.verdict(0, 6060).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void aChangeOfALimitAddsLittleForEachPlace() {
    Mission mission = cellsWithLimit(3);
    for (int order = 1; order <= 20; order++) {
      mission = Amendment.apply(mission, cellsWithLimit(3 - order % 2), at(60L * order)).mission();
    }
    Mission changed = mission;

    assertThat(LongSpanTest.allocatedBy(() -> assertThat(new Rulebook(changed).rules()).hasSize(1)))
        .isLessThan(1000L * 21 * 900);
  }

  private static Mission cellsWithLimit(int limit) {
    List<PlaceSpec> cells =
        IntStream.range(0, 900)
            .mapToObj(
                n ->
                    new PlaceSpec(
                        "c" + n,
                        Field.square(n % 30 * 100, Math.floorDiv(n, 30) * 100, 100),
                        limit))
            .toList();
    return missionWith(new RuleSpec("r", "occupancy", RuleSpec.Scope.REACH, cells, 0, List.of()));
  }

  private static Mission missionWith(RuleSpec rule) {
    return new Mission(
        "m",
        1,
        at(0),
        Mission.NO_END,
        60_000,
        5,
        IntStream.range(0, AGENTS).mapToObj(n -> Field.agent("a" + n, 0)).toList(),
        List.of(),
        List.of(rule));
  }
}
