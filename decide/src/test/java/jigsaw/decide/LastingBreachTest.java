package jigsaw.decide;

import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A breach that carries on into the next window, with no new fact to draw attention to it. */
class LastingBreachTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotWaitForTheRoutineWorkOfOtherPlaces(boolean restarted) {
    ScriptedShard shard = new ScriptedShard(Field.agent("one", 5010));
    shard.record(0, Event.collect(at(3), lat(0), lon(5010), "a", ""));
    shard.record(0, Event.collect(at(4), lat(0), lon(5010), "b", ""));
    shard.decide(4);
    assertThat(shard.decider().decideNews(at(5))).isEmpty();
    if (restarted) {
      shard.restart();
    }

    assertThat(shard.decider().doTasks(WorkCost.FOR_A_PLACE, TaskScope.ALL)).isEmpty();

    assertThat(shard.decider().decideNews(at(10)))
        .extracting(Verdict::rule, Verdict::place, Verdict::fromMs, Verdict::answer)
        .containsExactly(tuple(ScriptedShard.SITES, 1, at(10), Answer.VIOLATION));
  }

  @Test
  void itNamesTheAgentsThatItAwaitsOnlyOnceTheyAreOverdue() {
    ScriptedShard shard = new ScriptedShard(Field.agent("one", 5010), Field.agent("two", 5010));
    shard.record(0, Event.collect(at(3), lat(0), lon(5010), "a", ""));
    shard.record(0, Event.collect(at(4), lat(0), lon(5010), "b", ""));
    shard.decide(4);
    Verdict early = shard.verdict(ScriptedShard.SITES, 1, 4);
    assertThat(early.answer()).isEqualTo(Answer.VIOLATION);
    assertThat(early.evidence()).isEqualTo(Evidence.INCOMPLETE);
    assertThat(early.missing()).isEmpty();

    shard.seal(10, 0);
    shard.decide(10);
    shard.decide(13);

    Verdict overdue = shard.verdict(ScriptedShard.SITES, 1, 4);
    assertThat(overdue.answer()).isEqualTo(Answer.VIOLATION);
    assertThat(overdue.missing()).extracting(Missing::agent).containsExactly(1);
  }
}
