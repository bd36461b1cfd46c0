package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static jigsaw.decide.ScriptedShard.CELLS;
import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Event;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** A cell that allows nobody is added around an agent that has been there for long. */
class AddedCellExpiryTest {
  private static final int ADDED = 2;

  private final ScriptedShard shard = new ScriptedShard(agent("a", 500));

  @Test
  void aFoldThatStartsFromTheBaseDoesNotNameItsLastEvent() {
    stay(10, 400);
    shard.expire();
    shard.follow(addedCell());
    shard.refill();
    stay(410, 420);

    assertNamesOnlyWhatIsStored();
  }

  @Test
  void aFoldThatBeginsAnewNamesNothingThatARoundUnderWayLetsExpire() {
    stay(10, 400);
    shard.followByFoldingAnew(addedCell());
    NeededEvidence beforeItsReports = shard.decider().view().needs();
    shard.expire(beforeItsReports);
    stay(410, 420);

    assertNamesOnlyWhatIsStored();
  }

  private void stay(long fromSeconds, long throughSeconds) {
    for (long second = fromSeconds; second <= throughSeconds; second += 10) {
      shard.record(0, Event.position(at(second - 5), lat(0), lon(500)));
      shard.run(second, second, 0);
    }
  }

  private Amendment addedCell() {
    List<PlaceSpec> cells = new ArrayList<>(shard.mission().rules().get(CELLS).places());
    cells.add(new PlaceSpec("added", Field.square(490, -10, 20), 0));
    return Amendment.apply(
        shard.mission(),
        Edits.withRule(shard.mission(), CELLS, rule -> rule.withPlaces(cells)),
        at(410));
  }

  private void assertNamesOnlyWhatIsStored() {
    Verdict verdict = shard.verdict(CELLS, ADDED, 410);
    assertThat(shard.expired(0).isEmpty()).isFalse();
    assertThat(verdict.answer()).isEqualTo(Answer.VIOLATION);
    assertThat(verdict.events())
        .isNotEmpty()
        .noneMatch(range -> shard.expired(0).intersects(range.first(), range.last()));
  }
}
