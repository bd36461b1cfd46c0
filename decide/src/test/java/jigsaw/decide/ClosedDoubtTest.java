package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a sealed {@code recovered} does to the blind of the agent "a", from 11 s to 14 s. */
class ClosedDoubtTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 20));

  @Test
  void itClosuresNothingUntilItIsSealedAndNeverTheDoubtAboutPosition() {
    goBlind(30);
    handIn(31, 11, 14, Concerns.ALL);
    shard.decide(35);
    assertThat(answers()).isEqualTo("???");

    shard.run(40, 40, 0, 1);

    assertThat(answers()).isEqualTo("CC?");
  }

  @Test
  void soItDoesAfterTheMissionsEnd() {
    ScriptedShard ended = new ScriptedShard(Field.mission(agent("a", 0)).endingAt(at(30)));
    ended.record(0, Event.blind(at(11), lat(0), lon(0), at(14), Concerns.COLLECT));
    ended.record(0, Event.position(at(15), lat(0), lon(0)));
    ended.run(10, 30, 0);
    ended.record(
        0,
        new RecoveredSpan(at(11), at(14), Concerns.ALL)
            .at(Event.position(at(905), lat(0), lon(0))));
    ended.decide(909);
    assertThat(ended.verdict(SITES, 10).answer()).isEqualTo(Answer.UNKNOWN);

    ended.run(910, 910, 0);

    assertThat(ended.verdict(SITES, 10).isAllClear()).isTrue();
    assertThat(ended.feed()).allMatch(record -> record.toMs() <= at(30));
  }

  @Test
  void severalAddUpAndEachSpeaksOnlyForItsConcernsAndSpan() {
    goBlind(30);
    handIn(31, 11, 14, Concerns.collect("a"));
    handIn(32, 11, 12, Concerns.ALL);
    shard.run(40, 40, 0, 1);
    assertThat(answers()).isEqualTo("???");

    handIn(41, 12, 14, Concerns.EMIT);
    shard.run(50, 50, 0, 1);
    assertThat(answers()).isEqualTo("?C?");

    handIn(51, 12, 14, Concerns.collect("b"));
    shard.run(60, 60, 0, 1);
    assertThat(answers()).isEqualTo("CC?");
  }

  @Test
  void itSpeaksNeitherForALaterBlindNorForTimeToCome() {
    shard.run(10, 10, 0, 1);
    shard.record(0, Event.blind(at(11), lat(0), lon(0), at(14), Concerns.EMIT));
    shard.record(0, Event.blind(at(11), lat(0), lon(0), at(12), Concerns.COLLECT));
    handIn(12, 0, 100, Concerns.ALL);
    shard.record(0, late(13, Event.blind(at(11), lat(0), lon(0), at(12), Concerns.COLLECT)));
    shard.run(20, 30, 0, 1);

    assertThat(answers()).isEqualTo("??C");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'concerns':['Emit']", "'concerns':[]", "'concerns':7", "'until':'soon'"})
  void oneThatCannotBeReadClosuresNothing(String field) {
    goBlind(30);
    shard.record(
        0, other(31, "recovered", "{'from':%d,'until':%d,%s}".formatted(at(0), at(20), field)));
    shard.run(40, 40, 0, 1);

    assertThat(answers()).isEqualTo("???");
  }

  @Test
  void norDoesOneThatFollowsALateRecordThatCannotBeRead() {
    goBlind(30);
    shard.record(
        0,
        other(31, "late", "{'record':{'t':%d,'type':'emit','amount':'lots'}}".formatted(at(12))));
    handIn(31, 11, 14, Concerns.ALL);
    shard.run(40, 40, 0, 1);

    assertThat(answers()).isEqualTo("???");
  }

  @Test
  @ExpectedToFail(
      value = "such a record is taken to be of any time, though its own can be read",
      withExceptions = MultipleFailuresError.class)
  void unlessThatRecordIsOfALaterTime() {
    goBlind(30);
    shard.record(
        0,
        other(31, "late", "{'record':{'t':%d,'type':'emit','amount':'lots'}}".formatted(at(28))));
    handIn(31, 11, 14, Concerns.ALL);
    shard.run(40, 40, 0, 1);

    String answers = answers();
    assertThat(answers).isIn("???", "CC?");
    assertSoftly(bug -> bug.assertThat(answers).isEqualTo("CC?"));
  }

  /** The 30 that b emitted in the same second may have expired, and then only a bound is known. */
  @ParameterizedTest
  @CsvSource({"69, false, CC", "70, false, CV", "49, true, CC", "70, true, C?", "100, true, CV"})
  void itClosuresDoubtThatHasLongBeenArchived(int amount, boolean expires, String expected) {
    goBlind(3000);
    if (expires) {
      shard.expire();
      assertThat(shard.expired(1).contains(2)).isTrue();
    }
    shard.restart();
    shard.record(0, late(3001, Event.emit(at(12), lat(0), lon(0), amount)));
    handIn(3001, 11, 14, Concerns.ALL);
    shard.run(3010, 3030, 0, 1);

    assertThat(answers()).startsWith(expected);
  }

  @Test
  void aReplicaThatRepeatsTheDoubtBringsNoneBack() {
    shard.run(10, 10, 0, 1);
    shard.record(0, late(15, Event.blind(at(11), lat(0), lon(0), at(14), Concerns.EMIT)));
    shard.run(20, 30, 0, 1);
    handIn(31, 11, 14, Concerns.ALL);
    shard.run(40, 500, 0, 1);

    shard.refill();
    shard.run(510, 520, 0, 1);

    assertThat(answers()).isEqualTo("CCC");
  }

  @Test
  void aClearThatItHasMadeIsMarkedLikeAnyOther() {
    goBlind(30);
    handIn(31, 11, 14, Concerns.ALL);
    shard.run(40, 500, 0, 1);

    shard.record(1, late(501, Event.emit(at(13), lat(0), lon(0), 100)));
    shard.record(1, late(501, Event.blind(at(11), lat(0), lon(0), at(12), Concerns.COLLECT)));
    shard.run(510, 520, 0, 1);

    assertThat(shard.verdict(ZONES, 10).contradicted()).isTrue();
    assertThat(answers()).isEqualTo("cc?");
  }

  @Test
  void andSoItIsIfTheKeyThatSealedItWasStolen() {
    goBlind(100);
    handIn(101, 11, 14, Concerns.ALL);
    shard.run(110, 120, 0, 1);

    shard.follow(new KeyTheft(0, at(100)).amend(shard.mission()));
    shard.run(130, 130, 1);

    assertThat(answers()).isEqualTo("cc?");
  }

  @Test
  void withNoFixItEndsNoStayAndBreaksNoOff() {
    shard.record(0, Event.off(at(1), lat(0), lon(0), at(100)));
    shard.run(10, 10, 0, 1);
    shard.record(0, new RecoveredSpan(at(0), at(1), Concerns.ALL).at(Event.position(at(11), 0, 0)));
    shard.run(20, 20, 0, 1);
    shard.record(1, Event.position(at(25), lat(0), lon(0)));
    shard.run(30, 30, 0, 1);

    assertThat(answers()).isEqualTo("CCC");
    assertThat(shard.verdict(CELLS, 20).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.feed()).noneMatch(record -> record.rule() == Verdict.LIMITS);
  }

  @Test
  void aShardsStateDoesNotGrowWithTheBlindsThatItHasHad() {
    int[] sizes = new int[2];
    for (int step = 0; step < 4000; step++) {
      if (step % 5 == 0) {
        shard.record(0, Event.blind(at(10L * step + 1), lat(0), lon(0), at(10L * step + 2)));
        handIn(
            10L * step + 3,
            Math.max(0, 10L * step - 150),
            Math.max(0, 10L * step - 140),
            step % 10 == 0 ? Concerns.EMIT : Concerns.COLLECT);
      }
      shard.run(10L * step + 10, 10L * step + 10, 0, 1);
      if (step % 2000 == 1999) {
        sizes[step / 2000] = shard.restart();
      }
    }

    assertThat(sizes[1]).isLessThan(sizes[0] * 5 / 4);
  }

  @ParameterizedTest
  @CsvSource({"16, CLEAR", "17, UNKNOWN"})
  void ofACrowdThatIsBlindNearManySitesOnlyTheFirstCanRecover(int count, Answer answer) {
    assertThat(afterRecoveryOfACrowd(count)).isEqualTo(answer);
  }

  @Test
  @ExpectedToFail(
      value = "those beyond the bound share a span that nothing lifts",
      withExceptions = MultipleFailuresError.class)
  void aCrowdThatHasHandedInAllGetsClear() {
    Answer answer = afterRecoveryOfACrowd(17);
    assertSoftly(bug -> bug.assertThat(answer).isEqualTo(Answer.CLEAR));
  }

  private static Answer afterRecoveryOfACrowd(int count) {
    int[] all = IntStream.range(0, count).toArray();
    Mission few =
        Field.mission(IntStream.of(all).mapToObj(i -> agent("a" + i, 0)).toArray(AgentSpec[]::new));
    RuleSpec sites = few.rules().get(SITES);
    PlaceSpec site = sites.places().getFirst();
    List<PlaceSpec> many =
        IntStream.range(0, 2048)
            .mapToObj(
                i ->
                    new PlaceSpec(
                        "s" + i,
                        Field.point(i % 64 * 400, (i >> 6) * 400),
                        site.limit(),
                        site.span()))
            .toList();
    ScriptedShard crowd = new ScriptedShard(few.withRules(List.of(sites.withPlaces(many))));
    crowd.run(10, 10, all);
    for (int agent : all) {
      crowd.record(agent, Event.blind(at(11), lat(0), lon(0), at(14), Concerns.COLLECT));
      crowd.record(
          agent,
          new RecoveredSpan(at(11), at(14), Concerns.ALL)
              .at(Event.position(at(15), lat(0), lon(0))));
    }

    crowd.run(20, 30, all);

    return crowd.verdict(SITES, 10).answer();
  }

  private void goBlind(long runsToSeconds) {
    shard.record(1, Event.position(at(1), lat(0), lon(20)));
    shard.run(10, 10, 0, 1);
    shard.record(0, Event.blind(at(11), 0, 0, at(14)));
    shard.record(0, Event.position(at(15), lat(0), lon(0)));
    shard.record(1, Event.emit(at(12), lat(0), lon(9), 30));
    shard.record(1, Event.position(at(14), lat(0), lon(20)));
    for (long seconds = 20; seconds <= runsToSeconds; seconds += 10) {
      shard.record(0, Event.emit(at(seconds - 1), lat(0), lon(0), 1));
      shard.record(1, Event.position(at(seconds - 1), lat(0), lon(20)));
      shard.run(seconds, seconds, 0, 1);
    }
  }

  private void handIn(long seconds, long fromSeconds, long untilSeconds, Concerns concerns) {
    shard.record(
        0,
        new RecoveredSpan(at(fromSeconds), at(untilSeconds), concerns)
            .at(Event.position(at(seconds), lat(0), lon(0))));
  }

  private static Event late(long seconds, Event held) {
    return Objects.requireNonNull(
        LateRecord.holding(held, Event.position(at(seconds), lat(0), lon(0))));
  }

  private static Event other(long seconds, String type, String fields) {
    return new Event(
        0, at(seconds), EventType.OTHER, lat(0), lon(0), 0, type, "", fields.replace('\'', '"'));
  }

  /** A letter for each rule's answer in the second window. A marked Clear has a small one. */
  private String answers() {
    return IntStream.of(SITES, ZONES, CELLS)
        .mapToObj(rule -> shard.verdict(rule, 10))
        .map(
            record ->
                switch (record.answer()) {
                  case UNKNOWN -> "?";
                  case VIOLATION -> "V";
                  case CLEAR -> record.isAllClear() ? "C" : "c";
                })
        .collect(Collectors.joining());
  }
}
