package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.shard.answer.Rollup;
import org.junit.jupiter.api.Test;

class SelectionsTest {
  private static final String SAVED = "Su\u0308d";
  private static final String TYPED = "S\u00fcd";

  @Test
  void aNameIsFoundHoweverItsAccentsAreComposed() {
    AgentSpec row = new AgentSpec(SAVED, SAVED, SAVED, null, 1, List.of(), 0, 0, -1, "");
    Mission mission =
        new Mission("m", 1, 0, Mission.NO_END, 1000, 30, List.of(row), List.of(), List.of());
    Selections selections = new Selections(mission, () -> 0);

    assertThat(selections.from(asking("place")).place()).isEqualTo(SAVED);
    assertThat(selections.placeOrSquad(asking("place"))).isEqualTo(SAVED);
    assertThat(selections.group(Rollup.Level.REGION, asking("name"))).isEqualTo(SAVED);
    assertThat(selections.group(Rollup.Level.SQUAD, asking("name"))).isEqualTo(SAVED);
  }

  private static Parameters asking(String name) {
    return new Parameters(Map.of(name, TYPED));
  }
}
