package jigsaw.decide;

import static java.util.Objects.requireNonNull;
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
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A robot's agent may run on for a while after the order that gives it a new log. */
class ReplacedLogTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));

  @Test
  void thatBreaksNoLimit() {
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(10)));
    shard.record(0, Event.position(at(1), lat(0), lon(0)));
    shard.record(0, Event.position(at(15), lat(0), lon(0)));
    shard.decide(24);

    assertThat(shard.feed()).noneMatch(record -> record.broke() != null);
  }

  @Test
  void unlessItsNewLogHasBeenRetiredToo() {
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(10)));
    shard.follow(Amendment.end(shard.mission(), "a", at(20), false));
    shard.record(0, Event.position(at(25), lat(0), lon(0)));
    shard.decide(34);

    assertThat(shard.feed()).anyMatch(record -> record.broke() == Limit.RETIRED);
  }

  @Test
  void aCollectThatTheNewLogHasKeptFromBeforeItPutsThatTimeInQuestion() {
    replaceAfterAGap();
    shard.run(10, 30, 1);
    assertThat(shard.verdict(SITES, 20).isAllClear()).isTrue();
    shard.record(2, collect(21, "a"));
    shard.run(40, 40, 1, 2);

    assertThat(shard.verdict(SITES, 20).isAllClear()).isFalse();
    assertThat(shard.feed()).noneMatch(Verdict::contradicted);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void andContradictsAClearThatItBreaks(boolean asLateRecord, boolean restarts) {
    replaceAfterAGap();
    shard.record(1, collect(9, "b"));
    shard.run(10, 30, 1);
    assertThat(shard.verdict(SITES, 10).isAllClear()).isTrue();
    Event kept = collect(11, "a");
    Event present = Event.position(at(31), lat(0), lon(0));
    shard.record(2, asLateRecord ? requireNonNull(LateRecord.holding(kept, present)) : kept);
    if (restarts) {
      shard.decide(34);
      shard.restart();
    }
    shard.run(40, 40, 1, 2);

    assertThat(shard.verdict(SITES, 10).contradicted()).isTrue();
    assertThat(shard.feed().stream().flatMap(record -> record.events().stream()))
        .contains(new EventRange(2, 1, 1));
  }

  @Test
  void orProvesAViolationWhereAnotherAgentIsAwaited() {
    replaceAfterAGap();
    List.of("a", "b").forEach(kind -> shard.record(2, collect(21, kind)));
    shard.decide(34);

    assertThat(shard.verdict(SITES, 20).answer()).isEqualTo(Answer.VIOLATION);
  }

  @Test
  void butNotIfItIsFromTheOldLogsOwnTime() {
    replaceAfterAGap();
    List.of("a", "b").forEach(kind -> shard.record(2, collect(1, kind)));
    shard.decide(34);

    assertThat(shard.feed()).noneMatch(record -> record.answer() == Answer.VIOLATION);
  }

  @Test
  void anEmissionThatBothLogsHaveCountsOnce() {
    replaceAfterAGap();
    Event most = Event.emit(at(21), lat(0), lon(0), 99);
    shard.record(0, most);
    shard.record(2, most);
    shard.decide(34);

    assertThat(shard.feed())
        .noneMatch(record -> record.rule() == ZONES && record.answer() == Answer.VIOLATION);
  }

  @Test
  @ExpectedToFail(
      value = "the old log may have it too, so it is only doubt",
      withExceptions = MultipleFailuresError.class)
  void aKeptEmissionContradictsAClearThatItBreaks() {
    replaceAfterAGap();
    shard.run(10, 30, 1);
    shard.record(2, Event.emit(at(21), lat(0), lon(0), 500));
    shard.run(40, 40, 1, 2);
    assertThat(shard.verdict(ZONES, 20).isAllClear()).isFalse();

    assertSoftly(bug -> bug.assertThat(shard.verdict(ZONES, 20).contradicted()).isTrue());
  }

  private void replaceAfterAGap() {
    shard.follow(Amendment.end(shard.mission(), "a", at(10), false));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", null, at(30)));
    shard.seal(10, 0);
  }

  private static Event collect(long seconds, String kind) {
    return Event.collect(at(seconds), lat(0), lon(0), kind, "near");
  }

  @Test
  void andAClearThatItBreaksIsMarked() {
    Fix far = new Fix(at(10), lat(3000), lon(0));
    shard.follow(Amendment.enrolAgain(shard.mission(), "a", "new key", far, at(10)));
    shard.record(0, Event.position(at(1), lat(3000), lon(0)));
    shard.record(1, Event.position(at(15), lat(0), lon(0)));
    shard.seal(10, 0);
    shard.run(20, 40, 1, 2);
    assertThat(shard.verdict(CELLS, 30).answer()).isEqualTo(Answer.CLEAR);
    shard.record(0, Event.position(at(31), lat(0), lon(0)));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 30).contradicted()).isTrue();
  }
}
