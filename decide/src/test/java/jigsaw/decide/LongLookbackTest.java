package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.rule.Reducer;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A budget of days that stays broken raises an event request about all those days in every window.
 */
class LongLookbackTest {
  private static final int DAY = 86_400;
  private static final int RANGES = 16_001;
  private static final Map<Integer, EventResponse> ANSWERS = new ConcurrentHashMap<>();

  @Test
  void eachEventIsReadBackOnlyAFewTimes() {
    ScriptedShard shard = new ScriptedShard(budget(100, 7 * DAY));
    int events = 2000;
    for (int second = 10; second <= 10 * events; second += 10) {
      shard.record(0, Event.emit(at(second - 5), lat(0), lon(0), 1));
      if (second % 500 == 0) {
        shard.seal(second, 0, 1);
        shard.decide(second);
      }
    }

    assertThat(shard.verdict(0, 980).answer()).isEqualTo(Answer.CLEAR);
    assertThat(shard.verdict(0, 990).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(0, 10 * events - 10).events())
        .containsExactly(new EventRange(0, 1, events));
    assertThat(shard.scanned()).isLessThan(10L * events);
  }

  @Test
  void lookbacksThatEndAtDifferentSecondsShareWhatIsRead() {
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, 60));
    for (int second = 0; second < 1200; second++) {
      shard.record(0, Event.emit(at(second), lat(0), lon(0), 1));
    }
    shard.run(1200, 1200, 0);
    long before = shard.scanned();

    for (int from = 0; from < 400; from++) {
      if (from == 200) {
        assertThat(shard.scanned() - before).isBetween(200L, 600L);
        shard.record(1, Event.emit(at(230), lat(0), lon(0), 7));
      }
      EventResponse answer =
          shard.foldOf(0).respondTo(new EventRequest(0, 0, 0, at(from), at(from + 60), List.of(0)));
      assertThat(answer.amount()).isEqualTo(from >= 200 && from <= 230 ? 67 : 60);
      assertThat(answer.events()).contains(new EventRange(0, from + 1, from + 60));
    }
  }

  @Test
  void aLateEmissionCountsInAnHourThatWasAddedUpBefore() {
    ScriptedShard shard = new ScriptedShard(budget(100, 3 * 3600));
    shard.record(0, Event.emit(at(1), lat(0), lon(0), 60));
    shard.record(0, Event.emit(at(9000), lat(0), lon(0), 40));
    shard.seal(11_000, 0);
    shard.decide(11_003);
    assertThat(shard.verdict(0, 10_790).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(0, 10_810).answer()).isEqualTo(Answer.UNKNOWN);

    shard.record(1, Event.emit(at(5000), lat(0), lon(0), 60));
    shard.decide(11_004);

    assertThat(shard.verdict(0, 10_810).events())
        .containsExactly(new EventRange(0, 2, 2), new EventRange(1, 1, 1));
  }

  @ParameterizedTest
  @CsvSource({"6, false", "60, false", "6, true", "60, true"})
  void noStepReadsALongLookbackWhole(int hours, boolean ahead) {
    int seconds = hours * 3600;
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, seconds));
    for (int second = 0; second < seconds + 100; second++) {
      shard.record(second % 2, Event.emit(at(second), lat(0), lon(0), 1));
    }
    shard.seal(seconds + 100, 0, 1);
    shard.decide(seconds + 103);
    SquadFold fold = shard.foldOf(0);
    EventRequest request = new EventRequest(0, 0, 0, at(100), at(seconds + 100), List.of(0));

    Reducer.Reading reading = ahead ? fold.readAhead() : fold.prepare(request);
    long before = shard.scanned();
    for (boolean more = true; more; before = shard.scanned()) {
      more = reading.step();
      assertThat(shard.scanned() - before).isLessThan(7200);
    }
    shard.record(1, Event.emit(at(seconds + 100), lat(0), lon(0), 1));

    assertThat(fold.respondTo(request).amount()).isEqualTo(seconds);
    assertThat(shard.scanned() - before).isLessThanOrEqualTo(ahead ? 7200 : 120);
  }

  @Test
  void aTakeoverKeepsTheSumsAndStillCountsWhatComesLate() {
    int seconds = 6 * 3600;
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, seconds));
    for (int second = 0; second < seconds + 100; second++) {
      shard.record(0, Event.emit(at(second), lat(0), lon(0), 1));
    }
    shard.seal(seconds + 100, 0);
    shard.decide(seconds + 103);
    for (Reducer.Reading ahead = shard.foldOf(0).readAhead(); ahead.step(); ) {}
    shard.restart();
    shard.record(1, Event.emit(at(5000), lat(0), lon(0), 7));
    long before = shard.scanned();

    EventRequest request = new EventRequest(0, 0, 0, at(100), at(seconds + 100), List.of(0));
    assertThat(shard.foldOf(0).respondTo(request).amount()).isEqualTo(seconds + 7);
    assertThat(shard.scanned() - before).isLessThanOrEqualTo(1200);
  }

  @Test
  void soDoesAChangeThatAddsAZone() {
    int seconds = 3600;
    Mission before = budget(1_000_000, seconds);
    ScriptedShard shard = new ScriptedShard(before);
    for (int second = 0; second < seconds + 100; second++) {
      shard.record(0, Event.emit(at(second), lat(0), lon(0), 1));
    }
    shard.seal(seconds + 100, 0);
    shard.decide(seconds + 103);
    for (Reducer.Reading ahead = shard.foldOf(0).readAhead(); ahead.step(); ) {}
    PlaceSpec added = new PlaceSpec("added", Field.square(500, 500, 20), 100);
    Mission stated =
        Edits.withRule(
            before, 0, rule -> rule.withPlaces(List.of(rule.places().getFirst(), added)));
    shard.follow(Amendment.apply(before, stated, at(seconds + 200)));
    long scanned = shard.scanned();

    shard.foldOf(0).respondTo(new EventRequest(0, 0, 0, at(100), at(seconds + 100), List.of(0)));
    assertThat(shard.scanned() - scanned).isLessThanOrEqualTo(1200);
  }

  @Test
  void aFoldFromTheStartAnswersByTheSumsOfTheOneThatWasDropped() {
    int seconds = 6 * 3600;
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, seconds));
    for (int second = 0; second < seconds + 100; second++) {
      shard.record(0, Event.emit(at(second), lat(0), lon(0), 1));
    }
    for (Reducer.Reading ahead = shard.foldOf(0).readAhead(); ahead.step(); ) {}
    EventRequest request = new EventRequest(0, 0, 0, at(100), at(seconds + 100), List.of(0));

    for (int drop = 0; drop < 2; drop++) {
      shard.dropFolds();
      IntStream.rangeClosed(1, 10_000).forEach(seq -> shard.deliver(0, seq));
      shard.restart();
    }
    shard.record(1, Event.emit(at(5000), lat(0), lon(0), 7));

    for (int refolded : List.of(10_000, seconds + 100)) {
      IntStream.rangeClosed(1, refolded).forEach(seq -> shard.deliver(0, seq));
      shard.foldOf(0).reportOverdue(at(seconds + 100));
      long before = shard.scanned();
      EventResponse answer = shard.foldOf(0).respondTo(request);
      assertThat(answer.amount()).isEqualTo(seconds + 7);
      assertThat(answer.events())
          .containsExactly(new EventRange(0, 101, seconds + 100), new EventRange(1, 1, 1));
      assertThat(shard.scanned() - before).isLessThanOrEqualTo(1200);
    }
  }

  @Test
  void aSumThatWasInheritedGainsWhatFillsAHoleAndCountsNothingTwice() {
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, 3600));
    for (int seq = 1; seq <= 4; seq++) {
      shard.recordOnly(0, Event.emit(at(1000L * seq), lat(0), lon(0), 1L << seq));
    }
    List.of(1, 3, 4).forEach(seq -> shard.deliver(0, seq));
    for (Reducer.Reading ahead = shard.foldOf(0).readAhead(); ahead.step(); ) {}
    EventRequest request = new EventRequest(0, 0, 0, at(401), at(4001), List.of(0));

    shard.dropFolds();
    assertThat(shard.foldOf(0).respondTo(request).events())
        .containsExactly(new EventRange(0, 1, 1), new EventRange(0, 3, 4));
    shard.deliver(0, 1);
    shard.deliver(0, 2);

    EventResponse answer = shard.foldOf(0).respondTo(request);
    assertThat(answer.amount()).isEqualTo(2 + 4 + 8 + 16);
    assertThat(answer.events()).containsExactly(new EventRange(0, 1, 4));
  }

  @Test
  void throughAnyDropsAndTakeoversAnAnswerIsOfAllThatWasEverFolded() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      ScriptedShard shard = new ScriptedShard(budget(1_000_000, 3600));
      IntStream.rangeClosed(1, 50)
          .forEach(seq -> shard.recordOnly(0, Event.emit(at(80L * seq), lat(0), lon(0), seq)));
      RangeSet ever = new RangeSet();
      byte[] earlier = shard.saveFolds();
      for (int step = 0; step < 200; step++) {
        switch (random.nextInt(30)) {
          case 0 -> shard.dropFolds();
          case 1 -> shard.restart();
          case 2 -> shard.foldOf(0).readAhead().step();
          case 6 -> earlier = shard.saveFolds();
          case 7 -> shard.dropFoldsFor(earlier);
          case 3, 4, 5 -> assertNamesAll(ever, shard, random.nextInt(1000));
          default -> {
            int seq = 1 + random.nextInt(50);
            shard.deliver(0, seq);
            ever.add(seq, seq);
          }
        }
      }
    }
  }

  @Test
  void aFoldThatHasWhatTheDroppedOneLackedKeepsItsOwnSums() {
    ScriptedShard shard = new ScriptedShard(budget(1_000_000, 3600));
    IntStream.rangeClosed(1, 50)
        .forEach(seq -> shard.recordOnly(0, Event.emit(at(80L * seq), lat(0), lon(0), seq)));
    IntStream.rangeClosed(1, 30).forEach(seq -> shard.deliver(0, seq));
    byte[] ofOtherReplica = shard.saveFolds();
    shard.refoldFromNothing();
    IntStream.rangeClosed(20, 50).forEach(seq -> shard.deliver(0, seq));
    assertNamesAll(RangeSet.of(20, 50), shard, 0);

    shard.dropFoldsFor(ofOtherReplica);
    IntStream.rangeClosed(31, 50).forEach(seq -> shard.deliver(0, seq));

    assertNamesAll(RangeSet.of(1, 50), shard, 0);
  }

  /** Event n is an emission of n at second 80 n. */
  private static void assertNamesAll(RangeSet ever, ScriptedShard shard, int from) {
    EventResponse answer =
        shard.foldOf(0).respondTo(new EventRequest(0, 0, 0, at(from), at(from + 3600), List.of(0)));
    RangeSet due = ever.within(Math.ceilDiv(from, 80), (from + 3599) / 80);
    RangeSet named = new RangeSet();
    answer.events().forEach(range -> named.add(range.first(), range.last()));
    assertThat(named).isEqualTo(due);
    assertThat(answer.amount())
        .isEqualTo(LongStream.rangeClosed(1, 50).filter(due::contains).sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, RANGES})
  void logsThatAreFullOfHolesDoNotSwellAnAnswerBeyondWhatAShardTakes(int each) {
    EventResponse answer = answerWithLogsFullOfHoles(each);

    ByteWriter out = new ByteWriter();
    answer.write(out);
    assertThat(out.size()).isLessThan(1 << 20);
    assertThat(answer.events()).contains(new EventRange(0, 1, 1));
    long named = answer.events().stream().map(EventRange::agent).distinct().count();
    assertThat(answer.amount()).isEqualTo(100 + each * (named - 1));
  }

  @Test
  void aBreachThatNeedsAllThoseLogsIsProvedToo() {
    EventResponse answer = answerWithLogsFullOfHoles(2);

    assertThat(answer.amount()).isEqualTo(100 + 2 * 19);
    for (int agent = 1; agent <= 19; agent++) {
      assertThat(answer.events()).contains(new EventRange(agent, 1, 32_001));
    }
  }

  @Test
  void soIsOneThatNeedsAnEmissionFromBetweenEveryTwoHoles() {
    assertThat(answerWithLogsFullOfHoles(RANGES).amount()).isEqualTo(100 + RANGES * 19);
  }

  /** One agent has emitted 100, and 19 have each emitted 1 so many times, around 16,000 holes. */
  private static EventResponse answerWithLogsFullOfHoles(int each) {
    return ANSWERS.computeIfAbsent(each, LongLookbackTest::askLogsFullOfHoles);
  }

  private static EventResponse askLogsFullOfHoles(int each) {
    List<AgentSpec> agents = IntStream.range(0, 20).mapToObj(n -> Field.agent("a" + n, 0)).toList();
    ScriptedShard shard = new ScriptedShard(budget(100, 60).withAgents(agents));
    int last = 2 * RANGES - 1;
    int apart = (last - 1) / (each - 1);
    for (int agent = 1; agent < agents.size(); agent++) {
      for (int seq = 1; seq <= last; seq++) {
        Event emit = Event.emit(at(1), lat(0), lon(0), 1);
        shard.recordOnly(agent, seq % apart == 1 ? emit : Event.position(at(1), lat(0), lon(0)));
        if (seq % 2 == 1) {
          shard.deliver(agent, seq);
        }
      }
    }
    shard.record(0, Event.emit(at(2), lat(0), lon(0), 100));

    return shard.foldOf(0).respondTo(new EventRequest(0, 0, 0, at(0), at(10), List.of(0)));
  }

  private static Mission budget(long under, int seconds) {
    PlaceSpec zone = new PlaceSpec("zone", Field.square(-10, -10, 20), under);
    RuleSpec rule =
        new RuleSpec(
            "radio", "budget", RuleSpec.Scope.REACH, List.of(zone), 1000L * seconds, List.of());
    return new Mission(
        "m",
        1,
        at(0),
        Mission.NO_END,
        10_000,
        5,
        List.of(Field.agent("a", 0), Field.agent("b", 0)),
        List.of(),
        List.of(rule));
  }
}
