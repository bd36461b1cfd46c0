package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader of another release proves part of a broken run, and then this member comes to lead. */
class AdoptedPartTest {
  private final ScriptedShard shard = new ScriptedShard(agent("a", 0), agent("b", 0));

  /** After the longer jam, the run is in the archive before its events are known. */
  @ParameterizedTest
  @ValueSource(longs = {100, 3000})
  void theRestOfTheRunIsStillProved(long jamSeconds) {
    shard.decide(jamSeconds);
    shard.record(0, Event.emit(at(9), lat(0), lon(0), 100));
    for (long second = 100; second <= jamSeconds; second += 100) {
      shard.record(0, Event.emit(at(second - 1), lat(0), lon(0), 1));
    }
    shard.decideOnce(jamSeconds + 3);
    assertThat(shard.decider().eventRequests()).hasSize(1);

    Verdict first =
        Verdict.violation(
            new Verdict.Subject(ZONES, 0, at(0), at(10)),
            Evidence.INCOMPLETE,
            List.of(new EventRange(0, 1, 1)),
            List.of());
    shard.decider().adopt(at(jamSeconds + 3), List.of(first));
    shard.seal(jamSeconds, 0, 1);
    shard.decide(jamSeconds + 4);

    assertThat(shard.verdict(ZONES, 0).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(shard.verdict(ZONES, 10).answer()).isEqualTo(Answer.VIOLATION);
  }
}
