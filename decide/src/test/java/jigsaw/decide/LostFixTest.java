package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.SITES;
import static jigsaw.decide.ScriptedShard.ZONES;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.Event;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A complete log with no fix, and the fixes at both ends of a doubt. */
class LostFixTest {
  private final ScriptedShard shard =
      new ScriptedShard(
          Field.mission(agent("a", 40), agent("b", 200))
              .endingAt(Mission.NO_END)
              .withTolerance(Tolerance.DEFAULT));

  @ParameterizedTest
  @CsvSource({"33, CLEAR", "34, UNKNOWN", "300, UNKNOWN"})
  void itsEmissionsCountWhereverItCouldHaveBeenAndProveNothing(int amount, Answer expected) {
    for (int ms : new int[] {5100, 5900, 6100}) {
      shard.record(0, Event.emit(at(0) + ms, 0, 0, amount));
      shard.restart();
    }
    shard.run(10, 10, 0, 1);

    assertThat(shard.verdict(ZONES, 0).answer()).isEqualTo(expected);
    assertThat(shard.verdict(ZONES, 0).missing())
        .allMatch(gap -> gap.cause() == Missing.Cause.NO_FIX);
    assertThat(shard.verdict(ZONES, 1, 0).isAllClear()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"a, CLEAR", "b, UNKNOWN"})
  void soDoItsCollects(String secondKind, Answer expected) {
    shard.record(0, Event.collect(at(1), lat(0), lon(40), "a", ""));
    shard.record(0, Event.collect(at(2), 0, 0, secondKind, ""));
    shard.run(10, 10, 0, 1);

    assertThat(shard.verdict(SITES, 0).answer()).isEqualTo(expected);
  }

  @Test
  void aCellForOneIsClearUntilASecondSilentAgentCouldBeThere() {
    shard.run(10, 30, 0, 1);

    assertThat(shard.verdict(CELLS, 0).isAllClear()).isTrue();
    assertThat(shard.verdict(CELLS, 20).missing()).extracting(Missing::agent).containsExactly(0, 1);
  }

  @Test
  void andStaysSoHoweverLongTheFirstIsSilent() {
    shard.record(1, Event.off(at(0), lat(0), lon(200), Event.NO_UNTIL));
    shard.run(10, 3000, 0, 1);

    assertThat(shard.feed()).allMatch(Verdict::isAllClear);
  }

  /** A robot that starts with no time records a blind for each line that it cannot date. */
  @Test
  void oneFixNarrowsAWholeRunOfBlinds() {
    for (int line = 0; line < 30; line++) {
      shard.record(1, Event.blind(at(0), 0, 0, at(31)));
    }
    shard.run(10, 30, 0, 1);
    shard.record(1, Event.position(at(31), lat(0), lon(200)));
    shard.run(40, 40, 0, 1);

    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.CLEAR);
  }

  @ParameterizedTest
  @CsvSource({"200, CLEAR", "50, UNKNOWN", "9000, UNKNOWN"})
  void aSealedFixClearsWhatABlindAgentCannotHaveLeftInTimeUnlessItIsTooFast(
      int eastM, Answer expected) {
    shard.record(1, Event.blind(at(0), lat(0), lon(200), at(31)));
    shard.run(10, 30, 0, 1);
    shard.record(1, Event.position(at(31), lat(0), lon(eastM)));
    shard.decide(35);
    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(Answer.UNKNOWN);

    shard.run(40, 40, 0, 1);

    assertThat(shard.verdict(ZONES, 20).answer()).isEqualTo(expected);
  }
}
