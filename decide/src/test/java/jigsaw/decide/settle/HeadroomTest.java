package jigsaw.decide.settle;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.ScriptedShard;
import org.junit.jupiter.api.Test;

/** The agent "dark" is never heard, beside a cell for one. */
class HeadroomTest {
  private final ScriptedShard shard =
      new ScriptedShard(agent("a", 40), agent("b", 40), agent("dark", 40));

  @Test
  void onlyTheOldWindowsThatWereFullAreAtRisk() {
    visit();
    run(110, 3000, 0, 1);
    shard.restart();

    assertThat(secondsAtRisk(open())).containsExactly(100L);
  }

  @Test
  void andSoTheyAreOnceTheAgentIsDeclaredLost() {
    visit();
    run(110, 3000, 0, 1);
    shard.follow(Amendment.end(shard.mission(), "dark", at(3010), true));
    run(3010, 3020, 0, 1);

    assertThat(secondsAtRisk(shard.feed().stream().filter(Verdict::settled).toList()))
        .containsExactly(100L);
  }

  @Test
  void aSecondBlockerPutsThemAtRiskOnlyUntilItIsHeard() {
    run(10, 3000, 0);
    assertThat(secondsAtRisk(open())).contains(100L, 1000L);

    run(3010, 3020, 0, 1);

    assertThat(secondsAtRisk(open())).isEmpty();
  }

  @Test
  void aLateBlindPutsAnOldWindowAtRisk() {
    run(10, 3000, 0, 1);
    Event blind = Event.blind(at(501), lat(0), lon(40), at(509));
    shard.record(
        1,
        Objects.requireNonNull(
            LateRecord.holding(blind, Event.position(at(3001), lat(0), lon(40)))));
    run(3010, 3020, 0, 1);

    assertThat(secondsAtRisk(open())).containsExactly(500L);
  }

  private void visit() {
    run(10, 100, 0, 1);
    shard.record(0, Event.position(at(101), lat(0), lon(0)));
    shard.record(0, Event.position(at(106), lat(0), lon(40)));
  }

  /**
   * Only news of a place moves its older windows to the archive, so one agent calls near the end.
   */
  private void run(long fromSeconds, long throughSeconds, int... agents) {
    for (long seconds = fromSeconds; seconds <= throughSeconds; seconds += 10) {
      if (seconds == 2900) {
        shard.record(0, Event.position(at(2891), lat(0), lon(0)));
        shard.record(0, Event.position(at(2896), lat(0), lon(40)));
      }
      shard.run(seconds, seconds, agents);
    }
  }

  private List<Verdict> open() {
    return shard.decider().view().openByRisk(new Verdict.Subject(CELLS, 0, at(0), at(3000)));
  }

  private static List<Long> secondsAtRisk(List<Verdict> records) {
    return records.stream()
        .filter(record -> record.rule() == CELLS && record.place() == 0 && record.atRisk())
        .flatMap(
            record ->
                Stream.iterate(
                    record.fromMs(),
                    ms -> ms < Math.min(record.toMs(), at(2000)),
                    ms -> ms + 10_000))
        .map(ms -> (ms - at(0)) / 1000)
        .toList();
  }
}
