package jigsaw.decide;

import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovedPlaceTest {
  /** A place with a new limit goes on under its name, so its new records replace the Unknowns. */
  @ParameterizedTest
  @CsvSource({"true,20,true", "true,50,false", "false,20,false"})
  void unknownsThatNoVerdictWillFollowAreEndedOnce(boolean removes, int second, boolean ended) {
    ScriptedShard shard = new ScriptedShard(Field.agent("d", 0));
    shard.run(10, 40);
    Mission next =
        Edits.withRule(
            shard.mission(),
            CELLS,
            cells ->
                removes
                    ? cells.withPlaces(cells.places().subList(1, 2))
                    : cells.withEachPlace(cell -> cell.withLimit(5)));

    shard.follow(Amendment.apply(shard.mission(), next, at(second)));
    shard.run(50, 60, 0);
    shard.restart();
    shard.run(70, 80, 0);

    assertThat(
            shard.feed().stream()
                .filter(record -> record.awaits() == Awaited.NOTHING)
                .map(Verdict::subject)
                .toList())
        .isEqualTo(ended ? List.of(new Verdict.Subject(CELLS, 0, at(20), at(40))) : List.of());
  }
}
