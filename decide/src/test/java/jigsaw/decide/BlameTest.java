package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is named for a contradiction whose proof holds both an offender's events and a late one. */
class BlameTest {
  private static final int OFFENDER = 0;
  private static final int OTHER = 1;

  private final ScriptedShard shard = new ScriptedShard(agent("a", 3000), agent("b", 0));

  @ParameterizedTest
  @ValueSource(ints = {OFFENDER, OTHER})
  void aLateRecordThatComesWhileTheProofIsGatheredHidesNoOffender(int late) {
    shard.run(10, 30, OTHER);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();
    shard.record(OFFENDER, Event.emit(at(12), lat(0), lon(0), 100));
    shard.seal(30, OFFENDER);
    shard.decideOnce(34);
    shard.restart();

    shard.record(late, late(Event.emit(at(11), lat(0), lon(0), 1), 34, 0));
    shard.decideOnce(35);
    shard.decide(35);

    assertThat(blamedFor(ZONES)).containsExactly(OFFENDER);
  }

  @Test
  void anOffenderWhoseEventsTheClearHadCountedIsNotNamedLater() {
    shard.decide(21);
    shard.record(OFFENDER, Event.emit(at(12), lat(0), lon(0), 99));
    shard.decide(22);
    shard.run(20, 30, OFFENDER, OTHER);
    assertThat(shard.verdict(ZONES, 10).isAllClear()).isTrue();

    shard.record(OTHER, late(Event.emit(at(11), lat(0), lon(0), 1), 34, 0));
    shard.decide(35);

    assertThat(shard.verdict(ZONES, 10).contradicted()).isTrue();
    assertThat(blamedFor(ZONES)).isEmpty();
  }

  @Test
  void twoLateFixesInACellDoNotPassForAnEarlierOffendersStay() {
    shard.record(OTHER, Event.position(at(1), lat(0), lon(0)));
    shard.record(OFFENDER, Event.position(at(2), lat(0), lon(100)));
    shard.decide(3);
    shard.run(10, 40, OFFENDER, OTHER);

    shard.record(OFFENDER, late(Event.position(at(15), lat(0), lon(0)), 41, 100));
    shard.record(OFFENDER, late(Event.position(at(15), lat(0), lon(1)), 41, 100));
    shard.record(OFFENDER, Event.position(at(42), lat(0), lon(3000)));
    shard.decide(44);

    assertThat(shard.verdict(CELLS, 10).contradicted()).isTrue();
    assertThat(blamedFor(CELLS)).isEmpty();
  }

  @Test
  void aPieceThatOnlyTheNextWindowNeedsTakesNoBlame() {
    shard.record(OTHER, Event.collect(at(12), lat(0), lon(0), "a", "near"));
    shard.run(10, 20, OTHER);
    assertThat(shard.verdict(SITES, 10).isAllClear()).isTrue();

    shard.record(OTHER, late(Event.collect(at(13), lat(0), lon(0), "b", "near"), 20, 0));
    shard.record(OFFENDER, Event.collect(at(20), lat(0), lon(0), "a", "near"));
    shard.decide(24);

    assertThat(shard.verdict(SITES, 10).events()).extracting(EventRange::agent).containsOnly(OTHER);
    assertThat(blamedFor(SITES)).isEmpty();
  }

  @Test
  void anOffenceBetweenAnHonestPieceAndALateOneIsNamed() {
    shard.record(OTHER, Event.emit(at(11), lat(0), lon(0), 1));
    shard.record(OTHER, Event.off(at(11), lat(0), lon(0), at(33)));
    shard.run(20, 30, OTHER);

    shard.record(OTHER, Event.emit(at(12), lat(0), lon(0), 100));
    shard.decideOnce(34);
    shard.record(OTHER, late(Event.emit(at(11), lat(0), lon(0), 1), 34, 0));
    shard.decideOnce(35);
    shard.decide(35);

    assertThat(shard.verdict(ZONES, 10).contradicted()).isTrue();
    assertThat(blamedFor(ZONES)).containsExactly(OTHER);
  }

  private List<Integer> blamedFor(int rule) {
    return shard.feed().stream()
        .filter(record -> record.contradicts().stream().anyMatch(clear -> clear.rule() == rule))
        .map(Verdict::place)
        .toList();
  }

  private static Event late(Event held, long seconds, double eastM) {
    return Objects.requireNonNull(
        LateRecord.holding(held, Event.position(at(seconds), lat(0), lon(eastM))));
  }
}
