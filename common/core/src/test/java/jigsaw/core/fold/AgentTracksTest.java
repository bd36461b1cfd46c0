package jigsaw.core.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Track;
import jigsaw.core.sample.Field;
import org.junit.jupiter.api.Test;

class AgentTracksTest {
  @Test
  void aStoodDownFixReachesNoCellWhicheverRulesAreFolded() {
    Rulebook rulebook = new Rulebook(Field.mission(Field.agent("a", 0)).withStored(_ -> true));
    List<Rule> cells = rulebook.rules().stream().filter(Rule::countsPresence).toList();
    List<DecodedRun> folded = new ArrayList<>();
    AgentTracks tracks =
        new AgentTracks(rulebook, 0, cells, new Track[] {(run, _, _) -> folded.add(run)});

    tracks.fold(
        DecodedRun.of(
            0, Event.position(0, Field.lat(0), Field.lon(0)).stamped(2, Field.START_MS + 1000)),
        null,
        null);

    assertThat(folded).isEmpty();
  }
}
