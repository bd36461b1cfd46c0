package jigsaw.decide.gaps;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.ScriptedShard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However many blinds there are, each leaves in doubt just what it would by itself. */
class BlindBundlesTest {
  private static final int AGENTS = 8;
  private static final List<Concerns> CONCERNS =
      List.of(Concerns.ALL, Concerns.ALL, Concerns.EMIT, Concerns.collect("a"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachBlindOfABacklogIsClosedByItsOwnFixOrRecovery(boolean recovers) {
    List<PlaceSpec> sites =
        IntStream.range(0, 2500)
            .mapToObj(n -> new PlaceSpec("s" + n, Field.point(n < 2 ? 140 * n : 200_000 + n, 0), 0))
            .toList();
    RuleSpec rule =
        new RuleSpec("r", "collection", RuleSpec.Scope.REACH, sites, 21_600_000, List.of("a", "b"));
    ScriptedShard shard = new ScriptedShard(mission(AGENTS, 60_000, List.of(rule)));
    for (int agent = 0; agent < AGENTS; agent++) {
      for (int blind = 0; blind < 100; blind++) {
        int second = 12 * (blind * AGENTS + agent);
        shard.record(agent, Event.blind(at(second), lat(0), lon(0), at(second + 10)));
        Event fix = Event.position(at(second + 10), lat(0), lon(0));
        shard.record(
            agent,
            recovers ? new RecoveredSpan(at(second), at(second + 10), Concerns.ALL).at(fix) : fix);
      }
      shard.decide(9603);
    }
    shard.restart();
    shard.seal(9600, IntStream.range(0, AGENTS).toArray());
    shard.decide(9604);

    for (int second : List.of(30, 5000, 9599)) {
      assertThat(shard.verdict(0, 0, second).isAllClear()).isEqualTo(recovers);
      assertThat(shard.verdict(0, 1, second).isAllClear()).isTrue();
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bundlesChangeNoAnswer(int seed) {
    Map<String, Answer> unbundled =
        ScopedValue.where(BlindBundles.MOST_DOUBTS_APART, Integer.MAX_VALUE)
            .call(() -> answers(seed));
    assertThat(answers(seed)).containsExactlyEntriesOf(unbundled);
  }

  private static Map<String, Answer> answers(int seed) {
    Map<String, Answer> answers = new TreeMap<>();
    for (Verdict record : play(new Random(seed * 7919L)).feed()) {
      for (long ms = record.fromMs(); ms < record.toMs(); ms += 10_000) {
        String window = record.rule() + " " + record.place() + " " + (ms - at(0)) / 1000;
        assertThat(answers.put(window, record.answer()))
            .isIn(null, Answer.UNKNOWN, record.answer());
      }
    }
    return answers;
  }

  private static ScriptedShard play(Random random) {
    List<PlaceSpec> places =
        IntStream.range(0, 5)
            .mapToObj(n -> new PlaceSpec("p" + n, Field.square(40 * n, -10, 20), 100))
            .toList();
    long withinMs = 1000L * random.nextInt(30, 900);
    Mission mission =
        mission(
            2,
            10_000,
            List.of(
                new RuleSpec(
                    "c", "collection", RuleSpec.Scope.REACH, places, withinMs, List.of("a", "b")),
                new RuleSpec("b", "budget", RuleSpec.Scope.REACH, places, withinMs, List.of())));
    ScriptedShard shard =
        new ScriptedShard(
            random.nextBoolean() ? mission : mission.withTolerance(Tolerance.DEFAULT));
    int pace = List.of(1, 10, 100).get(random.nextInt(3));
    List<RecoveredSpan> owed = new ArrayList<>();
    int eastM = 0;
    for (int second = 0; second < 2600; second += 10) {
      if (second < 1200) {
        long untilMs = at(second + random.nextInt(1, 9));
        Concerns concerns = CONCERNS.get(random.nextInt(CONCERNS.size()));
        shard.record(0, Event.blind(at(second), lat(0), lon(eastM), untilMs, concerns));
        for (Concerns one : List.of(Concerns.EMIT, Concerns.collect("a"), Concerns.collect("b"))) {
          if (random.nextInt(60) > 0) {
            owed.add(new RecoveredSpan(at(second), untilMs, one));
          }
        }
      }
      eastM = Math.clamp(eastM + random.nextInt(-9, 10), -30, 100);
      Event fix = Event.position(at(second + 9), lat(0), lon(eastM));
      shard.record(0, fix);
      while (!owed.isEmpty() && random.nextInt(10) < 7) {
        shard.record(0, owed.remove(random.nextInt(owed.size())).at(fix));
      }
      shard.seal(second + 10, 0);
      // While the other agent is unheard, the zones' totals are not whole.
      if (random.nextInt(8) == 0) {
        shard.seal(second + 10, 1);
      }
      if (random.nextInt(pace) == 0) {
        shard.decide(second + 13);
        switch (random.nextInt(Math.max(3, 100 / pace))) {
          case 0 -> shard.restart();
          case 1 -> shard.refill();
          default -> {}
        }
      }
    }
    shard.run(2610, 2620, 0, 1);
    return shard;
  }

  private static Mission mission(int agents, int windowMs, List<RuleSpec> rules) {
    return new Mission(
        "m",
        1,
        at(0),
        Mission.NO_END,
        windowMs,
        5,
        IntStream.range(0, agents).mapToObj(n -> Field.agent("a" + n, 0)).toList(),
        List.of(),
        rules);
  }
}
