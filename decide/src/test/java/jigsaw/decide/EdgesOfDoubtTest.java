package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a doubt begins and ends, at a mission's start and beyond the sizes that are usual. */
class EdgesOfDoubtTest {
  private static final int DAY = 86_400;

  @ParameterizedTest
  @CsvSource({"250,true,UNKNOWN", "251,true,CLEAR", "250,false,UNKNOWN", "251,false,CLEAR"})
  void anActionStampedJustBeforeTheStartMayHaveFollowedIt(
      int earlyMs, boolean fixed, Answer answer) {
    ScriptedShard shard =
        new ScriptedShard(Edits.endless(Field.agent("d", 0)).withTolerance(Tolerance.DEFAULT));
    int lat = fixed ? lat(0) : 0;
    int lon = fixed ? lon(0) : 0;
    shard.record(0, Event.collect(at(0) - earlyMs, lat, lon, "a", ""));
    shard.record(0, Event.emit(at(0) - earlyMs, lat, lon, 60));
    shard.record(0, Event.collect(at(1), lat(0), lon(0), "b", ""));
    shard.record(0, Event.emit(at(1), lat(0), lon(0), 60));
    shard.run(10, 30, 0);

    for (int rule : List.of(SITES, ZONES)) {
      assertThat(shard.verdict(rule, 5).answer()).isEqualTo(answer);
      assertThat(shard.verdict(rule, 1, 5).isAllClear()).isTrue();
      assertThat(shard.verdict(rule, 25).isAllClear()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "collect:a,collect:a,true",
    "collect:a,'',true",
    "collect:a,collect:b,false",
    "'',collect:a,false",
    "'',collect:a collect:b,true",
    "collect,collect,true"
  })
  void aBudgetOfCollectsIsRecoveredKindByKind(String hidden, String recovered, boolean clear) {
    ScriptedShard shard =
        shardWith(
            10,
            List.of(
                budget("r", zone(100), 3600)
                    .with("of", new SettingValue.Word("collect"))
                    .with("sum", new SettingValue.Word("events"))));
    shard.record(0, Event.blind(at(1), lat(0), lon(0), at(3), new Concerns(hidden)));
    shard.record(0, new RecoveredSpan(at(1), at(3), new Concerns(recovered)).at(fix(at(4))));
    shard.run(10, 10, 0);

    assertThat(shard.verdict(0, 5).isAllClear()).isEqualTo(clear);
  }

  @Test
  void lostFixesAreWeighedHoweverManyRulesThereAre() {
    ScriptedShard shard =
        shardWith(
            10, IntStream.range(0, 30).mapToObj(n -> budget("r" + n, zone(1000), 3600)).toList());
    for (long ms = at(0); ms < at(10); ms += 100) {
      shard.record(0, fix(ms));
      shard.record(0, Event.emit(ms + 50, 0, 0, 1));
    }
    shard.run(10, 10, 0);

    assertThat(shard.feed()).hasSize(30).allMatch(Verdict::isAllClear);
  }

  @Test
  void theDoubtOfAnActionWithNoFixEndsWithItsLookback() {
    ScriptedShard shard = shardWith(10, List.of(budget("r", zone(10), 3600)));
    shard.record(0, Event.emit(at(5), 0, 0, 20));
    shard.run(10, 3620, 0);

    assertThat(shard.verdict(0, 25).missing())
        .extracting(Missing::untilMs)
        .containsExactly(at(3610));
    assertThat(shard.verdict(0, 3609).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(shard.verdict(0, 3610).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"600000,CLEAR", "430000,VIOLATION"})
  void aStayCountsOnlyWithinTheHoursHoweverManyPeriodsItSpans(int under, Answer answer) {
    Hours hourly =
        new Hours(
            IntStream.range(0, 24)
                .mapToObj(
                    hour ->
                        new Period(
                            0,
                            Mission.NO_END,
                            new Period.Weekly(
                                Set.of(DayOfWeek.values()),
                                LocalTime.of(hour, 0),
                                LocalTime.of(hour, 5),
                                ZoneOffset.UTC)))
                .toList());
    PlaceSpec yard = zone(under).withTerms(new PlaceTerms(List.of(), hourly, List.of()));
    ScriptedShard shard =
        shardWith(
            6 * 3600,
            List.of(budget("r", yard, 60 * DAY).with("sum", new SettingValue.Word("seconds"))));
    shard.record(0, Event.off(at(0), lat(0), lon(0), at(70 * DAY)));
    shard.run(60 * DAY, 60 * DAY, 0);

    assertThat(shard.verdict(0, 58 * DAY).isAllClear()).isTrue();
    assertThat(shard.verdict(0, 60 * DAY - 1).answer()).isEqualTo(answer);
  }

  @Test
  void aCloseCallNamesAPieceOnlyWhileItCounts() {
    Mission mission =
        Edits.withRule(
            Edits.endless(Field.agent("d", 62), Field.agent("e", 62))
                .withTolerance(Tolerance.DEFAULT),
            SITES,
            sites -> sites.with("any", new SettingValue.Whole(1)));
    ScriptedShard shard = new ScriptedShard(mission);

    shard.record(0, Event.collect(at(10) - 500, lat(0), lon(62), "a", ""));
    shard.record(1, Event.collect(at(20) - 1, lat(0), lon(62), "b", ""));
    shard.run(20, 20, 0, 1);
    shard.run(40, 40, 0, 1);

    assertThat(shard.verdict(SITES, 35).missing()).extracting(Missing::agent).containsExactly(1);
  }

  @Test
  void aProofWithALateRecordNamesNoExpiredEventBeforeIt() {
    ScriptedShard shard = new ScriptedShard(Field.agent("d", 0));
    shard.record(0, Event.emit(at(8), lat(0), lon(0), 60));
    shard.record(0, Event.emit(at(9), lat(0), lon(0), 60));
    for (int second = 10; second <= 300; second += 10) {
      shard.record(0, Event.position(at(second) - 1, lat(0), lon(12)));
      shard.run(second, second, 0);
    }
    shard.expire();
    shard.record(
        0,
        Objects.requireNonNull(
            LateRecord.holding(Event.emit(at(9), lat(0), lon(0), 1), fix(at(301)))));

    assertThat(shard.expired(0).isEmpty()).isFalse();
    EventResponse proof =
        shard.foldOf(0).respondTo(new EventRequest(ZONES, 0, 0, at(5), at(10), List.of(0)));
    assertThat(proof.amount()).isEqualTo(121);
    assertThat(proof.events())
        .noneMatch(range -> shard.expired(0).intersects(range.first(), range.last()));
  }

  private static Event fix(long timeMs) {
    return Event.position(timeMs, lat(0), lon(0));
  }

  private static PlaceSpec zone(int under) {
    return new PlaceSpec("z", Field.square(-100, -100, 200), under);
  }

  private static RuleSpec budget(String name, PlaceSpec zone, int seconds) {
    return new RuleSpec(
        name, "budget", RuleSpec.Scope.REACH, List.of(zone), 1000L * seconds, List.of());
  }

  private static ScriptedShard shardWith(int windowSeconds, List<RuleSpec> rules) {
    return new ScriptedShard(
        new Mission(
                "m",
                1,
                at(0),
                Mission.NO_END,
                1000L * windowSeconds,
                5,
                List.of(Field.agent("d", 0)),
                List.of(),
                rules)
            .withTolerance(Tolerance.DEFAULT));
  }
}
