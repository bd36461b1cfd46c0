package jigsaw.decide;

import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.report.Demands;
import jigsaw.core.report.NewsBoard;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Step;
import jigsaw.decide.settle.Warning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard tells operators and agents of a place at the origin, before it is broken. */
class WarningsTest {
  private static final int SEQUENCES = 3;
  private static final int WITHIN_S = 10;
  private static final List<String> KINDS = List.of("a", "b", "c");

  private static Mission mission(long budgetWithinS) {
    Mission field =
        Field.mission(
                Field.agent("one", 0).withKinds(KINDS), Field.agent("two", 0).withKinds(KINDS))
            .endingAt(Mission.NO_END);
    List<RuleSpec> rules = new ArrayList<>(field.rules());
    rules.set(SITES, rules.get(SITES).with("kinds", new SettingValue.Kinds(KINDS)));
    rules.set(
        ZONES,
        rules
            .get(ZONES)
            .with("warn", new SettingValue.Word("50%"))
            .with("within", new SettingValue.Length(1000 * budgetWithinS)));
    List<Step> steps =
        KINDS.stream().map(kind -> new Step("collect", List.of(), Map.of("kind", kind))).toList();
    rules.add(
        new RuleSpec(
                "order",
                "sequence",
                RuleSpec.Scope.REACH,
                rules.get(SITES).places(),
                1000L * WITHIN_S,
                List.of())
            .with("steps", new SettingValue.Steps(steps)));
    return field.withRules(rules);
  }

  private static Event collect(long timeMs, String kind) {
    return Event.collect(timeMs, Field.lat(0), Field.lon(0), kind, "");
  }

  private static Event emit(long timeMs, long amount) {
    return Event.emit(timeMs, Field.lat(0), Field.lon(0), amount);
  }

  private static List<Warning> warnings(ScriptedShard shard, long seconds, int rule) {
    shard.decide(seconds);
    List<Warning> found = new ArrayList<>();
    shard.decider().view().warnings().forEachRemaining(one -> one.ifPresent(found::add));
    found.replaceAll(shard.decider().hints().nearZones()::extend);
    return found.stream().filter(one -> one.rule() == rule).toList();
  }

  @Test
  void aSiteAndASequenceNameWhatTheyLackUntilAPieceLapses() {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    shard.record(0, collect(at(1), "a"));
    assertThat(warnings(shard, 2, SITES)).isEmpty();
    assertThat(warnings(shard, 2, SEQUENCES)).isEmpty();
    shard.record(1, collect(at(3) + 250, "b"));
    assertThat(warnings(shard, 9, SITES))
        .containsExactly(new Warning(SITES, 0, 2, 3, at(3) + 250, List.of("c")));
    assertThat(warnings(shard, 9, SEQUENCES))
        .containsExactly(new Warning(SEQUENCES, 0, 2, 3, at(3), List.of("collect (kind=c)")));
    assertThat(warnings(shard, 12, SITES)).isEmpty();
    assertThat(warnings(shard, 12, SEQUENCES)).isEmpty();
  }

  @Test
  void aZoneWarnsFromItsShareUntilItIsBroken() {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    shard.record(0, emit(at(1), 49));
    assertThat(warnings(shard, 2, ZONES)).isEmpty();
    shard.record(0, emit(at(3), 1));
    assertThat(warnings(shard, 5, ZONES))
        .containsExactly(new Warning(ZONES, 0, 50, 100, at(3), List.of()));
    shard.record(0, emit(at(6), 50));
    assertThat(warnings(shard, 7, ZONES)).isEmpty();
  }

  @Test
  void aZoneThatIsAskedAboutHurriesItsAgentsOnlyWhileItIsNear() {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    List<Long> demands = new ArrayList<>();
    int second = 0;
    for (long amount : List.of(49L, 1L, 50L)) {
      shard.record(0, emit(at(++second), amount));
      shard.decide(++second);
      demands.add(shard.decider().hints().demandForQuestions(ZONES, 0));
    }
    assertThat(demands)
        .containsExactly(Demands.NO_DEMAND, Demands.LEAST_OF_AGENTS, Demands.NO_DEMAND);
  }

  @ParameterizedTest
  @ValueSource(ints = {SITES, ZONES, SEQUENCES})
  void newsThatIsNoLongerTrueIsEmptiedFromACopyButNewsThatLapsesIsNot(int rule) {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    shard.record(0, collect(at(1), "a"));
    shard.record(0, emit(at(1), 60));
    shard.decide(2);
    Precheck precheck =
        Objects.requireNonNull(
            new Rulebook(shard.mission()).rules().get(rule).summary().precheck());
    NewsBoard board = new NewsBoard();
    board.post(new NewsUpdate(0, false, shard.decider().hints().newsOf(rule, 0)));
    PlaceNews copy = board.since(0, _ -> true).getFirst().news();
    for (int second = 2; second < 2 * WITHIN_S; second++) {
      shard.decide(second);
      PlaceNews latest = shard.decider().hints().newsOf(rule, 0);
      assertThat(precheck.overstates(copy, latest, at(second))).isFalse();
    }
    assertThat(precheck.overstates(copy, new PlaceNews(), at(3))).isTrue();

    long version = board.version();
    board.post(new NewsUpdate(0, true, new PlaceNews().retracting(board.of(0), at(3))));
    ByteWriter sent = new ByteWriter();
    board.since(version, _ -> true).getFirst().write(sent);
    assertThat(copy.merge(NewsUpdate.read(new ByteReader(sent.toBytes())).news(), 0)).isTrue();
    assertThat(copy.size()).isZero();
  }

  @Test
  void aZoneThatStaysNearKeepsItsTimeThoughItsOldTotalsAreDropped() {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    for (int second = 1; second < 400; second++) {
      shard.record(0, emit(at(second) - 500, 6));
      if (second % 10 == 0) {
        shard.seal(second, 0, 1);
      }
      shard.decide(second);
    }
    assertThat(warnings(shard, 399, ZONES)).extracting(Warning::sinceMs).containsExactly(at(8));
  }

  @Test
  void aFullCellWarnsSinceItsLastEntry() {
    ScriptedShard shard = new ScriptedShard(mission(WITHIN_S));
    shard.record(0, Event.position(at(1), Field.lat(0), Field.lon(15)));
    for (int second = 2; second < 9; second++) {
      shard.record(0, Event.position(at(second), Field.lat(0), Field.lon(5)));
    }
    assertThat(warnings(shard, 9, CELLS))
        .containsExactly(new Warning(CELLS, 0, 1, 2, at(2), List.of()));
  }

  /**
   * One agent hears all the news. Another hears it only now and then, and adds its own actions, and
   * may miss a breach. A long lookback is told in periods, which may hide one from both.
   */
  @ParameterizedTest
  @CsvSource({"0,10", "1,10", "3,10", "1,300"})
  void newsRefusesJustWhatWouldBreakTheRule(int ruleIndex, long budgetWithinS) {
    Mission mission = mission(budgetWithinS);
    Precheck precheck =
        Objects.requireNonNull(new Rulebook(mission).rules().get(ruleIndex).summary().precheck());
    ScriptedShard shard = new ScriptedShard(mission);
    SplittableRandom random = new SplittableRandom(ruleIndex);
    PlaceNews all = new PlaceNews();
    PlaceNews some = new PlaceNews();
    List<Event> done = new ArrayList<>();
    int refusedByOwn = 0;
    int allowed = 0;
    for (long nowMs = at(1); done.size() < 400; nowMs += random.nextLong(1, 400 * budgetWithinS)) {
      Event action =
          ruleIndex == ZONES
              ? emit(nowMs, random.nextLong(1, 40))
              : collect(nowMs, KINDS.get(random.nextInt(KINDS.size())));
      boolean breaks = breaks(ruleIndex, budgetWithinS, done, action);
      boolean refused = precheck.wouldBreak(0, action, 0, all);
      assertThat(refused).isIn(breaks, breaks && budgetWithinS == WITHIN_S);
      assertThat(precheck.wouldBreak(0, action, 0, some)).isIn(breaks, false);
      refusedByOwn += precheck.wouldBreak(0, action, 0, some) ? 1 : 0;
      allowed += refused ? 0 : 1;
      int agent = random.nextInt(2);
      if (agent == 0) {
        precheck.add(agent, action, some);
      }
      done.add(action);
      shard.record(agent, action);
      shard.decideAt(nowMs);
      PlaceNews latest = shard.decider().hints().newsOf(ruleIndex, 0);
      all.merge(latest, 0);
      precheck.dropLapsed(all, nowMs);
      if (random.nextInt(4) == 0) {
        some.merge(latest, 0);
      }
    }
    assertThat(List.of(refusedByOwn, allowed)).allMatch(count -> count > 10);
  }

  private static boolean breaks(int rule, long budgetWithinS, List<Event> done, Event action) {
    long second = action.timeMs() / 1000;
    if (rule == ZONES) {
      return action.value()
              + done.stream()
                  .filter(one -> one.timeMs() / 1000 > second - budgetWithinS)
                  .mapToLong(Event::value)
                  .sum()
          >= 100;
    } else if (rule == SITES) {
      return Stream.concat(done.stream(), Stream.of(action))
              .filter(one -> one.timeMs() >= action.timeMs() - 1000 * WITHIN_S)
              .map(Event::label)
              .distinct()
              .count()
          == KINDS.size();
    }
    return action.label().equals("c")
        && secondsOf("a", done)
            .filter(first -> first >= second - WITHIN_S)
            .anyMatch(
                first -> secondsOf("b", done).anyMatch(next -> first < next && next < second));
  }

  private static LongStream secondsOf(String kind, List<Event> done) {
    return done.stream()
        .filter(one -> one.label().equals(kind))
        .mapToLong(one -> one.timeMs() / 1000);
  }
}
